//! A link whose inverse lies on another shard.

use liana_model::command::LinkAssignment;
use liana_model::pipeline::{Handling, Pipelining, Run};

use super::*;

/// Alice's id lies on the source shard, and Bob's on the destination.
struct Story {
    source: Shard,
    destination: Shard,
    alice: Id,
    bob: Id,
}

impl Story {
    fn new() -> Story {
        let (source, destination) = source_and_destination();
        Story { alice: source.some_id(), bob: destination.some_id(), source, destination }
    }

    /// Returns the sequence number of the inverse write that the client now waits for.
    fn alice_follows_bob(&mut self, time: u64) -> u64 {
        match self.source.add_link(self.alice, FOLLOWS, self.bob, time) {
            CommandResult::AwaitsInverse(pending) => pending.sequence,
            other => panic!("the write was answered before its inverse was applied: {other:?}"),
        }
    }

    fn deliver(&mut self, sequence: u64) -> u64 {
        self.source.deliver_one(sequence, &mut self.destination)
    }

    fn trim(&mut self, through: u64) {
        self.source.apply(Command::TrimOutbox { to: self.destination.number(), through });
    }

    fn bobs_followers(&self) -> Vec<u64> {
        self.destination.link_times(Key::list(self.bob, FOLLOWED_BY))
    }
}

#[test]
fn an_inverse_write_survives_a_restart_and_stays_in_the_outbox_until_it_is_trimmed() {
    let mut story = Story::new();
    let sequence = story.alice_follows_bob(10);
    assert_eq!(story.source.link_times(Key::list(story.alice, FOLLOWS.id)), [10]);
    assert_eq!(story.bobs_followers(), [0; 0]);

    story.source.restart();
    assert_eq!(story.source.state.outbox_backlog(story.destination.number()).count(), 1);
    assert_eq!(story.deliver(sequence), sequence);
    assert_eq!(story.bobs_followers(), [10]);

    story.trim(sequence);
    story.source.restart();
    assert!(story.source.state.outbox_backlogs().is_empty());
}

#[test]
fn a_repeated_delivery_does_not_undo_a_later_write() {
    let mut story = Story::new();
    let first = story.alice_follows_bob(10);
    let second = story.alice_follows_bob(20);
    story.deliver(first);
    story.deliver(second);

    assert_eq!(story.deliver(first), second);
    assert_eq!(story.bobs_followers(), [20]);
}

#[test]
fn a_delivery_that_overtakes_an_earlier_one_is_not_applied() {
    let mut story = Story::new();
    let first = story.alice_follows_bob(10);
    let second = story.alice_follows_bob(20);

    assert_eq!(story.deliver(second), first - 1);
    assert_eq!(story.bobs_followers(), [0; 0]);
}

#[test]
fn a_new_backlog_is_not_mistaken_for_the_one_that_the_source_has_forgotten() {
    let mut story = Story::new();
    let first = story.alice_follows_bob(10);
    story.deliver(first);
    story.trim(first);
    story.source.restart();

    let second = story.alice_follows_bob(20);
    story.deliver(second);
    assert_eq!(story.bobs_followers(), [20]);
}

/// Replicas of an earlier release leave the link, so the new one must too until the format is finalised.
#[test]
fn a_delete_removes_a_link_that_a_recovery_has_left_only_on_the_destination() {
    for (is_upgraded, expected) in [(false, &[10][..]), (true, &[])] {
        let mut story = Story::new();
        let sequence = story.alice_follows_bob(10);
        story.deliver(sequence);
        story.source = Shard::new(story.source.number());
        if is_upgraded {
            story.source.upgrade();
        }
        // The first number is one that the destination has seen, so only the second delete arrives.
        for _ in 0..2 {
            story.source.edit_link(story.alice, FOLLOWS, story.bob, LinkEdit::Delete);
        }
        story.source.deliver_all(&mut story.destination);
        assert_eq!(story.bobs_followers(), expected);
    }
}

#[test]
fn a_delete_that_finds_its_link_only_on_the_destination_answers_1_and_so_does_its_retry() {
    for names_destination in [false, true] {
        let mut story = Story::new();
        story.destination.upgrade();
        story.source.upgrade();
        let (alice, bob) = (story.alice, story.bob);
        let followed_by = LinkType { id: FOLLOWED_BY, inverse: Some(FOLLOWS.id) };
        let one_side = LinkAssignment {
            list: Key::list(bob, FOLLOWED_BY),
            inverse: followed_by.inverse,
            id2: alice,
            value: Some((10, Bytes::new())),
        };
        let Shard { state, topology, batch, .. } = &mut story.destination;
        state.applier(topology, batch, &mut Vec::new()).set_or_remove_link(one_side, 1).unwrap();

        let (id1, kind, id2) =
            if names_destination { (bob, followed_by, alice) } else { (alice, FOLLOWS, bob) };
        let mut delete = |key| {
            let operation = Operation::Link { id1, kind, id2, edit: LinkEdit::Delete };
            let write = Write { operation, once: Some(once_of([key; 16])), expires: Millis::MAX };
            let CommandResult::AwaitsInverse(pending) = story.source.apply(Command::Write(write)) else {
                panic!("the delete was answered before its inverse was applied")
            };
            let request =
                pending.write.version_request.clone().expect("only the destination can find the link");
            let Shard { state, topology, batch, .. } = &mut story.destination;
            let answer = state.applier(topology, batch, &mut Vec::new()).apply_inverse_write(pending.write);
            let receipt = request.complete(pending.receipt, answer.unwrap()).unwrap();
            (receipt.result, receipt.version)
        };
        let first = delete(1);
        assert_eq!([first, delete(1), delete(2)], [(1, first.1), first, (0, first.1)]);
        assert_eq!(first.1 > 0, names_destination);
    }
}

/// Replicas of every release must number their outboxes alike when they apply a log of those formats.
#[test]
fn a_relayed_link_that_is_refused_takes_an_outbox_number_in_formats_10_to_12() {
    for (format, padding) in [(Format::SAFEGUARDS, 1), (Format::STRICT, 1), (Format::EXACT, 0)] {
        let (mut own, mut relay) = source_and_destination();
        own.apply_entry(EntryPayload { format, elapsed: 10, ..EntryPayload::default() });
        relay.apply_entry(EntryPayload { format, ..EntryPayload::default() });
        let (id1, id2) = (own.some_id(), relay.some_id());
        let operation = Operation::Link {
            id1,
            kind: FOLLOWS,
            id2,
            edit: LinkEdit::Add { time: None, data: Bytes::new() },
        };
        let handling = Handling::Relayed { to: own.number(), expires: 0 };
        let pipelining = Pipelining { run: Run { id: 1, is_first: true }, handling };
        relay.apply(Command::Pipelined(Write { operation, once: None, expires: Millis::MAX }, pipelining));
        relay.deliver_all(&mut own);
        assert_eq!(relay.state.outbox_backlog(own.number()).count(), 1);
        assert!(own.link_times(Key::list(id1, FOLLOWS.id)).is_empty());
        assert_eq!(own.state.outbox_backlog(relay.number()).count(), padding, "format {format}");
    }
}
