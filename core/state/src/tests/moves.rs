//! A retype of a large link whose inverse lies on another shard.

use liana_model::command::{BareMove, OutboxPayload, OutboxWrite};
use liana_model::list::List;

use super::*;
use crate::OutboxCursor;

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
    source.edit_link(alice, FOLLOWS, bob, LinkEdit::Retype(MUTES));
    (source, destination)
}

fn deliver_move(source: &Shard, destination: &mut Shard) -> Outcome {
    deliver_edited_move(source, destination, |_| ())
}

fn deliver_edited_move(source: &Shard, destination: &mut Shard, edit: fn(&mut OutboxPayload)) -> Outcome {
    let first = source.state.last_sequence();
    let row = source.state.prefix.outbox_write(destination.number(), first);
    let mut write = source.batch.load::<OutboxWrite>(row).unwrap().unwrap();
    assert!(write.size() < 100);
    edit(&mut write.payload);
    let delivery =
        Command::OutboxWrites { from: source.number(), confirmed: first - 1, first, writes: vec![write] };
    let CommandResult::Final(outcome) = destination.apply(delivery) else { panic!() };
    outcome
}

fn assert_is_moved(source: &Shard, destination: &Shard) {
    let (alice, bob) = (source.some_id(), destination.some_id());
    assert_eq!(List::decode(&destination.head(Key::list(bob, FOLLOWED_BY))).count, 0);
    let position = liana_model::list::LinkPosition { time: 5, id2: alice };
    let row = destination.state.prefix.link_row(Key::list(bob, MUTED_BY), position);
    assert_eq!(destination.batch.get(row).unwrap(), Some(vec![7; LARGE].into()));
}

#[test]
fn a_retype_is_delivered_without_the_links_data() {
    let (source, mut destination) = retyped(true);
    assert!(matches!(deliver_move(&source, &mut destination), Outcome::OutboxApplied { .. }));
    assert_is_moved(&source, &destination);
    assert!(destination.state.outbox_backlogs().is_empty());
}

#[test]
fn a_destination_that_has_lost_the_link_does_not_confirm_the_move_and_asks_for_the_data() {
    let (source, mut destination) = retyped(false);
    let outcome = deliver_move(&source, &mut destination);
    let before = source.state.last_sequence() - 1;
    assert!(matches!(outcome, Outcome::OutboxNeedsData { through, .. } if through == before));
    assert!(destination.head(Key::list(destination.some_id(), MUTED_BY)).is_empty());
}

#[test]
fn a_superseded_move_is_made_if_the_destination_has_the_data_and_is_confirmed_in_any_case() {
    for has_data in [true, false] {
        let (source, mut destination) = retyped(has_data);
        let outcome = deliver_edited_move(&source, &mut destination, |row| {
            let OutboxPayload::Move { inverse, .. } = row else { panic!() };
            inverse.assignments[1].value = None;
        });
        let last = source.state.last_sequence();
        assert!(matches!(outcome, Outcome::OutboxApplied { through, .. } if through == last));
        let new_list = destination.head(Key::list(destination.some_id(), MUTED_BY));
        assert_eq!(List::decode(&new_list).count, u64::from(has_data));
        if has_data {
            assert_is_moved(&source, &destination);
        }
    }
}

#[test]
fn from_format_11_on_every_later_confirmation_names_a_bare_move() {
    for (format, has_data) in [(Format::SAFEGUARDS, false), (Format::FLEET, true), (Format::FLEET, false)] {
        let (source, mut destination) = retyped(has_data);
        destination.apply_entry(EntryPayload { format, ..EntryPayload::default() });
        let (from, to, first) = (source.number(), destination.number(), source.state.last_sequence());
        let mut write: OutboxWrite =
            source.batch.load(source.state.prefix.outbox_write(to, first)).unwrap().unwrap();
        let OutboxPayload::Move { inverse, .. } = &mut write.payload else { panic!() };
        inverse.assignments[1].value = None;

        let bare = BareMove { sequence: first, replaced_by: source.state.position().version };
        for writes in [vec![write], Vec::new()] {
            let lineage = source.state.lineage(to, None).into();
            match destination.apply(Command::Delivery { from, confirmed: first - 1, first, writes, lineage })
            {
                CommandResult::Final(Outcome::Delivered(delivered)) if format == Format::FLEET => {
                    assert_eq!(
                        (delivered.through, delivered.bare_move),
                        (first, (!has_data).then_some(bare))
                    );
                }
                CommandResult::Final(Outcome::OutboxApplied { .. }) if format == Format::SAFEGUARDS => {
                    let row = destination.batch.get(destination.state.prefix.outbox_cursor(from)).unwrap();
                    assert_eq!(OutboxCursor::decode(row).unwrap().bare_move, None);
                }
                other => panic!("format {format} answers {other:?}"),
            }
        }
    }
}
