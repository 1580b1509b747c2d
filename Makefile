# Every cargo command here uses the release profile and the whole workspace, so RocksDB is compiled once.
CARGO_FLAGS := --release --workspace --locked

export PATH := $(PATH):$(HOME)/.cargo/bin

.PHONY: build demo test test-cluster-clients defects fuzz trials model-check bench bench-disk bench-stalls

build:
	@scripts/install.sh build
	cargo build $(CARGO_FLAGS)

demo: build
	@scripts/install.sh demo
	@scripts/demo.sh

test: build
	@scripts/install.sh test
	cargo fmt --all --check
	cargo clippy $(CARGO_FLAGS) --all-targets -- -D warnings
	cargo test $(CARGO_FLAGS)
	target/release/liana sim --seeds 0..2000
	target/release/liana sim --damage --seeds 0..500
	target/release/liana-trials damage --trials 20 --jobs 6
	target/release/liana-trials power --trials 6 --jobs 3
	@scripts/defects.sh --check
	@scripts/dependencies.sh
	@scripts/conformance.sh
	@scripts/web.sh
	@scripts/test-clients.sh

# `make test` leaves out the two that need Java.
test-cluster-clients: build
	@CLIENTS="redis_py ioredis go_redis jedis lettuce" scripts/test-clients.sh cluster

defects:
	@scripts/defects.sh

fuzz: build
	for target in tokens clients peers; do target/release/liana-fuzz $$target || exit; done

# 1,000 trials of damage to files, and 300 power cuts
trials: build
	target/release/liana-trials damage --trials 1000
	target/release/liana-trials power --trials 100

model-check: build
	for check in counterexamples explore sample; do target/release/liana-model-check $$check || exit; done

bench: build
	@scripts/bench.sh

bench-disk: build
	@scripts/bench-disk.sh

# ROWS="follower-stall replay" chooses rows. All of them take about an hour and a quarter.
bench-stalls: build
	@scripts/install.sh stalls
	@scripts/bench-stalls.sh

# measure-writes, measure-faults and the others in scripts/measure
measure-%: build
	@scripts/measure/$*.sh

# compare-hits, compare-cores, compare-job, compare-blocking, compare-disk, compare-memory and compare-tls
compare-%: build
	@scripts/compare/$*.sh
