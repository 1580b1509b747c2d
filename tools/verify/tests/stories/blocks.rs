//! Tests the checker for blocks.

use liana_verify::history::*;

use crate::story::*;

/// One block creates Alice's profile and her like, and its client never learns the outcome.
fn block_with_unknown_outcome() -> Story {
    let mut story = Story::new();
    story.write(1, Change::Put(ALICE), fail(FailureCode::Unknown)).in_block(9);
    story.write(2, add(likes(BOB)), fail(FailureCode::Unknown)).in_block(9);
    story
}

fn read_back(story: &mut Story, profile: Answer, likes: Answer) {
    story.read(PROFILE, profile).purpose(Purpose::ReadBack).freshness(Freshness::Fresh);
    story.read(LIKES, likes).purpose(Purpose::ReadBack).freshness(Freshness::Fresh);
}

#[test]
fn a_block_with_an_unknown_outcome_may_take_effect_whole_or_not_at_all() {
    let mut nothing = block_with_unknown_outcome();
    read_back(&mut nothing, Ok(None), list(0, 0, &[]));
    nothing.assert_valid();

    let mut everything = block_with_unknown_outcome();
    // Blocks are not isolated, so a read in between may see half of one.
    everything.read(PROFILE, object(7, 1));
    everything.read(LIKES, list(0, 0, &[]));
    read_back(&mut everything, object(7, 1), list(5, 1, &[[BOB, BOB, 2]]));
    everything.assert_valid();
}

#[test]
fn half_a_block_is_caught() {
    let mut story = block_with_unknown_outcome();
    read_back(&mut story, object(7, 1), list(0, 0, &[]));
    story.assert_violates("blocks");
}

#[test]
fn half_a_block_is_caught_though_that_half_has_since_been_overwritten() {
    let mut story = block_with_unknown_outcome();
    story.read(PROFILE, object(7, 1));
    story.write(3, Change::Put(ALICE), ack(0, 8));
    read_back(&mut story, object(8, 3), list(0, 0, &[]));
    story.assert_violates("blocks");
}

#[test]
fn a_write_without_a_condition_may_get_conflict_only_in_a_block_that_has_one() {
    let mut story = profile_written_twice();
    story.write(3, add(likes(BOB)), fail(FailureCode::Conflict)).in_block(9);
    story.assert_violates("well formed");
    story.write(4, Change::Put(ALICE), fail(FailureCode::Conflict)).if_version(7).in_block(9);
    story.assert_valid();
}
