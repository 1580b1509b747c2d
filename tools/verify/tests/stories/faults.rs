//! Promises 4, 6 and 7, and the five seconds for an answer.

use liana_verify::history::*;

use crate::story::*;

/// Probes every quarter of a second, around a fault of eight seconds in whose first `outage` they fail.
fn failover(kind: FaultKind, target: &str, outage: Micros, code: Code) -> Story {
    let mut story = Story::new();
    let loss = story.now + SECOND;
    for beat in 1..48 {
        story.now = loss - SECOND + beat * SECOND / 4;
        if story.now == loss {
            story.fault(kind, target, 8 * SECOND);
        }
        let is_out = (loss..loss + outage).contains(&story.now);
        let outcome = if is_out { fail(code) } else { ack(u64::from(beat == 1), beat) };
        story.write(beat, Change::Put(ALICE), outcome).purpose(Purpose::Probe);
    }
    story
}

#[test]
fn a_failover_may_take_five_seconds_and_no_more() {
    let quick = failover(FaultKind::Kill, "east", 4900 * MILLISECOND, Code::Unavailable);
    quick.is_allowed();
    assert!(quick.report().to_string().contains("writes paused for up to 5.001 s"));
    failover(FaultKind::Kill, "east", 5200 * MILLISECOND, Code::Unavailable).breaks("writes resume");
    failover(FaultKind::Pause, "east-leader", 8 * SECOND, Code::Unknown).breaks("writes resume");
}

#[test]
fn a_failover_in_which_writes_hang_is_slow_too() {
    let mut story = failover(FaultKind::Kill, "east", 4 * SECOND, Code::Unavailable);
    for call in story.history.calls.iter_mut().filter(|call| call.sent > 11 * SECOND) {
        call.answered += 3 * SECOND;
    }
    story.breaks("writes resume");
}

#[test]
fn clients_inside_what_was_lost_are_promised_no_writes() {
    failover(FaultKind::Isolate, "west", 8 * SECOND, Code::Unavailable).is_allowed();
}

#[test]
fn a_second_loss_is_not_timed() {
    let mut story = failover(FaultKind::Kill, "east-leader", 8 * SECOND, Code::Unavailable);
    story.now = 8 * SECOND;
    story.fault(FaultKind::Kill, "west-leader", SECOND);
    story.is_allowed();
}

#[test]
fn a_cluster_that_survives_only_a_node_refuses_writes_while_their_home_is_away() {
    let homeless = |outage| {
        let mut story = failover(FaultKind::Isolate, "east", outage, Code::Unavailable);
        story.history.setup.survive = Survive::Node;
        story
    };
    homeless(8 * SECOND).is_allowed();
    homeless(3 * SECOND).breaks("writes resume");
}

#[test]
fn two_leaders_give_one_version_twice() {
    let mut story = profile_written_twice();
    story.write(3, Change::Put(ALICE), ack(0, 8)).overlapping();
    story.breaks("no version given twice");
}

#[test]
fn a_dropped_change_or_a_late_fill_stays_stale_for_too_long() {
    let mut story = profile_written_twice();
    story.now += 4 * SECOND;
    story.read(PROFILE, object(7, 1));
    story.is_allowed();
    story.now += SECOND;
    story.read(PROFILE, object(7, 1));
    story.breaks("all within 5 s");
}

#[test]
fn a_follower_has_five_seconds_after_a_heal_and_a_refusal_after_that_is_a_miss() {
    let mut story = profile_written_twice();
    story.fault(FaultKind::Isolate, "west-follower", 10 * SECOND);
    story.now += 14 * SECOND;
    story.read(PROFILE, object(7, 1));
    story.read(PROFILE, fail(Code::Overloaded));
    story.is_allowed();
    story.now += 2 * SECOND;
    story.read(PROFILE, fail(Code::Overloaded));
    story.breaks("all within 5 s");
}

#[test]
fn with_no_fault_load_may_be_shed_but_not_for_good() {
    let mut story = profile_written_twice();
    story.now += 40 * SECOND;
    story.read(PROFILE, fail(Code::Overloaded));
    story.is_allowed();
    story.read(PROFILE, fail(Code::Overloaded)).purpose(Purpose::ReadBack);
    story.breaks("all within 5 s");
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
    slow_among_a_hundred(1).is_allowed();
    slow_among_a_hundred(2).breaks("99% visible");
}

#[test]
fn a_region_that_is_cut_off_may_fail_a_read_only_to_keep_a_session() {
    let mut story = Story::new();
    story.write(1, Change::Put(ALICE), ack(1, 1)).on(1);
    story.fault(FaultKind::Isolate, "west", 5 * SECOND);
    story.read(PROFILE, fail(Code::Unavailable)).on(1);
    story.read(PROFILE, fail(Code::Unavailable)).session(&[0]);
    story.is_allowed();
    story.read(PROFILE, fail(Code::Unavailable));
    story.breaks("outlive the WAN");
}

#[test]
fn a_region_that_is_cut_off_after_another_fault_may_fail_only_what_the_connection_has_seen() {
    let mut story = profile_written_twice();
    story.fault(FaultKind::Pause, "west-leader", 5 * SECOND);
    story.now += 5 * SECOND;
    story.fault(FaultKind::Isolate, "west", 5 * SECOND);
    story.read(PROFILE, object(8, 2)).on(1);
    story.read(PROFILE, fail(Code::Unavailable)).on(1);
    story.is_allowed();
    story.read(PROFILE, fail(Code::Unavailable));
    story.breaks("outlive the WAN");
}

#[test]
fn a_region_that_restarts_while_it_is_cut_off_must_refuse() {
    let mut story = profile_written_twice();
    story.fault(FaultKind::Isolate, "west", 10 * SECOND);
    story.fault(FaultKind::Kill, "west", SECOND);
    story.now += 2 * SECOND;
    story.read(PROFILE, fail(Code::Unavailable));
    story.is_allowed();
    story.read(PROFILE, object(8, 2));
    story.breaks("outlive the WAN");
}

#[test]
fn only_a_follower_that_is_itself_stopped_may_keep_a_client_waiting() {
    let slow_answer_with = |paused| {
        let mut story = Story::new();
        story.fault(FaultKind::Pause, paused, 8 * SECOND);
        story.read(PROFILE, fail(Code::Unavailable)).taking(6 * SECOND);
        story
    };
    slow_answer_with("west").is_allowed();
    slow_answer_with("west-leader").breaks("answered in 5 s");
}

#[test]
fn only_a_follower_that_is_itself_stopped_may_hang_on_a_handshake() {
    let hang_with = |paused| {
        let mut story = Story::new();
        story.fault(FaultKind::Pause, paused, 8 * SECOND);
        story.handshake(fail(Code::Silent)).taking(7 * SECOND);
        story
    };
    hang_with("west-follower").is_allowed();
    hang_with("west-leader").breaks("answered in 5 s");
}

#[test]
fn a_kill_excuses_a_connection_that_is_later_found_dead_and_a_pause_does_not() {
    let silence_after = |kind| {
        let mut story = Story::new();
        story.read(PROFILE, Ok(None)).on(1);
        story.fault(kind, "west-follower", SECOND);
        story.now += 10 * SECOND;
        story.read(PROFILE, fail(Code::Silent)).on(1).taking(7 * SECOND);
        story
    };
    silence_after(FaultKind::Kill).is_allowed();
    silence_after(FaultKind::Pause).breaks("answered in 5 s");
}
