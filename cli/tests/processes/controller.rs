//! The cluster repairs and balances itself, and an operator can see that and steer it.

use liana_model::cluster::{Role, Topology};
use liana_model::{NodeId, ShardId};

use crate::harness::{DevCluster, RecordedWrites, TestEnv, eventually, scrape};
use crate::reconfigure::{await_health, reconfigure, reconfigure_failing};

const SMALL: &str = "--followers 1 --threads 1 --follower-memory 1MiB --leader-memory 1MiB";

fn config(dev: &DevCluster) -> Topology {
    Topology::decode(&dev.client("a").call::<Vec<u8>>("CONFIG.GET")).unwrap()
}

fn held_by(config: &Topology, name: &str) -> Vec<ShardId> {
    let leader = config.find_node(name).unwrap();
    config.shards().filter(|&shard| config.placement(shard).holders().any(|node| node == leader)).collect()
}

fn status(env: &TestEnv) -> String {
    let mut status = env.spawn(&format!("status --connect {}", env.address()));
    status.wait();
    status.output()
}

/// The most primaries that any leader should have, divided by their mean.
fn skew_of_primaries(config: &Topology) -> f64 {
    let is_present = |&leader: &NodeId| !config.upkeep().is_away(leader);
    let primaries = |leader| config.shards().filter(|&it| config.group(it).voters[0] == leader).count();
    let counts: Vec<_> = config.present_in(0, Role::Leader).filter(is_present).map(primaries).collect();
    (counts.iter().max().unwrap() * counts.len()) as f64 / config.shards().len() as f64
}

#[test]
fn a_dead_leader_is_repaired_with_no_command_and_is_given_its_share_when_it_returns() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a"], 0, &format!("--leaders 6 --shards 47 {SMALL}"));
    reconfigure(&env, "repair-after 5s");
    let mut writes = RecordedWrites::default();
    writes.write_objects(&mut dev.client("a"), 200);
    dev.fault("kill a-leader-3");
    eventually("the replicas are rebuilt", || {
        status(&env).contains("a-leader-3: away, and holds no replica")
    });
    eventually("no shard lacks a replica", || status(&env).contains(" 0 under-replicated"));
    eventually("the work is spread", || {
        skew_of_primaries(&config(&dev)) <= 1.2 && !config(&dev).is_changing()
    });
    assert!(held_by(&config(&dev), "a-leader-3").is_empty());
    eventually("the moves are recorded outside the data folder", || {
        let record = env.path(DevCluster::DIR).join("cluster.toml.a-leader-1.latest");
        let spec = toml::from_str(&std::fs::read_to_string(record).unwrap()).unwrap();
        Topology::new(spec).unwrap().knows_moves_of(&config(&dev))
    });
    let rebuilt = |number| {
        scrape(
            &dev.node(&format!("a-leader-{number}")).http,
            "liana_controller_away_leaders{outlook=\"rebuilt\"}",
        )
    };
    eventually("a metric shows it", || [1, 2, 4, 5, 6].map(rebuilt).iter().sum::<u64>() == 1);
    writes.write_objects(&mut dev.client("a"), 200);

    dev.fault("start a-leader-3");
    eventually("it has its share", || {
        held_by(&config(&dev), "a-leader-3").len() == 24 && !config(&dev).is_changing()
    });
    await_health(&env);
    writes.verify(&mut dev.client("a")).unwrap();
}

#[test]
fn a_region_that_was_cut_off_until_its_shards_moved_votes_as_soon_as_it_is_back() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a", "b", "c"], 10, &format!("--shards 6 {SMALL}"));
    let mut writes = RecordedWrites::default();
    writes.write_objects(&mut dev.client("a"), 60);
    dev.fault("isolate c");
    eventually("the others have changed ranks", || {
        let config = config(&dev);
        config.has_moved_shards() && config.moving().next().is_none()
    });

    dev.fault("kill b-leader-1");
    dev.fault("heal");
    for id in 1_000_000..1_000_060 {
        dev.client("a").write_with_retries(&format!("OBJ.PUT {id} note after"));
    }
    writes.verify(&mut dev.client("a")).unwrap();
}

#[test]
fn a_dead_leader_is_removed_without_waiting_for_another() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a"], 0, &format!("--leaders 8 --shards 32 {SMALL}"));
    let held = held_by(&config(&dev), "a-leader-6");
    dev.fault("kill a-leader-3");
    dev.fault("kill a-leader-6");
    eventually("every shard has a primary", || status(&env).contains(" 0 without a primary"));
    reconfigure(&env, "remove a-leader-3");
    assert_eq!(held_by(&config(&dev), "a-leader-6"), held);
    eventually("the status gives the reason", || status(&env).contains("node a-leader-6: away"));
}

#[test]
fn the_misses_of_a_busy_leader_s_shards_are_measured_and_spread() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a"], 0, &format!("--leaders 3 --shards 24 {SMALL}"));
    reconfigure(&env, "balance-after 5s");
    let first = config(&dev);
    let leaders = first.staying_leaders();
    let busy: Vec<_> = (0..24).filter(|&shard| first.group(shard).voters[0] == leaders[0]).collect();
    assert_eq!(busy.len(), 8);
    let (mut db, mut ids) = (dev.client("a"), (1..).filter(|&id| busy.contains(&first.shard_of(id))));
    eventually("every leader serves some of them", || {
        db.pipeline::<redis::Value>(ids.by_ref().take(200).map(|id| format!("OBJ.GET {id}")));
        let config = config(&dev);
        let served_by =
            |leader| busy.iter().filter(|&&shard| config.group(shard).voters[0] == leader).count();
        leaders.iter().all(|&leader| (2..=3).contains(&served_by(leader)))
    });
    let mut status = env.spawn(&format!("status --nodes --connect {}", env.address()));
    status.wait();
    assert!(status.output().contains("MOST MISSES"), "{}", status.output());
}

#[test]
fn an_operator_moves_a_replica_weights_a_leader_and_pauses_the_balancing() {
    let env = TestEnv::new();
    let dev =
        DevCluster::start(&env, &["a"], 0, &format!("--survive nothing --leaders 3 --shards 23 {SMALL}"));
    let mut writes = RecordedWrites::default();
    writes.write_objects(&mut dev.client("a"), 100);
    for (request, reason) in [
        ("move 24 a-leader-1 a-leader-2", "numbered from 0 to 23"),
        ("move 0 a-leader-2 a-leader-3", "has no replica of shard 0"),
        ("move 0 a-leader-1 a-follower-1", "is not a leader"),
        ("weight 50 a-follower-1", "has no weight"),
        ("repair-after 1s", "at least 5 seconds"),
    ] {
        assert!(reconfigure_failing(&env, request).contains(reason), "{request}");
    }
    assert_eq!(config(&dev).epoch(), 0);

    reconfigure(&env, "balancing off");
    reconfigure(&env, "move 0 a-leader-1 a-leader-3");
    reconfigure(&env, "weight 200 a-leader-1");
    assert_eq!(held_by(&config(&dev), "a-leader-1").len(), 8);
    eventually("the status says so", || status(&env).contains("balancing is paused"));

    reconfigure(&env, "balancing on");
    reconfigure(&env, "resume");
    assert_eq!(held_by(&config(&dev), "a-leader-1").len(), 12);
    assert!(held_by(&config(&dev), "a-leader-3").contains(&0));
    writes.verify(&mut dev.client("a")).unwrap();
}

#[test]
fn a_running_change_says_so_when_another_command_holds_its_moves() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a", "b", "c"], 0, &format!("--shards 60 {SMALL}"));
    let mut drain = env.spawn(&format!("reconfigure drain b --at-once 1 --connect {}", env.address()));
    eventually("the drain is recorded", || !config(&dev).changes().drained.is_empty());
    reconfigure(&env, "home c 0 --no-wait");
    eventually("the drain gives the reason", || drain.output().contains("holds the remaining moves"));
    assert!(!drain.wait().success());
}
