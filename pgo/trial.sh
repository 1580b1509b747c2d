#!/usr/bin/env bash
# trial.sh build | run: compares builds with and without a profile, with 16 codegen units and with one.
set -uo pipefail
cd "$(dirname "$0")/.."
variant() (
    cp -a . ../$1 && cd ../$1 && export CARGO_PROFILE_RELEASE_CODEGEN_UNITS=$2 PORT=$3
    cargo build -q --release --workspace --locked --bin liana & pgo/record.sh >record.log 2>&1 || tail -20 record.log
    wait; cp target/release/liana ../plain$2; ls -l pgo; rm -rf target/release/.fingerprint/*/lib-liana* target/release/.fingerprint/*/bin-liana*
    find target/release/deps -name '*.rlib' ! -name 'liblibrocksdb*' ! -name 'libcc-*' -name 'libliana*' -delete
    cargo build -q --release --workspace --locked --bin liana 2>&1 | tail -5; cp target/release/liana ../pgo$2; echo $1 $SECONDS
)
if [ $1 = build ]; then
    cargo fetch -q; variant v16 16 17000 & variant v1 1 19000; wait; ls -l ../p*; exit
fi
for name in "${@:2}"; do (
    export LIANA=$PWD/../$name GENERATORS=3 port=15000
    . scripts/lib/server.sh; . benchmarks/lib/graph.sh; . benchmarks/lib/cluster.sh
    start_and_load >$scratch/l; tail -1 $scratch/l | grep -o "[0-9]* links.s"
    ../plain16 bench run "${load[@]}" --threads 3 --rate 520000 --warm-up 15 --seconds 6 | grep -E '^(all|fan-out|answers)' | sed "s/^/$name /;s/  */ /g;s/each.*;//"
) 2>&1 | grep -v '^The graph'; done
