//! Full backups that read from the leaders, and that outlast a kill, a failover or an outage of the store.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rustix::process::{Signal, kill_process};

use crate::backup::{count, restored_copy};
use crate::backup_continuous::{empty_server, restored_at, start_backup};
use crate::harness::{Client, DevCluster, Process, S3, TestEnv, editing_proxy, eventually, wait_for};

const FANS: u64 = 300;
/// At this rate the large shard takes over half a minute.
const SLOWLY: &str = "--rate 512KiB";

/// Gives one shard 20 MB, and the others a few links. Returns the large objects.
pub fn fill(db: &mut Client) -> Vec<u64> {
    db.call::<()>("LINK.DEFINE follows INVERSE followers");
    db.write_all((100..100 + FANS).map(|fan| format!("LINK.ADD {fan} follows 1")));
    db.write("OBJ.PUT 2 user old TTL 3600000");
    Vec::from_iter((0..40).map(|_| db.write(&format!("OBJ.ADD large {} NEAR 1", "x".repeat(500_000))).0))
}

fn assert_whole(restored: &mut Client, large: &[u64], user: &str) {
    assert_eq!((count(restored, 1, "followers"), restored.data(2).unwrap()), (FANS, user.into()));
    assert!(large.iter().all(|id| restored.data(id).is_some_and(|data| data.len() == 500_000)));
}

fn entries(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()).collect()
}

/// The inode and the time of each finished file of rows, which show whether it has been written again.
fn finished_files(folder: &Path) -> BTreeMap<String, (u64, i64, i64)> {
    let identify = |path: PathBuf| {
        let file = path.metadata().ok().filter(|_| path.to_string_lossy().ends_with(".jsonl.gz"))?;
        Some((path.file_name()?.to_str()?.to_owned(), (file.ino(), file.mtime(), file.mtime_nsec())))
    };
    entries(folder).into_iter().filter_map(identify).collect()
}

/// Kills the backup once a note has all shards but the large one.
pub fn kill_before_last_shard(mut backup: Process, db: &mut Client, folder: impl Fn() -> Option<PathBuf>) {
    let shards: usize = db.call::<redis::InfoDict>("INFO").get("shards").unwrap();
    let folder = wait_for("the small shards are copied", || {
        folder().filter(|it| finished_files(it).len() == shards - 1)
    });
    let newest = |part: &str| {
        let files = entries(&folder)
            .into_iter()
            .filter(|it| ![".partial", "#"].iter().any(|mark| it.to_string_lossy().contains(mark)));
        let files = files.filter(|it| it.file_name().unwrap().to_string_lossy().starts_with(part));
        files.filter_map(|it| it.metadata().ok()?.modified().ok()).max()
    };
    eventually("a note is written", || newest("resume") > newest("shard"));
    assert!(!backup.stop(Signal::KILL).success(), "it has not kept to its rate");
}

fn kill_single_backup(env: &TestEnv, db: &mut Client) -> String {
    let backup = format!("backup copy --connect {}", env.address());
    kill_before_last_shard(env.spawn(&format!("{backup} {SLOWLY}")), db, || Some(env.path("copy")));
    db.write("OBJ.PUT 2 user new");
    backup
}

fn kept(before: &BTreeMap<String, (u64, i64, i64)>, folder: &Path) -> usize {
    finished_files(folder).iter().filter(|(name, file)| before.get(*name) == Some(file)).count()
}

#[test]
fn a_resumed_backup_keeps_the_files_that_are_intact_and_is_of_the_first_ones_moment() {
    let env = TestEnv::new();
    let (_server, mut db) = (env.serve(""), Client::connect(&env.address()));
    let large = fill(&mut db);
    let backup = kill_single_backup(&env, &mut db);
    let (second, _, connect) = empty_server(&env);
    assert!(env.run_failing(&format!("restore copy {connect}")).contains("damaged or partial"));
    drop(second);
    db.write_all((100..100 + FANS).map(|fan| format!("LINK.DEL {fan} follows 1")));
    let before = finished_files(&env.path("copy"));
    let damaged = Vec::from_iter(before.keys().take(2).map(|name| env.path("copy").join(name)));
    fs::write(&damaged[0], "damaged").and_then(|()| fs::remove_file(&damaged[1])).unwrap();

    let output = env.run(&format!("{backup} --resume"));
    assert!(output.contains("Resuming") && !output.contains("Starting again"), "{output}");
    assert!((before.len() / 2..=before.len() - 2).contains(&kept(&before, &env.path("copy"))), "{output}");
    assert!(!env.path("copy/resume").exists());
    let (_second, mut restored) = restored_copy(&env, "copy");
    assert_whole(&mut restored, &large, "old");
}

#[test]
fn a_backup_starts_again_unless_it_is_told_to_resume_and_has_its_note_and_its_views() {
    let env = TestEnv::new();
    let (mut server, mut db) = (env.serve(""), Client::connect(&env.address()));
    let large = fill(&mut db);
    for case in ["no flag", "damaged note", "restart"] {
        db.write("OBJ.PUT 2 user old");
        let backup = kill_single_backup(&env, &mut db);
        if case == "damaged note" {
            let mut note = fs::read(env.path("copy/resume")).unwrap();
            // A bit of the compressed data might only change which zeros are repeated.
            let in_checksum = note.len() - 6;
            note[in_checksum] ^= 1;
            fs::write(env.path("copy/resume"), note).unwrap();
        } else if case == "restart" {
            server.stop(Signal::TERM);
            server = env.serve("");
        }
        env.run(&format!("{backup} {}", if case == "no flag" { "" } else { "--resume" }));
        let (_second, mut restored) = restored_at(&env, "copy", None);
        assert_whole(&mut restored, &large, "new");
        fs::remove_dir_all(env.path("copy")).unwrap();
    }
}

#[test]
fn a_continuous_backup_finishes_the_full_backup_of_a_killed_process_and_has_the_writes_since() {
    let env = TestEnv::new();
    let (_server, mut db) = (env.serve(""), Client::connect(&env.address()));
    let large = fill(&mut db);
    let backup = env.spawn(&format!("backup place --continuous --connect {} {SLOWLY}", env.address()));
    let only_full = || entries(&env.path("place/full")).pop();
    kill_before_last_shard(backup, &mut db, only_full);
    let first = only_full().unwrap();
    let before = finished_files(&first);
    fs::write(first.join(before.keys().next_back().unwrap()), "damaged").unwrap();
    // A kill can leave a file half written, and a successor that was killed in turn leaves a folder without a note.
    fs::write(first.join("shard-0.jsonl.gz#1"), "half").unwrap();
    let second = first.with_file_name(format!(
        "{}-00000000",
        first.file_name().unwrap().to_str().unwrap().split_once('-').unwrap().0
    ));
    fs::create_dir(&second).and_then(|()| fs::write(second.join("shard-0.jsonl.gz"), "copied")).unwrap();
    db.write_all(["OBJ.PUT 2 user new".into(), format!("OBJ.PURGE {}", large[0])]);

    let mut backup = start_backup(&env, "");
    eventually("the unfinished ones are deleted", || entries(&env.path("place/full")).len() == 1);
    assert!(backup.stop(Signal::TERM).success(), "{}", backup.output());
    assert!(kept(&before, &only_full().unwrap()) >= before.len() / 2, "{}", backup.output());
    env.run("backup place --verify");
    let (_second, mut restored) = restored_at(&env, "place", None);
    assert_whole(&mut restored, &large[1..], "new");
    assert_eq!(restored.data(large[0]), None);
}

#[test]
fn a_backup_that_is_resumed_while_it_is_only_paused_succeeds_too() {
    let env = TestEnv::new();
    let (_server, mut db) = (env.serve(""), Client::connect(&env.address()));
    let large = fill(&mut db);
    fs::create_dir_all(env.path("place/full")).unwrap();
    let command = format!("backup place --resume --connect {}", env.address());
    let mut first = env.spawn(&format!("{command} --rate 4MiB"));
    let is_note = |file: &PathBuf| {
        file.file_name().unwrap().to_str().is_some_and(|it| it.starts_with("resume") && !it.contains('#'))
    };
    eventually("a note is written", || {
        entries(&env.path("place/full")).iter().any(|it| entries(it).iter().any(is_note))
    });
    kill_process(first.pid(), Signal::STOP).unwrap();
    let output = env.run(&command);
    kill_process(first.pid(), Signal::CONT).unwrap();
    assert!(first.wait().success(), "{output}{}", first.output());
    env.run("backup place --verify");
    assert_whole(&mut restored_at(&env, "place", None).1, &large, "old");
}

#[test]
fn no_row_passes_through_the_follower_unless_the_leaders_are_out_of_reach_and_the_files_are_the_same() {
    let env = TestEnv::new();
    let (_server, mut db) = (env.serve(""), Client::connect(&env.address()));
    fill(&mut db);
    db.write_all(["OBJ.DEL 2".into(), "LINK.ADD 7 follows 7 DATA é".into()]);
    let pages_through_follower = |folder: &str, edit_replies| {
        let pages = Arc::new(AtomicUsize::new(0));
        let counter = pages.clone();
        let count = move |commands: String| {
            let is_of_rows = |scan: &&str| !scan.contains("PURGED") && !scan.contains("REPLICA\r");
            counter.fetch_add(commands.split("SHARD.SCAN").skip(1).filter(is_of_rows).count(), Relaxed);
            commands
        };
        env.run(&format!("backup {folder} --connect {}", editing_proxy(env.address(), count, edit_replies)));
        pages.load(Relaxed)
    };
    assert_eq!(pages_through_follower("direct", |replies| replies), 0);
    assert_ne!(
        pages_through_follower("indirect", |replies| replies.replace("-leader-1\r", "-absent-1\r")),
        0
    );
    let sums = |folder: &str| {
        let text = fs::read_to_string(env.path(folder).join("SHA256SUMS")).unwrap();
        text.split_once('\n').unwrap().1.to_owned()
    };
    assert_eq!(sums("direct"), sums("indirect"));
}

#[test]
fn a_backup_goes_on_from_the_same_views_when_its_leader_dies_and_when_that_returns_without_them() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a", "b", "c"], 10, "--shards 4 --followers 1 --threads 1");
    let large = fill(&mut dev.client("a"));
    let mut backup = env.spawn(&format!("backup copy --connect {} --rate 1MiB", env.address()));
    eventually("the small shards are copied", || finished_files(&env.path("copy")).len() == 3);
    let before = finished_files(&env.path("copy"));
    dev.fault("kill a-leader-1");
    dev.client("b").write_with_retries("OBJ.PUT 2 user new");
    dev.fault("start a-leader-1");
    assert!(backup.wait_up_to(Duration::from_secs(120)).success(), "{}", backup.output());
    assert!(backup.output().contains("through the follower"), "{}", backup.output());
    assert_eq!(kept(&before, &env.path("copy")), 3);
    let (_second, mut restored) = restored_copy(&env, "copy");
    assert_whole(&mut restored, &large, "old");
}

#[test]
fn a_dead_leader_is_asked_once_in_each_turn_in_which_the_others_keep_their_views() {
    const SHARDS: usize = 40;
    let env = TestEnv::new();
    let flags = format!("--shards {SHARDS} --followers 1 --threads 1");
    let dev = DevCluster::start(&env, &["a", "b", "c"], 2, &flags);
    fill(&mut dev.client("a"));
    let commands = Arc::new(Mutex::new(String::new()));
    let record = commands.clone();
    let record = move |commands: String| {
        record.lock().unwrap().push_str(&commands);
        commands
    };
    let proxy = editing_proxy(env.address(), record, |replies| replies);
    let _backup = env.spawn(&format!("backup copy --connect {proxy} --rate 64KiB"));
    eventually("the copy has begun", || !finished_files(&env.path("copy")).is_empty());
    let asked = |node: &str| commands.lock().unwrap().matches(&format!("{node}-leader-1\r")).count();
    // Each shard has two views.
    let await_turn = || {
        let before = asked("b");
        eventually("the views are kept", || asked("b") >= before + 2 * SHARDS);
    };
    dev.fault("kill c-leader-1");
    await_turn();
    let before = asked("c");
    await_turn();
    assert!(asked("c") - before < SHARDS / 2, "{}", asked("c") - before);
}

#[test]
fn the_shards_of_all_leaders_are_copied_in_turns() {
    let env = TestEnv::new();
    let dev = DevCluster::start(
        &env,
        &["a"],
        0,
        "--survive nothing --leaders 3 --shards 12 --followers 1 --threads 1",
    );
    let mut db = dev.client("a");
    db.write_all((0..600).map(|id| format!("OBJ.PUT {id} user {}", "x".repeat(200))));
    // The rate keeps the files' times apart.
    env.run(&format!("backup copy --connect {} --threads 1 --rate 64KiB", env.address()));
    let (files, mut shards) = (finished_files(&env.path("copy")), Vec::from_iter(0..12));
    shards.sort_by_key(|shard| {
        files.get(&format!("shard-{shard}.jsonl.gz")).map(|&(_, seconds, nanos)| (seconds, nanos))
    });
    let mut leader = |shard| db.call::<Vec<String>>(&format!("SHARD.REPLICAS {shard}")).remove(0);
    let leaders = Vec::from_iter(shards.into_iter().map(&mut leader));
    assert_eq!(BTreeSet::from_iter(&leaders[..3]).len(), 3, "{leaders:?}");
}

#[test]
#[ignore = "make test-backup runs it"]
fn a_full_backup_outlasts_a_kill_and_a_long_outage_of_a_locked_bucket_and_writes_no_key_twice() {
    let env = TestEnv::new();
    let (_server, s3, mut db) = (env.serve(""), S3::minio(&env), Client::connect(&env.address()));
    let large = fill(&mut db);
    let command = format!("backup s3://backups/daily --connect {} --resume --rate 2MiB", env.address());
    let mut first = s3.spawn(&env, &command);
    let notes = || s3.versions().iter().filter(|key| key.contains("/resume-")).count();
    eventually("a note is written", || notes() > 0);
    assert!(!first.stop(Signal::KILL).success());
    db.write("OBJ.PUT 2 user new");

    let (mut second, before) = (s3.spawn(&env, &command), notes());
    eventually("the successor writes a note", || notes() > before);
    s3.faults.is_down.store(true, Relaxed);
    // That is longer than a request is repeated, and than an unused view is kept.
    std::thread::sleep(Duration::from_secs(90));
    s3.faults.is_down.store(false, Relaxed);
    assert!(second.wait_up_to(Duration::from_secs(120)).success(), "{}", second.output());
    assert!(
        ["Resuming", "waiting for the store"].iter().all(|it| second.output().contains(it)),
        "{}",
        second.output()
    );

    let (_second, mut restored, connect) = empty_server(&env);
    assert!(s3.run(&env, &format!("restore s3://backups/daily {connect}")).0);
    assert_whole(&mut restored, &large, "old");
    let versions = s3.versions();
    assert!(versions.windows(2).all(|pair| pair[0] != pair[1]), "{versions:?}");
}
