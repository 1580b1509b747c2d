# Sourced by scripts that need a server for a while. It gives them $liana and a folder, $scratch. However
# they end, the server is stopped and the folder is removed.

liana=${LIANA:-${CARGO_TARGET_DIR:-target}/release/liana}
scratch=$(mktemp -d)
server=
proxy=
export PYTHONDONTWRITEBYTECODE=1

# start_server ARGUMENTS... runs `liana ARGUMENTS...`, and returns once it has printed its ready line.
start_server() {
    start_process server "$scratch/output" "$@"
}

# start_proxy FLAGS... does the same for a `liana proxy` in front of that server. It stops with the server.
start_proxy() {
    start_process proxy "$scratch/proxy-output" proxy "$@"
}

# start_process VARIABLE LOG ARGUMENTS... leaves the process's id in that variable.
start_process() {
    local variable=$1 log=$2
    shift 2
    : >"$log"
    "$liana" "$@" >>"$log" 2>&1 &
    printf -v "$variable" %s $!
    for _ in $(seq 1200); do
        grep '^ready' "$log" && return
        kill -0 "${!variable}" 2>/dev/null || break
        sleep 0.1
    done
    echo "liana $1 did not become ready. It said:" >&2
    cat "$log" >&2
    exit 1
}

stop_server() {
    local process
    for process in $proxy $server; do
        kill "$process" 2>/dev/null || true
        wait "$process" || true
    done
    server= proxy=
}

# stop_nodes NODE... stops nodes of the `liana dev` in $scratch/dev gracefully, and returns once they have ended.
stop_nodes() {
    local node pids=
    for node; do pids+=${pids:+,}$(cat "$scratch/dev/$node/pid"); done
    kill -TERM ${pids//,/ }
    # A zombie has ended, although `liana dev` may not have reaped it yet. Its first thread can be a zombie while the others
    # are still ending, and `liana fault start` would then find it running.
    while [ -n "$(ps -L -o stat= -p "$pids" | grep -v Z)" ]; do sleep 0.05; done
}

# delete_cluster stops the `liana dev` that keeps its data in $scratch/dev, and removes that data.
delete_cluster() {
    stop_server
    rm -rf "$scratch/dev"
}

trap 'trap "" INT TERM; stop_server; rm -rf "$scratch"' EXIT
trap 'exit 130' INT
trap 'exit 143' TERM
