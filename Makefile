# Every cargo command here uses the release profile and the whole workspace, so RocksDB is compiled once.
CARGO_FLAGS := --release --workspace --locked

# `make check` skips the tests whose names contain one of these, because each takes from several seconds to a minute.
# `make test` runs them.
SLOW_TESTS := disk::rocks::tests::random:: disk::rocks::tests::tables:: answers_match_rocksdbs
SLOW_TESTS += a_seed_replays_exactly seeds_that_once_failed_pass
SLOW_TESTS += a_purge_that_waits_for_an_unreachable_shard no_block_fails_while_busy_shards_move handovers::rolling_restarts::
SLOW_TESTS += no_miss_leaves_its_region_or_waits no_miss_waits_while_each_leader_restarts
SLOW_TESTS += all_of_its_many_local_replicas_lag none_of_its_many_shards_has_a_primary a_thousand_nodes_in_zones one_leader_grows_to_five_regions
SLOW_TESTS += expiries::a_burst_of the_cluster_ends_a_load_whose_tool_has_gone
SLOW_TESTS += a_correct_server_passes_every_workload record::connection::tests:: backup::bucket::
SLOW_TESTS += disk::rocks::tests::segments:: a_pass_beside_a_trickle no_link_between_two_shards one_snapshot_is_enough
SLOW_TESTS += whoever_fails_during_a_change

# These tests mount file systems, and fail without root. Outside CI, another user's run leaves them out, and says so.
ROOT_TESTS := across_machines a_real_file_system_that_fills_up deletes_make_room_on_a_disk a_compaction_that_has_run_out_of_space
ROOT_TESTS += a_compaction_leaves_the_last deletes_free_space_although deleting_a_quarter_frees_it a_store_whose_buffers_have_grown_takes a_block_that_would_fill
ROOT_TESTS += disk_failures::a_bulk_load a_plan_that_fills_the_temporary_folder
LEFT_OUT := $(if $(or $(CI),$(filter 0,$(shell id -u))),,$(ROOT_TESTS))

export PATH := $(PATH):$(HOME)/.cargo/bin

.PHONY: build demo help lint check test test-cluster-clients seeds planted-defects upgrade-trial promises defects heavy-known-issues fuzz disk-trials model-check advisories
.PHONY: profile dist test-dist bench bench-fleet bench-together bench-disk bench-deep bench-stalls bench-noisy bench-taobench
.PHONY: step-compile step-profile step-checked-simulator step-tools step-lists step-clippy step-dependencies step-rust step-doctests
.PHONY: step-without-proofs step-seeds step-assertions step-protocols step-clients step-history step-secure step-disks step-known-issues

##@ Build and try

build: ## Build target/release/liana
	@scripts/install.sh build
	cargo build $(CARGO_FLAGS)

demo: build ## Start five regions on this machine, load a graph, and render feeds
	@scripts/install.sh demo
	@scripts/demo.sh

dist: build ## Build the archive, the Debian package, the image, the chart and the clients' packages into target/dist
	@scripts/dist/build.sh $(PARTS)

profile: ## Record the profile that guides the optimizer, for this compiler and this code
	@scripts/install.sh build
	@pgo/record.sh

help: ## List these tasks
	@scripts/help.sh

##@ Test

lint: build ## Check formatting, lints, the code's documentation and the recorded profile
	@scripts/install.sh test
	@$(MAKE) --no-print-directory step-lists step-clippy step-profile

check: lint ## Run the lints and the fast tests, which take under a minute once built
	cargo test $(CARGO_FLAGS) --lib --test stories -- $(addprefix --skip ,$(SLOW_TESTS) $(LEFT_OUT))

test: ## Run the lints and every test, as CI does
	@for purpose in build test venv postgres node go browser; do scripts/install.sh $$purpose || exit; done
	@scripts/test/steps.py
	$(if $(LEFT_OUT),@echo "NOT RUN without root: the tests of full disks and power cuts and of the known issues.")

# The steps of `make test`, which scripts/test/steps.py arranges. Those that run side by side each have ports of their own.

# This builds every program too.
step-compile:
	cargo build $(CARGO_FLAGS) --bins --tests --examples

step-profile:
	@pgo/check.py target/release/liana

step-checked-simulator:
	@bash -ec '. scripts/lib/checked-sim.sh; build_checked_sim'

step-tools:
	@scripts/install.sh nextest
	@cd clients/typescript && npm ci --no-audit --no-fund

step-lists:
	cargo fmt --all --check
	@scripts/test/planted-defects.sh --check
	@scripts/test/links.py
	@scripts/test/python.sh
	@scripts/test/known-issues.sh --check
	@scripts/dist/versions.sh

step-clippy:
	cargo clippy $(CARGO_FLAGS) --all-targets -- -D warnings
	RUSTDOCFLAGS="-D warnings" cargo doc $(CARGO_FLAGS) --no-deps --document-private-items

step-dependencies:
	@scripts/test/dependencies.sh --may-skip

step-rust:
	cargo nextest run $(CARGO_FLAGS) -- $(addprefix --skip ,$(LEFT_OUT))

step-doctests:
	cargo test $(CARGO_FLAGS) --doc

# A leader without the proof that its disk is current restarts as it does after a reboot.
step-without-proofs:
	LIANA_PROOF=none cargo nextest run $(CARGO_FLAGS) --profile without-proofs -- $(addprefix --skip ,$(LEFT_OUT))

step-seeds:
	target/release/liana-sim --seeds 0..2000
	target/release/liana-sim --damage --seeds 0..500

step-assertions:
	scripts/test/assertions.sh --seeds 0..200
	scripts/test/assertions.sh --damage --seeds 0..50
	scripts/test/assertions.sh --shrink --seeds 0..100
	scripts/test/planted-defects.sh --quick

step-protocols:
	@PORT=16000 scripts/test/conformance.sh
	@PORT=16000 scripts/test/http.sh

step-clients:
	@PORT=18000 scripts/test/clients.sh

# The other tests skip a recovery's wait of six minutes.
step-history:
	python3 -B testing/promises/run.py target/release/liana short --seed 1 --port 24000
	$(if $(LEFT_OUT),,python3 -B testing/defects/run target/release/liana retry_repeats_part_after_recovery_from_older_copy)

step-secure:
	@PORT=24000 scripts/test/secure.sh
	python3 -B testing/promises/run.py target/release/liana secure --seed 1 --port 24000

# A reproduction's new mount namespace would keep a trial's file system mounted through its reboot, so those are hidden.
step-disks:
	target/release/liana-disk-trials damage --trials 20 --jobs 6 --port 22000
	$(if $(LEFT_OUT),,unshare --mount target/release/liana-disk-trials power --trials 6 --jobs 3 --port 22000)
	target/release/liana-disk-trials damage --deep --trials 3 --jobs 3 --port 22000
	$(if $(LEFT_OUT),,unshare --mount target/release/liana-disk-trials power --deep --trials 1 --port 22000)

step-known-issues:
	$(if $(LEFT_OUT),,@scripts/test/known-issues.sh)

##@ Longer tests

test-cluster-clients: build ## Test all five Redis Cluster clients, including the two that need Java, and the proxy from Java
	@CLIENTS="redis_py ioredis go_redis jedis lettuce" scripts/test/clients.sh cluster java

test-backup: build ## Test continuous backups against an S3 server and lost regions, and restore 200 moments of a minute of failovers
	@scripts/install.sh s3
	LIANA_FAULTS=9 LIANA_MOMENTS=200 cargo test $(CARGO_FLAGS) --test processes -- --include-ignored backup_continuous backup_moments backup_resume

test-dist: dist ## Install and run each part of a release, as root; it needs containers
	@scripts/test/dist.sh

seeds: ## Simulate 2,540 seeds that are new each day, with debug assertions and overflow checks
	first=$$(date +%y%m%d0000) && scripts/test/assertions.sh --seeds $$first..$$((first + 2000)) && \
	    scripts/test/assertions.sh --damage --seeds $$first..$$((first + 500)) && \
	    scripts/test/assertions.sh --fleet --seeds $$first..$$((first + 40))

planted-defects: ## Show that the simulator catches each planted defect
	@scripts/test/planted-defects.sh

upgrade-trial: build ## Upgrade a cluster from the previous format's build, and roll it back, under load
	@scripts/build-previous.sh
	@scripts/test/upgrade.sh

promises: build ## Record clients' histories in many kinds of cluster, and check them against the list of promises
	@scripts/test/promises.sh $(PROFILES)

defects: build ## Run the reproduction of every fixed bug on real processes, as root
	@scripts/test/defects.sh $(DEFECTS)

heavy-known-issues: build ## Run the expected failures that need eight idle cores or much disk, as root
	@scripts/test/known-issues.sh --heavy

advisories: ## Check the dependencies against the database of security advisories, and fail if it cannot be fetched
	@scripts/test/dependencies.sh

fuzz: build ## Send random tokens, client commands and peer messages
	for target in tokens plans clients proxy peers followers; do target/release/liana-fuzz $$target || exit; done

disk-trials: build ## Damage the files of real nodes 1,200 times, and cut their power 360 times
	target/release/liana-disk-trials damage --trials 1000
	target/release/liana-disk-trials power --trials 100
	target/release/liana-disk-trials damage --deep --trials 200
	target/release/liana-disk-trials power --deep --trials 20

model-check: build ## Explore the models of our changes to Raft, and of isolated blocks
	for check in counterexamples explore sample moves announcements transactions; do target/release/liana-model-check $$check || exit; done

##@ Benchmarks

bench: build ## Render feeds in five regions, with the store in memory
	@benchmarks/renders.sh

bench-fleet: build ## Render feeds from a thousand independent clients, directly and through proxies
	@scripts/install.sh fleet
	@benchmarks/fleet.sh

bench-together: build ## Render feeds from a fleet, on two copies of a deep store, with every region's writes
	@scripts/install.sh fleet
	@benchmarks/together.sh

bench-disk: build ## Render feeds in one region, from a graph four times the memory
	@benchmarks/disk.sh

bench-deep: build ## Write to one leader whose store is as deep as a large site's
	@benchmarks/deep.sh

bench-stalls: build ## Render feeds while machines stall, starve, die or are overloaded
	@scripts/install.sh stalls
	@benchmarks/stalls.sh

bench-noisy: build ## Render feeds through real clients while busy hosts starve several nodes, or one shard is hot
	@python3 -B benchmarks/python/noisy.py

bench-taobench: build ## Run TAOBench's workloads, with their conditions and transactions
	@benchmarks/taobench.sh

measure-%: build ## Run one measurement of benchmarks/measure:
	@benchmarks/measure/$*.sh

compare-%: build ## Run one comparison of benchmarks/compare:
	@benchmarks/compare/$*.sh
