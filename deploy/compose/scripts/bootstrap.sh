#!/usr/bin/env bash
# Bootstraps the cluster that init.sh has just created, and does nothing on any later start.
#
# Empty disks do not show that a cluster is new, since they may have been lost. Only the marker does, which is made
# together with the cluster's id. It is removed before the attempt, so that no crash can lead to a second attempt.
set -euo pipefail
cd cluster

if [ ! -e bootstrap-pending ]; then
    echo "The cluster is not new, so it is not bootstrapped. If it does not serve, see 'liana status'."
    exit
fi
rm bootstrap-pending
sync .
echo "Bootstrapping a new cluster. If this is interrupted, run: docker compose run --rm cli liana bootstrap"
exec liana bootstrap
