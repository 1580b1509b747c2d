//! Objects whose deletes are late, as the last ones of a large enough burst are.

use std::time::Duration;

use redis::Value;
use rustix::process::Signal;

use crate::backup::count;
use crate::backup_continuous::{empty_server, start_backup};
use crate::backup_coverage::stop;
use crate::fixtures::{EXPIRING, unpack_expiring_objects};
use crate::harness::{Client, TestEnv, eventually};

#[test]
fn an_overdue_object_is_absent_for_reads_and_writes_before_it_has_been_deleted() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE saw INVERSE seen_by");
    let (stories, old, new) = (1..=40, 1000, 2000);
    db.write_all(stories.clone().map(|id| format!("LINK.ADD {} saw {id}", old + id)));
    // A pause holds the expiries back.
    let shards: u16 = db.call::<redis::InfoDict>("INFO").get("shards").unwrap();
    let pause =
        |db: &mut Client, ms| db.write_all((0..shards).map(|shard| format!("SHARD.PAUSE {shard} {ms}")));
    pause(&mut db, 30_000);
    db.write_all(stories.clone().map(|id| format!("OBJ.PUT {id} story old TTL 100")));
    // This one is cached, and the next is not.
    db.data(1);
    std::thread::sleep(Duration::from_millis(5100));

    assert_eq!([db.data("1 FRESH"), db.data(1), db.data("2 FRESH")], [None, None, None]);
    std::fs::write(env.path("tags.csv"), "id1,id2\n2,7\n").unwrap();
    let load = format!("import --bulk --links tag --no-inverse tags.csv --connect {}", env.address());
    assert!(env.run_failing(&load).contains("the object 2 has expired"));
    assert_eq!(db.write("OBJ.UPDATE 3 new").0, 0);
    assert_eq!(db.write("OBJ.PUT 4 story new IFVERSION 0").0, 1);
    db.block::<Vec<Value>>(["OBJ.PUT 5 story new IFVERSION 0".to_owned()]).unwrap();
    db.write_all((6..=10).map(|id| format!("OBJ.PUT {id} story new")));
    db.write_all((11..=40).map(|id| format!("LINK.ADD {} saw {id}", new + id)));
    env.run(&format!("export --objects story stories.csv --connect {}", env.address()));
    assert!(!std::fs::read_to_string(env.path("stories.csv")).unwrap().contains("old"));

    pause(&mut db, 0);
    eventually("both sides of the old links have gone", || {
        stories.clone().all(|id| {
            let (_, _, inverses): (u64, u64, Vec<Value>) =
                db.call(&format!("LINK.GET {id} seen_by {}", old + id));
            inverses.is_empty() && count(&mut db, old + id, "saw") == 0
        })
    });
    for id in stories {
        assert_eq!(db.data(id).is_some(), (4..=10).contains(&id), "{id}");
        assert_eq!(count(&mut db, id, "seen_by"), u64::from(id > 10), "{id}");
    }
}

#[test]
fn a_restore_brings_back_neither_an_expired_object_nor_its_links() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE saw INVERSE seen_by");
    db.call::<()>("LINK.DEFINE tag");
    db.write_all((10..30).map(|reader| format!("LINK.ADD {reader} saw 1")));
    db.write_all(["1 tag 2", "2 tag 1", "10 saw 2"].map(|link| format!("LINK.ADD {link}")));
    let shards: u16 = db.call::<redis::InfoDict>("INFO").get("shards").unwrap();
    let pause = |db: &mut Client| db.write_all((0..shards).map(|shard| format!("SHARD.PAUSE {shard} 30000")));
    let backup = start_backup(&env, "");
    pause(&mut db);
    db.write("OBJ.PUT 1 story expired TTL 100");
    db.write("OBJ.PUT 2 story lasting TTL 3600000");
    eventually("the story is hidden", || db.data("1 FRESH").is_none());
    env.run(&format!("backup single --connect {}", env.address()));
    stop(backup);

    for place in ["single", "place"] {
        let (_second, mut restored, connect) = empty_server(&env);
        pause(&mut restored);
        assert!(env.run(&format!("restore {place} {connect}")).contains("Restored 1 objects and 2 links"));
        assert_eq!([1, 2].map(|id| restored.data(id)), [None, Some("lasting".into())]);
        let lists = [(1, "seen_by"), (1, "tag"), (2, "tag"), (10, "saw")];
        assert_eq!(lists.map(|(id, kind)| count(&mut restored, id, kind)), [0, 0, 1, 1]);
    }
}

#[test]
fn objects_from_format_11_are_hidden_once_they_are_overdue_whether_cached_or_not() {
    for restarts in [false, true] {
        let env = TestEnv::new();
        unpack_expiring_objects(&env);
        let mut server = env.serve("");
        let pause_every_shard = || {
            let mut db = Client::connect(&env.address());
            let shards: u16 = db.call::<redis::InfoDict>("INFO").get("shards").unwrap();
            (0..shards).for_each(|shard| _ = db.write_with_retries(&format!("SHARD.PAUSE {shard} 30000")));
            db
        };
        let mut db = pause_every_shard();
        assert!(EXPIRING.step_by(2).all(|id| db.data(id).is_some()));
        if restarts {
            server.stop(Signal::KILL);
            server = env.serve("");
        }
        let mut db = pause_every_shard();
        // No time counts while a shard has no primary.
        std::thread::sleep(Duration::from_millis(20_000 + 5100));
        assert_eq!(EXPIRING.filter_map(|id| db.data(format!("{id} FRESH"))).count(), 0);
        drop(server);
    }
}
