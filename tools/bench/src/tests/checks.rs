use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use clap::ValueEnum;

use super::Rig;
use super::model::{Fault, Reply};
use crate::check::Wrong;
use crate::op::{Answer, Link};
use crate::report::{Report, Tally};
use crate::targets::Failure;
use crate::workload::Named;

fn assert_caught(fault: Fault, wrong: Wrong) {
    let rig = Rig::with(fault);
    let report = (0..10).map(|_| rig.run(3000)).find(|report| report.require_right_answers().is_err());
    let error = report.expect("the fault went unnoticed").require_right_answers().unwrap_err().to_string();
    assert!(error.contains(&wrong.to_string()), "{error}");
}

/// Changes the count and links of each answer that has three links or more.
fn spoil_lists(reply: &mut Reply, spoil: fn(&mut u64, &mut [Link]) -> usize) {
    for answer in &mut reply.answers.items {
        if let Answer::List { count, links, .. } = answer
            && links.len() >= 3
        {
            links.end = links.start + spoil(count, &mut reply.answers.links[links.clone()]);
        }
    }
}

#[test]
fn a_correct_server_passes_every_workload() {
    for &named in Named::value_variants() {
        let mut rig = Rig::loaded(named);
        rig.workload.reads_per_write = 20;
        for report in [rig.run(1500), rig.run(1500)] {
            report.require_right_answers().unwrap();
            assert!(report.regions.values().all(|tally| tally.writes > 0 && tally.stale_reads == 0));
        }
    }
}

#[test]
fn one_flipped_bit_is_caught() {
    let flip = |reply: &mut Reply| reply.bytes.last_mut().into_iter().for_each(|byte| *byte ^= 1);
    assert_caught(Fault::Spoil(flip), Wrong::Payload);
}

#[test]
fn a_lost_object_is_caught() {
    fn lose(reply: &mut Reply) {
        let objects = reply.answers.items.iter_mut().filter(|answer| matches!(answer, Answer::Object { .. }));
        objects.for_each(|answer| *answer = Answer::Absent);
    }
    assert_caught(Fault::Spoil(lose), Wrong::MissingObject);
}

#[test]
fn links_out_of_order_are_caught() {
    fn reverse(_: &mut u64, links: &mut [Link]) -> usize {
        links.reverse();
        links.len()
    }
    assert_caught(Fault::Spoil(|reply| spoil_lists(reply, reverse)), Wrong::Order);
}

#[test]
fn a_link_that_nobody_wrote_is_caught() {
    let shift = |reply: &mut Reply| reply.answers.links.iter_mut().for_each(|link| link.position.time -= 1);
    assert_caught(Fault::Spoil(shift), Wrong::StrayLink);
}

#[test]
fn a_count_that_disagrees_with_its_range_is_caught() {
    fn inflate(count: &mut u64, links: &mut [Link]) -> usize {
        *count += 1;
        links.len()
    }
    assert_caught(Fault::Spoil(|reply| spoil_lists(reply, inflate)), Wrong::Count);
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
    assert_caught(Fault::Spoil(skip_one), Wrong::MissingLink);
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
    assert_caught(Fault::Spoil(tick), Wrong::TwoStates);
}

#[test]
fn a_session_that_misses_its_own_write_is_caught() {
    assert_caught(Fault::Stale(|_| true), Wrong::OwnWrite);
}

#[test]
fn a_version_that_goes_back_on_a_connection_is_caught() {
    assert_caught(Fault::Stale(|has_token| !has_token && rand::random()), Wrong::WentBack);
}

#[test]
fn stale_reads_without_a_token_are_counted_but_not_wrong() {
    let report = Rig::with(Fault::Stale(|has_token| !has_token)).run(8000);
    report.require_right_answers().unwrap();
    assert!(report.regions.values().any(|tally| tally.stale_reads > 0));
}

#[test]
fn errors_count_as_late() {
    let report = Rig::with(Fault::Fail(Failure::Refused(b"OVERLOADED"))).run(3000);
    assert!(report.regions.values().all(|tally| tally.failed > 0));
    assert_eq!(report.shortfall(), Some("too many late"));
}

#[test]
fn a_round_is_sent_again_when_its_connection_is_lost() {
    let report = Rig::with(Fault::Fail(Failure::Lost)).run(3000);
    assert!(report.regions.values().all(|tally| tally.retried_rounds > tally.failed));
}

#[test]
fn a_stall_does_not_slow_the_schedule() {
    let report = Rig::with(Fault::Slow(Duration::from_millis(120))).run(1000);
    let total = |count: fn(&Tally) -> u64| report.regions.values().map(count).sum::<u64>();
    assert!(total(|tally| tally.overall().renders) > 800);
    assert_eq!(total(|tally| tally.overall().on_time), 0);
}

#[test]
fn merged_reports_add_renders_and_count_servers_once() {
    let rig = Rig::loaded(Named::Feed);
    let (first, second) = (rig.run(500), rig.run(500));
    let rate = first.finished_per_second() + second.finished_per_second();
    let reread: Report = serde_json::from_str(&serde_json::to_string(&second).unwrap()).unwrap();
    assert_eq!(reread.to_string(), second.to_string());
    let merged = first.merge(reread).unwrap();
    assert_eq!((merged.finished_per_second(), merged.servers.len()), (rate, 1));
}
