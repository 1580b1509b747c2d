#!/usr/bin/env bash
# Prints the Secrets that the chart mounts, from a cluster file and the key folder beside it:
#
#     key-secrets.sh cluster.toml [NAME] | kubectl -n liana apply --server-side -f -
#
# A Secret holds 1 MiB, which is about 950 nodes' keys. So NAME, which is the chart's keys.secret, has the shared files and the
# keys of the file's first 500 nodes, NAME-2 those of the next 500, and so on. A node keeps its place in the file for ever.
set -euo pipefail

cluster=${1:?usage: $0 CLUSTER_FILE [NAME]}
name=${2:-liana-keys}
keys=${cluster%.*}.keys
nodes=$(awk -F '"' '/^\[/ { is_node = /^\[\[node\]\]/ } is_node && /^name *=/ { print $2 }' "$cluster")
[ -n "$nodes" ] || { echo "error: $cluster lists no node" >&2 && exit 1; }
shared=(ca.pem ca.crl users.toml)
for file in "${shared[@]}"; do
    [ -f "$keys/$file" ] || { echo "error: there is no $keys/$file" >&2 && exit 1; }
done

begin_secret() {
    printf -- '---\napiVersion: v1\nkind: Secret\nmetadata: {name: %s}\ndata:\n' "$1"
}

add_file() {
    local encoded
    encoded=$(base64 <"$keys/$1")
    printf '  "%s": "%s"\n' "$1" "${encoded//$'\n'/}"
}

begin_secret "$name"
for file in "${shared[@]}"; do add_file "$file"; done
place=0
for node in $nodes; do
    if [ $place -gt 0 ] && [ $((place % 500)) = 0 ]; then begin_secret "$name-$((place / 500 + 1))"; fi
    if [ -f "$keys/$node.node" ]; then
        add_file "$node.node"
    else
        echo "warning: there is no $keys/$node.node, so that node cannot start" >&2
    fi
    place=$((place + 1))
done
