use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use clap::ValueEnum;

use super::Harness;
use super::model::{Fault, Reply};
use crate::check::WrongAnswer;
use crate::op::{Answer, Link};
use crate::report::{Report, Stats};
use crate::targets::Failure;
use crate::workload::WorkloadName;

fn assert_caught(fault: Fault, wrong: WrongAnswer) {
    let harness = Harness::with(fault);
    let report = (0..10).map(|_| harness.run(3000)).find(|report| report.require_right_answers().is_err());
    let error = report.expect("the fault went unnoticed").require_right_answers().unwrap_err().to_string();
    assert!(error.contains(&wrong.to_string()), "{error}");
}

/// Changes the count and links of each answer that has three links or more.
fn corrupt_lists(reply: &mut Reply, corrupt: fn(&mut u64, &mut [Link]) -> usize) {
    for answer in &mut reply.answers.items {
        if let Answer::List { count, links, .. } = answer
            && links.len() >= 3
        {
            links.end = links.start + corrupt(count, &mut reply.answers.links[links.clone()]);
        }
    }
}

#[test]
fn a_correct_server_passes_every_workload() {
    for &named in WorkloadName::value_variants() {
        let mut harness = Harness::loaded(named);
        harness.workload.reads_per_write = 20;
        for report in [harness.run(1500), harness.run(1500)] {
            report.require_right_answers().unwrap();
            assert!(report.regions.values().all(|stats| stats.writes > 0 && stats.stale_reads == 0));
        }
    }
}

#[test]
fn one_flipped_bit_is_caught() {
    let flip = |reply: &mut Reply| reply.bytes.last_mut().into_iter().for_each(|byte| *byte ^= 1);
    assert_caught(Fault::Corrupt(flip), WrongAnswer::Payload);
}

#[test]
fn a_lost_object_is_caught() {
    fn lose(reply: &mut Reply) {
        let objects = reply.answers.items.iter_mut().filter(|answer| matches!(answer, Answer::Object { .. }));
        objects.for_each(|answer| *answer = Answer::Absent);
    }
    assert_caught(Fault::Corrupt(lose), WrongAnswer::MissingObject);
}

#[test]
fn links_out_of_order_are_caught() {
    fn reverse(_: &mut u64, links: &mut [Link]) -> usize {
        links.reverse();
        links.len()
    }
    assert_caught(Fault::Corrupt(|reply| corrupt_lists(reply, reverse)), WrongAnswer::Order);
}

#[test]
fn a_link_that_nobody_wrote_is_caught() {
    let shift = |reply: &mut Reply| reply.answers.links.iter_mut().for_each(|link| link.position.time -= 1);
    assert_caught(Fault::Corrupt(shift), WrongAnswer::UnexpectedLink);
}

#[test]
fn a_count_that_disagrees_with_its_range_is_caught() {
    fn inflate(count: &mut u64, links: &mut [Link]) -> usize {
        *count += 1;
        links.len()
    }
    assert_caught(Fault::Corrupt(|reply| corrupt_lists(reply, inflate)), WrongAnswer::Count);
}

#[test]
fn a_link_skipped_in_a_list_is_caught() {
    // Such a list may lose one link to a delete, so its count alone does not give the loss away.
    fn skip_one(reply: &mut Reply) {
        if let Answer::List { count: count @ (6 | 7), links, .. } = &mut reply.answers.items[0]
            && links.len() >= 6
        {
            links.start += 1;
            *count -= 1;
        }
    }
    assert_caught(Fault::Corrupt(skip_one), WrongAnswer::MissingLink);
}

#[test]
fn a_count_and_a_range_of_different_versions_are_caught() {
    fn tick(reply: &mut Reply) {
        static CLOCK: AtomicU64 = AtomicU64::new(1 << 40);
        for answer in &mut reply.answers.items {
            if let Answer::List { version, .. } = answer {
                *version = CLOCK.fetch_add(1, Ordering::Relaxed);
            }
        }
    }
    assert_caught(Fault::Corrupt(tick), WrongAnswer::TwoStates);
}

#[test]
fn a_session_that_misses_its_own_write_is_caught() {
    assert_caught(Fault::Stale(|_| true), WrongAnswer::OwnWrite);
}

#[test]
fn a_version_that_goes_back_on_a_connection_is_caught() {
    assert_caught(Fault::Stale(|has_token| !has_token && rand::random()), WrongAnswer::WentBack);
}

#[test]
fn stale_reads_without_a_token_are_counted_but_not_wrong() {
    let report = Harness::with(Fault::Stale(|has_token| !has_token)).run(8000);
    report.require_right_answers().unwrap();
    assert!(report.regions.values().any(|stats| stats.stale_reads > 0));
}

#[test]
fn a_read_that_stays_stale_beyond_the_limit_fails_the_run() {
    let report = Harness::with(Fault::Stale(|has_token| !has_token)).run(8000);
    let error = report.require_convergence(Duration::ZERO).unwrap_err().to_string();
    assert!(error.contains("a read missed a write"), "{error}");
    report.require_convergence(Duration::from_secs(3600)).unwrap();
    Harness::loaded(WorkloadName::Feed).run(3000).require_convergence(Duration::ZERO).unwrap();
}

#[test]
fn a_second_in_which_the_load_generator_stalled_is_late_but_also_counted_apart() {
    let millis = Duration::from_millis;
    let mut stats = Stats::default();
    for (due, start_delay, latency) in [(100, 1, 10), (200, 1, 150), (1100, 1, 10), (1200, 120, 130)] {
        stats.record_start(millis(due), millis(start_delay));
        stats.record_render(millis(due), Ok(millis(latency)));
    }
    stats.finish_thread();
    assert_eq!((stats.overall().renders, stats.overall().on_time), (4, 2));
    assert_eq!((stats.without_generator_stalls.renders, stats.without_generator_stalls.on_time), (2, 1));
}

#[test]
fn errors_count_as_late() {
    let report = Harness::with(Fault::Fail(Failure::Refused(b"OVERLOADED"))).run(3000);
    assert!(report.regions.values().all(|stats| stats.failed > 0));
    assert_eq!(report.failure_reason(), Some("too many late renders"));
}

#[test]
fn a_round_is_sent_again_when_its_connection_is_lost() {
    let report = Harness::with(Fault::Fail(Failure::Lost)).run(3000);
    assert!(report.regions.values().all(|stats| stats.retried_rounds > stats.failed));
}

#[test]
fn a_stall_does_not_slow_the_schedule() {
    let report = Harness::with(Fault::Slow(Duration::from_millis(120))).run(1000);
    let total = |count: fn(&Stats) -> u64| report.regions.values().map(count).sum::<u64>();
    assert!(total(|stats| stats.overall().renders) > 800);
    assert_eq!(total(|stats| stats.overall().on_time), 0);
}

#[test]
fn merged_reports_add_renders_and_count_servers_once() {
    let harness = Harness::loaded(WorkloadName::Feed);
    let (first, second) = (harness.run(500), harness.run(500));
    let rate = first.finished_per_second() + second.finished_per_second();
    let reread: Report = serde_json::from_str(&serde_json::to_string(&second).unwrap()).unwrap();
    assert_eq!(reread.to_string(), second.to_string());
    let merged = first.merge(reread).unwrap();
    assert_eq!((merged.finished_per_second(), merged.servers.len()), (rate, 1));
}
