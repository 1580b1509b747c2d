//! Tests the checkers for `ONCE`, `IFVERSION`, new ids, inverse links, pipelines and the form of replies.

use liana_verify::history::*;

use crate::story::*;

#[test]
fn once_gets_its_first_answer() {
    let mut story = Story::new();
    story.write(1, Change::Put(ALICE), ack(1, 7)).once();
    story.write(1, Change::Put(ALICE), ack(1, 7)).once();
    story.assert_valid();
    story.write(1, Change::Put(ALICE), ack(0, 8)).once();
    story.assert_violates("ONCE");
}

#[test]
fn once_applied_twice_is_caught_though_the_first_answer_was_lost() {
    let mut story = Story::new();
    story.write(1, Change::Put(ALICE), fail(FailureCode::Unknown)).once();
    story.read(PROFILE, object(7, 1));
    story.write(1, Change::Put(ALICE), ack(0, 8)).once();
    story.assert_violates("ONCE");
}

#[test]
fn a_refused_repeat_says_nothing_of_the_first_attempt() {
    let mut story = Story::new();
    story.write(1, Change::Put(ALICE), fail(FailureCode::Unknown)).once();
    story.write(1, Change::Put(ALICE), fail(FailureCode::Unavailable)).once();
    story.read(PROFILE, object(7, 1));
    story.assert_valid();
}

#[test]
fn if_version_may_not_pass_on_an_old_version() {
    for old in [0, 7] {
        let mut story = profile_written_twice();
        story.write(3, Change::Update(ALICE), ack(1, 9)).if_version(old);
        story.assert_violates("IFVERSION");
    }
}

#[test]
fn if_version_may_not_fail_on_the_present_version() {
    let mut story = profile_written_twice();
    story.write(3, Change::Update(ALICE), fail(FailureCode::Conflict)).if_version(7);
    story.assert_valid();
    story.write(4, Change::Update(ALICE), fail(FailureCode::Conflict)).if_version(8);
    story.assert_violates("IFVERSION");
}

#[test]
fn an_id_may_not_be_handed_out_twice() {
    let mut story = Story::new();
    story.write(1, Change::Add(Placement::Here), ack(77, 1));
    story.write(2, Change::Delete(77), ack(1, 2));
    story.write(3, Change::Add(Placement::Here), ack(77, 3));
    story.assert_violates("new ids");
}

#[test]
fn a_lost_inverse_is_caught_even_if_the_write_was_unknown() {
    let mut story = Story::new();
    story.write(1, add(FOLLOWS_BOB), fail(FailureCode::Unknown));
    story.read(FOLLOWS_BOB.list(), list(1, 1, &[[BOB, BOB, 1]])).purpose(Purpose::ReadBack);
    story.read(FOLLOWERS_OF_BOB, list(0, 0, &[])).purpose(Purpose::ReadBack);
    story.assert_violates("inverse");
}

#[test]
fn a_link_and_its_inverse_may_not_apply_two_writes_in_opposite_orders() {
    let mut story = Story::new();
    story.write(1, add(FOLLOWS_BOB), ack(1, 1));
    story.write(2, add(FOLLOWS_BOB.inverse().unwrap()), ack(1, 1)).overlapping();
    story.read(FOLLOWS_BOB.list(), list(2, 1, &[[BOB, ALICE, 2]]));
    story.read(FOLLOWERS_OF_BOB, list(2, 1, &[[ALICE, BOB, 1]]));
    story.assert_violates("inverse");
}

#[test]
fn a_moved_link_must_arrive() {
    let mut story = three_likes();
    let retype = Change::Retype { edge: likes(2), to: LinkType::Saved, time: 2, write_id: 2 };
    let moved = story.write(4, retype, ack(1, 4)).id();
    story.read(Item::List(ALICE, LinkType::Saved), list(4, 1, &[[2, 2, 2]])).session(&[moved]);
    story.assert_valid();
    story.read(Item::List(ALICE, LinkType::Saved), list(0, 0, &[])).session(&[moved]);
    story.assert_violates("by token");
}

#[test]
fn pipelined_writes_may_not_overtake() {
    let mut story = profile_written_twice();
    story.write(3, Change::Put(ALICE), ack(0, 10)).on(1);
    story.write(4, Change::Put(ALICE), ack(0, 9)).on(1).overlapping();
    story.assert_violates("pipelined");
}

#[test]
fn a_pipelined_delete_may_not_run_before_its_add() {
    let mut story = three_likes();
    story.write(4, add(likes(4)), ack(1, 4)).on(1);
    story.write(5, Change::Unlink(likes(4)), ack(0, 3)).on(1).overlapping();
    story.assert_violates("pipelined");
}

#[test]
fn a_valid_command_may_not_get_err() {
    let mut story = Story::new();
    story.read(LIKES, fail(FailureCode::Err));
    story.assert_violates("form");
}
