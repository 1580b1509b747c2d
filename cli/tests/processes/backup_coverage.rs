//! A backup reports, keeps and restores just what the files in its place allow.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use liana_model::format::Format;
use rustix::fs::{CWD, FileType, Mode, mknodat};
use rustix::process::{Signal, kill_process};

use crate::backup_continuous::{await_covered, covered, empty_server, now, restored_at, start_backup};
use crate::disk_failures::Volume;
use crate::harness::{Client, DevCluster, Process, TestEnv, eventually, scrape, scrape_text};

/// The folders of the complete full backups, oldest first.
pub fn fulls(env: &TestEnv) -> Vec<PathBuf> {
    sorted_entries(env, "place/full").filter(|folder| folder.join("SHA256SUMS").exists()).collect()
}

pub fn segments(env: &TestEnv) -> Vec<PathBuf> {
    sorted_entries(env, "place/changes/1-of-1").filter(|file| !file.to_str().unwrap().contains('#')).collect()
}

fn sorted_entries(env: &TestEnv, folder: &str) -> impl Iterator<Item = PathBuf> {
    let entries = fs::read_dir(env.path(folder)).unwrap().map(|entry| entry.unwrap().path());
    std::collections::BTreeSet::from_iter(entries).into_iter()
}

#[track_caller]
pub fn stop(mut backup: Process) -> String {
    assert!(backup.stop(Signal::TERM).success());
    backup.output()
}

/// The data of object 1 in a restore.
pub fn restored(env: &TestEnv, time: Option<u64>) -> String {
    restored_at(env, "place", time).1.data(1).unwrap()
}

fn start_two_parts(env: &TestEnv) -> [Process; 2] {
    let start =
        |part| env.spawn(&format!("backup place --continuous --part {part}/2 --connect {}", env.address()));
    [1, 2].map(start).map(Process::await_ready)
}

fn stop_together(parts: [Process; 2]) {
    parts.iter().for_each(|part| kill_process(part.pid(), Signal::TERM).unwrap());
    parts.into_iter().for_each(|mut part| assert!(part.wait().success()));
}

/// Leaves the newest full backup to two parts that have stopped, while the process of an older one goes on.
fn outlive_two_parts(env: &TestEnv, flags: &str) -> Process {
    let backup = start_backup(env, flags);
    stop_together(start_two_parts(env));
    backup
}

#[test]
fn a_restore_takes_the_latest_moment_whichever_number_of_parts_has_saved_it() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let backup = outlive_two_parts(&env, "");
    Client::connect(&env.address()).write("OBJ.PUT 1 post later");
    stop(backup);
    assert_eq!((fulls(&env).len(), restored(&env, None)), (2, "later".into()));

    let _backup = start_backup(&env, "");
    eventually("the change of the number starts a full backup", || fulls(&env).len() == 3);
}

#[test]
fn retention_keeps_an_older_full_backup_that_reaches_further() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let backup = outlive_two_parts(&env, "--keep 1s");
    await_covered(&env, "place", now() + 3_000_000);
    Client::connect(&env.address()).write("OBJ.PUT 1 post later");
    let written = now();
    assert!(!stop(backup).contains("Deleted"));
    assert_eq!(restored(&env, Some(written)), "later");
}

#[test]
fn retention_reads_the_changes_that_stay_before_it_deletes_anything() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    let backup = start_backup(&env, "--full-every 1s");
    eventually("a second full backup", || fulls(&env).len() > 1);
    stop(backup);
    stop(start_backup(&env, ""));
    let damaged = segments(&env).pop().unwrap();
    // This makes a checkpoint, so no process has to read the damaged segment in order to go on.
    db.put_a_megabyte(2, "x");
    stop(start_backup(&env, ""));
    let mut bytes = fs::read(&damaged).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(&damaged, bytes).unwrap();

    let backup = start_backup(&env, "--keep 1s");
    eventually("something is deleted", || backup.output().contains("Deleted"));
    assert!(
        backup.output().split("Deleted").next().unwrap().contains("cannot delete the old backups: changes/")
    );
    db.write("OBJ.PUT 1 post later");
    stop(backup);
    assert_eq!(restored(&env, None), "later");
}

#[test]
fn a_stop_after_a_gap_waits_for_the_next_full_backup() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut backup = start_backup(&env, "");
    kill_process(backup.pid(), Signal::STOP).unwrap();
    fs::write(env.path("rows.csv"), "id,data\n1,loaded\n").unwrap();
    env.run(&format!("import --objects post --bulk rows.csv --connect {}", env.address()));
    kill_process(backup.pid(), Signal::TERM).unwrap();
    assert!(backup.stop(Signal::CONT).success());
    assert_eq!(restored(&env, None), "loaded");
}

#[test]
fn a_stop_that_cannot_cover_the_last_changes_fails() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let [mut first, second] = start_two_parts(&env);
    drop(second);
    assert!(!first.stop(Signal::TERM).success());
    let end = covered(&env.run("backup place --verify"))[0].1.to_owned();
    assert!(first.output().contains(&format!("a restore reaches {end}")));
}

#[test]
fn a_lost_file_is_a_gap_and_starts_a_full_backup() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    let backup = start_backup(&env, "");
    db.put_a_megabyte(2, "x");
    stop(backup);
    fs::remove_file(&segments(&env)[1]).unwrap();
    let metrics = format!("127.0.0.1:{}", env.port + 20);
    let backup = start_backup(&env, &format!("--metrics {metrics}"));
    assert_eq!((fulls(&env).len(), scrape(&metrics, "liana_backup_gaps_total")), (2, 1));

    let await_ready =
        |times| eventually("it is ready again", || backup.output().matches("ready:").count() == times);
    fs::remove_file(fulls(&env)[1].join("shard-0.jsonl.gz")).unwrap();
    await_ready(2);
    fs::rename(env.path("place/changes"), env.path("lost")).unwrap();
    db.write("OBJ.PUT 1 post later");
    await_ready(3);
    stop(backup);
    assert_eq!(restored(&env, None), "later");
}

#[test]
fn a_full_backup_does_not_wait_for_the_next_regular_checkpoint_after_a_hole() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let backup = start_backup(&env, "");
    fs::remove_file(&segments(&env)[1]).unwrap();
    Client::connect(&env.address()).write("OBJ.PUT 1 post later");
    assert!(stop(backup).contains("has a gap"));
    assert_eq!(restored(&env, None), "later");
}

#[test]
fn a_backup_that_starts_on_a_damaged_file_takes_a_full_backup() {
    let env = TestEnv::new();
    let _server = env.serve("");
    Client::connect(&env.address()).write("OBJ.PUT 1 post kept");
    stop(start_backup(&env, ""));
    fs::write(fulls(&env)[0].join("shard-0.jsonl.gz"), "damaged").unwrap();
    let backup = start_backup(&env, "");
    eventually("another full backup", || fulls(&env).len() == 2);
    stop(backup);
    assert_eq!(restored(&env, None), "kept");
}

#[test]
fn a_restore_takes_a_single_backup_only_if_the_changes_end_before_it() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    let single = format!("backup place --connect {}", env.address());
    let backup = start_backup(&env, "");
    // On a fast machine, the next three steps then share one second of the clock.
    std::thread::sleep(std::time::Duration::from_micros(1_000_000 - now() % 1_000_000));
    env.run(&single);
    db.write("OBJ.PUT 1 post changed");
    stop(backup);
    assert_eq!(restored(&env, None), "changed");
    db.write("OBJ.PUT 1 post single");
    env.run(&single);
    assert_eq!(restored(&env, None), "single");
}

#[test]
fn a_process_that_wakes_after_its_next_segments_were_deleted_goes_on_from_the_newest() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    let woken = start_backup(&env, "");
    kill_process(woken.pid(), Signal::STOP).unwrap();
    // More numbers must be free than the woken process uses while it stops.
    let enough = segments(&env).len() + 16;
    while segments(&env).len() < enough {
        stop(start_backup(&env, ""));
    }
    let freed = segments(&env);
    db.put_a_megabyte(2, "x");
    let other = start_backup(&env, "--keep 1s --full-every 1s");
    eventually("the segments are deleted", || !freed.iter().any(|file| file.exists()));
    stop(other);
    kill_process(woken.pid(), Signal::CONT).unwrap();
    db.write("OBJ.PUT 1 post later");
    assert!(!stop(woken).contains("gap"));
    assert_eq!(restored(&env, None), "later");
}

#[test]
fn an_empty_segment_and_stray_files_leave_the_earlier_moments_covered() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let backup = start_backup(&env, "");
    Client::connect(&env.address()).write("OBJ.PUT 1 post first");
    let written = now();
    stop(backup);
    stop(start_backup(&env, ""));
    let newest = segments(&env).pop().unwrap();
    for stray in ["full/.DS_Store", "changes/.DS_Store", "changes/1-of-1/9999"] {
        fs::write(env.path("place").join(stray), "stray").unwrap();
    }
    env.run("backup place --verify");
    fs::write(newest, "").unwrap();
    assert_eq!(restored(&env, Some(written)), "first");
    let (_server, _, connect) = empty_server(&env);
    assert!(env.run_failing(&format!("restore place {connect}")).contains("is too short"));
}

#[test]
fn no_other_user_can_read_a_backup_in_a_folder_that_existed() {
    let env = TestEnv::new();
    let _server = env.serve("");
    fs::create_dir(env.path("place")).unwrap();
    stop(start_backup(&env, ""));
    for path in [fulls(&env)[0].join("shard-0.jsonl.gz"), segments(&env).remove(0), env.path("place/changes")]
    {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{}", path.display());
    }
}

/// The release of format 10 reads only manifests of format 1.
#[test]
fn no_backup_has_the_manifest_of_format_10s_release() {
    for (flags, format) in [("--format 13", 2), ("", 2)] {
        let env = TestEnv::new();
        let _dev = DevCluster::start(&env, &["a"], 0, &format!("--followers 1 --survive nothing {flags}"));
        env.run(&format!("backup copy --connect {}", env.address()));
        let manifest = fs::read_to_string(env.path("copy/manifest.json")).unwrap();
        assert!(manifest.contains(&format!("\"format\": {format},")), "{flags}: {manifest}");
    }
}

#[test]
fn the_loss_of_a_stopped_backups_newest_files_is_reported() {
    let env = TestEnv::new();
    let _server = env.serve("");
    stop(start_backup(&env, ""));
    let kept = segments(&env).len();
    Client::connect(&env.address()).write("OBJ.PUT 1 post last");
    stop(start_backup(&env, ""));
    segments(&env)[kept..].iter().for_each(|newer| fs::remove_file(newer).unwrap());

    let assert_is_reported = || {
        assert!(env.run_failing("backup place --verify").contains("is missing"));
        let (_server, _, connect) = empty_server(&env);
        assert!(env.run_failing(&format!("restore place {connect}")).contains("the latest time is unknown"));
    };
    assert_is_reported();
    fs::remove_file(env.path("place/changes/1-of-1.end")).unwrap();
    assert_is_reported();

    // The feed still has those changes.
    assert!(!stop(start_backup(&env, "")).contains("gap"));
    assert_eq!(restored(&env, None), "last");
}

#[test]
fn a_backup_is_not_ready_before_it_has_read_back_what_it_builds_on() {
    let env = TestEnv::new();
    let _server = env.serve("");
    stop(start_backup(&env, ""));
    // The file is sparse, and takes longer to read than the process takes for its first rounds.
    let rows = fs::File::options().write(true).open(fulls(&env)[0].join("shard-0.jsonl.gz"));
    rows.unwrap().set_len(4 << 30).unwrap();
    let _backup = start_backup(&env, "");
    assert_eq!(fulls(&env).len(), 2);
}

/// That program names its format in `SHARD.SETTLE`, and ends only if every shard answers `ERR`.
#[test]
fn the_finalising_ends_a_backup_of_the_previous_release_and_not_a_present_one() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a"], 0, "--followers 1 --survive nothing --shards 2 --format 13");
    let (mut db, backup) = (dev.client("a"), start_backup(&env, ""));
    db.write("SHARD.SETTLE 0 FORMAT 13");
    env.run(&format!("upgrade finalize --connect {}", env.address()));
    for shard in 0..=2 {
        let refusal = db.try_call::<redis::Value>(&format!("SHARD.SETTLE {shard} FORMAT 13")).unwrap_err();
        assert_eq!(refusal.code(), Some("ERR"));
    }
    db.write_with_retries("OBJ.PUT 1 post later");
    stop(backup);
    assert_eq!(restored(&env, None), "later");
}

#[test]
fn a_restore_does_not_take_the_empty_state_that_follows_a_recovery() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a"], 0, "--followers 1 --survive nothing --shards 2");
    dev.client("a").write("OBJ.PUT 1 post kept");
    let backup = start_backup(&env, "");
    dev.fault("kill a-leader-1");
    fs::remove_dir_all(dev.data_folder("a-leader-1")).unwrap();
    dev.fault("start a-leader-1");
    let connect = format!("--connect {}", env.address());
    eventually("the shards are lost", || {
        env.run_failing(&format!("status {connect}")).contains("shards 0-2: lost")
    });
    env.run(&format!("recover --all --empty --accept-loss {connect}"));
    eventually("the emptied cluster is saved", || backup.output().matches("ready:").count() == 2);
    stop(backup);

    let (_server, mut db, connect) = empty_server(&env);
    let refusal = env.run_failing(&format!("restore place {connect}"));
    env.run(&format!("restore place {connect} --until {}", refusal.split("--until").last().unwrap()));
    assert_eq!(db.data(1).unwrap(), "kept");
}

fn make_unreadable(env: &TestEnv, file: PathBuf) {
    fs::write(env.path("unreadable"), file.strip_prefix(env.path("")).unwrap().to_str().unwrap()).unwrap();
}

#[test]
fn the_lag_rises_while_a_file_cannot_be_read_back() {
    let env = TestEnv::with_read_errors();
    let _server = env.serve("");
    stop(start_backup(&env, ""));
    make_unreadable(&env, fulls(&env)[0].join("shard-1."));
    // If the place's label cannot be read either, the store is at fault, and not the file.
    let label = sorted_entries(&env, "place").find(|entry| entry.is_file()).unwrap();
    fs::remove_file(&label).unwrap();
    std::os::unix::fs::symlink("nowhere", label).unwrap();
    let metrics = format!("127.0.0.1:{}", env.port + 20);
    let backup =
        env.spawn(&format!("backup place --continuous --metrics {metrics} --connect {}", env.address()));
    eventually("it has tried twice", || {
        backup.output().matches("cannot read the newest backup back").count() > 1
    });
    assert!(scrape_text(&metrics, "liana_backup_lag_seconds").parse::<f64>().unwrap() >= 9.0);
    assert_eq!(fulls(&env).len(), 1);
}

#[test]
fn the_lag_rises_until_an_unreadable_full_backup_has_been_replaced() {
    let env = TestEnv::with_read_errors();
    let _server = env.serve("");
    let volume = Volume(env.path("place/full"));
    fs::create_dir_all(&volume.0).unwrap();
    volume.mount("size=8m");
    stop(start_backup(&env, ""));
    make_unreadable(&env, fulls(&env)[0].join("shard-1."));
    volume.mount("remount,ro");
    let metrics = format!("127.0.0.1:{}", env.port + 20);
    let backup =
        env.spawn(&format!("backup place --continuous --metrics {metrics} --connect {}", env.address()));
    eventually("it has tried", || backup.output().contains("cannot read the newest backup back"));
    std::thread::sleep(std::time::Duration::from_secs(10));
    assert!(scrape_text(&metrics, "liana_backup_lag_seconds").parse::<f64>().unwrap() >= 10.0);
    assert!(!backup.output().contains("ready:"));
}

#[test]
fn an_unreadable_record_of_a_chains_end_is_damage_and_is_replaced() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let backup = start_backup(&env, "");
    Client::connect(&env.address()).write("OBJ.PUT 1 user ann");
    let moment = now();
    stop(backup);
    // Not even root can open a socket.
    let end = env.path("place/changes/1-of-1.end");
    fs::remove_file(&end).unwrap();
    mknodat(CWD, end, FileType::Socket, Mode::RUSR, 0).unwrap();

    assert_eq!(restored(&env, Some(moment)), "ann");
    let verified = env.run_failing("backup place --verify");
    assert!(verified.contains("1-of-1.end cannot be read") && covered(&verified).len() == 1, "{verified}");
    let (server, _, connect) = empty_server(&env);
    assert!(env.run_failing(&format!("restore place {connect}")).contains("the latest time is unknown"));
    drop(server);
    assert!(!stop(start_backup(&env, "")).contains("gap"));
    assert_eq!((restored(&env, None), fulls(&env).len()), ("ann".into(), 1));
}

/// Returns the folders of at least two full backups of one chain.
fn take_several_fulls(env: &TestEnv) -> Vec<PathBuf> {
    let backup = start_backup(env, "--full-every 1s");
    eventually("a second full backup", || fulls(env).len() > 1);
    stop(backup);
    fulls(env)
}

#[test]
fn a_chain_that_the_program_of_format_11_has_continued_needs_no_record_of_its_end() {
    let env = TestEnv::new();
    let _server = env.serve("");
    Client::connect(&env.address()).write("OBJ.PUT 1 user ann");
    let newest = take_several_fulls(&env).pop().unwrap();
    fs::remove_file(env.path("place/changes/1-of-1.end")).unwrap();
    env.run_failing("backup place --verify");

    let as_format_11 = r#"sed -i '/has_ends/s/true/false/' manifest.json && sed -i "1c$(sha256sum manifest.json)" SHA256SUMS"#;
    assert!(Command::new("sh").args(["-c", as_format_11]).current_dir(newest).status().unwrap().success());
    env.run("backup place --verify");
    assert_eq!(restored(&env, None), "ann");
}

fn verify_without_first_checksums() -> (bool, String) {
    let env = TestEnv::new();
    let _server = env.serve("");
    fs::remove_file(take_several_fulls(&env)[0].join("SHA256SUMS")).unwrap();
    let mut verify = env.spawn("backup place --verify");
    (verify.wait().success(), verify.output())
}

#[test]
fn a_full_backup_that_has_lost_its_checksums_is_named() {
    assert!(verify_without_first_checksums().1.contains("has lost its SHA256SUMS"));
}

#[test]
fn a_full_backup_that_has_lost_its_checksums_fails_the_verification() {
    assert!(!verify_without_first_checksums().0);
}

#[test]
fn a_restore_takes_no_older_backup_for_the_latest_if_the_newest_has_lost_its_checksums() {
    let env = TestEnv::new();
    let _server = env.serve("");
    stop(start_backup(&env, ""));
    Client::connect(&env.address()).write("OBJ.PUT 1 user ann");
    env.run(&format!("backup place --connect {}", env.address()));
    let newest = fulls(&env).pop().unwrap();
    ["SHA256SUMS", "manifest.json"].iter().for_each(|name| fs::remove_file(newest.join(name)).unwrap());
    env.run_failing("backup place --verify");
    let (_server, _, connect) = empty_server(&env);
    assert!(env.run_failing(&format!("restore place {connect}")).contains("has lost its SHA256SUMS"));
}

fn outer_mark(full: &Path) -> PathBuf {
    full.join(format!("../../changes/full-{}.end", full.file_name().unwrap().display()))
}

#[test]
fn a_full_backup_that_has_vanished_fails_the_verification_and_no_older_one_is_taken_for_the_latest() {
    let env = TestEnv::new();
    let _server = env.serve("--feed-size 64KiB");
    let mut db = Client::connect(&env.address());
    stop(start_backup(&env, ""));
    (0..2).for_each(|_| db.put_a_megabyte(2, "x"));
    db.write("OBJ.PUT 1 post new");
    assert!(stop(start_backup(&env, "")).contains("has a gap"));
    fs::remove_dir_all(fulls(&env).pop().unwrap()).unwrap();

    assert!(env.run_failing("backup place --verify").contains("has vanished"));
    let (server, _, connect) = empty_server(&env);
    assert!(env.run_failing(&format!("restore place {connect}")).contains("has vanished"));
    drop(server);
    stop(start_backup(&env, ""));
    assert_eq!(restored(&env, None), "new");
    assert!(env.run_failing("backup place --verify").contains("has vanished"));
}

#[test]
fn the_oldest_full_backup_may_be_deleted_by_other_means_and_the_loss_of_all_is_a_gap() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let oldest = &take_several_fulls(&env)[0];
    let unfinished = env.path("place/full/20190101T000000.000000Z-00000000");
    fs::rename(oldest, &unfinished).unwrap();
    ["COMPLETE", "SHA256SUMS"].iter().for_each(|name| fs::remove_file(unfinished.join(name)).unwrap());
    env.run("backup place --verify");
    fs::remove_dir_all(env.path("place/full")).unwrap();
    assert!(stop(start_backup(&env, "")).contains("has vanished"));
}

#[test]
fn the_loss_of_all_full_backups_under_a_running_one_is_a_gap_even_if_their_marks_go_too() {
    for keeps_marks in [true, false] {
        let env = TestEnv::new();
        let _server = env.serve("");
        let backup = start_backup(&env, "");
        kill_process(backup.pid(), Signal::STOP).unwrap();
        if !keeps_marks {
            fs::remove_file(outer_mark(&fulls(&env)[0])).unwrap();
        }
        fs::remove_dir_all(env.path("place/full")).unwrap();
        kill_process(backup.pid(), Signal::CONT).unwrap();
        eventually("it is ready again", || backup.output().matches("ready:").count() == 2);
        assert!(stop(backup).contains("the backup has a gap"), "marks: {keeps_marks}");
    }
}

#[test]
fn of_single_backups_any_but_the_newest_may_be_deleted_by_other_means() {
    let env = TestEnv::new();
    let _server = env.serve("");
    fs::create_dir_all(env.path("place/full")).unwrap();
    (0..4).for_each(|_| _ = env.run(&format!("backup place --connect {}", env.address())));
    let all = fulls(&env);
    [0, 2].iter().for_each(|&number| fs::remove_dir_all(&all[number]).unwrap());
    assert!(!env.run("backup place --verify").contains("Not counted"));
    fs::remove_dir_all(&all[3]).unwrap();
    assert!(env.run_failing("backup place --verify").contains("has vanished"));
}

/// A writer's last steps are the deleter's first, in reverse.
#[test]
fn no_step_at_which_a_full_backup_is_finished_or_deleted_looks_like_damage() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let oldest = &take_several_fulls(&env)[0];
    let files = ["COMPLETE", "SHA256SUMS", "manifest.json", "shard-0.jsonl.gz"].map(|name| oldest.join(name));
    for file in [outer_mark(oldest)].into_iter().chain(files) {
        fs::remove_file(file).unwrap();
        env.run("backup place --verify");
    }
}

#[test]
fn a_full_backup_whose_writer_was_killed_before_its_mark_gets_one() {
    let env = TestEnv::new();
    let _server = env.serve("");
    stop(start_backup(&env, ""));
    let marks = [outer_mark(&fulls(&env)[0]), fulls(&env)[0].join("COMPLETE")];
    marks.iter().for_each(|mark| fs::remove_file(mark).unwrap());
    let _backup = start_backup(&env, "--keep 4s");
    eventually("the marks are back", || marks.iter().all(|mark| mark.exists()));
}

#[test]
fn a_full_backup_of_a_release_without_marks_fails_the_verification_if_it_has_only_lost_its_checksums() {
    let env = TestEnv::new();
    crate::fixtures::tar(&env, "-xzf", &crate::fixtures::archive("continuous", Format::STRICT), &[]);
    let older = env.path("place/full/20190101T000000.000000Z-00000000");
    assert!(Command::new("cp").arg("-r").args([&fulls(&env)[0], &older]).status().unwrap().success());
    fs::remove_file(older.join("SHA256SUMS")).unwrap();
    assert!(env.run_failing("backup place --verify").contains("has lost its SHA256SUMS"));
    fs::remove_file(older.join("manifest.json")).unwrap();
    assert!(env.run("backup place --verify").contains("Not counted"));
}

#[test]
fn a_file_that_cannot_be_read_starts_a_full_backup_and_a_restore_passes_over_it() {
    let env = TestEnv::with_read_errors();
    let _server = env.serve("");
    Client::connect(&env.address()).write("OBJ.PUT 1 user ann");
    stop(start_backup(&env, ""));
    for (taken, name) in
        (1..).zip([Some("shard-1."), Some("manifest.json"), Some("SHA256SUMS"), None, Some("shard-1.")])
    {
        let last_segment = || segments(&env).pop().unwrap();
        make_unreadable(&env, name.map_or_else(last_segment, |name| fulls(&env)[taken - 1].join(name)));
        stop(start_backup(&env, ""));
        assert_eq!(fulls(&env).len(), taken + 1, "{name:?}");
    }
    make_unreadable(&env, fulls(&env).pop().unwrap().join("shard-1."));
    let (_restored, mut db) = restored_at(&env, "place", None);
    assert_eq!(db.data(1).as_deref(), Some("ann"));
}

#[test]
fn a_backup_whose_port_for_metrics_is_in_use_makes_no_place() {
    let env = TestEnv::new();
    let _server = env.serve("");
    env.run_failing(&format!("backup place --continuous --metrics {0} --connect {0}", env.address()));
    assert!(!env.path("place").exists());
}

#[test]
fn the_first_scrape_shows_a_gap_from_before_the_start_and_that_the_process_is_not_ready() {
    let env = TestEnv::new();
    let _server = env.serve("--feed-size 64KiB");
    let mut db = Client::connect(&env.address());
    stop(start_backup(&env, ""));
    (0..8).for_each(|id| db.put_a_megabyte(id % 4, "x"));
    let metrics = format!("127.0.0.1:{}", env.port + 20);
    let gauges = || ["starting", "recent_gap"].map(|name| scrape(&metrics, &format!("liana_backup_{name}")));
    let slow = env.spawn(&format!(
        "backup place --continuous --connect {} --rate 64KiB --metrics {metrics}",
        env.address()
    ));
    eventually("the gap is found", || slow.output().contains("has a gap"));
    assert_eq!(gauges(), [1, 1]);
    drop(slow);
    let _backup = start_backup(&env, &format!("--metrics {metrics}"));
    eventually("the successor is ready", || gauges()[0] == 0);
    assert_eq!(gauges(), [0, 1]);
}

#[test]
fn a_moment_during_a_full_backup_lacks_the_link_types_that_were_defined_before_that_ended() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE earlier");
    (0..8).for_each(|id| db.put_a_megabyte(id, "x"));
    let _backup = env.spawn(&format!("backup place --continuous --connect {} --rate 512KiB", env.address()));
    let await_segments = |more: usize| {
        eventually("the first segment is saved", || env.path("place/changes/1-of-1").exists());
        let wanted = segments(&env).len() + more;
        eventually("further segments are saved", || {
            Client::connect(&env.address()).write("OBJ.PUT 100 item x");
            segments(&env).len() >= wanted
        });
    };
    await_segments(3);
    let moment = now();
    await_segments(4);
    db.call::<()>("LINK.DEFINE later");
    eventually("the full backup ends", || !fulls(&env).is_empty());
    await_covered(&env, "place", now());

    let (_restored, mut restored) = restored_at(&env, "place", Some(moment));
    assert_eq!(restored.call::<Vec<(String, Option<String>)>>("LINK.TYPES"), [("earlier".into(), None)]);
}
