//! Tests the checkers for promises 4, 6 and 7, and for the five-second limit on an answer.

use liana_verify::history::*;

use crate::story::*;

/// A probe writes four times a second around an eight-second fault. Its writes fail for the first `outage` of
/// the fault.
pub fn failover(kind: FaultKind, target: &str, outage: Micros, code: FailureCode) -> Story {
    let mut story = Story::new();
    let loss = story.now + SECOND;
    for tick in 1..48 {
        story.now = loss - SECOND + tick * SECOND / 4;
        if story.now == loss {
            story.fault(kind, target, 8 * SECOND);
        }
        let is_out = (loss..loss + outage).contains(&story.now);
        let outcome = if is_out { fail(code) } else { ack(u64::from(tick == 1), tick) };
        story.write(tick, Change::Put(ALICE), outcome).purpose(Purpose::Probe);
    }
    story
}

#[test]
fn a_failover_may_take_five_seconds_and_no_more() {
    let quick = failover(FaultKind::Kill, "east", 4900 * MILLISECOND, FailureCode::Unavailable);
    quick.assert_valid();
    assert!(quick.report().to_string().contains("writes paused for up to 5.001 s"));
    failover(FaultKind::Kill, "east", 5200 * MILLISECOND, FailureCode::Unavailable)
        .assert_violates("writes resume");
    failover(FaultKind::Pause, "east-leader", 8 * SECOND, FailureCode::Unknown)
        .assert_violates("writes resume");
}

#[test]
fn a_failover_in_which_writes_hang_is_slow_too() {
    for delay in [1500 * MILLISECOND, 3 * SECOND] {
        let mut story = failover(FaultKind::Kill, "east", 4 * SECOND, FailureCode::Unavailable);
        for operation in story.history.operations.iter_mut().filter(|operation| operation.sent > 11 * SECOND)
        {
            operation.answered += delay;
        }
        story.assert_violates("writes resume");
    }
}

#[test]
fn writes_that_have_resumed_may_not_fail_again() {
    let mut story = failover(FaultKind::Kill, "east", 3 * SECOND, FailureCode::Unavailable);
    story.now = story.history.faults[0].injected + 6 * SECOND;
    story.write(100, Change::Put(ALICE), fail(FailureCode::Unavailable)).purpose(Purpose::Probe);
    story.assert_violates("writes resume");
}

#[test]
fn clients_inside_the_lost_region_are_promised_no_writes() {
    failover(FaultKind::Isolate, "west", 8 * SECOND, FailureCode::Unavailable).assert_valid();
}

#[test]
fn a_second_loss_is_not_timed() {
    let mut story = failover(FaultKind::Kill, "east-leader", 8 * SECOND, FailureCode::Unavailable);
    story.now = 8 * SECOND;
    story.fault(FaultKind::Kill, "west-leader", SECOND);
    story.assert_valid();
}

#[test]
fn a_cluster_that_survives_only_a_node_refuses_writes_while_their_home_is_away() {
    let with_home_isolated = |outage| {
        let mut story = failover(FaultKind::Isolate, "east", outage, FailureCode::Unavailable);
        story.history.setup.survive = Survive::Node;
        story
    };
    with_home_isolated(8 * SECOND).assert_valid();
    with_home_isolated(3 * SECOND).assert_violates("writes resume");
}

#[test]
fn two_leaders_give_one_version_twice() {
    let mut story = profile_written_twice();
    story.write(3, Change::Put(ALICE), ack(0, 8)).overlapping();
    story.assert_violates("no version given twice");
}

#[test]
fn a_dropped_change_or_a_late_fill_stays_stale_for_too_long() {
    let mut story = profile_written_twice();
    story.now += 4 * SECOND;
    story.read(PROFILE, object(7, 1));
    story.assert_valid();
    story.now += SECOND;
    story.read(PROFILE, object(7, 1));
    story.assert_violates("all within 5 s");
}

#[test]
fn a_follower_has_five_seconds_after_a_heal_and_a_refusal_after_that_is_a_miss() {
    let mut story = profile_written_twice();
    story.fault(FaultKind::Isolate, "west-follower", 10 * SECOND);
    story.now += 14 * SECOND;
    story.read(PROFILE, object(7, 1));
    story.read(PROFILE, fail(FailureCode::Overloaded));
    story.assert_valid();
    story.now += 2 * SECOND;
    story.read(PROFILE, fail(FailureCode::Overloaded));
    story.assert_violates("all within 5 s");
}

#[test]
fn with_no_fault_no_read_may_be_shed() {
    let mut story = profile_written_twice();
    story.now += 40 * SECOND;
    story.read(PROFILE, fail(FailureCode::Overloaded));
    story.assert_violates("all within 5 s");
}

#[test]
fn a_follower_that_was_removed_may_refuse_but_may_not_be_stale() {
    let mut story = profile_written_twice();
    story.now += 10 * SECOND;
    story.fault(FaultKind::Removal, "west-follower", 5 * SECOND);
    story.read(PROFILE, fail(FailureCode::Unavailable));
    story.assert_valid();
    story.read(PROFILE, object(7, 1));
    story.assert_violates("all within 5 s");
}

#[test]
fn a_region_that_is_cut_off_may_not_shed_one_read_in_two_hundred() {
    let mut story = profile_written_twice();
    story.fault(FaultKind::Isolate, "west", 5 * SECOND);
    for _ in 0..200 {
        story.read(PROFILE, object(8, 2));
    }
    story.assert_valid();
    story.read(PROFILE, fail(FailureCode::Overloaded));
    story.assert_violates("outlive the WAN");
}

#[test]
fn an_answer_may_take_five_seconds_and_no_more() {
    let mut story = profile_written_twice();
    story.read(PROFILE, object(8, 2)).taking(5 * SECOND);
    story.assert_valid();
    story.read(PROFILE, object(8, 2)).taking(5060 * MILLISECOND);
    story.assert_violates("answered in 5 s");
}

#[test]
fn one_write_in_a_hundred_may_take_over_a_second_to_show() {
    let slow_among_a_hundred = |slow| {
        let mut story = Story::new();
        for id in 1..=100 {
            story.write(id, Change::Put(id), ack(1, 1)).purpose(Purpose::Probe);
        }
        story.now += 2 * SECOND;
        for id in 1..=100 {
            story.read(Item::Object(id), if id <= slow { Ok(None) } else { object(1, id) });
        }
        story
    };
    slow_among_a_hundred(1).assert_valid();
    slow_among_a_hundred(2).assert_violates("99% visible");
}

#[test]
fn a_region_that_is_cut_off_may_fail_a_read_only_to_keep_a_session() {
    let mut story = Story::new();
    story.write(1, Change::Put(ALICE), ack(1, 1)).on(1);
    story.fault(FaultKind::Isolate, "west", 5 * SECOND);
    story.read(PROFILE, fail(FailureCode::Unavailable)).on(1);
    story.read(PROFILE, fail(FailureCode::Unavailable)).session(&[0]);
    story.assert_valid();
    story.read(PROFILE, fail(FailureCode::Unavailable));
    story.assert_violates("outlive the WAN");
}

#[test]
fn a_region_that_is_cut_off_after_another_fault_may_fail_only_what_the_connection_has_seen() {
    let mut story = profile_written_twice();
    story.fault(FaultKind::Pause, "west-leader", 5 * SECOND);
    story.now += 5 * SECOND;
    story.fault(FaultKind::Isolate, "west", 5 * SECOND);
    story.read(PROFILE, object(8, 2)).on(1);
    story.read(PROFILE, fail(FailureCode::Unavailable)).on(1);
    story.assert_valid();
    story.read(PROFILE, fail(FailureCode::Unavailable));
    story.assert_violates("outlive the WAN");
}

#[test]
fn a_region_that_restarts_while_it_is_cut_off_must_refuse() {
    let mut story = profile_written_twice();
    story.fault(FaultKind::Isolate, "west", 10 * SECOND);
    story.fault(FaultKind::Kill, "west", SECOND);
    story.now += 2 * SECOND;
    story.read(PROFILE, fail(FailureCode::Unavailable));
    story.assert_valid();
    story.read(PROFILE, object(8, 2));
    story.assert_violates("outlive the WAN");
}

#[test]
fn only_a_follower_that_is_itself_stopped_may_keep_a_client_waiting() {
    let slow_answer_with = |paused| {
        let mut story = Story::new();
        story.fault(FaultKind::Pause, paused, 8 * SECOND);
        story.read(PROFILE, fail(FailureCode::Unavailable)).taking(6 * SECOND);
        story
    };
    slow_answer_with("west").assert_valid();
    slow_answer_with("west-leader").assert_violates("answered in 5 s");
}

#[test]
fn only_a_follower_that_is_itself_stopped_may_hang_on_a_handshake() {
    let hang_with = |paused| {
        let mut story = Story::new();
        story.fault(FaultKind::Pause, paused, 8 * SECOND);
        story.handshake(fail(FailureCode::Timeout)).taking(7 * SECOND);
        story
    };
    hang_with("west-follower").assert_valid();
    hang_with("west-leader").assert_violates("answered in 5 s");
}

#[test]
fn a_kill_excuses_a_connection_that_is_later_found_dead_and_a_pause_does_not() {
    let silence_after = |kind| {
        let mut story = Story::new();
        story.read(PROFILE, Ok(None)).on(1);
        story.fault(kind, "west-follower", SECOND);
        story.now += 10 * SECOND;
        story.read(PROFILE, fail(FailureCode::Timeout)).on(1).taking(7 * SECOND);
        story
    };
    silence_after(FaultKind::Kill).assert_valid();
    silence_after(FaultKind::Pause).assert_violates("answered in 5 s");
}
