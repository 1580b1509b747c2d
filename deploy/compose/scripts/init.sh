#!/usr/bin/env bash
# Creates the cluster file and the keys if there are none, and gives each service the files that it needs.
set -euo pipefail
umask 077

PROMETHEUS_USER=65534
GRAFANA_USER=472

# The folder gets its name last, so that an interrupted run leaves nothing that the next run would use.
create_cluster() {
    rm -rf unfinished
    mkdir -p unfinished/passwords
    (
        cd unfinished
        liana init --shards 12 \
            --leader virginia=virginia-leader-1 --follower virginia=virginia-follower-1:7379 \
            --leader oregon=oregon-leader-1 --follower oregon=oregon-follower-1:7479 \
            --leader frankfurt=frankfurt-leader-1 --follower frankfurt=frankfurt-follower-1:7579 |
            awk 'NF == 2 && $1 ~ /^(read|write|admin)$/ { print $2 > ("passwords/" $1) }'
        od -An -N20 -tx1 -w20 /dev/urandom | tr -d ' ' >passwords/grafana
        touch bootstrap-pending
    )
    sync unfinished/passwords/* unfinished/passwords unfinished
    mv unfinished cluster
    sync .
    echo "Created the file and the keys of a new cluster."
}

# A role's nodes get neither the authority's key nor the other role's keys.
configure_nodes() {
    local role=$1 config=/config/$1
    mkdir -p "$config/cluster.keys"
    cp cluster/cluster.toml "$config"
    cp cluster/cluster.keys/{ca.pem,ca.crl,users.toml,*-"$role"-*.node} "$config/cluster.keys"
    chown -R liana: "$config"
}

if [ ! -d cluster ]; then
    [ ! -e /config/leader/cluster.toml ] || {
        echo "error: the volume 'operator' is empty, but the nodes belong to a cluster. Restore that volume." >&2
        exit 1
    }
    create_cluster
fi
chown -R liana: . /record

configure_nodes leader
configure_nodes follower
install -m 400 -o $PROMETHEUS_USER cluster/cluster.keys/ca.pem /config/prometheus
install -m 400 -o $PROMETHEUS_USER cluster/passwords/read /config/prometheus/password
install -m 400 -o $GRAFANA_USER cluster/passwords/grafana /config/grafana/password
