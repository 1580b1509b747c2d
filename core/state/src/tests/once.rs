//! `ONCE` keys, of which all in these tests have the same digest.

use liana_model::block::{Block, BlockWrite};
use liana_model::command::{ObjectEdit, Receipt, Refusal};
use liana_model::once::{Placement, strong_digest};
use liana_model::pipeline::{Handling, Pipelining, Run};

use super::*;
use crate::once_periods::ONCE_KEY_PERIOD;

impl Shard {
    /// Returns the id of the new object.
    fn add_once(&mut self, data: &'static str) -> Id {
        let operation = Operation::Add { kind: "post".into(), data: data.into() };
        match self.apply(Command::Write(Write {
            operation,
            once: Some(once_of([7; 16])),
            expires: Millis::MAX,
        })) {
            CommandResult::Final(Outcome::Done(Receipt { result, .. })) => result,
            other => panic!("an add was answered with {other:?}"),
        }
    }
}

#[test]
fn two_commands_whose_digests_collide_are_two_writes_and_each_is_made_once() {
    let mut shard = Shard::new(0);
    shard.upgrade();
    let ids = ["one", "two"].map(|data| shard.add_once(data));
    assert_ne!(ids[0], ids[1]);
    assert_eq!(["one", "two"].map(|data| shard.add_once(data)), ids);
}

#[test]
fn a_retry_meets_a_first_attempt_from_before_the_upgrade() {
    let mut shard = Shard::new(0);
    let id = shard.add_once("one");
    shard.upgrade();
    assert_eq!(shard.add_once("one"), id);
}

#[test]
fn a_retry_meets_its_first_attempt_after_a_recovery_that_has_lost_the_age_of_the_shard() {
    let mut shard = Shard::new(0);
    shard.apply_entry(EntryPayload { elapsed: 10 * ONCE_KEY_PERIOD, ..EntryPayload::default() });
    let id = shard.add_once("one");
    shard.salvage_without_counters();
    shard.begin_history();
    assert_eq!(shard.add_once("one"), id);
}

/// The first attempt is placed, and then refused by the chosen shard. So the attempt that takes effect there can be any
/// later one, and its retry must be sent to the same shard.
#[test]
fn a_placement_lasts_as_long_after_each_attempt_as_a_key_does() {
    let add = Operation::Add { kind: "post".into(), data: "one".into() };
    let place = |shard| {
        Operation::Place(Placement {
            key_shard: 0,
            key: strong_digest(once_of([7; 16]), &add),
            shards: vec![shard],
            delegate: None,
        })
    };
    for later_attempt in [place(2), add.clone()] {
        let mut shard = Shard::new(0);
        shard.upgrade();
        for operation in [&place(1), &later_attempt, &later_attempt, &later_attempt] {
            let write =
                Write { operation: operation.clone(), once: Some(once_of([7; 16])), expires: Millis::MAX };
            let result = shard.apply(Command::Write(write));
            assert!(matches!(&result, CommandResult::Final(Outcome::Placed(to)) if to == &[1]), "{result:?}");
            shard.apply_entry(EntryPayload { elapsed: ONCE_KEY_PERIOD, ..EntryPayload::default() });
        }
    }
}

#[test]
fn two_keys_whose_digests_collide_are_two_writes_and_an_attempt_without_its_keys_hash_is_turned_away() {
    let mut shard = Shard::new(0);
    shard.upgrade();
    let mut add = |key_hash| {
        let operation = Operation::Add { kind: "post".into(), data: "same".into() };
        let once = Some(Once { digest: [7; 16], key_hash });
        match shard.apply(Command::Write(Write { operation, once, expires: Millis::MAX })) {
            CommandResult::Final(Outcome::Done(receipt)) => Some(receipt.result),
            _ => None,
        }
    };
    let ids = [1, 2].map(|key| add(Some([key; 15])).unwrap());
    assert_ne!(ids[0], ids[1]);
    assert_eq!([1, 2].map(|key| add(Some([key; 15])).unwrap()), ids);
    assert_eq!(add(None), None);
}

/// A delegate would file the block where no retry looks. A relayed write would be turned away after its run had gone ahead.
#[test]
fn a_write_without_its_key_hash_is_neither_delegated_nor_relayed_and_stops_its_run() {
    let (mut shard, other) = (Shard::new(0), Shard::new(1));
    shard.upgrade();
    let delete = BlockWrite::Object { id: other.some_id(), if_version: None, edit: ObjectEdit::Delete };
    let attempts = [
        (delete.to_operation(), Handling::Relayed { to: 1, expires: Millis::MAX }),
        (Operation::Block(Block(vec![delete])), Handling::Delegated),
    ];
    for (id, (operation, handling)) in (0..).zip(attempts) {
        let mut refusal = |once, is_first| {
            let write = Write { operation: operation.clone(), once, expires: Millis::MAX };
            match shard.apply(Command::Pipelined(write, Pipelining { run: Run { id, is_first }, handling })) {
                CommandResult::Final(Outcome::Refused(refusal)) => Some(refusal),
                _ => None,
            }
        };
        assert_eq!(refusal(Some(Once { digest: [7; 16], key_hash: None }), true), Some(Refusal::Overloaded));
        assert_eq!(refusal(None, false), Some(Refusal::OutOfTurn));
    }
}
