//! The runbook's tasks, on real processes, while `liana verify` checks every promise.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::time::{Duration, SystemTime};

use liana_client::item;
use rustix::process::{Signal, kill_process};

use crate::harness::{Client, Dev, Site, eventually, exists, scrape};

const REGIONS: [&str; 3] = ["a", "b", "c"];
/// Tiny caches, so that reads keep going to the replicas that move.
const SMALL: &str = "--shards 6 --follower-memory 256KiB --leader-memory 256KiB";

/// Does the task under `liana verify`, which starts afresh for as long as the task lasts. `faults.txt` may tell it of
/// nodes that were stopped.
fn verified(site: &Site, task: impl FnOnce() + Send) {
    fs::write(site.path("faults.txt"), "").unwrap();
    let verify = format!("verify --connect {} --seconds 25 --clients 1 --faults faults.txt", site.address());
    std::thread::scope(|scope| {
        let task = scope.spawn(|| {
            std::thread::sleep(Duration::from_secs(3));
            task()
        });
        while !task.is_finished() {
            site.run(&verify);
        }
    });
}

fn reconfigure(site: &Site, request: &str) -> String {
    site.run(&format!("reconfigure {request} --connect {}", site.address()))
}

fn refusal(site: &Site, request: &str) -> String {
    site.fail(&format!("reconfigure {request} --connect {}", site.address()))
}

/// Each node's name and HTTP address.
fn nodes(db: &mut Client) -> Vec<(String, String)> {
    let nodes: Vec<(String, String, String, Option<String>, String)> = db.call("TOPOLOGY");
    nodes.into_iter().map(|node| (node.0, node.4)).collect()
}

fn replicas(db: &mut Client, leader: &str) -> u64 {
    scrape(&nodes(db).into_iter().find(|node| node.0 == leader).expect(leader).1, "liana_replicas")
}

fn homes(db: &mut Client) -> Vec<String> {
    (0..200).map(|id| db.call::<(u64, String, Option<String>)>(&format!("LOCATE {id}")).1).collect()
}

fn await_health(site: &Site) {
    eventually("all is well", || {
        site.spawn(&format!("status --connect {}", site.address())).wait().success()
    });
    site.run(&format!("check --connect {}", site.address()));
}

fn stored_bytes(dev: &Dev, leader: &str) -> u64 {
    let files = fs::read_dir(dev.data(leader).join("store")).unwrap().flatten();
    files.filter_map(|file| Some(file.metadata().ok()?.len())).sum()
}

#[test]
fn a_cluster_grows_and_shrinks_and_resumes_in_its_new_shape() {
    let site = Site::new();
    let flags = format!("{SMALL} --followers 1");
    let mut dev = Dev::start(&site, &REGIONS, 20, &flags);
    let mut db = dev.client("a");
    db.write("OBJ.PUT 1 note first");
    assert!(refusal(&site, "remove a-leader-1").contains("needs 1"));
    verified(&site, || {
        let site = &site;
        site.run(&format!("fault --dir {} add a leader", Dev::DIR));
        assert!(reconfigure(site, "resume --dry-run").contains("a-leader-2 will gain 3 replicas"));
        let mut interrupted =
            site.spawn(&format!("reconfigure resume --at-once 1 --connect {}", site.address()));
        eventually("a move begins", || interrupted.output().contains("1 moving"));
        interrupted.stop(Signal::KILL);
        reconfigure(site, "resume");
        eventually("they share", || {
            (replicas(&mut db, "a-leader-1"), replicas(&mut db, "a-leader-2")) == (4, 3)
        });
        reconfigure(site, "remove a-leader-1");
    });
    eventually("the removed leader stops", || !exists(dev.pid("a-leader-1")));
    assert!(reconfigure(&site, "remove a-leader-1").contains("0 shards are to move"));

    dev.fault("add b follower");
    verified(&site, || _ = reconfigure(&site, "remove b-follower-1"));
    eventually("the removed follower stops", || !exists(dev.pid("b-follower-1")));
    assert!(dev.process.stop(Signal::TERM).success());
    let dev = Dev::start(&site, &REGIONS, 20, &flags);
    await_health(&site);
    assert_eq!((replicas(&mut dev.client("a"), "a-leader-2"), nodes(&mut dev.client("a")).len()), (7, 6));
    assert_eq!(dev.client("c").data(1).as_deref(), Some("first"));
}

#[test]
fn a_replica_that_has_moved_away_frees_its_disk() {
    let site = Site::new();
    let dev = Dev::start(&site, &["a"], 0, "--survive nothing --shards 8 --followers 1");
    let noise = |id: u64| {
        (0..4096)
            .map(|n| format!("{:016x}", (id << 12 | n).pow(2).wrapping_mul(0x9e37_79b9_7f4a_7c15)))
            .collect::<String>()
    };
    dev.client("a").load((0..400).map(|id| format!("OBJ.PUT {id} blob {}", noise(id))));
    let before = stored_bytes(&dev, "a-leader-1");
    (0..3).for_each(|_| dev.fault("add a leader"));
    reconfigure(&site, "resume");
    eventually("half its room is free", || stored_bytes(&dev, "a-leader-1") < before / 2);
    assert!((0..400).step_by(7).all(|id| dev.client("a").data(format!("{id} FRESH")) == Some(noise(id))));
}

#[test]
fn a_leader_that_is_gone_for_good_is_replaced_and_its_shards_can_then_lose_another() {
    let site = Site::new();
    let dev = Dev::start(&site, &REGIONS, 20, &format!("{SMALL} --followers 1"));
    let now = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    verified(&site, || {
        let lost_at = now();
        let note = |end: f64| {
            fs::write(site.path("faults.txt"), format!("{lost_at} {end} kill b-leader-1")).unwrap()
        };
        note(lost_at + 600.0);
        dev.fault("kill b-leader-1");
        dev.fault("add b leader --replace b-leader-1");
        reconfigure(&site, "resume --at-once 7");
        note(now());
    });
    await_health(&site);

    // It comes back after all, with its old disk, and is shut out.
    dev.fault("start b-leader-1");
    eventually("it is refused", || dev.log("a-leader-1").contains("b-leader-1 was removed"));
    dev.fault("kill c-leader-1");
    (0..30).for_each(|id| _ = dev.client("a").insist(&format!("OBJ.PUT {id} note kept")));
    dev.fault("kill b-leader-2");
    assert!(refusal(&site, "drain c").contains("without a working majority"));
}

#[test]
fn a_home_moves_and_a_region_is_drained_and_a_retry_still_meets_its_first_attempt() {
    let site = Site::new();
    let dev = Dev::start(&site, &["a", "b", "c", "d"], 20, &format!("{SMALL} --followers 1"));
    let mut db = dev.client("b");
    let add = |db: &mut Client| {
        (0..12).map(|key| db.write(&format!("OBJ.ADD note x ONCE {key}")).0).collect::<Vec<_>>()
    };
    let (first, before) = (add(&mut db), homes(&mut db));
    verified(&site, || {
        reconfigure(&site, "drain b");
        eventually("b is no home", || !homes(&mut db).contains(&"b".into()));
        assert_eq!(add(&mut db), first);
        reconfigure(&site, "undrain b");
        eventually("the homes are back", || homes(&mut db) == before);
        reconfigure(&site, "home d 0 1 2 3 4 5");
    });
    assert!(homes(&mut db).iter().all(|home| home == "d"));
    assert_eq!(add(&mut db), first);
    await_health(&site);
}

#[test]
fn a_secure_cluster_takes_a_new_leader_from_an_admin_alone() {
    let site = Site::new();
    let dev = Dev::start(&site, &["a"], 0, "--survive nothing --followers 1 --secure");
    let bootstrap_notices = || dev.log("a-leader-1").matches("liana bootstrap").count();
    let notices_at_start = bootstrap_notices();
    dev.fault("add a leader --replace a-leader-1");
    let settings = fs::read_to_string(site.path(Dev::DIR).join("client.env")).unwrap();
    let [_, authority, _, admin, _] = settings.split('\'').collect::<Vec<_>>()[..] else {
        panic!("{settings}")
    };
    let writer = site.run(&format!("keys --keys {}/cluster.keys user app --role write", Dev::DIR));
    dev.fault("kill a-follower-1");
    dev.fault("start a-follower-1");
    let resume = |password: &str| {
        let environment = [("LIANA_CA", authority), ("LIANA_PASSWORD", password.trim())];
        let mut command =
            site.spawn_with(&format!("reconfigure resume --connect {}", site.address()), &environment);
        (command.wait().success(), command.output())
    };
    eventually(
        "a writer is refused",
        || matches!(resume(&writer), (false, said) if said.contains("role admin")),
    );
    assert!(resume(admin).0);
    eventually("the old leader stops", || !exists(dev.pid("a-leader-1")));
    assert_eq!(bootstrap_notices(), notices_at_start, "a removed leader must not advise a bootstrap");
}

#[test]
fn a_leader_moves_to_another_address_and_slips_of_the_hand_are_refused() {
    let site = Site::new();
    let dev = Dev::start(&site, &REGIONS, 20, &format!("{SMALL} --followers 1"));
    let (peer, http) = (site.port + 45, site.port + 46);
    let add =
        format!("add b-leader-1 --role leader --region b --address 127.0.0.1:{peer} --http 127.0.0.1:{http}");
    assert!(refusal(&site, &format!("{add} --replace b-leader-1")).contains("cannot replace itself"));
    assert!(refusal(&site, "remove a-follower-1").contains("the last follower of the region"));
    assert!(reconfigure(&site, "remove b-follower-1 --dry-run").contains("b-follower-1 will be removed"));

    assert!(reconfigure(&site, &add).contains("b-leader-1 will have new addresses"));
    eventually("it says what it needs", || dev.log("b-leader-1").contains("until it is restarted"));
    dev.fault("kill b-leader-1");
    let data = dev.data("b-leader-1");
    let _moved =
        site.spawn(&format!("serve --cluster b-leader-1.toml --node b-leader-1 --data {}", data.display()));
    await_health(&site);
}

#[test]
fn another_protocol_or_format_is_refused_by_name() {
    let site = Site::new();
    let dev = Dev::start(&site, &["a"], 0, "--survive nothing --followers 1");
    let mut peer = TcpStream::connect(dev.node("a-leader-1").peer_listen.as_ref().unwrap()).unwrap();
    peer.write_all(b"LIANA/9 whatever comes\n").unwrap();
    eventually("it says why", || {
        dev.log("a-leader-1").contains("it speaks LIANA/9, and this program speaks")
    });

    fs::create_dir(site.path("data")).unwrap();
    fs::write(site.path("data/identity.toml"), "format = 9\nand = 'more'\n").unwrap();
    assert!(site.fail(&format!("serve --data data --port {}", site.port + 20)).contains("is in format 9"));
}

#[test]
fn reads_and_writes_go_on_while_the_catalog_has_no_leader() {
    let site = Site::new();
    let dev = Dev::start(&site, &["a", "b"], 20, "--shards 2 --followers 1");
    let mut db = dev.client("a");
    db.call::<()>("LINK.DEFINE friend INVERSE friend");
    reconfigure(&site, "home a 0 1");
    reconfigure(&site, "home b 2");
    await_health(&site);
    dev.fault("kill b");
    dev.fault("kill a-follower-1");
    dev.fault("start a-follower-1");
    let mut db = dev.client("a");
    db.insist("LINK.ADD 0 friend 1");
    (2..40).for_each(|id| _ = db.write(&format!("LINK.ADD 0 friend {id}")));
    assert_eq!(db.call::<(u64, u64)>("LINK.COUNT 0 friend FRESH").1, 39);
    assert_eq!(db.refusal("LINK.DEFINE foe"), "UNAVAILABLE");
}

#[test]
fn every_node_is_restarted_in_turn_and_no_write_fails() {
    let site = Site::new();
    let dev = Dev::start(&site, &REGIONS, 20, SMALL);
    let restart_all = || {
        for node in &dev.cluster.nodes {
            let pid = dev.pid(&node.name);
            kill_process(pid, Signal::TERM).unwrap();
            eventually("it stops", || !exists(pid));
            dev.fault(&format!("start {}", node.name));
            dev.await_ready(&node.name);
        }
    };
    let write_until = async |region: &str, is_done: &dyn Fn() -> bool| {
        let follower = dev.node(&format!("{region}-follower-1")).client.as_ref().unwrap();
        let (db, list) = (liana_client::Client::connect(follower).await?, u64::from(region.as_bytes()[0]));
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
