#!/usr/bin/env bash
# Runs the conformance and HTTP tests on what `liana init` makes: its number of shards, TLS, and a password for each role.
# Each command is sent with the least role that docs/operate/security.md gives it. PORT sets the first port that the servers use.
set -euo pipefail
cd "$(dirname "$0")/../.."
. scripts/lib/venv.sh
. scripts/lib/server.sh

port=${PORT:-14000}
use_venv clients scripts/test/requirements.txt

# The nodes have the names that `liana serve` and `liana dev` use. Only the keys are taken, so the ports do not matter.
nodes=()
for region in local east west south; do
    unused=$((7000 + 10 * ${#nodes[@]}))
    nodes+=(--leader "$region=127.0.0.1:$unused" --follower "$region=127.0.0.1:$((unused + 4))")
done
"$liana" init --cluster "$scratch/cluster.toml" "${nodes[@]}" >"$scratch/init"
for role in read write admin; do
    export "LIANA_${role^^}_PASSWORD=$(awk -v role=$role '$1 == role { print $2 }' "$scratch/init")"
done
shards=$(sed -n 's/^shards = //p' "$scratch/cluster.toml")
keys=$scratch/cluster.keys
export LIANA_CA=$keys/ca.pem

# conforms COMMAND PORT
conforms() {
    echo "Conformance of liana $1, with keys and $shards shards:"
    LIANA_ADDR=127.0.0.1:$2 "$venv/bin/pytest" -q -p no:cacheprovider testing/conformance
}

mkdir "$scratch/dev"
cp -a "$keys" "$scratch/dev"
# The tests mostly wait for round trips, and conformance.sh has realistic ones.
echo '[[0, 10, 10], [10, 0, 10], [10, 10, 0]]' >"$scratch/rtt.json"
start_server dev --dir "$scratch/dev" --port "$port" --secure --shards "$shards" --regions east,west,south --followers 1 --rtt "$scratch/rtt.json"
conforms dev "$port"
identity=$keys/east-follower-1.node
LIANA_PASSWORD=$LIANA_READ_PASSWORD start_proxy --connect "127.0.0.1:$port" --port $((port + 999)) --tls-cert "$identity" --tls-key "$identity"
conforms proxy $((port + 999))
delete_cluster

echo "HTTP, with keys and $shards shards:"
KEYS=$keys SHARDS=$shards scripts/test/http.sh -k "test_api.py and not keeps_to_its_openapi_document"
