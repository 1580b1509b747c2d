//! `liana follow`, PostgreSQL and Liana are killed while the tables are being written.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, sleep};
use std::time::Duration;

use rustix::process::{Signal, kill_process};

use super::{Migration, USERS};
use crate::harness::{Client, DevCluster, Postgres, TestEnv, eventually};

/// The users whose karma only ever rises.
const COUNTERS: u64 = 20;

/// Commits many small transactions of every kind. Conflicts are skipped, and leave the karma as it was.
const WRITES: &str = "DO $$ BEGIN FOR i IN 1..100 LOOP
    UPDATE users SET karma = karma + 1 WHERE id <= 20;
    BEGIN
        INSERT INTO posts (author_id, body) VALUES (floor(random() * 50), md5(random()::text));
        DELETE FROM posts WHERE id = (SELECT (random() * max(id))::int FROM posts);
        UPDATE posts SET author_id = floor(random() * 50) WHERE id = (SELECT (random() * max(id))::int FROM posts);
        DELETE FROM likes WHERE (user_id, post_id) = (SELECT (random() * 20)::int, (random() * 20)::int);
        INSERT INTO likes VALUES (random() * 20, random() * 20, i, i) ON CONFLICT (user_id, post_id) DO UPDATE SET stars = i;
        IF i % 25 = 0 THEN
            UPDATE users SET id = 100 + random() * 100 WHERE id = (SELECT min(id) FROM users WHERE id > 20);
        END IF;
    EXCEPTION WHEN unique_violation THEN END;
    COMMIT;
    PERFORM pg_sleep(0.005);
END LOOP; END $$";

/// Sets the flag when dropped, so that the background threads also end if the test fails.
struct SetOnDrop<'f>(&'f AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Runs `faults` while one thread writes to PostgreSQL, and another checks that no user's karma falls in Liana.
fn under_writes(migration: &mut Migration, faults: impl FnOnce(&mut Migration)) {
    let url = migration.postgres.url.clone();
    let address = migration.env.address();
    let is_done = AtomicBool::new(false);
    thread::scope(|scope| {
        let _done = SetOnDrop(&is_done);
        scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                Postgres::try_sql(&url, WRITES);
            }
        });
        scope.spawn(|| watch_counters(&address, &is_done));
        faults(migration);
    });
}

fn watch_counters(address: &str, is_done: &AtomicBool) {
    let items: String = (1..=COUNTERS).map(|id| format!("OBJ {} ", USERS + id)).collect();
    let mut highest = [None; COUNTERS as usize];
    let mut rises = 0;
    let mut db = Client::connect(address);
    while !is_done.load(Ordering::Relaxed) {
        sleep(Duration::from_millis(1));
        let Ok(users) = db.try_call::<Vec<Option<(u64, String, String)>>>(&format!("READ {items} FRESH"))
        else {
            db = Client::connect(address);
            continue;
        };
        for (highest, user) in highest.iter_mut().zip(users) {
            let karma = user.map(|(_, _, data)| karma(&data));
            assert!(karma >= *highest, "a user's karma went back from {highest:?} to {karma:?}");
            if karma > *highest {
                *highest = karma;
                rises += 1;
            }
        }
    }
    assert!(rises > 2 * COUNTERS, "the watcher saw too little to judge");
}

fn karma(data: &str) -> u64 {
    serde_json::from_str::<serde_json::Value>(data).unwrap()["karma"].as_u64().unwrap()
}

#[test]
fn nothing_is_lost_and_nothing_goes_back_when_each_side_is_killed_under_writes() {
    let env = TestEnv::new();
    let cluster = DevCluster::start(&env, &["a", "b", "c"], 20, "--followers 1");
    let mut migration = Migration::new(&env);
    migration.sql(
        "INSERT INTO users (bio) SELECT repeat(md5(n::text), 100) FROM generate_series(1, 50) n;
         INSERT INTO posts (author_id, body) SELECT n % 50, n FROM generate_series(1, 5000) n",
    );
    let mut follow = env.spawn(&migration.command(""));
    under_writes(&mut migration, |migration| {
        eventually("a part of the copy is done", || follow.output().contains("rows of posts to 'post'"));
        follow.stop(Signal::KILL);
        follow = migration.follow("");
        for round in 0..12 {
            sleep(Duration::from_millis(37 * round));
            follow.stop(Signal::KILL);
            if round % 4 == 3 {
                migration.postgres.crash_and_restart();
            }
            follow = migration.follow("");
        }

        // The same process outlives crashes of both sides.
        migration.postgres.crash_and_restart();
        migration.run("--wait");
        cluster.fault("kill b");
        migration.run("--wait");
        for action in ["kill a", "kill c", "start a", "start b", "start c"] {
            cluster.fault(action);
        }
        cluster.await_ready("a-follower-1");
        migration.run("--wait");
        assert!(migration.run("--compare").contains(": 0 differ"));
    });
    migration.run("--wait");
    migration.assert_same_data();
}

#[test]
fn a_position_is_confirmed_only_once_liana_has_saved_it() {
    let env = TestEnv::new();
    let mut server = env.serve("");
    let migration = Migration::new(&env);
    let mut follow = migration.follow("");

    kill_process(server.pid(), Signal::STOP).unwrap();
    let lsn = migration.sql("INSERT INTO users (karma) VALUES (1); SELECT pg_current_wal_insert_lsn()");
    let is_sent = format!("SELECT sent_lsn > '{lsn}' FROM pg_stat_replication");
    eventually("the insert is sent", || migration.sql(&is_sent) == "t");
    sleep(Duration::from_secs(1));
    assert_eq!(
        migration.sql(&format!("SELECT confirmed_flush_lsn <= '{lsn}' FROM pg_replication_slots")),
        "t"
    );
    follow.stop(Signal::KILL);
    server.stop(Signal::KILL);

    let _server = env.serve("");
    let _follow = migration.follow("");
    migration.run("--wait");
    migration.assert_same_data();
}

#[test]
fn a_transaction_of_several_batches_resumes_in_its_middle_without_going_back() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let migration = Migration::new(&env);
    migration.sql("INSERT INTO users (karma) SELECT 0 FROM generate_series(1, 20)");
    let mut follow = migration.follow("");
    let address = env.address();
    let is_done = AtomicBool::new(false);
    thread::scope(|scope| {
        let _done = SetOnDrop(&is_done);
        scope.spawn(|| watch_counters(&address, &is_done));
        migration.sql(
            "DO $$ BEGIN FOR i IN 1..600 LOOP
                UPDATE users SET karma = i WHERE id <= 20;
                INSERT INTO users (karma) SELECT i FROM generate_series(1, 100);
            END LOOP; END $$",
        );
        // The kill comes while a long batch is partly saved, so that some users already have its last value.
        let mut db = Client::connect(&address);
        let mut is_far = |id| db.data(USERS + id).is_some_and(|data| karma(&data) >= 200);
        eventually("a long batch is being written", || (1..=COUNTERS).any(&mut is_far));
        follow.stop(Signal::KILL);
        follow = migration.follow("");
        migration.run("--wait");
    });
    migration.assert_same_data();
}

/// A paused follower holds the writes of a process that is then killed, and passes them on after newer writes.
#[test]
fn the_late_writes_of_a_killed_process_change_nothing() {
    let env = TestEnv::new();
    let cluster = DevCluster::start(&env, &["a"], 0, "--survive nothing --followers 2");
    let mut migration = Migration::new(&env);
    migration.sql("INSERT INTO users (karma) SELECT 0 FROM generate_series(1, 50)");
    // One of the two rounds leaves the follower of the checkpoint running, so that the batch is sent.
    for (paused, running) in [("a-follower-1", "a-follower-2"), ("a-follower-2", "a-follower-1")] {
        migration.connect = cluster.node(running).client.clone().unwrap();
        let mut follow = migration.follow("");
        migration.commit("UPDATE users SET karma = karma + 1");
        cluster.fault(&format!("pause {paused}"));
        migration.sql("UPDATE users SET karma = karma + 1");
        sleep(Duration::from_millis(200));
        follow.stop(Signal::KILL);

        let _follow = migration.follow("");
        migration.commit("UPDATE users SET karma = karma + 1");
        cluster.fault(&format!("resume {paused}"));
        cluster.await_ready(paused);
        sleep(Duration::from_secs(1));
        migration.assert_same_data();
    }
}

#[test]
fn it_outlives_a_restart_of_liana_during_the_scan_for_a_truncate() {
    let env = TestEnv::new();
    let mut server = env.serve("");
    let migration = Migration::new(&env);
    // With ids of one shard and large values, the scan has many pages of one read view.
    let mut db = Client::connect(&env.address());
    let mut shard_of =
        |key: u64| db.call::<(u64, String, Option<String>)>(&format!("LOCATE {}", USERS + key)).0;
    let keys: Vec<_> = (1..).filter(|&key| shard_of(key) == 0).take(1000).collect();
    migration.sql(&format!("INSERT INTO users SELECT unnest(ARRAY{keys:?}), 0, repeat('u', 9000)"));
    let _follow = migration.follow("--in-flight 1");

    migration.sql("TRUNCATE users");
    eventually("the deletes have begun", || db.data(USERS + keys[0]).is_none());
    server.stop(Signal::KILL);
    let _server = env.serve("");
    migration.run("--wait");
    migration.assert_same_data();
}

#[test]
fn after_a_recovery_nothing_is_copied_again_until_the_links_are_repaired() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a"], 0, "--survive nothing --shards 4 --followers 1");
    let migration = Migration::new(&env);
    migration.follow("").stop(Signal::KILL);
    dev.fault("kill a-leader-1");
    std::fs::remove_dir_all(dev.data_folder("a-leader-1")).unwrap();
    dev.fault("start a-leader-1");
    let succeeds = |command| env.spawn(&format!("{command} --connect {}", env.address())).wait().success();
    eventually("every shard is recovered", || {
        succeeds("recover --all --empty --accept-loss --allow-duplicates") && succeeds("status")
    });

    migration.assert_fails_with("--copy-again", "liana check --repair");
    assert!(succeeds("check --repair"));
    let _follow = migration.follow("--copy-again");
    migration.assert_same_data();
}
