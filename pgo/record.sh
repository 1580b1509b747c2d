#!/usr/bin/env bash
# Records liana.profdata and compiler.txt: builds the program with counters, and runs small clusters under load.
#
#   LLVM_PROFDATA   an llvm-profdata of the compiler's LLVM version    that of rustup's component llvm-tools
#   BUILD_DIR       a folder that keeps that build for the next time   a temporary one
set -euo pipefail
cd "$(dirname "$0")/.."
. scripts/lib/server.sh
profdata=${LLVM_PROFDATA:-$(rustc --print target-libdir)/../bin/llvm-profdata}
port=${PORT:-17000}
# Only the cores that this process may use count, or the training would describe an overload.
cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
[ -x "$profdata" ] || { echo "error: $profdata is missing; run 'rustup component add llvm-tools'" >&2; exit 1; }

build=$(realpath "${BUILD_DIR:-$scratch}")
LIANA_PGO_RECORD=$build cargo build --release --workspace --locked --bin liana --target-dir "$build/target"
liana=$build/target/release/liana
rm -rf "$build/counts"

# The graphs, the skew and the mix are not those of the feed benchmark, so that the gain is not tuned to it.
# train WORKLOAD USERS THREADS
train() {
    local graph=(--address "127.0.0.1:$port" --workload "$1" --users "$2" --seed 7) socket=$scratch/proxy.sock plans
    local traffic=("${graph[@]}" --mix 35,30,15,15,5 --reads-per-write 200)
    local run=("$liana" bench run "${traffic[@]}")
    local fleet=("$liana" bench fleet "${traffic[@]}" --clients 256 --threads 2 --rate 5000 --warm-up 0 --seconds 5)
    start_server dev --dir "$scratch/dev" --port "$port" --regions a,b,c --threads "$3" --follower-memory 24MiB --leader-memory 32MiB
    "$liana" bench load "${graph[@]}"
    "${run[@]}" --route --threads 2 --connections 1 --rate $((2000 * cores / $3)) --seconds 6
    "${run[@]}" --stock-cluster commands --rate 4000 --seconds 2
    start_proxy --connect "127.0.0.1:$port" --port $((port + 900)) --socket "$socket"
    for plans in "" --plans; do
        "${fleet[@]}" $plans
        "${fleet[@]}" $plans --proxy "127.0.0.1:$((port + 900)),$socket"
    done
    delete_cluster
}

train weak-skew 8000 1
train just-written 12000 4
train deep-paging 6000 2

# Without --sparse, whatever the training did not run would be optimized for size.
"$profdata" merge --sparse --output pgo/liana.profdata "$build/counts"
rustc -vV >pgo/compiler.txt
# Cargo does not know that the crates which were built without this profile now have it.
find cli clients/rust core server tools \( -name lib.rs -o -name main.rs \) -exec touch {} +
