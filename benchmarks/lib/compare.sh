# Sourced by the comparisons. It starts Liana, Redis and PostgreSQL, and stops them however the script ends.
#
# It installs Redis and PostgreSQL if they are missing. A script that needs neither sets $liana_only first, and a script
# that needs no Redis sets $packages to postgres.
#
#   RUNS   of each side, alternating        3
#   PORT   the first of a thousand ports    16000
set -euo pipefail
cd "$(dirname "$0")/../.."
[ -n "${liana_only:-}" ] || scripts/install.sh "${packages:-compare}"
. scripts/lib/server.sh

runs=${RUNS:-3}
cores=$(nproc)
port=${PORT:-16000}
# The pids of the servers that start_server did not start.
other_servers=()

stop_other_servers() {
    # SIGINT is PostgreSQL's fast shutdown.
    for pid in "${other_servers[@]}"; do kill -INT "$pid" 2>/dev/null || true; done
    for pid in "${other_servers[@]}"; do while kill -0 "$pid" 2>/dev/null; do sleep 0.1; done; done
    other_servers=()
}
trap 'trap "" INT TERM; stop_other_servers; stop_server; rm -rf "$scratch"' EXIT

# reserve_cores N sets $pinned to the last N cores and $unpinned to the rest.
# This script and its load generators then run on $unpinned.
reserve_cores() {
    if [ "$1" -ge "$cores" ]; then
        echo "error: this needs more than $1 cores, and there are $cores" >&2
        exit 1
    fi
    pinned=$((cores - $1))-$((cores - 1)) unpinned=0-$((cores - $1 - 1))
    taskset -cp "$unpinned" $$ >/dev/null
}

# start_liana FLAGS... starts one leader and $followers followers (default 1), and sets $leader and $follower to their pids.
# The cluster keeps one copy of the data, as PostgreSQL does.
start_liana() {
    start_server dev --dir "$scratch/liana" --port "$port" --regions local --survive nothing --followers "${followers:-1}" "$@"
    follower=$(awk 1 "$scratch"/liana/local-follower-*/pid)
    leader=$(cat "$scratch/liana/local-leader-1/pid")
}

pin() {
    for pid in "$@"; do taskset -acp "$pinned" "$pid" >/dev/null; done
}

# start_redis PORT SETTINGS... starts a pure cache, and sets $redis to its process.
start_redis() {
    taskset -c "$pinned" redis-server --port "$@" --bind 127.0.0.1 --save '' --appendonly no --dir "$scratch" \
        --latency-tracking no >"$scratch/redis-$1.log" &
    redis=$!
    other_servers+=("$redis")
    await_line 'Ready to accept' "$scratch/redis-$1.log"
}

# await_line PATTERN LOG waits for a server to log that line. After 30 seconds it shows the log, and fails.
await_line() {
    for _ in $(seq 300); do
        grep -q "$1" "$2" && return
        sleep 0.1
    done
    cat "$2" >&2
    exit 1
}

# record NAME LINE prints one run's line, and keeps the number that it starts with.
record() {
    printf '%-28s %s\n' "$1" "$2"
    echo "${2%% *}" >>"$scratch/figures-$1"
}

# ratio NAME OTHER compares the medians, and NAME's worst run with OTHER's best.
ratio() {
    paste <(sort -g "$scratch/figures-$1") <(sort -g "$scratch/figures-$2") | awk -v names="$1 / $2" '
        { a[NR] = $1; b[NR] = $2 }
        END {
            m = int((NR + 1) / 2)
            printf "%s: %.2f (medians %.0f and %.0f; worst run against best %.2f)\n", names, a[m] / b[m], a[m], b[m], a[1] / b[NR]
        }'
}
