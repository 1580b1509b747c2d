//! Tests the checkers of the change feed.

use liana_verify::history::*;

use crate::story::*;

fn link_entry(item: Item, version: u64, [id2, time, write_id]: [u64; 3]) -> FeedEntry {
    let values = vec![(id2, Some(Link { id2, time, write_id }))];
    FeedEntry { shard: 0, version, sequence: 0, item, values, received: 10 * SECOND }
}

/// Adds a consumer that received these of the [`three_likes`], and then reached the end.
fn consume<'s>(story: &'s mut Story, likes: &[u64]) -> &'s mut Consumer {
    let entries = likes.iter().map(|&id| link_entry(LIKES, id, [id, id, id])).collect();
    story.history.consumers.push(Consumer { entries, ending: ConsumerEnding::Complete });
    story.history.consumers.last_mut().unwrap()
}

#[test]
fn a_feed_with_every_change_is_valid_and_survives_the_history_file() {
    let mut story = three_likes();
    story.read(LIKES, list(2, 2, &[[2, 2, 2], [1, 1, 1]]));
    consume(&mut story, &[1, 2, 3]);
    story.assert_valid();
    assert!(!story.report().untested().iter().any(|name| name.starts_with("feed")));

    let file = tempfile::NamedTempFile::new().unwrap();
    story.history.save(file.path()).unwrap();
    assert_eq!(History::load(file.path()).unwrap(), story.history);
}

#[test]
fn a_skipped_change_is_caught() {
    let mut story = three_likes();
    consume(&mut story, &[1, 3]);
    story.assert_violates("no change is missing");
}

#[test]
fn a_skipped_inverse_is_caught_by_a_read_of_its_list() {
    let mut story = Story::new();
    story.write(1, add(FOLLOWS_BOB), ack(1, 5));
    story.read(FOLLOWERS_OF_BOB, list(6, 1, &[[ALICE, BOB, 1]]));
    consume(&mut story, &[]).entries.push(link_entry(FOLLOWS_BOB.list(), 5, [BOB, BOB, 1]));
    story.assert_violates("no change is missing");

    story.history.consumers[0].entries.push(link_entry(FOLLOWERS_OF_BOB, 6, [ALICE, BOB, 1]));
    story.assert_valid();
}

#[test]
fn a_repeated_or_reordered_change_is_caught() {
    for likes in [&[1, 2, 2, 3][..], &[1, 3, 2]] {
        let mut story = three_likes();
        consume(&mut story, likes);
        story.assert_violates("one order, no repeats");
    }
}

#[test]
fn consumers_may_not_differ_even_about_a_write_whose_outcome_is_unknown() {
    let mut story = three_likes();
    story.write(4, add(likes(4)), fail(FailureCode::Unknown));
    consume(&mut story, &[1, 2, 3, 4]);
    consume(&mut story, &[1, 2, 3, 4]).entries[3].version = 9;
    story.assert_violates("one order, no repeats");
}

#[test]
fn a_refused_write_may_not_appear() {
    let mut story = three_likes();
    story.write(4, add(likes(4)), fail(FailureCode::Unavailable));
    consume(&mut story, &[1, 2, 3, 4]);
    story.assert_violates("one order, no repeats");
}

#[test]
fn a_change_may_be_late_only_near_a_fault() {
    let mut story = three_likes();
    consume(&mut story, &[1, 2, 3]).entries[2].received = 12 * SECOND;
    story.assert_violates("99% arrive");

    story.fault(FaultKind::OldDisk, "east-leader", SECOND);
    story.assert_valid();
}

#[test]
fn a_consumer_that_was_trimmed_proves_nothing_and_one_that_is_stuck_is_a_violation() {
    let mut story = three_likes();
    consume(&mut story, &[1]).ending = ConsumerEnding::Trimmed("TRIMMED changes:0".into());
    story.assert_valid();
    assert!(story.report().untested().contains(&"feed: no change is missing"));

    story.history.consumers[0].ending = ConsumerEnding::Failed("it did not reach the end".into());
    story.assert_violates("no change is missing");
}
