//! Tests that every fault is timed, whether or not a promise limits the time.

use liana_verify::history::*;

use crate::faults::failover;
use crate::story::*;

#[track_caller]
fn assert_timing(story: &Story, fault: usize, expected: &str) {
    let timing = &story.report().timings[fault];
    assert!(timing.contains(expected), "{timing}");
}

fn power_cut(targets: &str, outage: Micros) -> Story {
    failover(FaultKind::Kill, targets, outage, FailureCode::Unavailable)
}

#[test]
fn the_loss_of_several_nodes_is_timed_but_not_judged() {
    let story = power_cut("east-leader,west-leader,east-unwatched", 7 * SECOND);
    story.assert_valid();
    assert_timing(&story, 0, "on 1 of the 2 leaders that it hit: writes paused for up to 7.001 s");
    assert_timing(&story, 0, "writes resumed after 7.001 s");
}

#[test]
fn a_pause_that_outlasts_the_fault_is_timed_to_its_end() {
    let mut story = power_cut("east-leader", 3 * SECOND);
    let fault = &mut story.history.faults[0];
    fault.healed = fault.injected + SECOND;
    fault.heal_started = fault.healed;
    assert_timing(&story, 0, "writes paused for up to 3.001 s");
}

#[test]
fn writes_that_never_resume_are_not_given_a_time() {
    assert_timing(&power_cut("east-leader,west-leader", 60 * SECOND), 0, "HAD NOT RESUMED");
}

#[test]
fn a_fault_that_hit_no_probed_primary_says_so() {
    let story = power_cut("west-leader", SECOND);
    assert_timing(&story, 0, "on 0 of the 1 leaders that it hit: none was timed");
    assert_timing(&story, 0, "other shards: writes paused for up to 1.001 s");
}

#[test]
fn a_probe_whose_own_follower_was_down_times_nothing() {
    assert_timing(&power_cut("east-leader,west-follower", 8 * SECOND), 0, "it hit: none was timed");
}

#[test]
fn each_step_of_a_rolling_restart_is_timed_until_the_followers_converge() {
    let mut story = profile_written_twice();
    story.fault(FaultKind::Kill, "east-leader", SECOND);
    story.now += 2 * SECOND;
    story.fault(FaultKind::Kill, "west-leader", SECOND);
    story.now += 2 * SECOND;
    story.read(PROFILE, object(7, 1));
    assert_timing(&story, 0, "followers converged 3.000 s after the heal");
    assert_timing(&story, 0, "include the effects of other faults");
    assert_timing(&story, 1, "followers converged 1.000 s after the heal");
}
