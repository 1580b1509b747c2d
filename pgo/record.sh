#!/usr/bin/env bash
# Records liana.profdata and compiler.txt: builds the program with counters, and runs small clusters under load.
#
#   LLVM_PROFDATA   an llvm-profdata of the compiler's LLVM version    that of rustup's component llvm-tools
set -euo pipefail
cd "$(dirname "$0")/.."
. scripts/lib/server.sh
profdata=${LLVM_PROFDATA:-$(rustc --print target-libdir)/../bin/llvm-profdata}
port=${PORT:-17000}
[ -x "$profdata" ] || { echo "error: $profdata is missing; run 'rustup component add llvm-tools'" >&2; exit 1; }

LIANA_PGO_RECORD=$scratch cargo build --release --workspace --locked --bin liana --target-dir "$scratch/target"
liana=$scratch/target/release/liana

# The graphs, the skew and the mix are not those of the feed benchmark, so that the gain is not tuned to it.
train() {
    local graph=(--address "127.0.0.1:$port" --workload "$1" --users "$2" --seed 7)
    local run=("$liana" bench run "${graph[@]}" --mix 35,30,15,15,5 --reads-per-write 200)
    start_server dev --dir "$scratch/dev" --port "$port" --regions a,b,c --follower-memory 24MiB --leader-memory 32MiB
    "$liana" bench load "${graph[@]}"
    "${run[@]}" --route --threads 2 --connections 1 --rate $((5000 * $(getconf _NPROCESSORS_ONLN))) --seconds 6
    "${run[@]}" --stock-cluster commands --rate 4000 --seconds 2
    delete_cluster
}

train weak-skew 8000
train just-written 12000
train deep-paging 6000

# Without --sparse, whatever the training did not run would be optimized for size.
"$profdata" merge --sparse --output pgo/liana.profdata "$scratch/counts"
rustc -vV >pgo/compiler.txt
# Cargo does not know that the crates which were built without this profile now have it.
find cli clients/rust core server tools \( -name lib.rs -o -name main.rs \) -exec touch {} +
