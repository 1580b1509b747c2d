//! Tests the checkers for promises 2 and 8, and for the read options.

use liana_verify::history::*;

use crate::story::*;

#[test]
fn an_ignored_token_is_caught() {
    let mut story = profile_written_twice();
    story.read(PROFILE, object(7, 1)).session(&[0]);
    story.assert_valid();
    story.read(PROFILE, object(7, 1)).session(&[1]);
    story.assert_violates("by token");
}

#[test]
fn a_token_covers_the_one_that_its_write_passed() {
    let mut story = profile_written_twice();
    let like = story.write(3, add(likes(BOB)), ack(1, 1)).session(&[1]).id();
    story.read(PROFILE, object(7, 1)).session(&[like]);
    story.assert_violates("by token");
}

#[test]
fn joined_tokens_cover_them_all() {
    let mut story = profile_written_twice();
    story.read(PROFILE, object(7, 1)).session(&[0, 1]);
    story.assert_violates("joined tokens");
}

#[test]
fn a_token_covers_the_inverse_link_though_its_version_is_not_returned() {
    let mut story = Story::new();
    story.write(1, add(Edge { id1: CAROL, ..FOLLOWS_BOB }), ack(1, 1));
    let follow = story.write(2, add(FOLLOWS_BOB), ack(1, 1)).id();
    story.read(FOLLOWERS_OF_BOB, list(40, 1, &[[CAROL, BOB, 1]]));
    story.assert_valid();
    story.read(FOLLOWERS_OF_BOB, list(40, 1, &[[CAROL, BOB, 1]])).session(&[follow]);
    story.assert_violates("by token");
}

#[test]
fn nil_answers_a_session_only_if_a_delete_can_have_followed() {
    let mut story = profile_written_twice();
    story.read(PROFILE, Ok(None)).session(&[1]);
    story.assert_violates("by token");

    let mut story = profile_written_twice();
    story.write(3, Change::Delete(ALICE), fail(FailureCode::Unknown));
    story.read(PROFILE, Ok(None)).session(&[1]);
    story.assert_valid();
}

#[test]
fn a_connection_sees_the_write_that_it_pipelined() {
    let mut story = profile_written_twice();
    story.write(3, Change::Put(ALICE), ack(0, 9)).on(1);
    story.read(PROFILE, object(8, 2)).on(1).overlapping();
    story.assert_violates("by connection");
}

#[test]
fn a_write_with_a_token_is_not_part_of_the_connections_session() {
    let mut story = profile_written_twice();
    story.write(3, Change::Put(ALICE), ack(0, 9)).on(1).session(&[]);
    story.read(PROFILE, object(8, 2)).on(1);
    story.assert_valid();
}

#[test]
fn a_connection_may_not_go_back_once_it_has_its_answer() {
    let mut story = profile_written_twice();
    story.read(PROFILE, object(8, 2)).on(1);
    story.read(PROFILE, object(7, 1)).on(1).overlapping();
    story.read(PROFILE, object(7, 1)).on(2);
    story.assert_valid();
    story.read(PROFILE, object(7, 1)).on(1);
    story.assert_violates("no going back");
}

#[test]
fn a_deleted_object_may_not_come_back() {
    let mut story = profile_written_twice();
    story.write(3, Change::Delete(ALICE), ack(1, 9));
    story.read(PROFILE, object(7, 1)).on(1);
    story.read(PROFILE, Ok(None)).on(1);
    story.read(PROFILE, object(8, 2)).on(1);
    story.assert_violates("no going back");
}

#[test]
fn fresh_sees_every_acknowledged_write() {
    let mut story = profile_written_twice();
    story.read(PROFILE, object(7, 1)).freshness(Freshness::Fresh);
    story.assert_violates("FRESH");
}

#[test]
fn fresh_sees_what_an_earlier_fresh_read_saw() {
    let mut story = profile_written_twice();
    story.write(3, Change::Put(ALICE), fail(FailureCode::Unknown));
    story.read(PROFILE, object(9, 3)).freshness(Freshness::Fresh);
    story.read(PROFILE, object(8, 2)).freshness(Freshness::Fresh);
    story.assert_violates("FRESH");
}

#[test]
fn max_age_may_miss_only_younger_writes() {
    let mut story = profile_written_twice();
    story.now += 200 * MILLISECOND;
    story.read(PROFILE, object(7, 1)).freshness(Freshness::MaxAgeMs(300));
    story.assert_valid();
    story.read(PROFILE, object(7, 1)).freshness(Freshness::MaxAgeMs(100));
    story.assert_violates("MAXAGE");
}
