#!/usr/bin/env bash
# How many instructions a follower's thread spends on a hit and on a miss, by Valgrind's count. It needs valgrind.
set -euo pipefail
cd "$(dirname "$0")/../.."

# Without this feature, rustix finds the kernel's vDSO, which Valgrind has unmapped. The next build undoes it.
cargo build --quiet --release --workspace --bin liana --features rustix/use-libc-auxv
python3 -B benchmarks/python/instructions.py "${CARGO_TARGET_DIR:-target}/release/liana" "${PORT:-7379}"
