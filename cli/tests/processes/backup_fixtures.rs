//! Restores the continuous backups in `cli/tests/fixtures`, which the program of each format once wrote.
//!
//! With each come a few moments, and what its server held at each of them. `scripts/write-fixture.sh` makes one.

use std::fs;

use liana_model::format::Format;
use rustix::process::Signal;

use crate::backup::count;
use crate::backup_continuous::{now, restored_at};
use crate::fixtures::{
    archive, date_back, fixture_format, fixture_program, frozen_formats, load_members, tar,
};
use crate::harness::{Client, List, Process, TestEnv, eventually};

/// An object that was about to expire when the backup ended.
const BRIEF: u64 = 20;

/// The writes before each moment. Those of the first are in the full backup. Semicolons separate a block's writes.
const WRITES: [&[&str]; 3] = [
    &[
        "OBJ.PUT 1 user {\"a\":1}",
        "OBJ.PUT 2 user bob",
        "OBJ.PUT 3 story lasting TTL 9000000000000",
        "LINK.ADD 1 follows 2 DATA first",
        "LINK.ADD 3 follows 2",
        "LINK.INCR 1 scores 2 7",
    ],
    &[
        "OBJ.MERGE 1 {\"b\":2}",
        "LINK.CHECK 1 follows 2 EXISTS; OBJ.PUT 4 post hello; LINK.INCR 1 scores 2 5; LINK.ADD 5 follows 4 NX",
        "LINK.RETYPE 1 follows 2 members",
        "LINK.ADD 1 scores 3 TIME 20",
        "LINK.DEL 9 members 550",
        "OBJ.PUT 6 story later TTL 9000000000000",
    ],
    &["LINK.ADD 1 scores 4 TIME 15 KEEP 2", "OBJ.DEL 4", "OBJ.PURGE 2", "LINK.CLEAR 9 members"],
];

/// The objects and the lists of the first ids, on one line. A restore does not keep their versions.
fn contents(db: &mut Client) -> String {
    let of_id = |id| {
        let links = ["follows", "fans", "scores", "members", "groups"]
            .map(|kind| db.call::<List>(&format!("LINK.RANGE {id} {kind} 0 1000 FRESH")).2);
        format!("{id}: {:?} {links:?}; ", db.data(id))
    };
    (1..10).map(of_id).collect()
}

#[test]
fn the_continuous_backup_of_every_frozen_format_restores_each_of_its_moments() {
    for format in frozen_formats().filter(|&format| format >= Format::FLEET) {
        let env = TestEnv::new();
        tar(&env, "-xzf", &archive("continuous", format), &[]);
        env.run("backup place --verify");
        let moments = fs::read_to_string(env.path("moments.txt")).unwrap();
        assert!(moments.lines().count() >= 3);
        for (time, expected) in moments.lines().map(|line| line.split_once('\t').unwrap()) {
            let (_server, mut db) = restored_at(&env, "place", Some(time.parse().unwrap()));
            assert_eq!(contents(&mut db), expected, "format {format}, at {time}");
        }
        let (_server, mut db) = restored_at(&env, "place", None);
        // A slow machine may never see the object, but the feed shows that it was there.
        let shard = db.call::<(u16, redis::Value, redis::Value)>(&format!("LOCATE {BRIEF}")).0;
        eventually("the story expires", || {
            !db.call::<Vec<redis::Value>>(&format!("XRANGE changes:{shard} - +")).is_empty()
        });
        assert_eq!(db.data(format!("{BRIEF} FRESH")), None);
    }
}

#[test]
#[ignore = "scripts/write-fixture.sh runs it"]
fn write_fixture() {
    let env = TestEnv::with_fault_injection();
    let start = |folder: &str, arguments: String| {
        fs::create_dir(env.path(folder)).unwrap();
        Process::spawn_program(&fixture_program(), &env.path("."), &arguments).await_ready()
    };
    date_back(&env.path("data"));
    fs::copy(env.path("data.clock"), env.path("place.clock")).unwrap();
    let _server = start("data", format!("serve --data data --port {}", env.port));
    let shift: i64 = fs::read_to_string(env.path("data.clock")).unwrap().parse().unwrap();
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE follows INVERSE fans");
    db.call::<()>("LINK.DEFINE scores");
    load_members(&env, &env.address());

    let (mut backup, mut moments) = (None, String::new());
    for writes in WRITES {
        for write in writes {
            if write.contains("; ") {
                db.block::<()>(write.split("; ")).unwrap()
            } else {
                _ = db.write(write)
            }
        }
        backup.get_or_insert_with(|| {
            start("place", format!("backup place --continuous --connect {}", env.address()))
        });
        // A restore finishes the purges of its moment.
        if db.data(2).is_none() {
            eventually("the purges end", || {
                count(&mut db, 9, "members") + count(&mut db, 1, "members") + count(&mut db, 3, "follows")
                    == 0
            });
        }
        // Meanwhile the backup begins another file.
        std::thread::sleep(std::time::Duration::from_secs(3));
        moments += &format!("{}\t{}\n", now().saturating_add_signed(shift * 1_000_000), contents(&mut db));
    }
    db.write(&format!("OBJ.PUT {BRIEF} story brief TTL 2000"));
    assert!(backup.unwrap().stop(Signal::TERM).success());
    fs::write(env.path("moments.txt"), moments).unwrap();
    tar(&env, "-czf", &archive("continuous", fixture_format()), &["place", "moments.txt"]);
}
