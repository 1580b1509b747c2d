#!/usr/bin/env bash
# Builds target/optimized/liana, with profile-guided optimization and link-time optimization of the whole program.
# It builds the program with counters, runs a small cluster under load, and builds it again with those counts.
#
#   LLVM_PROFDATA   an llvm-profdata of the compiler's LLVM version    that of rustup's component llvm-tools
set -euo pipefail
cd "$(dirname "$0")/.."
LIANA=${CARGO_TARGET_DIR:-target}/optimized/liana
. scripts/lib/server.sh
profdata=${LLVM_PROFDATA:-$(rustc --print target-libdir)/../bin/llvm-profdata}
port=${PORT:-17000}

# Other flags for Rust would make Cargo compile RocksDB again, so both builds link the ordinary build's library.
ROCKSDB_LIB_DIR=$(cargo build --release --workspace --locked --message-format json-render-diagnostics |
    sed -n '/"package_id":"[^"]*librocksdb-sys/s/.*"out_dir":"\([^"]*\)".*/\1/p')
export ROCKSDB_LIB_DIR ROCKSDB_STATIC=1

# Unlike RUSTFLAGS, --config adds to the flags of .cargo/config.toml.
build() { cargo build --profile optimized --locked --package liana --config "target.'cfg(all())'.rustflags = ['$1']"; }

# The graphs, the skew and the mix are not those of the feed benchmark, so that the gain is not tuned to it.
train() {
    local graph=(--address "127.0.0.1:$port" --workload "$1" --users "$2" --seed 7)
    local run=("$liana" bench run "${graph[@]}" --mix 35,30,15,15,5 --reads-per-write 200 --seconds 4)
    start_server dev --dir "$scratch/dev" --port "$port" --regions a,b,c --follower-memory 16MiB --leader-memory 32MiB
    "$liana" bench load "${graph[@]}"
    "${run[@]}" --route --rate $((3000 * $(getconf _NPROCESSORS_ONLN)))
    "${run[@]}" --stock-cluster commands --rate 2000
    delete_cluster
}

build "-Cprofile-generate=$scratch/counts"
echo "Training the optimizer on a cluster under load."
train weak-skew 8000 >/dev/null
train just-written 8000 >/dev/null
train deep-paging 4000 >/dev/null
"$profdata" merge --output "$scratch/profile" "$scratch/counts"
build "-Cprofile-use=$scratch/profile"
