//! What a Redis Cluster client is told: the `CLUSTER` commands, and `MOVED`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use liana_model::slot::{SLOTS, slot_of};
use redis::Value;

use crate::harness::{Client, DevCluster, TestEnv, eventually};

/// Returns the address of each slot's owner, according to `CLUSTER SLOTS`.
fn owners(db: &mut Client) -> Vec<String> {
    let mut owners = Vec::new();
    for row in db.call::<Vec<Value>>("CLUSTER SLOTS") {
        let (first, last, owner): (usize, usize, Value) = redis::from_redis_value(row).unwrap();
        let (host, port, _): (String, u16, String) = redis::from_redis_value(owner).unwrap();
        assert_eq!(first, owners.len(), "the ranges are in order, with no gap");
        owners.resize(last + 1, format!("{host}:{port}"));
    }
    assert_eq!(owners.len(), SLOTS);
    owners
}

fn masters(db: &mut Client) -> BTreeSet<String> {
    owners(db).into_iter().collect()
}

fn cluster_port(dev: &DevCluster, number: u8) -> String {
    dev.node(&format!("a-follower-{number}")).cluster_client.clone().unwrap()
}

#[test]
fn the_cluster_commands_agree_with_each_other_and_name_only_this_regions_followers() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a", "b"], 2, "--survive nothing --followers 2");
    let mut db = dev.client("a");
    eventually("both followers own slots", || {
        masters(&mut db) == [1, 2].map(|it| cluster_port(&dev, it)).into()
    });
    let owners = owners(&mut db);
    let me = db.call::<String>("CLUSTER MYID");

    for line in db.call::<String>("CLUSTER NODES").lines() {
        let words: Vec<_> = line.split(' ').collect();
        let address = words[1].split('@').next().unwrap();
        let is_me = address == cluster_port(&dev, 1);
        assert_eq!((words[0].len(), words[0] == me, words[2] == "myself,master"), (40, is_me, is_me));
        let (first, last) = words[8].split_once('-').unwrap();
        assert!([first, last].iter().all(|slot| owners[slot.parse::<usize>().unwrap()] == address));
    }
    let shards: Vec<BTreeMap<String, Value>> = db.call("CLUSTER SHARDS");
    assert_eq!(shards[1]["slots"], Value::Array(vec![Value::Int(8192), Value::Int(16_383)]));
    assert!(db.call::<String>("CLUSTER INFO").starts_with("cluster_state:ok\r\n"));
    assert_eq!(db.call::<u16>("CLUSTER KEYSLOT 123456789"), 12_739);
    assert_eq!(db.call::<String>("READONLY"), "OK");

    let keys: Vec<Vec<Value>> = db.call("COMMAND INFO obj.get READ obj.add ping");
    assert_eq!(Vec::from_iter(keys.iter().map(|row| row[3].clone())), [1, 2, 1, 0].map(Value::Int));
}

#[test]
fn only_single_reads_on_a_cluster_port_are_redirected_and_at_most_once_a_second() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a"], 0, "--survive nothing --followers 2");
    let mut plain = dev.client("a");
    let mut db = Client::connect(&cluster_port(&dev, 1));
    eventually("both followers own slots", || masters(&mut plain).len() == 2);
    let owners = owners(&mut plain);
    let id_of =
        |number| (1..).find(|&id| owners[usize::from(slot_of(id))] == cluster_port(&dev, number)).unwrap();
    let own = id_of(1);
    let other = id_of(2);

    db.write_with_retries(&format!("OBJ.PUT {other} user bo"));
    assert_eq!(db.data(own), None);
    db.call::<Value>(&format!("READ OBJ {other} OBJ {own}"));
    db.call::<Value>("MULTI");
    assert_eq!(db.call::<String>(&format!("OBJ.GET {other}")), "QUEUED");
    db.call::<Value>("DISCARD");
    plain.await_data(other, "bo");

    let began = Instant::now();
    let read = format!("OBJ.GET {other}");
    let moved = db.try_call::<Value>(&read).unwrap_err();
    assert_eq!(moved.redirect_node(), Some((cluster_port(&dev, 2).as_str(), slot_of(other))));
    eventually("the read is redirected again", || db.try_call::<Value>(&read).is_err());
    assert!(began.elapsed() >= Duration::from_secs(1));
}

#[test]
fn the_slots_of_a_dead_or_paused_follower_move_to_the_others_until_it_is_back() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a"], 0, "--survive nothing --followers 3");
    let mut db = dev.client("a");
    eventually("all three followers own slots", || masters(&mut db).len() == 3);
    let before = owners(&mut db);
    let third = cluster_port(&dev, 3);

    for (fault, repair) in [("kill", "start"), ("pause", "resume")] {
        dev.fault(&format!("{fault} a-follower-3"));
        eventually("the third follower owns no slots", || !masters(&mut db).contains(&third));
        assert!(before.iter().zip(owners(&mut db)).all(|(before, now)| *before == now || *before == third));
        dev.fault(&format!("{repair} a-follower-3"));
        eventually("the third follower has its slots again", || owners(&mut db) == before);
    }
}

#[test]
fn a_standalone_server_has_a_cluster_port_that_serves_every_id() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let address = masters(&mut Client::connect(&env.address())).pop_first().unwrap();
    assert_ne!(address, env.address());
    let mut db = Client::connect(&address);
    db.write_with_retries("OBJ.PUT 1 user ada");
    assert_eq!(db.data(1).unwrap(), "ada");
}

#[test]
fn a_cluster_port_refuses_a_block_of_writes_and_names_the_ordinary_port() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut plain = Client::connect(&env.address());
    let mut db = Client::connect(&masters(&mut plain).pop_first().unwrap());
    let block = |db: &mut Client, command| {
        db.call::<()>("MULTI");
        assert_eq!(db.call::<String>(command), "QUEUED");
        db.try_call::<Vec<Value>>("EXEC")
    };
    db.write_with_retries("OBJ.PUT 1 user ada");

    let refusal = block(&mut db, "OBJ.PUT 1 user bo").unwrap_err();
    assert_eq!(refusal.code(), Some("EXECABORT"));
    assert!(refusal.detail().unwrap().ends_with(&env.address()), "{refusal}");
    assert_eq!(db.data("1 FRESH").unwrap(), "ada");
    assert_eq!(block(&mut db, "OBJ.GET 2").unwrap(), [Value::Nil]);
    block(&mut plain, "OBJ.PUT 1 user bo").unwrap();
    assert_eq!(db.data("1 FRESH").unwrap(), "bo");
}

#[test]
fn a_cluster_client_is_never_sent_to_an_ordinary_port() {
    let env = TestEnv::new();
    let leaders = [10, 20, 30].map(|offset| format!("--leader a=127.0.0.1:{}", env.port + offset)).join(" ");
    let instructions = env.run(&format!("init --insecure --follower a={} {leaders}", env.address()));
    let file = std::fs::read_to_string(env.path("cluster.toml")).unwrap();
    std::fs::write(env.path("cluster.toml"), file.replace("cluster_client =", "#")).unwrap();
    let commands = instructions.lines().filter_map(|line| line.strip_prefix("liana ")?.split('#').next());
    let mut nodes: Vec<_> = commands.map(|command| env.spawn(command)).collect();
    assert!(nodes.pop().unwrap().wait().success());

    let mut db = Client::connect(&env.address());
    db.write_with_retries("OBJ.PUT 1 user ada");
    for command in ["CLUSTER SLOTS", "CLUSTER SHARDS", "CLUSTER NODES"] {
        let refusal = db.try_call::<Value>(command).unwrap_err();
        assert!(refusal.to_string().contains("a-follower-1 no `cluster_client`"), "{refusal}");
    }
    db.call::<Value>("CLUSTER SLOTS a");
}
