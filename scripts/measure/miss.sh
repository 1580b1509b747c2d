#!/usr/bin/env bash
# How long a miss takes on a lightly loaded cluster whose store is in memory: 8 blocking clients read uniform objects
# through a follower whose cache holds almost none of them.
#
#   CLIENTS   8
liana_only=yes
. "$(dirname "$0")/../compare/common.sh"

ids=50000
start_liana --follower-memory 64KiB ${DEV_FLAGS:-} >/dev/null
"$liana" bench fill --address "127.0.0.1:$port" --ids "$ids" --items objects
"$liana" bench objects --address "127.0.0.1:$port" --ids "$ids" --connections "${CLIENTS:-8}" --pid "$leader"
