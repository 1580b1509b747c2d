//! Writes that come at the worst moment of a backup: after some shards' views, and before another's.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use liana_model::cluster::Topology;

use crate::backup::{count, restored_copy};
use crate::harness::{Client, Process, TestEnv, editing_proxy, eventually};

const PERSON: u64 = 50_000;
const FANS: u64 = 20_000;

/// Makes the tool send a command again, if the test has replaced the first letter after `SHARD.` with an X.
pub fn refuse_marked(replies: String) -> String {
    replies.replace("-ERR unknown command 'SHARD.X", "-UNAVAILABLE '")
}

/// A standalone server in which `PERSON` has this many fans.
struct Scene {
    db: Client,
    /// The shard of `PERSON`.
    shard: u16,
    _server: Process,
    env: TestEnv,
}

impl Scene {
    fn new(fans: u64) -> Scene {
        let env = TestEnv::new();
        let _server = env.serve("");
        let mut db = Client::connect(&env.address());
        db.call::<()>("LINK.DEFINE follows INVERSE fans");
        db.call::<()>("LINK.DEFINE likes INVERSE liked_by");
        // On a busy machine a deep pipeline can end in `UNKNOWN`, so these writes are sent in a way that can be repeated.
        for some in Vec::from_iter(0..fans).chunks(500) {
            let adds =
                some.iter().map(|fan| format!("LINK.ADD {fan} follows {PERSON} ONCE fans-{}", some[0]));
            eventually("the links are added", || db.block::<redis::Value>(adds.clone()).is_ok());
        }
        let shard = db.call::<(u16, redis::Value, redis::Value)>(&format!("LOCATE {PERSON}")).0;
        Scene { db, shard, _server, env }
    }

    fn begin_unfinished_purge(&mut self) {
        self.db.write_all([format!("LINK.CLEAR {PERSON} fans"), format!("SHARD.PAUSE {} 30000", self.shard)]);
    }

    /// Backs the server up, and returns the restored copy. The command by which `PERSON`'s shard opens a view of the
    /// cut is refused twice, as in a failover. Then `act` runs, and the command passes.
    fn back_up_with_late_view(&self, act: impl FnOnce(&mut Client) + Send + 'static) -> (Process, Client) {
        // The first `OPENCUT` only asks for a number.
        let (name, nth) = ("OPENCUT", 2);
        let shard = self.shard.to_string();
        let command = format!("SHARD.{name}\r\n${}\r\n{shard}\r\n", shard.len());
        let refused = command.replacen(name, &format!("X{}", &name[1..]), 1);
        let (mut db, mut act) = (Client::connect(&self.env.address()), Some(act));
        let seen = Arc::new(AtomicUsize::new(0));
        let counter = seen.clone();
        let delay = move |commands: String| {
            let matches = commands.matches(&command).count();
            let seen = counter.fetch_add(matches, Relaxed) + matches;
            if (nth..nth + 2).contains(&seen) {
                return commands.replace(&command, &refused);
            }
            act.take_if(|_| seen > nth).into_iter().for_each(|act| act(&mut db));
            commands
        };
        self.env.run(&format!(
            "backup --connect {} copy",
            editing_proxy(self.env.address(), delay, refuse_marked)
        ));
        assert!(seen.load(Relaxed) >= nth + 2, "the command was never delayed");
        restored_copy(&self.env, "copy")
    }
}

#[test]
fn a_backup_holds_no_half_of_a_purge_that_runs_while_its_shard_is_late() {
    let mut scene = Scene::new(1000);
    scene.db.write(&format!("OBJ.PUT {PERSON} user name"));
    let (_server, mut restored) = scene.back_up_with_late_view(|db| {
        db.write(&format!("OBJ.PURGE {PERSON}"));
        eventually("the purge has deleted the links", || count(db, PERSON, "fans") == 0);
        // It ends with one more look at the list.
        std::thread::sleep(Duration::from_secs(1));
    });
    assert_eq!((restored.data(PERSON), count(&mut restored, PERSON, "fans")), (None, 0));
}

/// The other shards' views have the links, and the purged list may have lost them by the time of its own.
#[test]
fn a_backup_holds_no_purged_link_that_a_client_deletes_while_the_views_open() {
    let mut scene = Scene::new(FANS);
    scene.begin_unfinished_purge();
    let (_server, mut restored) = scene.back_up_with_late_view(|db| {
        db.pipeline::<redis::Value>((0..FANS).map(|fan| format!("LINK.DEL {fan} follows {PERSON}")));
    });
    assert_eq!(count(&mut restored, PERSON, "fans"), 0);
}

#[test]
fn a_backup_holds_no_part_of_a_block_that_overtakes_a_view() {
    let scene = Scene::new(0);
    let ids = PERSON..PERSON + 8;
    let puts = Vec::from_iter(ids.clone().rev().map(|id| format!("OBJ.PUT {id} user new")));
    let (_server, mut restored) = scene.back_up_with_late_view(move |db| {
        eventually("the block is made", || db.block::<redis::Value>(&puts).is_ok());
    });
    let held = ids.filter(|&id| restored.data(id).is_some()).count();
    assert!(held == 0 || held == 8, "the backup holds {held} of the block's 8 writes");
}

#[test]
fn a_backup_holds_a_link_that_is_retyped_over_a_purged_one() {
    let mut scene = Scene::new(FANS);
    let mut moved = Vec::from_iter((0..FANS).step_by(100));
    scene.db.write_all(moved.iter().map(|fan| format!("LINK.ADD {fan} likes {PERSON}")));
    scene.begin_unfinished_purge();

    // The retypes fall between the purged list's first view and the other shards' last. Those that the purged list's
    // shard orders come last, since their inverses make the other shards open their views.
    let is_last = |fan| Topology::ordering_id_first(fan, PERSON).0 == PERSON;
    let (mut db, shard) = (Client::connect(&scene.env.address()), scene.shard);
    let (mut views, shards) = (0, db.call::<redis::InfoDict>("INFO").get::<usize>("shards").unwrap());
    let retype = move |commands: String| {
        views += commands.matches("SHARD.READVIEW").count() + commands.matches("SHARD.OPENCUT").count();
        if views > 2 * shards && !moved.is_empty() {
            db.write(&format!("SHARD.OPENCUT {shard} 1"));
        }
        // They are pipelined, since the tool gives up if the proxy stands still for long.
        for last in [false, true] {
            let is_next = |fan: &mut u64| views > 2 * shards && is_last(*fan) == last;
            let fans = moved.extract_if(.., is_next);
            db.write_all(fans.map(|fan| format!("LINK.RETYPE {fan} likes {PERSON} follows")));
        }
        commands
    };
    let proxy = editing_proxy(scene.env.address(), retype, |replies| replies);
    scene.env.run(&format!("backup --connect {proxy} copy"));
    assert_eq!(count(&mut scene.db, PERSON, "liked_by"), 0);

    let (_server, mut restored) = restored_copy(&scene.env, "copy");
    assert_eq!(count(&mut restored, PERSON, "fans") + count(&mut restored, PERSON, "liked_by"), 200);
}

impl Scene {
    /// Backs the server up, and returns the restored copy. `act` gets the number of each cut before any shard does.
    fn back_up_without_pause(
        &self,
        mut act: impl FnMut(&mut Client, u64) + Send + 'static,
    ) -> (Process, Client) {
        let (mut db, mut latest) = (Client::connect(&self.env.address()), 0);
        let pauses = Arc::new(AtomicUsize::new(0));
        let counter = pauses.clone();
        let edit = move |commands: String| {
            counter.fetch_add(commands.matches("SHARD.PAUSE").count(), Relaxed);
            let number = commands.lines().skip_while(|&line| line != "SHARD.OPENCUT").nth(4);
            if let Some(number) = number.and_then(|it| it.parse().ok()).filter(|&it| it > latest) {
                latest = number;
                act(&mut db, number);
            }
            commands
        };
        let proxy = editing_proxy(self.env.address(), edit, |replies| replies);
        self.env.run(&format!("backup --connect {proxy} copy"));
        assert_eq!(pauses.load(Relaxed), 0);
        restored_copy(&self.env, "copy")
    }
}

#[test]
fn a_backup_holds_many_megabytes_of_late_blocks_and_pauses_nothing() {
    let mut scene = Scene::new(0);
    let shard = scene.shard;
    let mut is_late =
        |id: &u64| scene.db.call::<(u16, redis::Value, redis::Value)>(&format!("LOCATE {id}")).0 == shard;
    let coordinator = (0..).find(|id| !is_late(id)).unwrap();
    let ids = Vec::from_iter((0..).filter(is_late).take(7));
    let data = "x".repeat(1_000_000);
    let blocks = Vec::from_iter(
        ids.iter()
            .map(|id| [format!("OBJ.PUT {coordinator} user {id}"), format!("OBJ.PUT {id} user {data}")]),
    );
    let (_server, mut restored) = scene.back_up_without_pause(move |db, number| {
        db.write(&format!("SHARD.OPENCUT {shard} {number}"));
        for block in &blocks {
            eventually("the block is made", || db.block::<redis::Value>(block).is_ok());
        }
    });
    assert_eq!(restored.data(coordinator), ids.last().map(u64::to_string));
    assert!(ids.iter().all(|id| restored.data(id).as_ref() == Some(&data)));
}

#[test]
fn a_backup_whose_cuts_are_replaced_by_other_backups_pauses_nothing() {
    let mut scene = Scene::new(0);
    scene.db.write(&format!("OBJ.PUT {PERSON} user name"));
    // These are more than its attempts, so it must join the cuts that replace its own.
    let mut rivals = 0..12;
    let (_server, mut restored) = scene.back_up_without_pause(move |db, number| {
        if rivals.next().is_some() {
            db.write(&format!("SHARD.OPENCUT 0 {}", number + 1));
        }
    });
    assert_eq!(restored.data(PERSON).unwrap(), "name");
}

/// The ids of such a cluster already follow the clock, so they do not show a further recovery.
#[test]
fn a_backup_of_a_restored_cluster_fails_if_a_shard_has_another_history_by_the_time_of_its_cut() {
    let Scene { mut db, env, _server, .. } = Scene::new(0);
    db.write(&format!("SHARD.RESERVE 0 {}", 1u64 << 51));
    // Once the cut has begun, the question is turned into one that has another answer.
    let mut has_cut = false;
    let change_history = move |commands: String| {
        has_cut |= commands.contains("SHARD.OPENCUT");
        if has_cut { commands.replace("$13\r\nSHARD.HISTORY", "$14\r\nSHARD.READVIEW") } else { commands }
    };
    let proxy = editing_proxy(env.address(), change_history, |replies| replies);
    assert!(env.run_failing(&format!("backup --connect {proxy} copy")).contains("recovered meanwhile"));
}

#[test]
fn a_backup_fails_if_the_catalog_has_another_history_by_the_time_that_the_link_types_are_read() {
    let Scene { env, _server, .. } = Scene::new(0);
    // The tool's last question about the link types follows a `SHARD.RESERVE` of the catalog, the highest shard.
    let (mut catalog, mut has_cut, mut has_rows) = (0, false, false);
    let change_history = move |commands: String| {
        let words = Vec::from_iter(commands.lines());
        let reserved =
            words.windows(3).filter(|it| it[0] == "SHARD.RESERVE").map(|it| it[2].parse().unwrap());
        for shard in reserved {
            has_rows |= has_cut && shard == 0u16;
            catalog = catalog.max(shard);
        }
        has_cut |= commands.contains("SHARD.OPENCUT");
        let argument = format!("\r\n${}\r\n{catalog}\r\n", catalog.to_string().len());
        let [asked, other] =
            ["$13\r\nSHARD.HISTORY", "$14\r\nSHARD.READVIEW"].map(|it| format!("{it}{argument}"));
        if has_rows { commands.replace(&asked, &other) } else { commands }
    };
    let proxy = editing_proxy(env.address(), change_history, |replies| replies);
    assert!(env.run_failing(&format!("backup --connect {proxy} copy")).contains("recovered meanwhile"));
}

/// The tool stands still while each of these writes is made, so they would fail in a pause of any length.
#[test]
fn a_backup_makes_no_block_or_purge_wait_at_any_of_its_steps() {
    let Scene { mut db, env, _server, .. } = Scene::new(0);
    let failures = Arc::new(AtomicUsize::new(0));
    let counter = failures.clone();
    let write = move |commands: String| {
        let is_block_made =
            db.block::<redis::Value>((0..8).map(|id| format!("OBJ.PUT {id} user name"))).is_ok();
        let is_purged = db.try_call::<redis::Value>("OBJ.PURGE 9").is_ok();
        let pauses = commands.contains("SHARD.PAUSE");
        counter.fetch_add(usize::from(pauses || !is_block_made || !is_purged), Relaxed);
        commands
    };
    env.run(&format!("backup --connect {} copy", editing_proxy(env.address(), write, |replies| replies)));
    assert_eq!(failures.load(Relaxed), 0);
}

#[test]
fn a_backup_counts_and_caps_as_if_a_late_block_had_come_before_the_writes_that_it_lacks() {
    let mut scene = Scene::new(0);
    let shard = scene.shard;
    let is_late = |db: &mut Client, id| {
        db.call::<(u16, redis::Value, redis::Value)>(&format!("LOCATE {id}")).0 == shard
    };
    let coordinator = (0..).find(|&id: &u64| !is_late(&mut scene.db, id)).unwrap();
    scene.db.call::<()>("LINK.DEFINE inbox");
    scene.db.write_all((1..=100).map(|n| format!("LINK.ADD {PERSON} inbox {n} TIME {n}")));
    let (_server, mut restored) = scene.back_up_without_pause(move |db, number| {
        db.write(&format!("SHARD.OPENCUT {shard} {number}"));
        db.write_all([format!("LINK.INCR {PERSON} inbox 1 5000"), format!("LINK.ADD {PERSON} inbox 200")]);
        let block = [
            format!("OBJ.PUT {coordinator} user name ONCE late"),
            format!("LINK.INCR {PERSON} inbox 1 300"),
            format!("LINK.INCR {PERSON} inbox 50 -50"),
            format!("LINK.ADD {PERSON} inbox 60 TIME 900 NX"),
            format!("LINK.ADD {PERSON} inbox 200 TIME 200 NX KEEP 99"),
        ];
        eventually("the block is made", || db.block::<redis::Value>(&block).is_ok());
    });
    let mut time_of =
        |id2| restored.call::<(u64, u64, String)>(&format!("LINK.INCR {PERSON} inbox {id2} 0")).0;
    assert_eq!([1, 3, 60, 200].map(&mut time_of), [301, 3, 60, 200]);
    assert_eq!([2, 50].map(time_of), [0, 0]);
    assert_eq!(count(&mut restored, PERSON, "inbox"), 99 + 2);
}

#[test]
fn a_late_increment_starts_a_counter_again_that_the_view_has_yet_to_clear() {
    let mut scene = Scene::new(0);
    let shard = scene.shard;
    let is_elsewhere =
        |id: &u64| scene.db.call::<(u16, redis::Value, redis::Value)>(&format!("LOCATE {id}")).0 != shard;
    let coordinator = (0..).find(is_elsewhere).unwrap();
    scene.db.call::<()>("LINK.DEFINE inbox");
    scene.db.write_all((1..=3).map(|n| format!("LINK.ADD {PERSON} inbox {n} TIME 100 DATA old")));
    scene.db.write_all([
        format!("LINK.CLEAR {PERSON} inbox"),
        format!("SHARD.PAUSE {shard} 30000"),
        format!("LINK.INCR {PERSON} inbox 2 5"),
    ]);
    let (_server, mut restored) = scene.back_up_without_pause(move |db, number| {
        db.write(&format!("SHARD.OPENCUT {shard} {number}"));
        let block = [
            format!("OBJ.PUT {coordinator} user name ONCE late"),
            format!("LINK.INCR {PERSON} inbox 1 1"),
            format!("LINK.INCR {PERSON} inbox 2 1"),
        ];
        eventually("the block is made", || db.block::<redis::Value>(&block).is_ok());
    });
    for db in [&mut restored, &mut scene.db] {
        let links = db.call::<crate::harness::List>(&format!("LINK.RANGE {PERSON} inbox 0 10 FRESH")).2;
        assert!(links.ends_with(&[(2, 6, String::new()), (1, 1, String::new())]), "{links:?}");
    }
    assert_eq!(count(&mut restored, PERSON, "inbox"), 2);
}

#[test]
fn a_restored_object_has_the_time_that_it_had_left_also_after_a_late_block() {
    const HOUR: u64 = 3_600_000;
    let mut scene = Scene::new(0);
    let shard = scene.shard;
    let is_late = |db: &mut Client, id| {
        db.call::<(u16, redis::Value, redis::Value)>(&format!("LOCATE {id}")).0 == shard
    };
    let coordinator = (0..).find(|&id: &u64| !is_late(&mut scene.db, id)).unwrap();
    scene.db.write(&format!("OBJ.PUT {PERSON} story old TTL {HOUR}"));
    std::thread::sleep(Duration::from_secs(1));
    let (_server, mut restored) = scene.back_up_without_pause(move |db, number| {
        db.write(&format!("SHARD.OPENCUT {shard} {number}"));
        let block = [
            format!("OBJ.PUT {coordinator} user name ONCE late"),
            format!("OBJ.UPDATE {PERSON} updated"),
            format!("OBJ.ADD story added NEAR {PERSON} TTL {}", 2 * HOUR),
        ];
        eventually("the block is made", || db.block::<redis::Value>(&block).is_ok());
    });
    let (view, ..): (u64, u64, String) = restored.call(&format!("SHARD.READVIEW {shard}"));
    let page: Vec<redis::Value> = restored.call(&format!("SHARD.SCAN {shard} {view} 0"));
    let objects =
        page[2].as_sequence().unwrap().iter().map(|it| redis::from_redis_value(it.clone()).unwrap());
    let left =
        Vec::from_iter(objects.map(|(_, _, _, data, ttl): (u64, u64, String, String, u64)| (data, ttl)));
    assert!(left[0].0 == "updated" && (HOUR / 2..=HOUR - 1000).contains(&left[0].1), "{left:?}");
    assert!(left[1].0 == "added" && (HOUR..=2 * HOUR).contains(&left[1].1), "{left:?}");
}
