# Sourced by the measurements of large clusters, which choose their own graphs and cache sizes.
#
#   PORT   the first of a thousand ports   17000
set -euo pipefail
cd "$(dirname "$0")/../.."
. scripts/lib/server.sh
port=${PORT:-17000}
address=(--address "127.0.0.1:$port")

# fresh_cluster FLAGS... replaces the running cluster with an empty one.
fresh_cluster() {
    delete_cluster
    local began=$SECONDS
    start_server dev --dir "$scratch/dev" --port "$port" "$@" >"$scratch/ready"
    echo "== $(cut -d';' -f1 "$scratch/ready") after $((SECONDS - began)) s ($*)"
}
