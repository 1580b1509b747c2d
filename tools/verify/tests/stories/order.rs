//! Tests the checkers for promises 1, 3 and 5.

use liana_verify::history::*;

use crate::story::*;

#[test]
fn an_empty_history_leaves_every_promise_untested() {
    let report = Story::new().report();
    assert_eq!(report.untested().len(), report.verdicts.len());
}

#[test]
fn a_late_fill_under_the_new_version_is_caught() {
    let mut story = profile_written_twice();
    story.read(PROFILE, object(7, 1));
    story.assert_valid();
    story.read(PROFILE, object(8, 1));
    story.assert_violates("reads match their version");
}

#[test]
fn a_version_that_no_write_gave_is_caught() {
    let mut story = profile_written_twice();
    story.read(PROFILE, object(9, 2));
    story.assert_violates("reads match their version");
}

#[test]
fn the_read_back_catches_a_lost_write() {
    let mut story = profile_written_twice();
    story.read(PROFILE, object(7, 1)).freshness(Freshness::Fresh).purpose(Purpose::ReadBack);
    story.assert_violates("saved: acknowledged");
}

#[test]
fn a_lost_link_is_caught_though_later_writes_cover_its_version() {
    let mut story = three_likes();
    story
        .read(LIKES, list(3, 2, &[[3, 3, 3], [1, 1, 1]]))
        .freshness(Freshness::Fresh)
        .purpose(Purpose::ReadBack);
    story.assert_violates("saved: acknowledged");
}

#[test]
fn the_next_write_to_a_lost_link_reveals_the_loss() {
    let mut story = three_likes();
    story.write(4, add(likes(2)), ack(1, 4));
    story.assert_violates("write results");
}

#[test]
fn a_refused_write_may_not_appear() {
    let mut story = profile_written_twice();
    story.write(3, Change::Put(ALICE), fail(FailureCode::Unavailable));
    story.read(PROFILE, object(9, 3));
    story.assert_violates("refused writes");
}

#[test]
fn an_unknown_write_may_take_effect_after_later_writes() {
    let mut story = profile_written_twice();
    story.write(3, Change::Put(ALICE), fail(FailureCode::Unknown));
    story.write(4, Change::Put(ALICE), ack(0, 9));
    story.read(PROFILE, object(9, 4));
    story.read(PROFILE, object(10, 3));
    story.assert_valid();
}

#[test]
fn an_unknown_write_that_was_seen_may_not_be_undone() {
    let mut story = three_likes();
    story.write(4, add(likes(4)), fail(FailureCode::Unknown));
    story.read_parts(LIKES, vec![(Selection::Get(vec![4]), list(4, 4, &[[4, 4, 4]]))]);
    story.write(5, add(likes(5)), ack(1, 5));
    story.assert_valid();
    story.read_parts(LIKES, vec![(Selection::Get(vec![4]), list(5, 4, &[]))]);
    story.assert_violates("reads match their version");
}

#[test]
fn two_followers_may_not_show_two_states_as_one_version() {
    let mut story = profile_written_twice();
    story.write(3, Change::Put(ALICE), fail(FailureCode::Unknown));
    story.write(4, Change::Put(ALICE), fail(FailureCode::Unknown));
    story.read(PROFILE, object(9, 3));
    story.read(PROFILE, object(9, 4));
    story.assert_violates("reads match their version");
}

#[test]
fn a_write_may_not_go_before_one_that_was_acknowledged_earlier() {
    let mut story = profile_written_twice();
    story.write(3, Change::Put(ALICE), ack(1, 5));
    story.assert_violates("real time");
}

#[test]
fn a_delete_may_not_miss_what_was_there() {
    let mut story = profile_written_twice();
    story.write(3, Change::Delete(ALICE), ack(0, 0));
    story.assert_violates("write results");
}

#[test]
fn a_merge_keeps_the_body_and_a_put_drops_the_merge() {
    let mut story = profile_written_twice();
    story.write(3, Change::Merge(ALICE), ack(1, 9));
    story.write(4, Change::Put(ALICE), ack(0, 10));
    story.read(PROFILE, list(9, 2, &[[BODY, 0, 2], [MERGED, 0, 3]]));
    story.assert_valid();
    story.read(PROFILE, list(10, 2, &[[BODY, 0, 4], [MERGED, 0, 3]]));
    story.assert_violates("reads match their version");
}

#[test]
fn every_kind_of_window_may_show_its_part_and_no_other() {
    let windows = [
        Selection::Range { offset: 1, limit: 1 },
        Selection::TimeRange { high: 2, low: 0, limit: 1 },
        Selection::Page { time: 3, id2: 3, limit: 1 },
        Selection::Get(vec![2, 9]),
        Selection::RevRange { offset: 1, limit: 1 },
        Selection::RevPage { time: 1, id2: 1, limit: 1 },
    ];
    for selection in windows {
        for wrong in [&[][..], &[[1, 1, 1]], &[[3, 3, 3]], &[[2, 2, 1]], &[[2, 2, 2], [1, 1, 1]]] {
            let mut story = three_likes();
            story.read_parts(LIKES, vec![(selection.clone(), list(3, 3, &[[2, 2, 2]]))]);
            story.assert_valid();
            story.read_parts(LIKES, vec![(selection.clone(), list(3, 3, wrong))]);
            assert!(!story.report().violated().is_empty(), "{selection:?} passed with {wrong:?}");
        }
    }
}

#[test]
fn a_count_of_new_links_must_be_exact_up_to_its_maximum() {
    for (max, newer, is_right) in [(5, 2, true), (5, 1, false), (5, 3, false), (1, 1, true), (1, 2, false)] {
        let (mut story, mut answer) = (three_likes(), list(3, 3, &[]));
        answer.iter_mut().flatten().for_each(|result| result.newer = Some(newer));
        story.read_parts(LIKES, vec![(Selection::Since { time: 1, max }, answer)]);
        assert_eq!(story.report().violated().is_empty(), is_right, "{newer} of at most {max}");
    }
}

#[test]
fn a_torn_count_is_caught() {
    let mut story = three_likes();
    story.read_parts(LIKES, vec![(Selection::Range { offset: 0, limit: 1 }, list(2, 3, &[[2, 2, 2]]))]);
    story.assert_violates("count and range");
}

#[test]
fn one_read_may_not_mix_two_versions_of_a_list() {
    let mut story = three_likes();
    story.read_parts(
        LIKES,
        vec![(Selection::Count, list(2, 2, &[])), (Selection::Whole, list(1, 1, &[[1, 1, 1]]))],
    );
    story.assert_violates("count and range");
}
