# Sourced by scripts that need a server for a while. It gives them $liana and a folder, $scratch. However
# they end, the server is stopped and the folder is removed.

liana=${LIANA:-${CARGO_TARGET_DIR:-target}/release/liana}
scratch=$(mktemp -d)
server=
export PYTHONDONTWRITEBYTECODE=1

# start_server ARGUMENTS... runs `liana ARGUMENTS...`, and returns once it has printed its ready line.
start_server() {
    : >"$scratch/output"
    "$liana" "$@" >>"$scratch/output" 2>&1 &
    server=$!
    for _ in $(seq 1200); do
        grep '^ready' "$scratch/output" && return
        kill -0 "$server" 2>/dev/null || break
        sleep 0.1
    done
    echo "liana $1 did not become ready. It said:" >&2
    cat "$scratch/output" >&2
    exit 1
}

stop_server() {
    [ -n "$server" ] || return 0
    kill "$server" 2>/dev/null || true
    wait "$server" || true
    server=
}

# delete_cluster stops the `liana dev` that keeps its data in $scratch/dev, and removes that data.
delete_cluster() {
    stop_server
    rm -rf "$scratch/dev"
}

trap 'trap "" INT TERM; stop_server; rm -rf "$scratch"' EXIT
trap 'exit 130' INT
trap 'exit 143' TERM
