//! The runbook's tasks, on real processes, while `liana verify` checks every promise.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::time::{Duration, SystemTime};

use liana_client::item;
use liana_model::cluster::{NodeSpec, Topology};
use rustix::process::{Signal, kill_process};

use crate::harness::{Client, DevCluster, Process, TestEnv, eventually, exists, incompressible, scrape};

const REGIONS: [&str; 3] = ["a", "b", "c"];
/// Tiny caches, so that reads keep going to the replicas that move.
const SMALL: &str = "--shards 6 --follower-memory 256KiB --leader-memory 256KiB";

/// Runs the task, and runs `liana verify` again and again until the task ends. A task that stops a node records that
/// in `faults.txt`, so that the checker tolerates the resulting errors.
pub fn while_verifying(env: &TestEnv, task: impl FnOnce() + Send) {
    fs::write(env.path("faults.txt"), "").unwrap();
    let verify = format!("verify --connect {} --seconds 25 --clients 1 --faults faults.txt", env.address());
    std::thread::scope(|scope| {
        let task = scope.spawn(|| {
            std::thread::sleep(Duration::from_secs(3));
            task()
        });
        while !task.is_finished() {
            env.run(&verify);
        }
    });
}

pub fn reconfigure(env: &TestEnv, request: &str) -> String {
    env.run(&format!("reconfigure {request} --connect {}", env.address()))
}

pub fn reconfigure_failing(env: &TestEnv, request: &str) -> String {
    env.run_failing(&format!("reconfigure {request} --connect {}", env.address()))
}

/// Returns each node's name and HTTP address.
fn nodes(db: &mut Client) -> Vec<(String, String)> {
    let nodes: Vec<(String, String, String, Option<String>, String)> = db.call("TOPOLOGY");
    nodes.into_iter().map(|node| (node.0, node.4)).collect()
}

fn replicas(db: &mut Client, leader: &str) -> u64 {
    scrape(&nodes(db).into_iter().find(|node| node.0 == leader).expect(leader).1, "liana_replicas")
}

pub fn homes(db: &mut Client) -> Vec<String> {
    (0..200).map(|id| db.call::<(u64, String, Option<String>)>(&format!("LOCATE {id}")).1).collect()
}

/// Whether the follower knows every shard's primary, and none is in the region.
fn is_without_primaries(db: &mut Client, region: &str) -> bool {
    let primary = |id| db.call::<(u64, String, Option<String>)>(&format!("LOCATE {id}")).2;
    (0..200).map(primary).all(|node| node.is_some_and(|node| !node.starts_with(&format!("{region}-"))))
}

pub fn await_health(env: &TestEnv) {
    eventually("the cluster is healthy", || {
        env.spawn(&format!("status --connect {}", env.address())).wait().success()
    });
    env.run(&format!("check --connect {}", env.address()));
}

fn stored_bytes(dev: &DevCluster, leader: &str) -> u64 {
    let files = fs::read_dir(dev.data_folder(leader).join("store")).unwrap().flatten();
    files.filter_map(|file| Some(file.metadata().ok()?.len())).sum()
}

#[test]
fn a_cluster_grows_and_shrinks_and_resumes_in_its_new_config() {
    let env = TestEnv::new();
    let flags = format!("{SMALL} --followers 1");
    let mut dev = DevCluster::start(&env, &REGIONS, 20, &flags);
    let mut db = dev.client("a");
    db.write("OBJ.PUT 1 note first");
    assert!(reconfigure_failing(&env, "remove a-leader-1").contains("needs 1"));
    while_verifying(&env, || {
        let env = &env;
        env.run(&format!("fault --dir {} add a leader", DevCluster::DIR));
        assert!(reconfigure(env, "resume --dry-run").contains("a-leader-2 will gain 3 replicas"));
        let mut interrupted =
            env.spawn(&format!("reconfigure resume --at-once 1 --connect {}", env.address()));
        eventually("a move begins", || interrupted.output().contains("1 moving"));
        interrupted.stop(Signal::KILL);
        reconfigure(env, "resume");
        eventually("the two leaders share the replicas", || {
            (replicas(&mut db, "a-leader-1"), replicas(&mut db, "a-leader-2")) == (4, 3)
        });
        reconfigure(env, "remove a-leader-1");
    });
    eventually("the removed leader stops", || !exists(dev.pid("a-leader-1")));
    assert!(reconfigure(&env, "remove a-leader-1").contains("0 shards are to move"));

    dev.fault("add b follower");
    while_verifying(&env, || _ = reconfigure(&env, "remove b-follower-1"));
    eventually("the removed follower stops", || !exists(dev.pid("b-follower-1")));
    assert!(dev.process.stop(Signal::TERM).success());
    let dev = DevCluster::start(&env, &REGIONS, 20, &flags);
    await_health(&env);
    assert_eq!((replicas(&mut dev.client("a"), "a-leader-2"), nodes(&mut dev.client("a")).len()), (7, 6));
    assert_eq!(dev.client("c").data(1).as_deref(), Some("first"));
}

#[test]
fn a_replica_that_has_moved_away_frees_its_disk() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a"], 0, "--survive nothing --shards 8 --followers 1");
    let noise = |id: u64| incompressible((0..4096).map(|n| (id << 12 | n).pow(2)));
    dev.client("a").write_all((0..400).map(|id| format!("OBJ.PUT {id} blob {}", noise(id))));
    let before = stored_bytes(&dev, "a-leader-1");
    for _ in 0..3 {
        dev.fault("add a leader");
    }
    reconfigure(&env, "resume");
    eventually("half of the first leader's disk space is freed", || {
        stored_bytes(&dev, "a-leader-1") < before / 2
    });
    assert!((0..400).step_by(7).all(|id| dev.client("a").data(format!("{id} FRESH")) == Some(noise(id))));
}

#[test]
fn a_leader_that_is_gone_for_good_is_replaced_and_its_shards_then_survive_another_failure() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &REGIONS, 20, &format!("{SMALL} --followers 1"));
    let now = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    while_verifying(&env, || {
        let lost_at = now();
        let record_outage =
            |end: f64| fs::write(env.path("faults.txt"), format!("{lost_at} {end} kill b-leader-1")).unwrap();
        record_outage(lost_at + 600.0);
        dev.fault("kill b-leader-1");
        dev.fault("add b leader --replace b-leader-1");
        reconfigure(&env, "resume --at-once 7");
        record_outage(now());
    });
    await_health(&env);

    // The replaced leader comes back after all, with its old disk. The other nodes must refuse it.
    dev.fault("start b-leader-1");
    eventually("the replaced leader is refused", || dev.log("a-leader-1").contains("b-leader-1 was removed"));
    dev.fault("kill c-leader-1");
    for id in 0..30 {
        dev.client("a").write_with_retries(&format!("OBJ.PUT {id} note kept"));
    }
    dev.fault("kill b-leader-2");
    assert!(reconfigure_failing(&env, "drain c").contains("without a working majority"));
}

#[test]
fn a_home_moves_and_a_region_is_drained_and_retries_are_still_deduplicated() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a", "b", "c", "d"], 20, &format!("{SMALL} --followers 1"));
    let mut db = dev.client("b");
    let add = |db: &mut Client| {
        (0..12).map(|key| db.write(&format!("OBJ.ADD note x ONCE {key}")).0).collect::<Vec<_>>()
    };
    let first = add(&mut db);
    let before = homes(&mut db);
    while_verifying(&env, || {
        reconfigure(&env, "drain b");
        eventually("b has no primary", || is_without_primaries(&mut db, "b"));
        assert_eq!(homes(&mut db), before);
        assert_eq!(add(&mut db), first);
        reconfigure(&env, "undrain b");
        eventually("the primaries are back at home", || {
            (0..200).all(|id| {
                let (_, home, primary): (u64, String, Option<String>) = db.call(&format!("LOCATE {id}"));
                primary.is_some_and(|node| node.starts_with(&home))
            })
        });
        assert_eq!(homes(&mut db), before);
        reconfigure(&env, "home d 0 1 2 3 4 5");
    });
    assert!(homes(&mut db).iter().all(|home| home == "d"));
    assert_eq!(add(&mut db), first);
    await_health(&env);
}

#[test]
fn only_an_admin_can_reconfigure_a_secure_cluster() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a"], 0, "--survive nothing --followers 1 --secure");
    let bootstrap_notices = || dev.log("a-leader-1").matches("liana bootstrap").count();
    let notices_at_start = bootstrap_notices();
    dev.fault("add a leader --replace a-leader-1");
    let settings = fs::read_to_string(env.path(DevCluster::DIR).join("client.env")).unwrap();
    let [_, authority, _, admin, _] = settings.split('\'').collect::<Vec<_>>()[..] else {
        panic!("{settings}")
    };
    let writer = env.run(&format!("keys --keys {}/cluster.keys user app --role write", DevCluster::DIR));
    dev.fault("kill a-follower-1");
    dev.fault("start a-follower-1");
    let resume = |password: &str| {
        let environment = [("LIANA_CA", authority), ("LIANA_PASSWORD", password.trim())];
        let mut command =
            env.spawn_with(&format!("reconfigure resume --connect {}", env.address()), &environment);
        (command.wait().success(), command.output())
    };
    eventually(
        "a writer is refused",
        || matches!(resume(&writer), (false, output) if output.contains("role admin")),
    );
    assert!(resume(admin).0);
    eventually("the old leader stops", || !exists(dev.pid("a-leader-1")));
    assert_eq!(bootstrap_notices(), notices_at_start, "a removed leader must not advise a bootstrap");
}

#[test]
fn a_leader_moves_to_another_address_and_operator_mistakes_are_refused() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &REGIONS, 20, &format!("{SMALL} --followers 1"));
    let peer = env.port + 45;
    let http = env.port + 46;
    let add =
        format!("add b-leader-1 --role leader --region b --address 127.0.0.1:{peer} --http 127.0.0.1:{http}");
    assert!(
        reconfigure_failing(&env, &format!("{add} --replace b-leader-1")).contains("cannot replace itself")
    );
    assert!(reconfigure_failing(&env, "remove a-follower-1").contains("the last follower of the region"));
    assert!(reconfigure(&env, "remove b-follower-1 --dry-run").contains("b-follower-1 will be removed"));

    // The leader leaves the relay behind which it has been listening.
    let add = format!("{add} --listen 127.0.0.1:{peer}");
    assert!(reconfigure(&env, &add).contains("b-leader-1 will have new addresses"));
    eventually("the leader asks to be restarted", || dev.log("b-leader-1").contains("until it is restarted"));
    dev.fault("kill b-leader-1");
    let data = dev.data_folder("b-leader-1");
    let _moved =
        env.spawn(&format!("serve --cluster b-leader-1.toml --node b-leader-1 --data {}", data.display()));
    await_health(&env);
}

#[test]
fn an_unknown_protocol_or_disk_format_is_refused_with_its_version() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a"], 0, "--survive nothing --followers 1");
    let mut peer = TcpStream::connect(dev.node("a-leader-1").peer_listen.as_ref().unwrap()).unwrap();
    peer.write_all(b"LIANA/200-201 whatever comes\n").unwrap();
    eventually("the leader logs the reason", || {
        dev.log("a-leader-1").contains("speaks formats 200 to 201, and this node speaks")
    });

    fs::create_dir(env.path("data")).unwrap();
    fs::write(env.path("data/identity.toml"), "format = 200\nand = 'more'\n").unwrap();
    assert!(
        env.run_failing(&format!("serve --data data --port {}", env.port + 20)).contains("is in format 200")
    );
}

#[test]
fn reads_and_writes_go_on_while_the_catalog_has_no_primary() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a", "b"], 20, "--shards 2 --followers 1");
    let mut db = dev.client("a");
    db.call::<()>("LINK.DEFINE friend INVERSE friend");
    reconfigure(&env, "home a 0 1");
    reconfigure(&env, "home b 2");
    await_health(&env);
    dev.fault("kill b");
    dev.fault("kill a-follower-1");
    dev.fault("start a-follower-1");
    let mut db = dev.client("a");
    db.write_with_retries("LINK.ADD 0 friend 1");
    for id in 2..40 {
        db.write(&format!("LINK.ADD 0 friend {id}"));
    }
    assert_eq!(db.call::<(u64, u64)>("LINK.COUNT 0 friend FRESH").1, 39);
    assert_eq!(db.error_code("LINK.DEFINE foe"), "UNAVAILABLE");
}

#[test]
fn every_node_is_restarted_one_after_another_and_no_write_fails() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &REGIONS, 20, SMALL);
    let restart_all = || {
        for node in &dev.cluster.nodes {
            let pid = dev.pid(&node.name);
            kill_process(pid, Signal::TERM).unwrap();
            eventually("the node stops", || !exists(pid));
            dev.fault(&format!("start {}", node.name));
            dev.await_ready(&node.name);
        }
    };
    let write_until = async |region: &str, is_done: &dyn Fn() -> bool| {
        let follower = dev.node(&format!("{region}-follower-1")).client.as_ref().unwrap();
        let db = liana_client::Client::connect(follower).await?;
        let list = u64::from(region.as_bytes()[0]);
        db.define("made", Some("maker")).await?;
        let mut made = 0;
        while !is_done() {
            let id = db.add_object("note", "x").await?.result;
            assert!(db.add_link(list, "made", id).await?.result);
            made += 1;
        }
        assert_eq!(db.read(item::count(list, "made")).fresh().await?.count, made);
        liana_client::Result::Ok(())
    };
    std::thread::scope(|scope| {
        let restarts = scope.spawn(|| {
            std::thread::sleep(Duration::from_secs(2));
            restart_all()
        });
        let is_done = || restarts.is_finished();
        let writers = futures_util::future::try_join_all(REGIONS.map(|region| write_until(region, &is_done)));
        tokio::runtime::Runtime::new().unwrap().block_on(writers).unwrap();
    });
}

#[test]
fn a_region_keeps_its_last_shard_and_so_goes_on_taking_new_objects() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &REGIONS, 10, "--shards 6 --followers 1");
    let by_default = |request: &str| {
        let command = format!("reconfigure {request} --connect {}", env.address());
        let mut process = Process::spawn(&env.path(""), &command, &[("LIANA_ALLOW_EMPTY_REGION", "false")]);
        (process.wait().success(), process.output())
    };
    for (request, is_allowed) in [("home a 2 5", false), ("home a 2", true), ("home b 5", false)] {
        let (has_succeeded, output) = by_default(request);
        let is_refused = output.contains("c would be home to no shard");
        assert_eq!((has_succeeded, is_refused), (is_allowed, !is_allowed), "{output}");
    }
    let mut in_c = dev.client("c");
    let id = in_c.write_with_retries("OBJ.ADD post data").0;
    assert_eq!(in_c.call::<(u64, String, Option<String>)>(&format!("LOCATE {id}")).1, "c");
}

#[test]
fn a_region_without_shards_is_refused_as_a_home_but_a_retry_gets_its_first_id() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &REGIONS, 10, "--shards 3 --followers 1");
    let mut db = dev.client("a");
    let add = "OBJ.ADD post data HOME c ONCE early";
    let block = ["OBJ.PUT 1 post kept", "OBJ.NEWID HOME c ONCE early"];
    let ids_of = |replies: Vec<(u64, u64, String)>| Vec::from_iter(replies.into_iter().map(|reply| reply.0));
    let first_id = db.write_with_retries(add).0;
    let first_ids = ids_of(db.block(block).unwrap());
    let (mut in_c, plain_add) = (dev.client("c"), "OBJ.ADD post data ONCE early");
    let first_plain_id = in_c.write_with_retries(plain_add).0;

    reconfigure(&env, "home a 2");
    eventually("the follower knows of the move", || !homes(&mut db).contains(&"c".into()));
    for write in ["OBJ.ADD post data HOME c", "OBJ.NEWID HOME c", "OBJ.ADD post data HOME c ONCE late"] {
        assert_eq!(db.error_code(write), "UNAVAILABLE");
        let error = db.block::<redis::Value>(["OBJ.PUT 1 post refused", write]).unwrap_err();
        assert!(error.to_string().contains("no shard has its home"), "{error}");
    }
    assert_eq!(db.write_with_retries(add).0, first_id);
    assert_eq!(ids_of(db.block(block).unwrap()), first_ids);
    assert_eq!(db.data("1 FRESH").unwrap(), "kept");

    eventually("c's follower knows of the move", || !homes(&mut in_c).contains(&"c".into()));
    for write in ["OBJ.ADD post data", "OBJ.NEWID", "OBJ.ADD post data ONCE late"] {
        assert_eq!(in_c.error_code(write), "UNAVAILABLE");
    }
    assert_eq!(in_c.write_with_retries(plain_add).0, first_plain_id);
    in_c.write_with_retries("OBJ.ADD post data HOME a");
    in_c.write_with_retries("OBJ.ADD post data NEAR 1");

    // The refusal has not used up the key.
    reconfigure(&env, "home c 0");
    let id = db.write_with_retries("OBJ.ADD post data HOME c ONCE late").0;
    assert_eq!(db.call::<(u64, String, Option<String>)>(&format!("LOCATE {id}")).1, "c");
}

#[test]
fn a_drain_moves_primaries_and_not_homes() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &REGIONS, 10, "--shards 3 --followers 1");
    let (mut in_a, mut in_c) = (dev.client("a"), dev.client("c"));
    let early = "OBJ.ADD post data HOME c ONCE early";
    let first_id = in_a.write_with_retries(early).0;
    reconfigure(&env, "drain c");
    for db in [&mut in_a, &mut in_c] {
        eventually("the follower knows of the drain", || is_without_primaries(db, "c"));
    }

    assert_eq!(in_a.write_with_retries(early).0, first_id);
    let named = ["OBJ.ADD post data HOME c", "OBJ.NEWID HOME c", "OBJ.ADD post data HOME c ONCE late"];
    let named = named.map(|write| in_a.write_with_retries(write).0);
    let unnamed = ["OBJ.ADD post data", "OBJ.NEWID ONCE key"].map(|write| in_c.write_with_retries(write).0);
    for id in named.into_iter().chain(unnamed) {
        assert_eq!(in_a.call::<(u64, String, Option<String>)>(&format!("LOCATE {id}")).1, "c");
    }
}

/// All of a shard's voters are then in its home, which therefore moves with them.
const SURVIVING_A_NODE: &str = "--shards 3 --followers 1 --survive node";

#[test]
fn a_drained_region_takes_new_objects_which_are_homed_there_once_it_is_undrained() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &REGIONS, 10, SURVIVING_A_NODE);
    let mut db = dev.client("c");
    reconfigure(&env, "drain c");
    eventually("the follower knows of the drain", || !homes(&mut db).contains(&"c".into()));
    let ids = ["OBJ.ADD post data", "OBJ.NEWID ONCE key"].map(|write| db.write_with_retries(write).0);

    reconfigure(&env, "undrain c");
    eventually("the follower knows that it has ended", || homes(&mut db).contains(&"c".into()));
    for id in ids {
        assert_eq!(db.call::<(u64, String, Option<String>)>(&format!("LOCATE {id}")).1, "c");
    }
}

#[test]
fn a_drained_region_is_refused_as_a_home_but_a_retry_gets_its_first_id() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &REGIONS, 10, SURVIVING_A_NODE);
    let mut db = dev.client("c");
    let (early, late) = ("OBJ.ADD post data HOME c ONCE early", "OBJ.ADD post data HOME c ONCE late");
    let first_id = db.write_with_retries(early).0;
    reconfigure(&env, "drain c");
    eventually("the follower knows of the drain", || !homes(&mut db).contains(&"c".into()));
    assert_eq!(db.write_with_retries(early).0, first_id);
    for write in ["OBJ.ADD post data HOME c", "OBJ.NEWID HOME c", late] {
        assert_eq!(db.error_code(write), "UNAVAILABLE");
    }

    reconfigure(&env, "undrain c");
    eventually("the follower knows that it has ended", || homes(&mut db).contains(&"c".into()));
    let id = db.write_with_retries(late).0;
    assert_eq!(db.call::<(u64, String, Option<String>)>(&format!("LOCATE {id}")).1, "c");
}

const ONE_REGION: &str = "--survive nothing --shards 4 --leaders 1 --followers 2 --threads 1";

fn config(env: &TestEnv) -> Topology {
    Topology::new(toml::from_str(&reconfigure(env, "file")).unwrap()).unwrap()
}

/// Records a node that is never started.
fn add(env: &TestEnv, name: &str, role: &str, host: &str, offset: u16, flags: &str) -> NodeSpec {
    let port = env.port + offset;
    let addresses = format!("--address {host}:{port} --http {host}:{}", port + 1);
    reconfigure(env, &format!("add {name} --role {role} --region a {addresses} {flags}"));
    let config = config(env);
    config.node(config.find_node(name).unwrap()).clone()
}

#[test]
fn a_change_of_addresses_keeps_every_setting_that_it_does_not_name() {
    let env = TestEnv::new();
    let _dev = DevCluster::start(&env, &["a"], 0, ONE_REGION);
    let at = |host: &str, offset| Some(format!("{host}:{}", env.port + offset));

    let settings = format!("--host box --zone east --weight 50 --listen 0.0.0.0:{} --no-wait", env.port + 30);
    let old = add(&env, "leader", "leader", "127.0.0.1", 28, &settings);
    let new = add(&env, "leader", "leader", "localhost", 31, "--no-wait");
    assert_eq!(new, NodeSpec { peer: at("localhost", 31), http: at("localhost", 32).unwrap(), ..old });

    add(
        &env,
        "chosen",
        "follower",
        "127.0.0.1",
        33,
        &format!("--cluster-address 127.0.0.1:{}", env.port + 35),
    );
    assert_eq!(add(&env, "chosen", "follower", "localhost", 36, "").cluster_client, at("localhost", 35));
    add(&env, "usual", "follower", "127.0.0.1", 38, "");
    assert_eq!(add(&env, "usual", "follower", "127.0.0.1", 43, "").cluster_client, at("127.0.0.1", 47));
}

#[test]
fn a_new_follower_does_not_release_a_change_that_is_held() {
    let env = TestEnv::new();
    let _dev = DevCluster::start(&env, &["a"], 0, ONE_REGION);
    add(&env, "leader", "leader", "127.0.0.1", 28, "--no-wait");
    add(&env, "follower", "follower", "127.0.0.1", 33, "");
    let config = config(&env);
    assert!(config.upkeep().is_held && config.moving().next().is_none());
}

#[test]
fn commands_that_run_at_once_do_not_undo_each_other() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a"], 0, ONE_REGION);
    for seconds in [1000, 2000, 3000] {
        // Both commands wait for the catalog, and so begin from the same config.
        dev.fault("pause a-leader-1");
        let commands = ["repair-after", "balance-after"].map(|setting| {
            env.spawn(&format!("reconfigure {setting} {seconds}s --connect {}", env.address()))
        });
        std::thread::sleep(Duration::from_millis(500));
        dev.fault("resume a-leader-1");
        for mut command in commands {
            assert!(command.wait().success(), "{}", command.output());
        }
        let policy = config(&env).spec().controller;
        assert_eq!([policy.repair_after_seconds, policy.balance_after_seconds], [Some(seconds); 2]);
    }
}
