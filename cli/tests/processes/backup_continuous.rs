//! `liana backup --continuous`, `--verify`, and `liana restore --until`.

use std::fs;
use std::process::Command;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, UNIX_EPOCH};

use rustix::process::{Signal, kill_process};

use crate::backup::count;
use crate::harness::{
    Client, DevCluster, Process, S3, TestEnv, eventually, incompressible, scrape, wait_for,
};

/// In Unix microseconds.
pub fn now() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_micros() as u64
}

pub fn rfc3339(time: u64) -> String {
    humantime::format_rfc3339_micros(UNIX_EPOCH + Duration::from_micros(time)).to_string()
}

/// The first and the last time of each range that `--verify` has printed. Their texts sort as the times do.
pub fn covered(verified: &str) -> Vec<(&str, &str)> {
    verified.lines().filter_map(|line| line.strip_prefix("Covered: ")?.split_once(" to ")).collect()
}

pub fn await_covered(env: &TestEnv, place: &str, time: u64) {
    eventually("the time is covered", || {
        let mut verify = env.spawn(&format!("backup {place} --verify"));
        verify.wait().success()
            && covered(&verify.output()).last().is_some_and(|range| *range.1 >= *rfc3339(time))
    });
}

pub fn start_backup(env: &TestEnv, flags: &str) -> Process {
    env.spawn(&format!("backup place --continuous --connect {} {flags}", env.address())).await_ready()
}

/// Also returns the flag that connects to it.
pub fn empty_server(env: &TestEnv) -> (Process, Client, String) {
    _ = fs::remove_dir_all(env.path("second"));
    let address = format!("127.0.0.1:{}", env.port + 40);
    let server =
        env.spawn(&format!("serve --data second --threads 2 --port {}", env.port + 40)).await_ready();
    (server, Client::connect(&address), format!("--connect {address}"))
}

pub fn restored_at(env: &TestEnv, arguments: &str, time: Option<u64>) -> (Process, Client) {
    let (server, db, connect) = empty_server(env);
    let until = time.map_or(String::new(), |time| format!("--until {}", rfc3339(time)));
    env.run(&format!("restore {arguments} {connect} {until}"));
    (server, db)
}

#[test]
fn a_restore_has_the_types_ids_and_ttls_of_its_moment_and_refuses_other_times() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.write("OBJ.PUT 1 story old TTL 3600000");
    let too_early = now();
    let mut backup = start_backup(&env, &format!("--metrics 127.0.0.1:{}", env.port + 20));
    db.call::<()>("LINK.DEFINE unused");
    db.write("OBJ.PUT 2 story brief TTL 1500");
    let id = db.write("OBJ.NEWID").0;
    let moment = now();
    db.call::<()>("LINK.DEFINE later");
    db.write("LINK.ADD 1 later 2");
    eventually("the story expires", || db.data(2).is_none());
    eventually("changes are counted", || {
        scrape(&format!("127.0.0.1:{}", env.port + 20), "liana_backup_changes_total") == 3
    });
    for word in include_str!("../../../deploy/backup-alerts.yml").split([' ', '(', '[']) {
        if word.starts_with("liana_") && !word.ends_with("lag_seconds") {
            assert_eq!(scrape(&format!("127.0.0.1:{}", env.port + 20), word), 0);
        }
    }
    db.write("OBJ.PUT 3 post last");
    assert!(backup.stop(Signal::TERM).success());

    let (server, mut restored) = restored_at(&env, "place", Some(moment));
    assert_eq!([1, 2, 3].map(|id| restored.data(id)), [Some("old".into()), Some("brief".into()), None]);
    assert_eq!(restored.call::<Vec<(String, Option<String>)>>("LINK.TYPES"), [("unused".into(), None)]);
    assert!(restored.write("OBJ.ADD post new").0 > id);
    eventually("the story expires again", || restored.data(2).is_none());
    drop(server);
    let (server, mut restored) = restored_at(&env, "place", None);
    assert_eq!(
        (restored.data(2), restored.data(3), count(&mut restored, 1, "later")),
        (None, Some("last".into()), 1)
    );
    drop(server);

    let (_server, mut empty, connect) = empty_server(&env);
    for time in [too_early, now()] {
        let refusal = env.run_failing(&format!("restore place {connect} --until {}", rfc3339(time)));
        assert!(refusal.contains("is not covered; the backup covers"), "{refusal}");
    }
    assert!(
        env.run_failing(&format!("backup place --continuous {connect}")).contains("holds the backups of")
    );
    assert_eq!(empty.data(1), None);
}

#[test]
fn a_purge_that_the_backup_has_not_seen_end_is_finished_and_spares_the_later_links() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE follows INVERSE fans");
    let follow = |fan| format!("LINK.ADD {fan} follows 1");
    db.write_all((1000..11_000).map(follow));
    let mut backup = start_backup(&env, "");
    db.write_all((11_000..21_000).map(follow));
    let shard = db.call::<(u16, redis::Value, redis::Value)>("LOCATE 1").0;
    db.write("OBJ.PURGE 1");
    db.write(&format!("SHARD.PAUSE {shard} 30000"));
    db.write_all((10_990..11_010).map(follow));
    assert!(backup.stop(Signal::TERM).success());
    assert!(count(&mut db, 1, "fans") > 20, "the purge has ended too soon");

    let (_second, mut restored) = restored_at(&env, "place", None);
    assert_eq!(count(&mut restored, 1, "fans"), 20);
    assert_eq!([10_990, 11_009, 11_010].map(|fan| count(&mut restored, fan, "follows")), [1, 1, 0]);
}

#[test]
fn any_damaged_or_missing_file_is_found_and_nothing_is_restored() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut backup = start_backup(&env, "");
    Client::connect(&env.address()).write_all((0..100).map(|id| format!("OBJ.PUT {id} post text")));
    assert!(backup.stop(Signal::TERM).success());
    let (_second, mut empty, connect) = empty_server(&env);
    let end = covered(&env.run("backup place --verify"))[0].1.to_owned();
    let files = env.contents("place");
    for (path, whole) in files.iter().filter(|(_, bytes)| !bytes.is_empty()) {
        let mut flipped = whole.clone();
        flipped[whole.len() / 2] ^= 1;
        for damaged in [Some(&flipped[..]), Some(&whole[..whole.len() - 1]), None] {
            damaged.map_or_else(|| fs::remove_file(path), |bytes| fs::write(path, bytes)).unwrap();
            // Only a restore of the latest moment needs the record of the chain's end.
            let until = if path.ends_with("1-of-1.end") { String::new() } else { format!("--until {end}") };
            let refusal = env.run_failing(&format!("restore place {connect} {until}"));
            assert!(refusal.contains("nothing was written"), "{}: {refusal}", path.display());
            assert!(
                env.run_failing("backup place --verify").contains("damaged or partial"),
                "{}",
                path.display()
            );
        }
        fs::write(path, whole).unwrap();
    }
    assert_eq!(empty.data(1), None);
}

#[test]
fn trimmed_changes_leave_a_gap_and_the_times_on_both_sides_are_covered() {
    let env = TestEnv::new();
    let _server = env.serve("--feed-size 64KiB");
    let mut db = Client::connect(&env.address());
    let mut backup = start_backup(&env, "");
    db.write("OBJ.PUT 1 post before");
    let before = now();
    assert!(backup.stop(Signal::TERM).success());
    (0..2).for_each(|_| db.put_a_megabyte(1, "x"));
    let in_gap = now();
    db.write("OBJ.PUT 1 post after");
    let mut backup = start_backup(&env, "");
    assert!(backup.output().contains("has a gap"));
    assert!(backup.stop(Signal::TERM).success());

    assert_eq!(covered(&env.run("backup place --verify")).len(), 2);
    assert_eq!(restored_at(&env, "place", Some(before)).1.data(1).unwrap(), "before");
    assert_eq!(restored_at(&env, "place", None).1.data(1).unwrap(), "after");
    let (_server, _, connect) = empty_server(&env);
    assert!(
        env.run_failing(&format!("restore place {connect} --until {}", rfc3339(in_gap)))
            .contains("not covered")
    );
}

#[test]
fn a_disk_that_has_gone_back_leaves_a_gap_and_another_cluster_ends_the_backup() {
    let env = TestEnv::new();
    let mut server = env.serve("");
    let mut backup = start_backup(&env, "");
    server.stop(Signal::TERM);
    let copied = Command::new("cp").arg("-a").args([env.path("data"), env.path("old")]).status();
    assert!(copied.unwrap().success());
    let mut server = env.serve("");
    Client::connect(&env.address()).write_with_retries("OBJ.PUT 1 post lost");
    let before = now();
    await_covered(&env, "place", before);
    server.stop(Signal::TERM);
    fs::remove_dir_all(env.path("data")).unwrap();
    fs::rename(env.path("old"), env.path("data")).unwrap();
    let mut server = env.serve("");
    Client::connect(&env.address()).write_with_retries("OBJ.PUT 2 post new");
    await_covered(&env, "place", now());
    assert!(backup.output().contains("has lost changes"));

    server.stop(Signal::TERM);
    fs::remove_dir_all(env.path("data")).unwrap();
    let _server = env.serve("");
    assert!(!backup.wait().success() && backup.output().contains("has been replaced"));
    assert!(!backup.output().contains("panicked"));
    for (time, expected) in [(Some(before), ["lost", ""]), (None, ["", "new"])] {
        let (_server, mut restored) = restored_at(&env, "place", time);
        assert_eq!([1, 2].map(|id| restored.data(id).unwrap_or_default()), expected);
    }
}

#[test]
fn a_backup_whose_region_is_cut_off_goes_on_through_another() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a", "b", "c"], 5, "--followers 1 --threads 1 --shards 3");
    let [a, b] = ["a-follower-1", "b-follower-1"].map(|name| dev.node(name).client.clone().unwrap());
    let backup = env.spawn(&format!("backup place --continuous --connect {a},{b}")).await_ready();
    dev.fault("isolate a");
    dev.client("c").write_with_retries("OBJ.PUT 1 post meanwhile");
    await_covered(&env, "place", now());
    assert!(!backup.output().contains("gap"));
    drop((backup, dev));
    assert_eq!(restored_at(&env, "place", None).1.data(1).unwrap(), "meanwhile");
}

#[test]
fn what_is_older_than_keep_is_deleted_but_not_in_favour_of_a_damaged_backup() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.write("OBJ.PUT 1 post kept");
    let fulls = || {
        let folders = fs::read_dir(env.path("place/full")).unwrap().map(|entry| entry.unwrap().path());
        folders.filter(|folder| folder.join("SHA256SUMS").exists()).collect::<std::collections::BTreeSet<_>>()
    };
    let mut backup = start_backup(&env, "--full-every 1s");
    let second = wait_for("a second full backup", || fulls().into_iter().nth(1));
    assert!(backup.stop(Signal::TERM).success());
    let first = fulls().pop_first().unwrap();
    fulls().range(second..).for_each(|folder| fs::write(folder.join("shard-0.jsonl.gz"), "damaged").unwrap());

    assert_eq!(restored_at(&env, "place", None).1.data(1).unwrap(), "kept");

    let backup = start_backup(&env, "--keep 1s");
    eventually("the damage is reported", || backup.output().contains("cannot delete the old backups"));
    assert!(first.join("SHA256SUMS").exists());
    drop(backup);
    let old = fulls();
    // The segment with this is one from which a later full backup's changes can be read.
    db.put_a_megabyte(2, "x");
    let mut backup = start_backup(&env, "--keep 1s --full-every 1s");
    eventually("the old ones are gone", || old.iter().all(|folder| !folder.exists()));
    eventually("so are their changes", || !env.path("place/changes/1-of-1/000000000001").exists());
    assert!(backup.stop(Signal::TERM).success());
    assert_eq!(restored_at(&env, "place", None).1.data(1).unwrap(), "kept");
}

#[test]
#[ignore = "make test-backup runs it"]
fn backups_go_to_s3_and_back_through_errors_lost_replies_and_an_outage() {
    let env = TestEnv::new();
    let (_server, s3) = (env.serve(""), S3::seaweed(&env));
    let mut db = Client::connect(&env.address());
    let run = |arguments: String| {
        let (has_succeeded, output) = s3.run(&env, &arguments);
        assert!(has_succeeded, "{output}");
        output
    };
    let continuous = format!("backup s3://backups/live --continuous --connect {}", env.address());
    s3.faults.ignores_conditions.store(true, Relaxed);
    assert!(s3.run(&env, &continuous.replace("live", "lax")).1.contains("ignores If-None-Match"));
    s3.faults.ignores_conditions.store(false, Relaxed);

    // One shard's file is large enough to be uploaded in pieces.
    let large: Vec<_> = (0..36).map(|n| incompressible(n << 16..(n << 16) + 60_000)).collect();
    let ids = db.write_all(large.iter().map(|data| format!("OBJ.ADD large {data} NEAR 1")));
    let mut backup = s3.spawn(&env, &continuous).await_ready();
    s3.faults.is_flaky.store(true, Relaxed);
    db.write("OBJ.PUT 1 post first");
    let moment = now();
    s3.faults.is_down.store(true, Relaxed);
    db.write("OBJ.PUT 1 post second");
    std::thread::sleep(Duration::from_secs(3));
    s3.faults.is_down.store(false, Relaxed);
    let last = now();
    eventually("the outage is made up for", || {
        covered(&s3.run(&env, "backup s3://backups/live --verify").1).iter().any(|it| *it.1 >= *rfc3339(last))
    });
    backup.stop(Signal::KILL);

    for (until, data) in [(format!("--until {}", rfc3339(moment)), "first"), (String::new(), "second")] {
        let (_server, mut restored, connect) = empty_server(&env);
        run(format!("restore s3://backups/live {connect} {until}"));
        assert_eq!(restored.data(1).unwrap(), data);
        assert!(ids.iter().zip(&large).all(|(id, data)| restored.data(id).as_ref() == Some(data)));
    }
    assert!(s3.faults.further_pages.load(Relaxed) > 0 && s3.faults.cut_pieces.load(Relaxed) > 0);

    s3.faults.is_flaky.store(false, Relaxed);
    db.write_all(ids.iter().map(|id| format!("OBJ.DEL {id}")));
    for data in ["monday", "tuesday"] {
        db.write(&format!("OBJ.PUT 1 post {data}"));
        run(format!("backup s3://backups/daily --connect {}", env.address()));
    }
    let (_server, mut restored, connect) = empty_server(&env);
    assert!(!s3.run(&env, &format!("restore s3://backups/nothing {connect}")).0);
    run(format!("restore s3://backups/daily {connect}"));
    assert_eq!(restored.data(1).unwrap(), "tuesday");
}

#[test]
#[ignore = "make test-backup runs it"]
fn a_bucket_with_versions_and_locks_gets_no_key_twice() {
    let env = TestEnv::new();
    let (_server, s3) = (env.serve(""), S3::minio(&env));
    let mut db = Client::connect(&env.address());
    // One shard's file is large enough to be uploaded in pieces.
    let large: Vec<_> = (0..36).map(|n| incompressible(n << 16..(n << 16) + 60_000)).collect();
    let ids = db.write_all(large.iter().map(|data| format!("OBJ.ADD large {data} NEAR 1")));
    for (data, flags) in [("first", ""), ("second", "--keep 1s --full-every 3s")] {
        let command = format!("backup s3://backups/live --continuous --connect {} {flags}", env.address());
        let mut backup = s3.spawn(&env, &command).await_ready();
        db.write(&format!("OBJ.PUT 1 post {data}"));
        eventually("retention deletes a backup", || flags.is_empty() || backup.output().contains("Deleted"));
        assert!(backup.stop(Signal::TERM).success(), "{}", backup.output());
    }

    let (_second, mut restored, connect) = empty_server(&env);
    for command in
        ["backup s3://backups/live --verify".into(), format!("restore s3://backups/live {connect}")]
    {
        let (has_succeeded, output) = s3.run(&env, &command);
        assert!(has_succeeded, "{output}");
    }
    assert_eq!(restored.data(1).unwrap(), "second");
    assert!(ids.iter().zip(&large).all(|(id, data)| restored.data(id).as_ref() == Some(data)));
    let versions = s3.versions();
    assert!(versions.iter().any(|key| key.contains("1-of-1.ends/")));
    assert!(versions.windows(2).all(|pair| pair[0] != pair[1]), "{versions:?}");
}

#[test]
fn an_interrupted_restore_leaves_no_copy_of_the_graph_and_the_next_deletes_that_of_a_killed_one() {
    let env = TestEnv::new();
    let _server = env.serve("");
    Client::connect(&env.address()).write("OBJ.PUT 1 user secret");
    assert!(start_backup(&env, "").stop(Signal::TERM).success());
    fs::create_dir(env.path("sort")).unwrap();
    let copies = || fs::read_dir(env.path("sort")).unwrap().count();
    // It has its copy when it first connects, and then waits for an answer.
    let start = || {
        let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let restore =
            env.spawn(&format!("restore place --sort-dir sort --connect {}", silent.local_addr().unwrap()));
        silent.set_nonblocking(true).unwrap();
        // Without the listener, its further connections would be reset, and it would end before the signal.
        (restore, (wait_for("it connects", || silent.accept().ok()), silent))
    };
    for (signal, left) in [(Signal::INT, 0), (Signal::TERM, 0), (Signal::KILL, 1)] {
        let (mut restore, _connection) = start();
        assert!(!restore.stop(signal).success());
        assert_eq!(copies(), left);
    }
    let (running, _connection) = start();
    kill_process(running.pid(), Signal::STOP).unwrap();
    assert_eq!(restored_at(&env, "place --sort-dir sort", None).1.data(1).unwrap(), "secret");
    assert_eq!(copies(), 1);
}
