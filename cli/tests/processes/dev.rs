//! A healthy `liana dev` cluster, and how it shuts down.

use std::collections::BTreeSet;
use std::net::TcpStream;
use std::time::Duration;

use rustix::process::Signal;

use crate::harness::{Client, DevCluster, List, TestEnv, eventually, exists, reads, store_reads, timed};

const THREE_REGIONS: &[&str] = &["a", "b", "c"];
const TWO_REGIONS: &[&str] = &["a", "b"];

/// Writes in every region to every home, kills every node, and reads every write back in every region.
fn keeps_what_it_acknowledged(regions: &[&str], flags: &str) {
    let env = TestEnv::new();
    let mut dev = DevCluster::start(&env, regions, 20, flags);
    dev.client("a").call::<()>("LINK.DEFINE follows INVERSE fans");
    let mut users = Vec::new();
    for (region, home) in regions.iter().flat_map(|region| regions.iter().map(move |home| (region, home))) {
        let name = format!("{region}-{home}");
        let (id, _, token) = dev.client(region).write(&format!("OBJ.ADD user {name} HOME {home}"));
        for reader in regions {
            assert_eq!(dev.client(reader).data(format!("{id} SESSION {token}")).unwrap(), name);
        }
        users.push((id, name));
    }
    let celebrity = users[0].0;
    dev.client("b").write_all((0..1000).map(|fan| format!("LINK.ADD {fan} follows {celebrity} TIME {fan}")));

    for region in regions {
        dev.fault(&format!("kill {region}"));
    }
    dev.process.stop(Signal::KILL);
    let dev = DevCluster::start(&env, regions, 20, flags);

    for region in regions {
        let mut db = dev.client(region);
        for (id, name) in &users {
            assert_eq!(db.data(id).as_ref(), Some(name));
        }
        let (_, count, fans): List = db.call(&format!("LINK.RANGE {celebrity} fans 0 2000 FRESH"));
        assert!(count == 1000 && fans.iter().map(|link| link.0).eq((0..1000).rev()));
        let follows = db.pipeline((0..1000).map(|fan| format!("LINK.COUNT {fan} follows FRESH")));
        assert!(follows.iter().all(|(_, count): &(u64, u64)| *count == 1));
        assert_eq!(db.write(&format!("OBJ.PUT {celebrity} user {}", users[0].1)).0, 0);
    }
}

#[test]
fn a_cluster_that_survives_a_region_keeps_what_it_acknowledged() {
    keeps_what_it_acknowledged(THREE_REGIONS, "--followers 1 --survive region");
}

#[test]
fn a_cluster_that_survives_a_node_keeps_what_it_acknowledged() {
    keeps_what_it_acknowledged(TWO_REGIONS, "--followers 1 --survive node");
}

#[test]
fn a_cluster_with_two_copies_in_each_region_keeps_what_it_acknowledged() {
    keeps_what_it_acknowledged(THREE_REGIONS, "--followers 1 --copies 2");
}

#[test]
fn a_miss_is_answered_inside_its_region_whether_or_not_the_wan_is_up() {
    const RTT_MS: u32 = 300;
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, THREE_REGIONS, RTT_MS, "");
    dev.client("a").write_all((0..90).map(|id| format!("OBJ.PUT {id} post text-{id}")));
    // Once a region's first follower sees the objects, its leader has them all. The second follower has cached none.
    for region in THREE_REGIONS {
        let mut db = dev.client(region);
        for id in 0..90 {
            db.await_data(id, &format!("text-{id}"));
        }
    }
    let all_miss_locally = |ids: std::ops::Range<u64>| {
        for follower in THREE_REGIONS.iter().map(|region| format!("{region}-follower-2")) {
            let misses = || reads(&dev.node(&follower).http, "miss");
            let mut db = dev.client_of(&follower);
            let before = misses();
            let read = |id| timed(|| assert_eq!(db.data(id), Some(format!("text-{id}"))));
            let slow = ids.clone().map(read).filter(|time| time.as_millis() >= RTT_MS.into()).count();
            assert_eq!(misses() - before, 30);
            // Two thirds of the objects are homed elsewhere. A busy machine may stall a read or two.
            assert!(slow <= 2, "{slow} misses at {follower} took a round trip");
        }
    };

    all_miss_locally(0..30);
    for region in THREE_REGIONS {
        dev.fault(&format!("isolate {region}"));
    }
    all_miss_locally(30..60);
    // By now every connection between regions has timed out.
    std::thread::sleep(Duration::from_secs(4));
    all_miss_locally(60..90);
}

#[test]
fn a_deep_pipeline_to_a_distant_region_shares_round_trips_and_keeps_its_order() {
    let rtt = Duration::from_millis(150);
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, TWO_REGIONS, 150, "--followers 1 --survive nothing");
    let mut db = dev.client("b");
    db.call::<()>("LINK.DEFINE likes");
    let (post, _, _) = db.write("OBJ.ADD post 0 HOME a");
    assert!(timed(|| _ = db.write(&format!("OBJ.UPDATE {post} 0"))) >= rtt);

    let likes = timed(|| _ = db.write_all((0..20_000).map(|fan| format!("LINK.ADD {post} likes {fan}"))));
    assert!(likes < rtt * 200, "fewer than 100 writes crossed at a time: {likes:?}");
    assert_eq!(db.call::<(u64, u64)>(&format!("LINK.COUNT {post} likes")).1, 20_000);

    let edits: Vec<(u64, u64, String)> = db.pipeline((1..=500).map(|n| format!("OBJ.UPDATE {post} {n}")));
    assert!(edits.is_sorted_by(|earlier, later| earlier.1 < later.1));
    assert_eq!(dev.client("a").data(format!("{post} FRESH")).unwrap(), "500");
}

#[test]
fn metrics_show_that_a_miss_touches_one_follower_and_the_store_of_its_own_region() {
    let env = TestEnv::new();
    let _dev = DevCluster::start(&env, THREE_REGIONS, 20, "--followers 1");
    let mut db = Client::connect(&env.address());
    let followers = db.http_addresses("follower");
    let leaders = db.http_addresses("leader");
    let stored = || leaders.iter().map(|http| store_reads(http)).collect::<Vec<_>>();
    let before = stored();

    for id in 0..30 {
        assert_eq!(db.data(id), None);
    }
    assert_eq!(followers.iter().map(|http| reads(http, "miss")).collect::<Vec<_>>(), [30, 0, 0]);
    assert_eq!(stored(), [before[0] + 30, before[1], before[2]]);
}

#[test]
fn ctrl_c_or_sigterm_leaves_no_process_even_a_paused_one() {
    let env = TestEnv::new();
    for signal in [Signal::INT, Signal::TERM] {
        let mut dev = DevCluster::start(&env, TWO_REGIONS, 20, "--followers 1 --survive nothing");
        dev.fault("pause b");
        assert!(dev.pids().into_iter().all(exists));
        assert!(dev.process.stop(signal).success());
        assert!(!dev.pids().into_iter().any(exists));
    }
}

#[test]
fn no_node_outlives_a_dev_that_is_killed() {
    let env = TestEnv::new();
    let mut dev = DevCluster::start(&env, TWO_REGIONS, 20, "--followers 1 --survive nothing");
    dev.fault("pause b");
    dev.process.stop(Signal::KILL);
    // Check the ports and not the pids, because a container may never reap orphans.
    // A paused node still holds its port.
    eventually("every node is gone", || {
        dev.cluster.nodes.iter().all(|n| TcpStream::connect(&n.http).is_err())
    });
}

#[test]
fn every_shard_takes_a_write_the_moment_that_the_cluster_is_ready() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, THREE_REGIONS, 100, "--followers 1");
    let mut db = dev.client("c");
    db.write_all((0..200).map(|id| format!("OBJ.PUT {id} item data")));
    let places: Vec<(usize, String, Option<String>)> = db.pipeline((0..200).map(|id| format!("LOCATE {id}")));
    assert_eq!(BTreeSet::from_iter(places.iter().map(|place| place.0)).len(), 12);
}

#[test]
fn a_resumed_cluster_leaves_a_node_that_was_added_by_hand_to_its_operator() {
    let env = TestEnv::new();
    let start = || DevCluster::start(&env, &["a"], 0, "--followers 1 --survive nothing");
    let mut dev = start();
    dev.client("a").write("OBJ.PUT 1 item kept");
    dev.fault("add a follower");
    let [first, client, http] = [0, 30, 31].map(|offset| format!("127.0.0.1:{}", env.port + offset));
    let node = format!("mine --role follower --region a --address {client} --http {http}");
    env.run(&format!("reconfigure --no-wait --connect {first} add {node}"));
    let config = dev.data_folder("a-leader-1").join("shape.toml");
    eventually("the config is saved", || {
        std::fs::read_to_string(&config).is_ok_and(|text| text.contains(&http))
    });
    dev.process.stop(Signal::TERM);

    let dev = start();
    assert!(exists(dev.pid("a-follower-2")));
    assert!(!dev.data_folder("mine").exists());
    assert_eq!(dev.client("a").data(1).unwrap(), "kept");
}
