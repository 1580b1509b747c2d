#!/usr/bin/env bash
# Runs the simulator with debug assertions and overflow checks. The arguments are those of liana-sim.
set -euo pipefail
cd "$(dirname "$0")/../.."
. scripts/lib/checked-sim.sh

build_checked_sim
exec "$sim" "$@"
