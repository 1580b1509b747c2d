//! Backups, restores, undo and `liana check` beside isolated blocks.
//!
//! Unlike a plain block, an isolated one can reach the two sides of a link in either order.

use std::io::Write;
use std::net::TcpStream;
use std::sync::mpsc::channel;
use std::time::Duration;

use liana_model::cluster::Topology;
use redis::Value;
use rustix::process::Signal;

use crate::backup::{count, restored_copy};
use crate::backup_continuous::{await_covered, now, restored_at, rfc3339, start_backup};
use crate::harness::{Client, DevCluster, Process, TIMEOUT, TestEnv, editing_proxy, eventually};

/// Three regions with a shard each, which commits without the others. The shard that orders a block's link opens it, and the
/// lowest of the others decides it.
struct Scene<'a> {
    dev: DevCluster<'a>,
    /// Some ids of each shard.
    ids: [Vec<u64>; 3],
}

impl Scene<'_> {
    fn new(env: &TestEnv, rtt_ms: u32) -> Scene<'_> {
        let flags = "--followers 1 --threads 1 --survive nothing --shards 3";
        let dev = DevCluster::start(env, &["a", "b", "c"], rtt_ms, flags);
        for region in ["a", "b", "c"] {
            dev.client(region).call::<()>("LINK.DEFINE likes INVERSE liked_by");
        }
        let places: Vec<(usize, String, Value)> =
            dev.client("a").pipeline((0..200).map(|id| format!("LOCATE {id}")));
        assert!(places.iter().all(|(shard, home, _)| home == ["a", "b", "c"][*shard]));
        let ids = [0, 1, 2].map(|shard| (0..200).filter(|&id| places[id as usize].0 == shard).collect());
        Scene { dev, ids }
    }

    /// An id of the shard, whose links to `other` that shard orders.
    fn ordering(&self, shard: usize, other: u64) -> u64 {
        *self.ids[shard].iter().find(|&&id| Topology::ordering_id_first(id, other).0 == id).unwrap()
    }

    /// Sends the commands, and waits for no reply.
    fn send(&self, region: &str, commands: &[String]) -> TcpStream {
        let address = self.dev.node(&format!("{region}-follower-1")).client.clone().unwrap();
        let mut socket = TcpStream::connect(address).unwrap();
        write!(socket, "{}\r\n", commands.join("\r\n")).unwrap();
        socket
    }

    /// Returns a post, a user and a receipt. The post's shard has the inverse of the user's like, and the receipt's has decided the
    /// block, but the shard that orders the like still waits for the commit.
    fn like_whose_inverse_is_ahead(&self) -> ([u64; 3], TcpStream) {
        self.like_after(&[])
    }

    /// The same, in a block that begins with these writes.
    fn like_after(&self, writes: &[String]) -> ([u64; 3], TcpStream) {
        let (receipt, post) = (self.ids[0][0], self.ids[1][0]);
        let user = self.ordering(2, post);
        let mut b = self.dev.client("b");
        b.write(&format!("OBJ.PUT {post} post hello"));
        self.dev.fault("cut a-leader-1 c");
        let block = format!(
            "LINK.ADD {user} likes {post}\r\nOBJ.CHECK {post} EXISTS\r\nOBJ.PUT {receipt} receipt liked\r\nEXEC"
        );
        let socket = self.send("c", &[&["MULTI".into()], writes, &[block]].concat());
        eventually("the inverse is set", || count(&mut b, post, "liked_by") == 1);
        assert_eq!(count(&mut self.dev.client("c"), user, "likes"), 0);
        ([post, user, receipt], socket)
    }

    /// Writes that fill several pages of the shard's feed.
    fn large_writes(&self, shard: usize) -> Vec<String> {
        let put = |id| format!("OBJ.PUT {id} draft {}", "x".repeat(30_000));
        self.ids[shard].iter().rev().take(12).map(put).collect()
    }

    /// The pause keeps the purge's deletes out of the backup.
    fn begin_unfinished_purge(&self, post: u64) -> TcpStream {
        let socket = self.send("b", &[format!("OBJ.PURGE {post}"), "SHARD.PAUSE 1 30000".into()]);
        let mut b = self.dev.client("b");
        eventually("the purge has begun", || b.data(post).is_none());
        socket
    }
}

#[track_caller]
fn assert_like_is_purged(restored: &mut Client, [post, user, receipt]: [u64; 3]) {
    assert_eq!((restored.data(post), restored.data(receipt)), (None, Some("liked".into())));
    assert_eq!([count(restored, post, "liked_by"), count(restored, user, "likes")], [0, 0]);
}

#[test]
fn a_moment_lacks_a_link_whose_inverse_a_purge_had_found_before_the_link_was_set() {
    check_purge_between_sides(false);
}

#[test]
fn so_it_does_if_a_page_of_the_feed_ends_within_the_block() {
    check_purge_between_sides(true);
}

fn check_purge_between_sides(is_large: bool) {
    let env = TestEnv::new();
    let scene = Scene::new(&env, 2);
    let _backup = start_backup(&env, "");
    let writes = if is_large { scene.large_writes(2) } else { Vec::new() };
    let (ids @ [post, user, receipt], _block) = scene.like_after(&writes);
    let before_purge = now();
    let _purge = scene.begin_unfinished_purge(post);
    let moment = now();
    scene.dev.fault("heal");
    await_covered(&env, "place", moment);
    drop(scene);

    assert_like_is_purged(&mut restored_at(&env, "place", Some(moment)).1, ids);
    let (_server, mut restored) = restored_at(&env, "place", Some(before_purge));
    assert_eq!([count(&mut restored, post, "liked_by"), count(&mut restored, user, "likes")], [1, 1]);
    assert_eq!(restored.data(receipt).unwrap(), "liked");
}

#[test]
fn so_does_a_full_backup() {
    let env = TestEnv::new();
    let scene = Scene::new(&env, 2);
    let (mut backup, ids) = back_up_between_sides(&env, &scene, "copy");
    assert!(backup.wait().success(), "{}", backup.output());
    drop(scene);
    assert_like_is_purged(&mut restored_copy(&env, "copy").1, ids);
}

#[test]
fn so_does_a_moment_whose_full_backup_has_the_purge_and_lacks_the_link() {
    let env = TestEnv::new();
    let scene = Scene::new(&env, 2);
    let (backup, ids @ [post, ..]) = back_up_between_sides(&env, &scene, "place --continuous");
    assert!(backup.await_ready().stop(Signal::TERM).success());
    assert_eq!(count(&mut scene.dev.client("b"), post, "liked_by"), 1, "the purge has ended too soon");
    drop(scene);
    assert_like_is_purged(&mut restored_at(&env, "place", None).1, ids);
}

/// Starts a backup whose cut has a like's inverse and the purge of its post, and lacks the side that orders it.
fn back_up_between_sides(env: &TestEnv, scene: &Scene, place: &str) -> (Process, [u64; 3]) {
    let ((tell_number, number), (tell_staged, staged)) = (channel(), channel::<()>());
    let hold_first_cut = move |commands: String| {
        let number = commands.lines().skip_while(|&line| line != "SHARD.OPENCUT").nth(4);
        if let Some(number @ 1u64..) = number.and_then(|it| it.parse().ok()) {
            _ = tell_number.send(number);
            _ = staged.recv();
        }
        commands
    };
    let proxy = editing_proxy(env.address(), hold_first_cut, |replies| replies);
    let backup = env.spawn(&format!("backup --connect {proxy} {place}"));
    let number = number.recv_timeout(TIMEOUT).unwrap();
    let (ids @ [post, ..], _block) = scene.like_whose_inverse_is_ahead();
    let _purge = scene.begin_unfinished_purge(post);
    let _view = scene.send("c", &[format!("SHARD.OPENCUT 2 {number}")]);
    let mut c = scene.dev.client("c");
    // The write follows the cut in the shard's log.
    std::thread::sleep(Duration::from_millis(200));
    c.write(&format!("OBJ.PUT {} post later", scene.ids[2].last().unwrap()));
    scene.dev.fault("heal");
    drop(tell_staged);
    (backup, ids)
}

/// The regions are far apart, so that the moment falls between the decision and the inverse.
#[test]
fn a_moment_has_a_link_that_a_block_had_decided_to_add_to_a_list_which_was_being_cleared() {
    let env = TestEnv::new();
    let scene = Scene::new(&env, 400);
    let (post, receipt) = (scene.ids[1][0], scene.ids[0][0]);
    let [old_fan, user] = [0, 2].map(|shard| scene.ordering(shard, post));
    let [mut a, mut b] = ["a", "b"].map(|region| scene.dev.client(region));
    b.write_all([format!("OBJ.PUT {post} post hello"), format!("LINK.ADD {old_fan} likes {post}")]);
    let _backup = start_backup(&env, "");
    let _purge = scene.begin_unfinished_purge(post);
    let block =
        format!("MULTI\r\nOBJ.PUT {receipt} receipt liked ISOLATED\r\nLINK.ADD {user} likes {post}\r\nEXEC");
    let _block = scene.send("c", &[block]);
    eventually("the block is decided", || a.data(receipt).is_some());
    let moment = now();
    await_covered(&env, "place", moment);
    drop(scene);

    let (_server, mut restored) = restored_at(&env, "place", Some(moment));
    assert_eq!(restored.data(receipt).unwrap(), "liked");
    assert_eq!([user, old_fan].map(|id| count(&mut restored, id, "likes")), [1, 0]);
}

#[test]
fn so_it_has_if_only_the_inverse_was_late_and_a_page_of_the_feed_ends_within_the_block() {
    let env = TestEnv::new();
    let scene = Scene::new(&env, 600);
    let (post, receipt) = (scene.ids[1][0], scene.ids[0][0]);
    let [old_fan, user] = [0, 2].map(|shard| scene.ordering(shard, post));
    let [mut b, mut c] = ["b", "c"].map(|region| scene.dev.client(region));
    b.write_all([format!("OBJ.PUT {post} post hello"), format!("LINK.ADD {old_fan} likes {post}")]);
    let _backup = start_backup(&env, "");
    let _purge = scene.begin_unfinished_purge(post);
    // The commit reaches the post's shard only by way of the user's.
    scene.dev.fault("cut a-leader-1 b");
    let last = format!("LINK.ADD {user} likes {post}\r\nOBJ.PUT {receipt} receipt liked ISOLATED\r\nEXEC");
    let block = [vec!["MULTI".into()], scene.large_writes(2), scene.large_writes(1), vec![last]].concat();
    let _block = scene.send("c", &block);
    eventually("the link is set", || count(&mut c, user, "likes") == 1);
    let moment = now();
    scene.dev.fault("heal");
    await_covered(&env, "place", moment);
    drop(scene);

    let (_server, mut restored) = restored_at(&env, "place", Some(moment));
    assert_eq!(restored.data(receipt).unwrap(), "liked");
    assert_eq!([user, old_fan].map(|id| count(&mut restored, id, "likes")), [1, 0]);
}

#[test]
fn a_check_takes_no_link_for_lost_whose_commit_is_on_its_way() {
    let env = TestEnv::new();
    let scene = Scene::new(&env, 2);
    let _like = scene.like_whose_inverse_is_ahead();
    let address = scene.dev.node("b-follower-1").client.clone().unwrap();
    // The check would otherwise wait for a replica that the cut holds back too.
    let skip_replica = |commands: String| commands.replace("c-leader-1", "b-leader-1");
    let proxy = editing_proxy(address, skip_replica, |replies| replies);
    let mut check = env.spawn(&format!("check --connect {proxy}"));
    std::thread::sleep(Duration::from_secs(3));
    scene.dev.fault("heal");
    assert!(check.wait().success(), "{}", check.output());
}

#[test]
fn an_undo_takes_back_all_of_a_block_that_was_decided_in_its_window_and_made_after_it() {
    let env = TestEnv::new();
    let scene = Scene::new(&env, 2);
    let _backup = start_backup(&env, "");
    let from = now();
    let ([post, user, receipt], _block) = scene.like_whose_inverse_is_ahead();
    let to = now();
    scene.dev.fault("heal");
    await_covered(&env, "place", to);

    let report = env.run(&format!(
        "undo place --from {} --to {} --connect {}",
        rfc3339(from),
        rfc3339(to),
        env.address()
    ));
    assert!(report.contains("Undid 2 objects and 1 link") && !report.contains("without"), "{report}");
    let mut db = scene.dev.client("a");
    assert_eq!([post, receipt].map(|id| db.data(format!("{id} FRESH"))), [None, None]);
    assert_eq!(db.call::<(u64, u64)>(&format!("LINK.COUNT {user} likes FRESH")).1, 0);
}

#[test]
fn conditions_on_neighbours_work_after_a_restore_into_more_shards() {
    let env = TestEnv::new();
    let server = env.serve("");
    let mut db = Client::connect(&env.address());
    let owners = db.write_all((0..50).map(|_| "OBJ.ADD person {}".into()));
    let settings = db.write_all(owners.iter().map(|owner| format!("OBJ.ADD settings {{}} NEAR {owner}")));
    env.run(&format!("backup --connect {} copy", env.address()));
    drop(server);
    let dev = DevCluster::start(&env, &["a"], 0, "--survive nothing --followers 1 --threads 1 --shards 97");
    env.run(&format!("restore --connect {} copy", env.address()));

    let mut db = dev.client("a");
    let mut parted = 0;
    for pair in owners.into_iter().zip(settings).map(<[u64; 2]>::from) {
        let [one, other] = pair.map(|id| db.call::<(u16, Value, Value)>(&format!("LOCATE {id}")).0);
        parted += usize::from(one != other);
        let block = pair.map(|id| {
            let (version, ..): (u64, String, String) = db.call(&format!("OBJ.GET {id} FRESH"));
            format!("OBJ.UPDATE {id} new IFVERSION {version}")
        });
        db.block::<Value>(&block).unwrap();
        assert_eq!(db.block::<Value>(&block).unwrap_err().code(), Some("CONFLICT"));
        assert_eq!(pair.map(|id| db.data(id).unwrap()), ["new", "new"]);
    }
    assert!(parted > 0);
}
