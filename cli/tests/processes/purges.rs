//! `LINK.CLEAR` and `OBJ.PURGE`, as a stock client and an operator see them. The simulator covers their races.

use std::fs;
use std::path::PathBuf;

use redis::Value;
use rustix::process::Signal;

use crate::harness::{Client, DevCluster, TestEnv, eventually};

fn count(db: &mut Client, id: u64, kind: &str) -> u64 {
    db.call::<(u64, u64)>(&format!("LINK.COUNT {id} {kind} FRESH")).1
}

#[test]
fn a_clear_reports_what_it_found_and_a_retry_spares_what_came_since() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let db = &mut Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE likes INVERSE liked-by");
    db.write_all((100..300).map(|post| format!("LINK.ADD 1 likes {post}")));
    let (version, _) = db.call::<(u64, u64)>("LINK.COUNT 1 likes");

    for bad in ["LINK.CLEAR 1", "LINK.CLEAR 1 undefined", "LINK.CLEAR 1 likes 2", "OBJ.PURGE 1 IFVERSION 0"] {
        assert_eq!(db.error_code(bad), "ERR", "{bad}");
    }
    for forbidden in ["LINK.CLEAR 1 likes", "OBJ.PURGE 1"] {
        assert_eq!(db.block::<Value>([forbidden]).unwrap_err().code(), Some("EXECABORT"));
    }
    let first = db.write("LINK.CLEAR 1 likes ONCE key");
    assert_eq!((first.0, first.1), (200, version));
    db.write("LINK.ADD 1 likes 299");
    let retry = db.write("LINK.CLEAR 1 likes ONCE key");
    assert_eq!((retry.0, retry.1), (200, version));

    eventually("the old links are gone", || count(db, 1, "likes") == 1);
    eventually("their inverses are gone", || (100..299).all(|post| count(db, post, "liked-by") == 0));
    assert_eq!(count(db, 299, "liked-by"), 1);
    assert_eq!((db.write("LINK.CLEAR 2 likes").0, db.write("OBJ.PURGE 2").0), (0, 0));
}

#[test]
fn a_purge_shows_its_progress_and_finishes_after_its_primary_is_killed() {
    const FOLLOWERS: u64 = 40_000;
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a", "b", "c"], 10, "--followers 1 --threads 1");
    let db = &mut dev.client("b");
    db.call::<()>("LINK.DEFINE follows INVERSE followed-by");
    let (person, ..) = db.write("OBJ.ADD user name HOME a");
    db.write_all((1..=FOLLOWERS).map(|follower| format!("LINK.ADD {follower} follows {person}")));

    assert_eq!(db.write(&format!("OBJ.PURGE {person}")).0, 1);
    assert_eq!(db.data(person), None);
    let status = format!("status --connect {}", env.address());
    eventually("the status shows the purge", || env.run(&status).contains(&person.to_string()));
    dev.fault("kill a-leader-1");

    let is_empty = |db: &mut Client, list: String| {
        db.try_call::<(u64, u64)>(&format!("LINK.COUNT {list} FRESH")).is_ok_and(|(_, count)| count == 0)
    };
    eventually("the list is empty", || is_empty(db, format!("{person} followed-by")));
    eventually("the inverses are gone", || {
        let counts = db.pipeline::<(u64, u64)>((1..=FOLLOWERS).map(|id| format!("LINK.COUNT {id} follows")));
        counts.iter().all(|&(_, count)| count == 0)
    });
}

/// The files of the data folder that hold the text. Random text survives compression.
fn files_with(env: &TestEnv, text: &str) -> Vec<PathBuf> {
    let mut files = Vec::new();
    let mut pending = vec![env.path("data")];
    while let Some(path) = pending.pop() {
        if let Ok(entries) = fs::read_dir(&path) {
            pending.extend(entries.flatten().map(|entry| entry.path()));
        } else if fs::read(&path)
            .is_ok_and(|bytes| bytes.windows(text.len()).any(|part| part == text.as_bytes()))
        {
            files.push(path);
        }
    }
    files
}

#[test]
fn a_purged_person_s_bytes_leave_the_raft_log_the_feed_and_every_file() {
    const SECRETS: [&str; 3] = ["Zq7#vK2!xW9@mB4$", "J5%tR8^cN1&hD6*y", "u3(Lf0)Gs+Pe=Ao?"];
    const KEPT: &str = "Y<i>X[w]M{k}T~Cg";
    let env = TestEnv::new();
    let mut server = env.serve("");
    let db = &mut Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE friend INVERSE friend");
    db.call::<()>("LINK.DEFINE searched");
    db.write(&format!("OBJ.PUT 1 user {}", SECRETS[0]));
    db.write(&format!("LINK.ADD 1 searched 7 DATA {}", SECRETS[1]));
    db.write_all((100..300).map(|friend| format!("LINK.ADD 1 friend {friend} DATA {}", SECRETS[2])));
    db.write(&format!("OBJ.PUT 2 user {KEPT}"));
    // A restart moves the rows from the write-ahead log to tables.
    server.stop(Signal::TERM);
    let mut server = env.serve("");
    let db = &mut Client::connect(&env.address());
    db.write_with_retries("OBJ.PURGE 1");
    eventually("the links are gone", || count(db, 1, "friend") + count(db, 1, "searched") == 0);
    assert!(SECRETS.iter().all(|secret| !files_with(&env, secret).is_empty()));
    server.stop(Signal::TERM);

    let mut server = env.serve("--feed-age 1 --raft-log-age 1 --compaction-interval 1");
    let db = &mut Client::connect(&env.address());
    eventually("no file has a secret", || {
        // An idle shard's age advances only every 20 seconds. These reads add an entry to every shard's log.
        db.pipeline::<Value>((0..200).map(|id| format!("OBJ.GET {id} FRESH")));
        SECRETS.iter().all(|secret| files_with(&env, secret).is_empty())
    });
    server.stop(Signal::TERM);
    assert!(SECRETS.iter().all(|secret| files_with(&env, secret).is_empty()));
    assert!(!files_with(&env, KEPT).is_empty());
}

#[test]
#[ignore = "a known issue"]
fn a_purged_person_s_bytes_leave_what_a_recovery_has_set_aside() {
    const SECRET: &str = "Zq7#vK2!xW9@mB4$";
    let env = TestEnv::new();
    let mut server = env.serve("");
    Client::connect(&env.address()).write(&format!("OBJ.PUT 1 user {SECRET}"));
    server.stop(Signal::KILL);
    let current = fs::read_to_string(env.path("data/store/CURRENT")).unwrap();
    fs::remove_file(env.path("data/store").join(current.trim())).unwrap();

    let deadlines = "--feed-age 1 --raft-log-age 1 --compaction-interval 1";
    let _server = env.spawn(&format!("serve --data data --port {} {deadlines}", env.port));
    let recover = format!("recover --connect {} --all --accept-loss", env.address());
    eventually("the server is recovered", || {
        env.spawn(&recover).wait().success()
            && env.spawn(&format!("status --connect {}", env.address())).wait().success()
    });
    let db = &mut Client::connect(&env.address());
    db.write_with_retries("OBJ.PURGE 1");
    let purged_at = std::time::Instant::now();
    while purged_at.elapsed().as_secs() < 20 && !files_with(&env, SECRET).is_empty() {
        db.pipeline::<Value>((0..200).map(|id| format!("OBJ.GET {id} FRESH")));
        std::thread::sleep(std::time::Duration::from_millis(200));
    }
    assert_eq!(files_with(&env, SECRET), [] as [PathBuf; 0], "the defect");
}
