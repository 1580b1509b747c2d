use liana_health::admin::{Action, Inventory, SeenPosition};
use liana_health::{Member, ShardState, ShardStatus, Status};
use liana_model::cluster::{LogPosition, Role};
use liana_model::format::Format;
use liana_model::history::{FailoverLog, HistoryId, ShardPosition};
use liana_model::recovery::{CopyReport, CopyState, Doubt, Loss, Unreadable};

use super::assessment::Assessment;
use super::backlogs;
use super::copy::TimeSpan;
use super::plan::Request;
use crate::nodes::{Survey, SurveyedNode, UnreachableNode};

const SECOND: u64 = 1_000_000;

/// A position whose term is the same number as its primary's nonce, and whose last entry was written at `second`.
fn at(nonce: u32, index: u64, second: u64) -> ShardPosition {
    let entry = LogPosition { term: nonce.into(), index };
    ShardPosition { history: HistoryId(5), nonce, entry, version: second * SECOND }
}

fn copy(position: ShardPosition) -> CopyReport {
    CopyReport {
        shard: 0,
        number: 0,
        state: CopyState::Live,
        position,
        wall_us: position.version,
        unapplied: 0,
        last_entry: position.entry,
        term: position.entry.term,
        highest_cursor: 0,
        highest_type: 0,
        failovers: FailoverLog::default(),
        changes: None,
        unreadable: Vec::new(),
        doubt: Default::default(),
        set_aside: 0,
        supersedes: None,
    }
}

fn empty() -> CopyReport {
    CopyReport { state: CopyState::Rebuilding, ..copy(ShardPosition::default()) }
}

fn node(name: &str, role: Role, inventory: Inventory) -> SurveyedNode {
    let member = Member { name: name.into(), role, region: String::new(), client: None, http: String::new() };
    SurveyedNode { member, inventory }
}

fn voter(name: &str, copy: CopyReport) -> SurveyedNode {
    node(name, Role::Leader, Inventory { votes_in: vec![0], copies: vec![copy], ..Inventory::default() })
}

fn learner(name: &str, copy: CopyReport) -> SurveyedNode {
    node(name, Role::Leader, Inventory { copies: vec![copy], ..Inventory::default() })
}

fn follower(position: ShardPosition) -> SurveyedNode {
    let seen = vec![SeenPosition { shard: 0, position, wall_us: position.version }];
    node("follower", Role::Follower, Inventory { seen, ..Inventory::default() })
}

fn assess(loss: Loss, answered: Vec<SurveyedNode>) -> Assessment {
    let mut status = Status::new(&[]);
    status.shards.push(ShardStatus { loss: Some(loss), ..ShardStatus::default() });
    Assessment::new(&status, &Survey { answered, unreachable: Vec::new() })
}

/// Each copy's node and the seconds that it lacks, the recommended copy first.
fn ranking(assessment: &Assessment) -> Vec<(&str, Option<(u64, u64)>)> {
    let seconds = |span: TimeSpan| (span.from_us.unwrap() / SECOND, span.to_us / SECOND);
    assessment.lost[0].copies.iter().map(|copy| (&*copy.node, copy.missing_writes.map(seconds))).collect()
}

fn all() -> Request {
    Request { all: true, ..Request::default() }
}

#[test]
fn the_furthest_copy_is_recommended_and_the_new_history_starts_above_what_a_follower_has_seen() {
    let nodes = vec![
        voter("empty", empty()),
        voter("old", copy(at(1, 40, 40))),
        learner("far", copy(at(1, 90, 90))),
        follower(at(2, 95, 95)),
    ];
    let assessment = assess(Loss::Majority, nodes);
    assert_eq!(ranking(&assessment), [("far", Some((90, 95))), ("old", Some((40, 95)))]);

    let steps = all().plan(&assessment).unwrap().unwrap();
    let Action::Recover(recovery) = &steps[0].action else { panic!("the step is not a recovery") };
    assert_eq!((recovery.above_term, recovery.above_version), (2, 95 * SECOND));
}

#[test]
fn entries_that_a_copy_has_not_applied_yet_are_not_counted_as_lost() {
    let behind = CopyReport { unapplied: 5, last_entry: at(1, 95, 95).entry, ..copy(at(1, 90, 90)) };
    let assessment =
        assess(Loss::Majority, vec![learner("far", copy(at(1, 93, 93))), voter("voter", behind)]);
    assert_eq!(ranking(&assessment), [("voter", None), ("far", None)]);
}

#[test]
fn the_listing_and_the_plan_count_the_entries_that_are_set_aside() {
    for (doubt, set_aside) in [(Doubt::None, 0), (Doubt::Log, 0), (Doubt::LogAndBookkeeping, 3)] {
        let report = CopyReport { doubt, set_aside, ..copy(at(1, 90, 90)) };
        let assessment = assess(Loss::Majority, vec![voter("voter", report)]);
        let plan = super::text::steps(&all().plan(&assessment).unwrap().unwrap(), &assessment, false);
        for text in [&plan, &super::text::listing(&assessment, "")] {
            assert_eq!(text.contains("writes to any id (log entries: 3)"), set_aside > 0);
        }
        assert_eq!(plan.contains("its log is not run"), doubt >= Doubt::Log);
        assert_eq!(plan.contains("are skipped"), doubt == Doubt::LogAndBookkeeping);
        assert!(plan.contains("six minutes"));
    }
}

/// Shard 0 is lost, and has a copy with doubtful cursors. Shard 1 has this status, and two copies. Shard 2 is the catalog.
fn beside_a_source(source: ShardStatus) -> (Assessment, Survey) {
    let damaged =
        CopyReport { state: CopyState::Damaged, doubt: Doubt::LogAndBookkeeping, ..copy(at(1, 9, 9)) };
    let of_source = |index| CopyReport { shard: 1, unapplied: 1, ..copy(at(1, index, index)) };
    let answered =
        vec![voter("damaged", damaged), voter("ahead", of_source(8)), voter("behind", of_source(7))];
    let mut status = Status::new(&[]);
    let lost = ShardStatus { loss: Some(Loss::Majority), ..ShardStatus::default() };
    status.shards =
        vec![lost, ShardStatus { shard: 1, ..source }, ShardStatus { shard: 2, ..ShardStatus::default() }];
    let survey = Survey { answered, unreachable: Vec::new() };
    (Assessment::new(&status, &survey), survey)
}

#[test]
fn a_copy_with_doubtful_cursors_is_not_recovered_before_a_source_that_has_a_log_to_run() {
    let (assessment, _) =
        beside_a_source(ShardStatus { loss: Some(Loss::Majority), ..ShardStatus::default() });
    let only = |shard| Request { shard: Some(shard), ..Request::default() };
    let is_allowed = |request: Request| request.plan(&assessment).is_ok();
    assert_eq!([only(0), only(1), all()].map(is_allowed), [false, true, true]);
}

#[test]
fn a_backlog_is_read_from_the_furthest_copy_and_is_unknown_while_it_may_lie_in_a_log() {
    for (state, expected) in [(ShardState::Healthy, vec![]), (ShardState::NoPrimary, vec![1])] {
        let (assessment, survey) = beside_a_source(ShardStatus { state, ..ShardStatus::default() });
        let (copies, unknown) =
            backlogs::sources(&all().plan(&assessment).unwrap().unwrap(), &assessment, &survey);
        assert_eq!(
            Vec::from_iter(copies.iter().map(|copy| &*copy.node)),
            ["damaged", "ahead"][..2 - expected.len()]
        );
        assert_eq!(unknown, expected);
    }
}

#[test]
fn after_a_rollback_the_branch_that_served_longer_is_recommended_though_its_versions_are_lower() {
    let mut restored = copy(at(2, 42, 500));
    restored.failovers.end_term(1, 40 * SECOND, Format::FIRST);
    let assessment =
        assess(Loss::Divergence, vec![voter("restored", restored), learner("far", copy(at(1, 90, 90)))]);
    assert_eq!(ranking(&assessment), [("far", Some((90, 500))), ("restored", Some((40, 90)))]);
}

#[test]
fn after_a_rollback_a_branch_with_writes_is_recommended_before_a_longer_one_of_empty_entries() {
    let mut restored = CopyReport { changes: Some(10), ..copy(at(2, 50, 500)) };
    restored.failovers.end_term(1, 40 * SECOND, Format::FIRST);
    let with_writes = CopyReport { changes: Some(12), ..copy(at(1, 42, 90)) };
    let assessment = assess(Loss::Divergence, vec![voter("restored", restored), learner("far", with_writes)]);
    assert_eq!(ranking(&assessment)[0].0, "far");
}

#[test]
fn writes_that_only_a_follower_saw_are_dated_from_the_end_of_the_restored_disks_last_term() {
    let mut restored = copy(at(4, 43, 501));
    restored.failovers.end_term(1, 40 * SECOND, Format::FIRST);
    restored.failovers.end_term(3, 500 * SECOND, Format::FIRST);
    let assessment = assess(Loss::Divergence, vec![voter("restored", restored), follower(at(2, 90, 90))]);
    assert_eq!(ranking(&assessment), [("restored", Some((40, 90)))]);
}

#[test]
fn a_divergence_whose_witness_has_restarted_is_still_reported_as_a_loss() {
    let assessment = assess(Loss::Divergence, vec![voter("restored", copy(at(2, 42, 500)))]);
    assert_eq!(
        assessment.lost[0].copies[0].missing_writes,
        Some(TimeSpan { from_us: None, to_us: 500 * SECOND })
    );
}

#[test]
fn an_intact_copy_is_recommended_before_a_damaged_one_unless_it_is_far_behind() {
    let unreadable = vec![Unreadable::Items { first: 7, last: 900 }];
    let damaged = CopyReport { state: CopyState::Damaged, unreadable, ..copy(at(1, 1000, 1000)) };
    for (second, recommended) in [(995, "intact"), (100, "damaged")] {
        let nodes = vec![voter("damaged", damaged.clone()), learner("intact", copy(at(1, second, second)))];
        assert_eq!(ranking(&assess(Loss::Majority, nodes))[0].0, recommended);
    }
}

#[test]
fn a_shard_is_started_empty_only_when_asked_and_only_if_no_copy_survives() {
    let start_empty = Request { shard: Some(0), empty: true, ..Request::default() };
    let nothing = assess(Loss::Majority, vec![voter("empty", empty()), follower(at(1, 9, 9))]);
    assert!(all().plan(&nothing).is_err());
    assert_eq!(start_empty.plan(&nothing).unwrap().unwrap()[0].copy.node, "empty");

    let something = assess(Loss::Majority, vec![voter("empty", empty()), learner("far", copy(at(1, 9, 9)))]);
    assert!(start_empty.plan(&something).is_err());
    assert_eq!(Request { empty: true, ..all() }.plan(&something).unwrap().unwrap()[0].copy.node, "far");
}

#[test]
fn no_copy_is_chosen_for_the_operator_while_a_leader_is_unreachable() {
    let mut assessment = assess(Loss::Majority, vec![voter("old", copy(at(1, 9, 9)))]);
    assessment.unreachable.push(UnreachableNode {
        node: "far".into(),
        role: Role::Leader,
        reason: "no answer".into(),
    });
    assert!(all().plan(&assessment).is_err());
    assert!(Request { ignore_unreachable: true, ..all() }.plan(&assessment).is_ok());
    assert!(
        Request { shard: Some(0), from: Some("old".into()), ..Request::default() }.plan(&assessment).is_ok()
    );
}

#[test]
fn no_copy_of_a_lost_shard_is_discarded() {
    let superseded = CopyReport { state: CopyState::Superseded, ..copy(at(1, 9, 9)) };
    let assessment = assess(Loss::Majority, vec![voter("old", superseded)]);
    assert!(Request { discard: true, ..Request::default() }.plan(&assessment).unwrap().unwrap().is_empty());
}

#[test]
fn a_follower_that_claims_an_impossible_position_cannot_prevent_a_recovery() {
    let forged = ShardPosition { history: HistoryId(u64::MAX), version: u64::MAX, ..at(2, 95, 95) };
    let assessment = assess(Loss::Divergence, vec![voter("intact", copy(at(1, 40, 40))), follower(forged)]);
    let steps = all().plan(&assessment).unwrap().unwrap();
    let Action::Recover(recovery) = &steps[0].action else { panic!("the step is not a recovery") };
    assert_eq!((recovery.above_history, recovery.above_version), (HistoryId(5), 40 * SECOND));
}

#[test]
fn a_copy_whose_log_cannot_take_it_back_to_its_position_lacks_the_writes_up_to_there() {
    let unreadable = vec![Unreadable::Items { first: 0, last: u64::MAX }, Unreadable::Log];
    let ruin = CopyReport { last_entry: at(1, 8, 8).entry, unreadable, ..copy(at(1, 500, 500)) };
    let assessment = assess(Loss::Majority, vec![voter("ruin", ruin), learner("far", copy(at(1, 90, 90)))]);
    let [far, ruin] = &assessment.lost[0].copies[..] else { panic!("there are two copies") };
    assert_eq!(far.missing_writes, Some(TimeSpan { from_us: Some(90 * SECOND), to_us: 500 * SECOND }));
    assert_eq!(ruin.missing_writes, Some(TimeSpan { from_us: None, to_us: 500 * SECOND }));
}

#[test]
fn of_two_sibling_histories_the_one_with_more_changes_is_recommended_and_each_lacks_the_others_writes() {
    let sibling = |began: u64, until, changes| {
        let position = ShardPosition { history: HistoryId(5).successor(began * SECOND), ..at(2, 50, until) };
        CopyReport { changes: Some(changes), ..copy(position) }
    };
    let nodes = vec![voter("late", sibling(200, 210, 10)), voter("working", sibling(100, 190, 30))];
    let assessment = assess(Loss::Divergence, nodes);
    assert_eq!(ranking(&assessment), [("working", Some((200, 210))), ("late", Some((100, 190)))]);
}

#[test]
fn a_recovery_that_knew_nothing_of_the_present_voters_is_not_recommended_for_its_date() {
    let mut present = CopyReport { changes: Some(30), ..copy(at(2, 90, 190)) };
    present.position.entry.term += liana_model::cluster::TERMS_PER_ERA;
    present.last_entry = present.position.entry;
    let position = ShardPosition { history: HistoryId(5).successor(200 * SECOND), ..at(2, 50, 210) };
    let restored = CopyReport { changes: Some(10), ..copy(position) };
    let assessment = assess(Loss::Divergence, vec![voter("restored", restored), voter("present", present)]);
    assert_eq!(ranking(&assessment), [("present", Some((200, 210))), ("restored", Some((0, 190)))]);
}

#[test]
fn a_history_that_was_given_up_is_recommended_only_if_it_may_have_gone_on() {
    let recommended = |other_voters_have_it: bool, until| {
        let mut absent = CopyReport { changes: Some(30), ..copy(at(2, 90, until)) };
        absent.position.entry.term += liana_model::cluster::TERMS_PER_ERA;
        absent.last_entry = absent.position.entry;
        let position = ShardPosition { history: HistoryId(5).recovered(200 * SECOND), ..at(2, 50, 210) };
        let supersedes = Some([HistoryId(5)].into());
        let recovered = CopyReport { changes: Some(10), supersedes, ..copy(position) };
        let other = if other_voters_have_it { absent.clone() } else { empty() };
        let voters = [absent, other, empty()].map(|copy| voter("absent", copy));
        let nodes = voters.into_iter().chain([learner("recovered", recovered)]).collect();
        assess(Loss::Divergence, nodes).lost[0].copies[0].node.clone()
    };
    assert_eq!(recommended(false, 190), "recovered");
    assert_eq!([recommended(true, 190), recommended(false, 205)], ["absent", "absent"]);
}
