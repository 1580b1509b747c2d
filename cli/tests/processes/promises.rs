//! `liana verify` tests every promise, and finds each one kept, while it injects faults under load.

use std::time::Duration;

use crate::harness::{DevCluster, TestEnv};

/// Caches this small miss and evict all the time.
const CLUSTER: &str = "--followers 2 --threads 1 --follower-memory 256KiB --leader-memory 256KiB";
/// Light enough for two cores, and long enough for each of the scenarios to run once.
const LOAD: &str = "--seconds 65 --seed 1 --clients 1 --probed-shards 6";
const SCENARIOS: &str = "kill-leader,isolate-region,kill-all,amnesia";

/// Runs `liana verify FLAGS` against the cluster, and returns its report. It must find no violation.
#[track_caller]
fn verify(env: &TestEnv, flags: &str) -> String {
    let mut verify = env.spawn(&format!("verify --connect {} {flags}", env.address()));
    assert!(verify.wait_up_to(Duration::from_secs(240)).success());
    println!("{}", verify.output());
    verify.output()
}

/// Runs [`verify`] with the usual load, and lets it inject faults.
#[track_caller]
fn verify_with_faults(env: &TestEnv, flags: &str) -> String {
    verify(env, &format!("--dir {} {LOAD} {flags}", DevCluster::DIR))
}

fn keeps_every_promise(regions: &[&str], survive: &str, flags: &str) {
    keeps_every_promise_on(regions, &format!("--survive {survive}"), flags);
}

fn keeps_every_promise_on(regions: &[&str], cluster: &str, flags: &str) {
    let env = TestEnv::new();
    let _dev = DevCluster::start(&env, regions, 40, &format!("{cluster} {CLUSTER}"));
    let report = verify_with_faults(&env, &format!("--scenarios {SCENARIOS} --require-all {flags}"));
    assert!(report.contains("leaders that it hit: writes paused for"), "no election was timed");
}

#[test]
fn a_cluster_that_survives_a_region_keeps_every_promise() {
    keeps_every_promise(&["a", "b", "c"], "region", "");
}

#[test]
fn a_cluster_that_survives_a_node_keeps_every_promise() {
    keeps_every_promise(&["a", "b"], "node", "");
}

#[test]
fn leaders_that_divide_their_shards_among_workers_keep_every_promise() {
    keeps_every_promise_on(&["a", "b", "c"], "--survive region --leader-threads 3", "");
}

#[test]
fn clients_that_take_tickets_get_the_same_promises() {
    keeps_every_promise(&["a", "b", "c"], "region", "--tickets");
}

#[test]
fn a_region_that_is_cut_off_after_another_fault_or_restarts_meanwhile_keeps_every_promise() {
    let env = TestEnv::new();
    let _dev = DevCluster::start(&env, &["a", "b", "c"], 40, CLUSTER);
    verify_with_faults(&env, "--scenarios partition-after-fault,restart-during-partition");
}

#[test]
fn the_rust_client_keeps_every_promise_while_it_hedges_reads_to_a_stale_follower() {
    let env = TestEnv::new();
    let _dev = DevCluster::start(&env, &["a", "b", "c"], 40, CLUSTER);
    let scenarios = "hedge-to-stale-follower,pause-follower,kill-follower";
    let output = verify_with_faults(&env, &format!("--hedging --scenarios {scenarios}"));
    let was_tested = |line: &str| line.starts_with("the Rust client in") && !line.contains(" 0 ");
    assert!(output.lines().any(was_tested), "{output}");
}

/// A fill races with a change only if items are written and missed all the time, which the load above is too light for.
#[test]
fn a_cluster_whose_fills_race_with_its_writes_gives_no_wrong_answer() {
    let env = TestEnv::new();
    let tiny = "--followers 2 --threads 1 --follower-memory 32KiB --leader-memory 32KiB";
    let _dev = DevCluster::start(&env, &["a", "b", "c"], 40, tiny);
    verify(&env, "--seconds 20 --clients 4 --pause-ms 1");
}

/// A follower has one partition for each 16 MiB of cache at most, so the small caches above have only one.
#[test]
fn followers_with_several_partitions_keep_every_promise() {
    let env = TestEnv::new();
    let _dev = DevCluster::start(
        &env,
        &["a", "b", "c"],
        40,
        "--threads 4 --leader-threads 1 --follower-memory 64MiB",
    );
    verify_with_faults(&env, &format!("--scenarios {SCENARIOS} --require-all"));
}
