//! `liana dev` while all is well, and how it ends.

use std::net::TcpStream;
use std::time::Duration;

use rustix::process::Signal;

use crate::harness::{Client, Dev, List, Site, eventually, exists, reads, store_reads, timed};

const THREE: &[&str] = &["a", "b", "c"];
const TWO: &[&str] = &["a", "b"];

/// Writes in every region to every home, kills every node, and finds it all again in every region.
fn keeps_what_it_acknowledged(regions: &[&str], flags: &str) {
    let site = Site::new();
    let mut dev = Dev::start(&site, regions, 20, flags);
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
    let star = users[0].0;
    dev.client("b").load((0..1000).map(|fan| format!("LINK.ADD {fan} follows {star} TIME {fan}")));

    regions.iter().for_each(|region| dev.fault(&format!("kill {region}")));
    dev.process.stop(Signal::KILL);
    let dev = Dev::start(&site, regions, 20, flags);

    for region in regions {
        let mut db = dev.client(region);
        users.iter().for_each(|(id, name)| assert_eq!(db.data(id).as_ref(), Some(name)));
        let (_, count, fans): List = db.call(&format!("LINK.RANGE {star} fans 0 2000 FRESH"));
        assert!(count == 1000 && fans.iter().map(|link| link.0).eq((0..1000).rev()));
        let follows = db.pipeline((0..1000).map(|fan| format!("LINK.COUNT {fan} follows FRESH")));
        assert!(follows.iter().all(|(_, count): &(u64, u64)| *count == 1));
        assert_eq!(db.write(&format!("OBJ.PUT {star} user {}", users[0].1)).0, 0);
    }
}

#[test]
fn a_cluster_that_survives_a_region_keeps_what_it_acknowledged() {
    keeps_what_it_acknowledged(THREE, "--followers 1 --survive region");
}

#[test]
fn a_cluster_that_survives_a_node_keeps_what_it_acknowledged() {
    keeps_what_it_acknowledged(TWO, "--followers 1 --survive node");
}

#[test]
fn a_cluster_with_two_copies_in_each_region_keeps_what_it_acknowledged() {
    keeps_what_it_acknowledged(THREE, "--followers 1 --copies 2");
}

#[test]
fn a_miss_is_answered_inside_its_region_whether_or_not_the_wan_is_up() {
    const RTT_MS: u32 = 300;
    let site = Site::new();
    let dev = Dev::start(&site, THREE, RTT_MS, "");
    dev.client("a").load((0..90).map(|id| format!("OBJ.PUT {id} post text-{id}")));
    // Once its first follower sees them, a region has them all. The second follower has cached none.
    for region in THREE {
        let mut db = dev.client(region);
        (0..90).for_each(|id| db.comes_to_see(id, &format!("text-{id}")));
    }
    let all_miss_locally = |ids: std::ops::Range<u64>| {
        for follower in THREE.iter().map(|region| format!("{region}-follower-2")) {
            let misses = || reads(&dev.node(&follower).http, "miss");
            let (mut db, before) = (dev.client_of(&follower), misses());
            let read = |id| timed(|| assert_eq!(db.data(id), Some(format!("text-{id}"))));
            let slow = ids.clone().map(read).filter(|time| time.as_millis() >= RTT_MS.into()).count();
            assert_eq!(misses() - before, 30);
            // Two thirds of the objects are homed elsewhere. A busy machine may stall a read or two.
            assert!(slow <= 2, "{slow} misses at {follower} took a round trip");
        }
    };

    all_miss_locally(0..30);
    THREE.iter().for_each(|region| dev.fault(&format!("isolate {region}")));
    all_miss_locally(30..60);
    // By now every link between regions has been given up.
    std::thread::sleep(Duration::from_secs(4));
    all_miss_locally(60..90);
}

#[test]
fn a_deep_pipeline_crosses_a_slow_link_together_and_in_order() {
    let rtt = Duration::from_millis(150);
    let site = Site::new();
    let dev = Dev::start(&site, TWO, 150, "--followers 1 --survive nothing");
    let mut db = dev.client("b");
    db.call::<()>("LINK.DEFINE likes");
    let (post, _, _) = db.write("OBJ.ADD post 0 HOME a");
    assert!(timed(|| _ = db.write(&format!("OBJ.UPDATE {post} 0"))) >= rtt);

    let likes = timed(|| _ = db.load((0..20_000).map(|fan| format!("LINK.ADD {post} likes {fan}"))));
    assert!(likes < rtt * 200, "fewer than 100 writes crossed at a time: {likes:?}");
    assert_eq!(db.call::<(u64, u64)>(&format!("LINK.COUNT {post} likes")).1, 20_000);

    let edits: Vec<(u64, u64, String)> = db.pipeline((1..=500).map(|n| format!("OBJ.UPDATE {post} {n}")));
    assert!(edits.is_sorted_by(|earlier, later| earlier.1 < later.1));
    assert_eq!(dev.client("a").data(format!("{post} FRESH")).unwrap(), "500");
}

#[test]
fn metrics_show_that_a_miss_touches_one_follower_and_the_store_of_its_own_region() {
    let site = Site::new();
    let _dev = Dev::start(&site, THREE, 20, "--followers 1");
    let mut db = Client::connect(&site.address());
    let (followers, leaders) = (db.http_of("follower"), db.http_of("leader"));
    let stored = || leaders.iter().map(|http| store_reads(http)).collect::<Vec<_>>();
    let before = stored();

    (0..30).for_each(|id| assert_eq!(db.data(id), None));
    assert_eq!(followers.iter().map(|http| reads(http, "miss")).collect::<Vec<_>>(), [30, 0, 0]);
    assert_eq!(stored(), [before[0] + 30, before[1], before[2]]);
}

#[test]
fn ctrl_c_or_sigterm_leaves_no_process_even_a_paused_one() {
    let site = Site::new();
    for signal in [Signal::INT, Signal::TERM] {
        let mut dev = Dev::start(&site, TWO, 20, "--followers 1 --survive nothing");
        dev.fault("pause b");
        assert!(dev.pids().into_iter().all(exists));
        assert!(dev.process.stop(signal).success());
        assert!(!dev.pids().into_iter().any(exists));
    }
}

#[test]
fn no_node_outlives_a_dev_that_is_killed() {
    let site = Site::new();
    let mut dev = Dev::start(&site, TWO, 20, "--followers 1 --survive nothing");
    dev.fault("pause b");
    dev.process.stop(Signal::KILL);
    // By their ports, since nobody may reap an orphan in a container. A paused node still holds its port.
    eventually("every node is gone", || {
        dev.cluster.nodes.iter().all(|n| TcpStream::connect(&n.http).is_err())
    });
}
