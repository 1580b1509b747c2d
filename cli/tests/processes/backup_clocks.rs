//! No wrong clock, of a backup's machine or of the server, makes a place lose anything or claim what it lacks.

use std::fs;

use crate::backup_continuous::{await_covered, covered, empty_server, now, rfc3339, start_backup};
use crate::backup_coverage::{fulls, restored, segments, stop};
use crate::harness::{Client, Process, TestEnv, eventually, shift_clock};

const HOUR: i64 = 3600;
const MONTH: i64 = 30 * 24 * HOUR;

/// The clock of `data` is the server's, and that of `place` is the backup's.
fn set_up() -> (TestEnv, Process, Client) {
    let env = TestEnv::with_fault_injection();
    ["data", "place"].iter().for_each(|folder| fs::create_dir(env.path(folder)).unwrap());
    let server = env.serve("");
    let db = Client::connect(&env.address());
    (env, server, db)
}

fn await_segments(env: &TestEnv, more: usize) {
    let last = segments(env).pop().unwrap();
    eventually("more segments", || segments(env).iter().filter(|&it| *it > last).count() >= more);
}

#[track_caller]
fn assert_future_is_refused(env: &TestEnv) {
    let verified = env.run("backup place --verify");
    assert!(covered(&verified).iter().all(|(_, end)| **end <= *rfc3339(now())), "{verified}");
    let (_server, _, connect) = empty_server(env);
    let refusal = env.run_failing(&format!("restore place {connect} --until {}", rfc3339(now())));
    assert!(refusal.contains("is not covered"), "{refusal}");
}

#[test]
fn clocks_that_leap_ahead_make_nothing_old_and_no_full_backup_due() {
    let (env, _server, mut db) = set_up();
    let backup = start_backup(&env, "");
    db.write("OBJ.PUT 1 post first");
    let moment = now();
    db.write("OBJ.PUT 1 post second");
    stop(backup);
    let backup = start_backup(&env, "--full-every 1s");
    eventually("a second full backup", || fulls(&env).len() > 1);
    stop(backup);

    let (before, backup) = (fulls(&env), start_backup(&env, "--keep 60s"));
    ["data", "place"].iter().for_each(|clock| shift_clock(&env.path(clock), MONTH));
    // Retention runs after a quarter of `--keep`, and a segment takes two seconds.
    (0..3).for_each(|_| await_segments(&env, 3));
    stop(backup);
    assert_eq!((fulls(&env), restored(&env, Some(moment))), (before, "first".into()));
}

#[test]
fn a_backup_with_a_slow_clock_saves_the_last_changes_before_it_stops() {
    let (env, _server, mut db) = set_up();
    shift_clock(&env.path("place"), -HOUR);
    let backup = start_backup(&env, "");
    db.write("OBJ.PUT 1 post last");
    stop(backup);
    assert_eq!(restored(&env, None), "last");
}

#[test]
fn the_newest_backup_is_the_last_one_taken_whatever_the_clocks_have_shown() {
    let (env, _server, mut db) = set_up();
    let clocks = |seconds| ["data", "place"].iter().for_each(|it| shift_clock(&env.path(it), seconds));
    clocks(2 * HOUR);
    stop(start_backup(&env, ""));
    for (seconds, data) in [(HOUR, "earlier"), (0, "later")] {
        clocks(seconds);
        db.write(&format!("OBJ.PUT 1 post {data}"));
        env.run(&format!("backup place --connect {}", env.address()));
        assert_eq!(restored(&env, None), data);
    }
}

#[test]
fn a_servers_clock_that_was_ahead_leaves_a_gap_and_no_covered_future() {
    let (env, _server, mut db) = set_up();
    let backup = start_backup(&env, "");
    db.write("OBJ.PUT 1 post before");
    let before = now();
    await_covered(&env, "place", before);
    shift_clock(&env.path("data"), HOUR);
    db.write("OBJ.PUT 1 post ahead");
    stop(backup);
    assert_future_is_refused(&env);
    assert_eq!(restored(&env, None), "ahead");

    shift_clock(&env.path("data"), 0);
    let backup = start_backup(&env, "");
    db.write("OBJ.PUT 1 post after");
    let after = now();
    db.write("OBJ.PUT 1 post last");
    assert!(stop(backup).contains("has gone back"));
    assert_future_is_refused(&env);
    assert_eq!([Some(before), Some(after), None].map(|it| restored(&env, it)), ["before", "after", "last"]);
    // Nor is that hour covered once it has really passed.
    shift_clock(&env.path("place"), 2 * HOUR);
    assert_future_is_refused(&env);
}

#[test]
fn a_write_that_was_dated_ahead_while_the_backup_was_stopped_is_restored() {
    let (env, _server, mut db) = set_up();
    stop(start_backup(&env, ""));
    shift_clock(&env.path("data"), HOUR);
    db.write("OBJ.PUT 1 post ahead");
    shift_clock(&env.path("data"), 0);
    stop(start_backup(&env, ""));
    assert_eq!(restored(&env, None), "ahead");
}

#[test]
fn a_backup_that_stopped_while_the_clock_was_ahead_does_not_cover_the_time_since() {
    let (env, _server, mut db) = set_up();
    let backup = start_backup(&env, "");
    shift_clock(&env.path("data"), HOUR);
    db.write("OBJ.PUT 1 post ahead");
    stop(backup);
    shift_clock(&env.path("data"), 0);
    db.write("OBJ.PUT 1 post unsaved");
    let unsaved = rfc3339(now() + 600_000_000);

    shift_clock(&env.path("place"), 2 * HOUR);
    let verified = env.run("backup place --verify");
    assert!(covered(&verified).iter().all(|(_, end)| **end < *unsaved), "{verified}");
}

#[test]
fn a_full_backup_that_was_taken_while_the_clock_was_ahead_covers_no_time_either() {
    let (env, _server, mut db) = set_up();
    let backup = start_backup(&env, "--full-every 1s");
    shift_clock(&env.path("data"), HOUR);
    db.write("OBJ.PUT 1 post ahead");
    let before = fulls(&env).len();
    eventually("a full backup has begun since", || fulls(&env).len() > before + 1);
    stop(backup);
    shift_clock(&env.path("place"), 2 * HOUR);
    assert_future_is_refused(&env);
    assert_eq!(restored(&env, None), "ahead");
}

#[test]
fn a_pause_of_a_backup_with_a_slow_clock_is_not_taken_for_a_leap() {
    let (env, _server, mut db) = set_up();
    shift_clock(&env.path("place"), -12);
    stop(start_backup(&env, ""));
    std::thread::sleep(std::time::Duration::from_secs(15));
    db.write("OBJ.PUT 1 post later");
    let written = now();
    stop(start_backup(&env, ""));
    shift_clock(&env.path("place"), 0);
    assert_eq!(restored(&env, Some(written)), "later");
}

#[test]
fn a_servers_clock_that_was_behind_covers_none_of_the_times_over_which_it_has_returned() {
    let (env, _server, mut db) = set_up();
    let too_early = now() - 600_000_000;
    let backup = start_backup(&env, "");
    db.write("OBJ.PUT 1 post before");
    let before = now();
    db.write("OBJ.PUT 1 post mistake");
    stop(backup);
    shift_clock(&env.path("data"), -HOUR);
    let backup = start_backup(&env, "");
    shift_clock(&env.path("data"), 0);
    await_covered(&env, "place", now());
    db.write("OBJ.PUT 1 post after");
    let after = now();
    stop(backup);

    assert_eq!([before, after].map(|it| restored(&env, Some(it))), ["before", "after"]);
    let (_server, _, connect) = empty_server(&env);
    env.run_failing(&format!("restore place {connect} --until {}", rfc3339(too_early)));
    let undo =
        format!("undo place --from {} --to {} --connect {}", rfc3339(before), rfc3339(after), env.address());
    assert!(env.run_failing(&undo).contains("not covered"));
}

#[test]
fn a_clock_that_was_ahead_for_longer_than_its_leap_covers_no_time_since_the_leap() {
    const LEAP: u64 = 25;
    let (env, _server, mut db) = set_up();
    let clocks = |seconds| ["data", "place"].iter().for_each(|it| shift_clock(&env.path(it), seconds));
    let backup = start_backup(&env, "");
    db.write("OBJ.PUT 1 post before");
    let before = now();
    await_covered(&env, "place", before);
    clocks(LEAP as i64);
    db.write("OBJ.PUT 1 post ahead");
    let written = now();
    std::thread::sleep(std::time::Duration::from_secs(LEAP + 3));
    clocks(0);
    eventually("the gap has ended", || backup.output().matches("ready:").count() == 2);
    stop(backup);

    let (server, _, connect) = empty_server(&env);
    let refusal =
        env.run_failing(&format!("restore place {connect} --until {}", rfc3339(written + 10_000_000)));
    assert!(refusal.contains("is not covered"), "{refusal}");
    drop(server);
    assert_eq!([Some(before), None].map(|it| restored(&env, it)), ["before", "ahead"]);
}

/// Both clocks take these errors in turn, and are then right. A restore of a wrong date would give the state of another time.
fn assert_only_right_dates_are_covered(errors: &[i64]) {
    let (env, _server, mut db) = set_up();
    let backup = start_backup(&env, "");
    let (mut dates, mut last, mut runs) = (Vec::new(), 0, 1);
    for &error in [&[0], errors, &[0]].concat().iter() {
        ["data", "place"].iter().for_each(|it| shift_clock(&env.path(it), error));
        runs += usize::from(error < std::mem::replace(&mut last, error));
        eventually("the gap has ended", || backup.output().matches("ready:").count() == runs);
        await_segments(&env, 2);
        db.write(&format!("OBJ.PUT 1 post {}", dates.len()));
        dates.push(now().saturating_add_signed(error * 1_000_000));
        await_segments(&env, 2);
    }
    stop(backup);

    // Even the dates that were ahead have passed by now.
    shift_clock(&env.path("place"), MONTH);
    let verified = env.run("backup place --verify");
    for (number, &date) in dates.iter().enumerate() {
        let is_covered = covered(&verified).iter().any(|&(from, to)| (from..=to).contains(&&*rfc3339(date)));
        assert_eq!(is_covered, [0, dates.len() - 1].contains(&number), "date {number}: {verified}");
        assert!(!is_covered || restored(&env, Some(date)) == number.to_string());
    }
}

#[test]
fn a_clock_that_is_corrected_in_two_steps_covers_no_date_that_was_ahead() {
    assert_only_right_dates_are_covered(&[HOUR, 2 * HOUR, HOUR / 2]);
}

#[test]
fn a_clock_that_was_ahead_and_then_further_behind_covers_neither_date() {
    assert_only_right_dates_are_covered(&[HOUR, -2 * HOUR]);
}

#[test]
fn a_clock_that_falls_and_returns_in_two_steps_covers_no_date_that_was_behind() {
    assert_only_right_dates_are_covered(&[-HOUR, -3 * HOUR, -2 * HOUR]);
}
