#!/usr/bin/env bash
# Runs testing/promises in each profile that is named, or in all of them, one after another and each with a new seed.
set -euo pipefail
cd "$(dirname "$0")/../.."

status=0
for profile in ${*:-wide far copies node shards crowd slow disks changing big heavy returns clocks}; do
    python3 -B testing/promises/run.py "${CARGO_TARGET_DIR:-target}/release/liana" "$profile" || status=1
done
exit $status
