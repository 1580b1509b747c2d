//! Restarts and repairs while some other leader is down.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::ShardId;
use liana_model::cluster::Topology;

use crate::harness::{DevCluster, RecordedWrites, TestEnv, eventually};

const THREE: [&str; 3] = ["a", "b", "c"];
const FIVE: [&str; 5] = ["a", "b", "c", "d", "e"];
const SMALL: &str = "--followers 1 --threads 1 --follower-memory 32MiB --leader-memory 32MiB";
const WITH_PROOFS: &[(&str, &str)] = &[("LIANA_PROOF", "/dev/shm")];
/// Each start of a leader is then like one after a reboot.
const WITHOUT_PROOFS: &[(&str, &str)] = &[("LIANA_PROOF", "none")];

fn topology(dev: &DevCluster) -> Topology {
    Topology::new(dev.cluster.clone()).unwrap()
}

fn restart(dev: &DevCluster, targets: &[&str]) {
    for action in ["kill", "start"] {
        targets.iter().for_each(|target| dev.fault(&format!("{action} {target}")));
    }
}

fn await_writes_on_every_shard(dev: &DevCluster) {
    let topology = topology(dev);
    let ids: BTreeMap<_, _> = (1_000_000..1_002_000).map(|id| (topology.shard_of(id), id)).collect();
    assert_eq!(ids.len(), usize::from(topology.catalog_shard()));
    for id in ids.values() {
        let put = format!("OBJ.PUT {id} probe x");
        eventually("the shard takes a write", || dev.client("a").try_call::<redis::Value>(&put).is_ok());
    }
}

/// Returns whether the operator's command has succeeded, and its output.
fn admin(env: &TestEnv, command: &str) -> (bool, String) {
    let mut process = env.spawn(&format!("{command} --connect {}", env.address()));
    (process.wait_up_to(std::time::Duration::from_secs(180)).success(), process.output())
}

#[track_caller]
fn assert_admin(env: &TestEnv, command: &str, succeeds: bool, words: &str) {
    let (has_succeeded, output) = admin(env, command);
    assert!(has_succeeded == succeeds && output.contains(words), "{output}");
}

/// The voters of a shard that shares no voter with the catalog, and a leader that holds neither.
fn voters_apart_from_catalog(topology: &Topology) -> (ShardId, Vec<&str>, &str) {
    let catalog = topology.group(topology.catalog_shard());
    let shard =
        topology.shards().find(|&it| topology.group(it).replicas().all(|node| !catalog.has(node))).unwrap();
    let outsider = topology
        .staying_leaders()
        .iter()
        .find(|&&node| !topology.group(shard).has(node) && !catalog.has(node));
    let name = |&node: &_| &*topology.node(node).name;
    (shard, topology.group(shard).voters.iter().map(name).collect(), name(outsider.unwrap()))
}

#[test]
fn unrelated_dead_nodes_stop_only_voters_without_proofs_and_only_until_they_are_excused() {
    for environment in [WITH_PROOFS, WITHOUT_PROOFS] {
        let env = TestEnv::new();
        let dev = DevCluster::start_with(
            &env,
            &THREE,
            10,
            &format!("{SMALL} --leaders 3 --shards 18"),
            environment,
        );
        let mut writes = RecordedWrites::default();
        writes.write_objects(&mut dev.client("a"), 60);
        let topology = topology(&dev);
        let (_, voters, outsider) = voters_apart_from_catalog(&topology);
        dev.fault(&format!("kill {outsider}"));
        dev.fault("kill c-follower-1");
        restart(&dev, &voters[..2]);
        if environment == WITHOUT_PROOFS {
            for absent in [outsider, "c-follower-1"] {
                let is_named =
                    |line: &str| line.contains("liana reconfigure excuse") && line.contains(absent);
                eventually("the status names the node", || admin(&env, "status").1.lines().any(is_named));
                assert_admin(&env, &format!("reconfigure excuse {absent}"), true, "is excused");
            }
        }
        await_writes_on_every_shard(&dev);
        eventually("every write is read", || writes.verify(&mut dev.client("a")).is_ok());
    }
}

/// Until the election, no follower can tell whether it lacks a write whose commit index the voters have lost.
#[test]
fn reads_are_held_for_a_leader_that_is_slow_to_open_its_store_and_not_for_one_that_hangs() {
    let env = TestEnv::new();
    let flags = format!("{SMALL} --survive node --leaders 3 --shards 3");
    let dev = DevCluster::start_with(&env, &["a", "b"], 10, &flags, WITHOUT_PROOFS);
    let topology = topology(&dev);
    let id = (1..).find(|&id| topology.home(topology.shard_of(id)) == 0).unwrap();
    let group = topology.group(topology.shard_of(id));
    let name = |&node: &_| &*topology.node(node).name;
    let outsider = name(topology.staying_leaders().iter().find(|&&node| !group.has(node)).unwrap());
    dev.client("a").write(&format!("OBJ.PUT {id} note kept"));
    dev.client("b").await_data(id, "kept");

    dev.fault(&format!("kill {outsider}"));
    // The leader waits for a writer of this pipe.
    let evidence = dev.data_folder(outsider).join("evidence");
    std::fs::remove_file(&evidence).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&evidence).status().unwrap().success());
    dev.fault(&format!("start {outsider}"));
    restart(&dev, &Vec::from_iter(group.voters.iter().map(name)));
    let is_answered = || dev.client("b").try_call::<redis::Value>(&format!("OBJ.GET {id}")).is_ok();
    std::thread::sleep(std::time::Duration::from_secs(27));
    assert!(!is_answered());

    dev.fault(&format!("pause {outsider}"));
    crate::harness::wait_with_timeout(std::time::Duration::from_secs(120), "reads resume", || {
        is_answered().then_some(())
    });
}

#[test]
fn the_status_warns_of_each_node_that_a_reboot_would_wait_for_and_one_command_excuses_them_all() {
    let env = TestEnv::new();
    let dev =
        DevCluster::start_with(&env, &THREE, 10, &format!("{SMALL} --leaders 2 --shards 6"), WITHOUT_PROOFS);
    let warning = || admin(&env, "status").1.lines().find(|it| it.contains("reboot now")).map(str::to_owned);
    assert_admin(&env, "reconfigure excuse --absent", true, "none is excused");
    assert_eq!(warning(), None);

    ["b", "c"].iter().for_each(|region| dev.fault(&format!("kill {region}")));
    assert_admin(&env, "reconfigure excuse --absent", false, "without an intact majority");
    ["b", "c"].iter().for_each(|region| dev.fault(&format!("start {region}")));
    eventually("the cluster is healthy", || admin(&env, "status").0);

    ["b-follower-1", "c-leader-2"].iter().for_each(|node| dev.fault(&format!("kill {node}")));
    eventually("both are named", || warning().is_some_and(|it| it.contains(": b-follower-1, c-leader-2. ")));
    eventually("both are excused", || admin(&env, "reconfigure excuse --absent").0);
    eventually("the warning ends", || warning().is_none());
    restart(&dev, &["a-leader-1", "a-leader-2", "b-leader-1", "b-leader-2", "c-leader-1"]);
    await_writes_on_every_shard(&dev);
}

#[test]
fn the_absent_nodes_are_not_excused_if_a_voter_that_runs_was_excused_before() {
    let env = TestEnv::new();
    let dev = DevCluster::start_with(&env, &THREE, 10, &format!("{SMALL} --shards 3"), WITH_PROOFS);
    dev.fault("kill c-leader-1");
    eventually("it is excused", || admin(&env, "reconfigure excuse c-leader-1").0);
    dev.fault("start c-leader-1");
    eventually("it runs", || admin(&env, "reconfigure excuse c-leader-1").1.contains("is running"));
    dev.fault("kill b-leader-1");
    let excuse = || admin(&env, "reconfigure excuse --absent");
    eventually("no peer hears it", || {
        !admin(&env, "reconfigure excuse b-leader-1 --dry-run").1.contains("refused")
    });
    assert!(matches!(excuse(), (false, error) if error.contains("without an intact majority")));
    dev.fault("start b-leader-1");
    await_writes_on_every_shard(&dev);
}

#[test]
fn a_power_cut_needs_no_operator_once_the_dead_nodes_are_forgotten() {
    let env = TestEnv::new();
    let flags = format!("{SMALL} --shards 3 --forget-after 1h");
    let dev = DevCluster::start_with(&env, &THREE, 10, &flags, WITHOUT_PROOFS);
    assert_admin(&env, "reconfigure file", true, "forget_after_seconds = 3600");
    assert_admin(&env, "reconfigure --forget-after 1s", false, "at least 5 seconds");
    assert_admin(&env, "reconfigure --forget-after 5s", true, "acknowledged writes will be lost");

    let warns = || admin(&env, "status").1.contains("reboot now");
    dev.fault("kill c");
    eventually("the region is forgotten", || !warns());
    restart(&dev, &["a", "b"]);
    await_writes_on_every_shard(&dev);
    dev.client("a").write("OBJ.PUT 1 note later");

    dev.fault("start c");
    eventually("the cluster is healthy", || admin(&env, "status").0);
    dev.client("c").await_data(1, "later");
    assert_admin(&env, "reconfigure forget-after off", true, "Done");
    assert!(!admin(&env, "reconfigure file").1.contains("forget_after"));
}

#[test]
fn a_leader_that_has_made_a_long_stop_starts_again_and_catches_up() {
    let env = TestEnv::new();
    let dev = DevCluster::start_with(&env, &THREE, 10, &format!("{SMALL} --shards 3"), WITH_PROOFS);
    let mut writes = RecordedWrites::default();
    writes.write_objects(&mut dev.client("a"), 30);
    dev.fault("pause b-leader-1");
    std::thread::sleep(std::time::Duration::from_secs(6));
    dev.fault("resume b-leader-1");
    eventually("the leader starts again", || {
        dev.log("b-leader-1").contains("may have been resumed from a snapshot")
    });

    eventually("it votes again", || admin(&env, "status --may-stop c-leader-1").0);
    dev.fault("kill c-leader-1");
    await_writes_on_every_shard(&dev);
    eventually("every write is read", || writes.verify(&mut dev.client("b")).is_ok());
}

#[test]
fn a_region_restarts_beside_a_dead_leader_and_the_status_says_which_nodes_may_stop() {
    let env = TestEnv::new();
    let flags = format!("{SMALL} --leaders 3 --shards 15");
    let dev = DevCluster::start_with(&env, &THREE, 10, &flags, WITH_PROOFS);
    let region = "status --may-stop c-leader-1 c-leader-2 c-leader-3";
    eventually("a region may stop", || admin(&env, region).0);
    assert_admin(&env, "status --may-stop nobody", false, "no node nobody");

    dev.fault("kill b-leader-3");
    await_writes_on_every_shard(&dev);
    eventually("another leader of that region may stop", || admin(&env, "status --may-stop b-leader-1").0);
    assert_admin(&env, region, false, "no majority of current voters would be left");
    restart(&dev, &["c"]);
    await_writes_on_every_shard(&dev);
    assert_admin(&env, "reconfigure remove b-leader-3", true, "Done");
}

#[test]
fn a_restart_after_the_loss_of_a_region_does_not_block_its_retirement() {
    let env = TestEnv::new();
    let dev = DevCluster::start_with(
        &env,
        &FIVE,
        10,
        &format!("{SMALL} --leaders 2 --copies 2 --shards 10"),
        WITH_PROOFS,
    );
    dev.fault("kill e");
    await_writes_on_every_shard(&dev);
    restart(&dev, &["a-leader-1", "b-leader-1", "d-leader-1"]);
    await_writes_on_every_shard(&dev);
    assert_admin(&env, "reconfigure retire-region e", true, "Done");
}

#[test]
fn after_a_power_cut_the_status_names_the_command_that_ends_the_wait_for_a_missing_leader() {
    let env = TestEnv::new();
    let dev =
        DevCluster::start_with(&env, &THREE, 10, &format!("{SMALL} --leaders 2 --shards 12"), WITHOUT_PROOFS);
    let mut writes = RecordedWrites::default();
    writes.write_objects(&mut dev.client("a"), 60);
    let excuse = "reconfigure excuse c-leader-2";
    assert_admin(&env, excuse, false, "c-leader-2 is running");
    assert_admin(&env, "reconfigure excuse c-follower-1", false, "c-follower-1 is running");

    dev.fault("kill c-leader-2");
    restart(&dev, &["a", "b", "c-leader-1", "c-follower-1"]);
    let is_advised = || admin(&env, "status").1.contains(&format!("`liana {excuse}`"));
    eventually("the status names the command", is_advised);
    assert_admin(&env, &format!("{excuse} --dry-run"), true, "acknowledged writes will be lost");
    assert_eq!(dev.client("a").error_code("OBJ.GET 1"), "UNAVAILABLE");

    assert_admin(&env, excuse, true, "acknowledged writes will be lost");
    await_writes_on_every_shard(&dev);
    eventually("every write is read", || writes.verify(&mut dev.client("c")).is_ok());
    dev.fault("start c-leader-2");
    assert_admin(&env, "status", false, "node c-leader-2: excused");
    assert_admin(&env, "reconfigure remove c-leader-2", true, "Done");
    eventually("the cluster is healthy", || admin(&env, "status").0);
}

#[test]
fn a_shard_without_a_majority_does_not_block_the_repair_of_the_others() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a"], 0, &format!("{SMALL} --leaders 7 --shards 14 --survive node"));
    let first = topology(&dev);
    let (stalled, voters, _) = voters_apart_from_catalog(&first);
    let dead = first.find_node(voters[0]).unwrap();
    let held = |config: &Topology| {
        BTreeSet::from_iter(config.shards().filter(|&shard| config.group(shard).has(dead)))
    };
    voters[..2].iter().for_each(|voter| dev.fault(&format!("kill {voter}")));

    assert_admin(
        &env,
        &format!("reconfigure remove {}", voters[..2].join(" ")),
        false,
        "without a working majority",
    );
    let left = held(&Topology::decode(&dev.client("a").call::<Vec<u8>>("CONFIG.GET")).unwrap());
    let lacks_majority = |&shard: &ShardId| first.group(shard).has(first.find_node(voters[1]).unwrap());
    assert!(left.contains(&stalled) && left.iter().all(lacks_majority) && left != held(&first), "{left:?}");

    dev.fault(&format!("start {}", voters[1]));
    assert_admin(&env, "reconfigure resume", true, "Done");
    eventually("the cluster is healthy", || admin(&env, "status").0);
}

#[test]
#[cfg(target_os = "linux")]
fn no_voter_may_stop_beside_an_idle_one_whose_disk_hangs() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &THREE, 10, &format!("{SMALL} --shards 3 --disk-faults"));
    assert_admin(&env, "reconfigure home a 2", true, "Done");
    eventually("a voter may stop", || admin(&env, "status --may-stop b-leader-1").0);
    dev.fault("slow-disk c-leader-1 --ms 65000");
    eventually("the status names the disk", || {
        admin(&env, "status").1.contains("c-leader-1: its disk hangs")
    });
    assert_admin(&env, "status --may-stop b-leader-1", false, "no majority of current voters would be left");
    eventually("that leader may stop", || admin(&env, "status --may-stop c-leader-1").0);
    dev.fault("kill c-leader-1");
}
