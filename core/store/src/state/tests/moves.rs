//! A retype of a large link whose inverse lies on another shard.

use liana_model::command::OutboxWrite;
use liana_model::list::List;

use super::*;

const MUTED_BY: u16 = 4;
const MUTES: LinkType = LinkType { id: 3, inverse: Some(MUTED_BY) };
/// A list of one such link does not fit in its head.
const LARGE: usize = 4200;

/// Returns the shards, of which the destination has had the link only if `is_delivered`.
fn retyped(is_delivered: bool) -> (Shard, Shard) {
    let (mut source, mut destination) = source_and_destination();
    let (alice, bob) = (source.some_id(), destination.some_id());
    source.upgrade();
    source.edit_link(alice, FOLLOWS, bob, LinkEdit::Add { time: Some(5), data: vec![7; LARGE].into() });
    if is_delivered {
        source.deliver_all(&mut destination);
    }
    source.apply(Command::TrimOutbox { to: destination.number(), through: u64::MAX });
    retype(&mut source, &destination);
    (source, destination)
}

/// Every call after the first is a retry.
fn retype(source: &mut Shard, destination: &Shard) -> CommandResult {
    let (id1, id2) = (source.some_id(), destination.some_id());
    let operation = Operation::Link { id1, kind: FOLLOWS, id2, edit: LinkEdit::Retype(MUTES) };
    source.apply(Command::Write(Write { operation, once: Some(once_of([7; 16])), expires: Millis::MAX }))
}

/// Retries the retype, and returns whether its leader would acknowledge it.
fn is_retry_acknowledged(source: &mut Shard, destination: &mut Shard) -> bool {
    let CommandResult::AwaitsInverse(pending) = retype(source, destination) else { panic!() };
    let first = pending.sequence;
    let write = source.batch.load(source.state.prefix.outbox_write(pending.to, first)).unwrap().unwrap();
    let delivery =
        Command::OutboxWrites { from: source.number(), confirmed: first - 1, first, writes: vec![write] };
    let CommandResult::Final(Outcome::OutboxApplied { versions, .. }) = destination.apply(delivery) else {
        panic!()
    };
    !pending.is_move || !versions.is_empty()
}

fn assert_is_moved(source: &Shard, destination: &Shard) {
    let (alice, bob) = (source.some_id(), destination.some_id());
    assert_eq!(List::decode(&destination.head(Key::list(bob, FOLLOWED_BY))).count, 0);
    let position = liana_model::list::LinkPosition { time: 5, id2: alice };
    let row = destination.state.prefix.link_row(Key::list(bob, MUTED_BY), position);
    assert_eq!(destination.batch.get(row).unwrap(), Some(vec![7; LARGE].into()));
}

#[test]
fn the_outbox_carries_a_retype_without_the_links_data() {
    let (source, mut destination) = retyped(true);
    let row = source.state.prefix.outbox_write(destination.number(), source.state.last_sequence());
    assert!(source.batch.load::<OutboxWrite>(row).unwrap().unwrap().size() < 100);
    source.deliver_all(&mut destination);
    assert_is_moved(&source, &destination);
    assert!(destination.state.outbox_backlogs().is_empty());
}

#[test]
fn a_destination_that_has_lost_the_link_does_not_confirm_the_move_and_asks_for_the_data() {
    let (mut source, mut destination) = retyped(false);
    let first = source.state.last_sequence();
    let write =
        source.batch.load(source.state.prefix.outbox_write(destination.number(), first)).unwrap().unwrap();
    let delivery =
        Command::OutboxWrites { from: source.number(), confirmed: first - 1, first, writes: vec![write] };
    let result = destination.apply(delivery);
    assert!(
        matches!(&result, CommandResult::Final(Outcome::OutboxApplied { versions, .. }) if versions.is_empty())
    );

    destination.deliver_all(&mut source);
    source.deliver_all(&mut destination);
    assert_is_moved(&source, &destination);
}

#[test]
fn the_retry_of_a_retype_is_acknowledged_only_once_the_destination_has_the_link() {
    for is_delivered in [true, false] {
        let (mut source, mut destination) = retyped(is_delivered);
        source.deliver_all(&mut destination);
        assert_eq!(is_retry_acknowledged(&mut source, &mut destination), is_delivered);

        destination.deliver_all(&mut source);
        source.deliver_all(&mut destination);
        assert!(is_retry_acknowledged(&mut source, &mut destination));
        assert_is_moved(&source, &destination);
    }
}
