//! The runbook's procedures for a shard whose live voters are all recovering, so that it has no majority.

use std::fs;

use crate::harness::{DevCluster, Process, RecordedWrites, TestEnv, eventually};

const REGIONS: [&str; 3] = ["a", "b", "c"];

/// Each start of a leader is then like one after a reboot.
fn start_without_proofs(env: &TestEnv) -> DevCluster<'_> {
    DevCluster::start_with(env, &REGIONS, 20, "--shards 3 --followers 1", &[("LIANA_PROOF", "none")])
}

/// `c-leader-1` dies and the others restart, so that all of them are recovering.
fn lose_the_majority(dev: &DevCluster, writes: &mut RecordedWrites) {
    writes.write_objects(&mut dev.client("a"), 40);
    dev.fault("kill c-leader-1");
    for leader in ["a-leader-1", "b-leader-1"] {
        dev.fault(&format!("kill {leader}"));
    }
    for leader in ["a-leader-1", "b-leader-1"] {
        dev.fault(&format!("start {leader}"));
    }
    assert_no_writes(dev, writes);
}

/// Asserts that every write fails for five seconds, which would be enough time for an election.
fn assert_no_writes(dev: &DevCluster, writes: &mut RecordedWrites) {
    let began = std::time::Instant::now();
    while began.elapsed().as_secs() < 5 {
        assert!(writes.try_write(&mut dev.client("a")).is_some());
        std::thread::sleep(std::time::Duration::from_millis(200));
    }
}

fn restart_trusted(env: &TestEnv, dev: &DevCluster, leader: &str) -> Process {
    dev.fault(&format!("kill {leader}"));
    let dir = DevCluster::DIR;
    env.spawn(&format!(
        "serve --cluster {dir}/cluster.toml --node {leader} --data {dir}/{leader}/data --trust-disk"
    ))
}

fn assert_recovered(env: &TestEnv, dev: &DevCluster, writes: &RecordedWrites) {
    eventually("the cluster is healthy", || {
        env.spawn(&format!("status --connect {}", env.address())).wait().success()
    });
    for region in REGIONS {
        writes.verify(&mut dev.client(region)).unwrap();
    }
    env.run(&format!("check --connect {}", env.address()));
}

#[test]
fn voters_whose_disks_are_trusted_take_writes_again_and_the_dead_one_can_be_replaced() {
    let env = TestEnv::new();
    let mut writes = RecordedWrites::default();
    let dev = start_without_proofs(&env);
    lose_the_majority(&dev, &mut writes);
    let first = restart_trusted(&env, &dev, "a-leader-1");
    assert_no_writes(&dev, &mut writes);
    assert!(first.output().contains("leave out --trust-disk"));

    let _second = restart_trusted(&env, &dev, "b-leader-1");
    writes.write_objects(&mut dev.client("b"), 40);
    dev.fault("add c leader --replace c-leader-1");
    env.run(&format!("reconfigure resume --connect {}", env.address()));
    assert_recovered(&env, &dev, &writes);
}

#[test]
fn a_cluster_that_restarts_with_a_region_down_answers_nothing_and_says_what_ends_the_wait() {
    let env = TestEnv::new();
    let mut writes = RecordedWrites::default();
    let dev = start_without_proofs(&env);
    writes.write_objects(&mut dev.client("a"), 40);
    for region in REGIONS {
        dev.fault(&format!("kill {region}"));
    }
    for region in ["a", "b"] {
        dev.fault(&format!("start {region}"));
    }

    assert_eq!(dev.client("a").error_code("OBJ.GET 1"), "UNAVAILABLE");
    eventually("the status names the shards and the command", || {
        let mut status = env.spawn(&format!("status --connect {}", env.address()));
        let is_healthy = status.wait().success();
        let text = status.output();
        !is_healthy && text.contains("shards 0-3: no replica may answer") && text.contains("--trust-disk")
    });

    let _trusted = ["a-leader-1", "b-leader-1"].map(|leader| restart_trusted(&env, &dev, leader));
    for region in ["a", "b"] {
        eventually("reads are answered", || writes.verify(&mut dev.client(region)).is_ok());
    }
    writes.write_objects(&mut dev.client("b"), 40);
    dev.fault("start c");
    assert_recovered(&env, &dev, &writes);
}

#[test]
fn an_empty_disk_is_never_trusted_but_counts_towards_a_unanimous_vote() {
    let env = TestEnv::new();
    let mut writes = RecordedWrites::default();
    let dev = start_without_proofs(&env);
    lose_the_majority(&dev, &mut writes);
    dev.fault("kill b-leader-1");
    fs::remove_dir_all(dev.data_folder("c-leader-1")).unwrap();
    let _trusted = ["a-leader-1", "c-leader-1"].map(|leader| restart_trusted(&env, &dev, leader));
    assert_no_writes(&dev, &mut writes);

    dev.fault("start b-leader-1");
    writes.write_objects(&mut dev.client("c"), 40);
    assert_recovered(&env, &dev, &writes);
}
