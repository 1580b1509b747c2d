# Sourced after server.sh. It holds programs to a limit of memory, page cache included, and needs root.

# limit_memory MIB makes a control group, which is removed when the script ends.
limit_memory() {
    local file=memory.max
    group=/sys/fs/cgroup/liana-$$
    if [ ! -f /sys/fs/cgroup/cgroup.controllers ]; then
        group=/sys/fs/cgroup/memory$(sed -n 's/^[0-9]*:memory://p' /proc/self/cgroup)/liana-$$ file=memory.limit_in_bytes
    fi
    mkdir "$group"
    trap 'trap "" INT TERM; stop_server; rmdir "$group"; rm -rf "$scratch"' EXIT
    [ -f "$group/$file" ] || { echo "error: this machine cannot limit the memory of a control group" >&2; exit 1; }
    echo "${1}M" >"$group/$file"
}

# confined PROGRAM prints the name of a script that runs the program in that group. A program must be in the group
# before it touches its files, or their page cache would be charged elsewhere.
confined() {
    local script=$scratch/confined-$(basename "$1")
    printf '#!/bin/sh\necho $$ >%s/cgroup.procs && exec %s "$@"\n' "$group" "$(realpath "$1")" >"$script"
    chmod +x "$script"
    echo "$script"
}
