#!/usr/bin/env bash
# Runs a command in the folder of the cluster file, with the admin's credentials and a follower's address.
set -euo pipefail
cd cluster

LIANA_PASSWORD=$(<passwords/admin)
export LIANA_PASSWORD LIANA_CA=$PWD/cluster.keys/ca.pem LIANA_CONNECT=virginia-follower-1:7379
exec "$@"
