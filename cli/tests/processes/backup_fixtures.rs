//! Restores the single and the continuous backups in `cli/tests/fixtures`, which the program of each format once wrote.
//!
//! With each comes what its server held: for a continuous backup, at each of a few moments. `scripts/write-fixture.sh` makes them.
//! The backups of formats 8 to 10 are part of the [saved clusters](crate::cluster_fixtures).

use std::fs;

use liana_model::format::Format;
use rustix::process::Signal;

use crate::backup::count;
use crate::backup_continuous::{await_covered, now, restored_at, rfc3339};
use crate::fixtures::{
    ISOLATED_AND_REPLACING_WRITES, WRITES_THAT_FIND_NOTHING, archive, date_back, fixture_format,
    fixture_program, frozen_formats, load_members, send_writes, send_writes_of_format_14, tar,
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
        assert_story_expires(&mut db);
    }
}

/// This is the start of a place that [random writes](crate::backup_moments) once left. At the moment, a purge of 9006 is under way, and an
/// isolated block that puts the object back with 35 links has been decided. The purge ends before the block's commit reaches its shard.
#[test]
fn a_restore_has_all_of_an_isolated_block_that_a_purge_ends_just_ahead_of() {
    let env = TestEnv::new();
    tar(&env, "-xzf", &archive("purge-ends-before-block", Format::EXACT), &[]);
    for (time, data, fans) in [(1_799_567_732_900_000, None, 0), (1_799_567_732_980_973, Some("idol"), 35)] {
        let (_server, mut db) = restored_at(&env, "place", Some(time));
        assert_eq!((db.data(9006).as_deref(), count(&mut db, 9006, "fans")), (data, fans));
    }
}

#[test]
fn the_single_backup_of_every_frozen_format_restores_whole() {
    for format in frozen_formats().filter(|&format| format >= Format::FLEET) {
        let env = TestEnv::new();
        tar(&env, "-xzf", &archive("backup", format), &[]);
        env.run("backup backup --verify");
        let (_server, mut db) = restored_at(&env, "backup", None);
        assert_eq!(
            contents(&mut db),
            fs::read_to_string(env.path("contents.txt")).unwrap(),
            "format {format}"
        );
        assert_story_expires(&mut db);
    }
}

fn assert_story_expires(db: &mut Client) {
    // A slow machine may never see the object, but the feed shows that it was there.
    let shard = db.call::<(u16, redis::Value, redis::Value)>(&format!("LOCATE {BRIEF}")).0;
    eventually("the story expires", || {
        !db.call::<Vec<redis::Value>>(&format!("XRANGE changes:{shard} - +")).is_empty()
    });
    assert_eq!(db.data(format!("{BRIEF} FRESH")), None);
}

/// Runs the fixture's program, which will keep its files in `folder`.
fn start(env: &TestEnv, folder: &str, arguments: String) -> Process {
    fs::create_dir(env.path(folder)).unwrap();
    Process::spawn_program(&fixture_program(), &env.path("."), &arguments).await_ready()
}

fn run(env: &TestEnv, tool: &str) {
    let arguments = format!("{tool} --connect {}", env.address());
    assert!(Process::spawn_program(&fixture_program(), &env.path("."), &arguments).wait().success());
}

fn start_server(env: &TestEnv) -> (Process, Client) {
    date_back(&env.path("data"));
    let server = start(env, "data", format!("serve --data data --port {}", env.port));
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE follows INVERSE fans");
    db.call::<()>("LINK.DEFINE scores");
    load_members(env, &env.address());
    (server, db)
}

#[test]
#[ignore = "scripts/write-fixture.sh runs it"]
fn write_fixture_of_a_single_backup() {
    let env = TestEnv::with_fault_injection();
    let (_server, mut db) = start_server(&env);
    send_writes(&mut db, &WRITES[..2].concat());
    if fixture_format() >= Format::EXACT {
        send_writes(&mut db, &ISOLATED_AND_REPLACING_WRITES);
    }
    if fixture_format() >= Format::BOUNDED {
        send_writes_of_format_14(&mut db);
    }
    fs::write(env.path("contents.txt"), contents(&mut db)).unwrap();
    db.write(&format!("OBJ.PUT {BRIEF} story brief TTL 2000"));
    run(&env, "backup backup");
    assert!(db.data(format!("{BRIEF} FRESH")).is_some(), "the backup may have missed the story");
    tar(&env, "-czf", &archive("backup", fixture_format()), &["backup", "contents.txt"]);
}

#[test]
#[ignore = "scripts/write-fixture.sh runs it"]
fn write_fixture_of_a_continuous_backup() {
    let env = TestEnv::with_fault_injection();
    let (_server, mut db) = start_server(&env);
    fs::copy(env.path("data.clock"), env.path("place.clock")).unwrap();
    let shift: i64 = fs::read_to_string(env.path("data.clock")).unwrap().parse().unwrap();
    let now = || now().saturating_add_signed(shift * 1_000_000);

    let (mut backup, mut moments) = (None, String::new());
    for writes in WRITES {
        send_writes(&mut db, writes);
        backup.get_or_insert_with(|| {
            start(&env, "place", format!("backup place --continuous --connect {}", env.address()))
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
        moments += &format!("{}\t{}\n", now(), contents(&mut db));
    }
    if fixture_format() >= Format::STRICT {
        let from = now();
        send_writes(&mut db, &["LINK.ADD 6 follows 7", "OBJ.DEL 1"]);
        send_writes(&mut db, &WRITES_THAT_FIND_NOTHING);
        let to = now();
        moments += &format!("{to}\t{}\n", contents(&mut db));
        await_covered(&env, "place", to);
        run(&env, &format!("undo place --from {} --to {}", rfc3339(from), rfc3339(to)));
        moments += &format!("{}\t{}\n", now(), contents(&mut db));
    }
    if fixture_format() >= Format::EXACT {
        send_writes(&mut db, &ISOLATED_AND_REPLACING_WRITES);
        moments += &format!("{}\t{}\n", now(), contents(&mut db));
    }
    if fixture_format() >= Format::BOUNDED {
        send_writes_of_format_14(&mut db);
        moments += &format!("{}\t{}\n", now(), contents(&mut db));
    }
    db.write(&format!("OBJ.PUT {BRIEF} story brief TTL 2000"));
    assert!(backup.unwrap().stop(Signal::TERM).success());
    fs::write(env.path("moments.txt"), moments).unwrap();
    tar(&env, "-czf", &archive("continuous", fixture_format()), &["place", "moments.txt"]);
}
