//! A read view that a backup opens before the outboxes have drained.

use liana_model::block::{Block, BlockWrite};
use liana_model::command::{AdminCommand, ObjectEdit, Receipt, Refusal};
use liana_model::purge::{PurgeCursor, PurgeStep, PurgeTarget};

use super::*;

impl Shard {
    fn run(&mut self, operation: Operation) -> CommandResult {
        self.apply(Command::Write(Write { operation, once: None, expires: Millis::MAX }))
    }

    fn admin(&mut self, admin_command: AdminCommand) -> Receipt {
        match self.run(Operation::AdminCommand { shard: self.number(), admin_command }) {
            CommandResult::Final(Outcome::Done(receipt)) => receipt,
            CommandResult::AwaitsBlock(pending) => pending.reply.unwrap(),
            other => panic!("{other:?}"),
        }
    }

    fn pause_and_open_cut(&mut self) -> u64 {
        self.admin(AdminCommand::Pause(1000));
        self.admin(AdminCommand::OpenCut).result
    }

    fn close_cut(&mut self, view: u64) -> bool {
        self.admin(AdminCommand::CloseCut(view)).version > 0
    }

    fn block_with(&mut self, other: &Shard) -> CommandResult {
        let delete = |id| BlockWrite::Object { id, if_version: None, edit: ObjectEdit::Delete };
        self.run(Operation::Block(Block(vec![delete(self.some_id()), delete(other.some_id())])))
    }
}

#[test]
fn a_cut_is_sound_if_the_parts_of_earlier_blocks_came_before_it_and_blocks_go_on_once_it_is_closed() {
    let (mut a, mut b) = source_and_destination();
    a.block_with(&b);
    a.deliver_all(&mut b);
    let view = b.pause_and_open_cut();
    assert!(!b.close_cut(view + 1));
    assert!(matches!(b.block_with(&a), CommandResult::Final(Outcome::Refused(Refusal::Overloaded))));
    b.restart();
    assert!(b.close_cut(view));

    assert!(matches!(b.block_with(&a), CommandResult::AwaitsBlock(_)));
    a.block_with(&b);
    a.deliver_all(&mut b);
    assert!(b.close_cut(view));
}

/// The backup may open a second view in that entry.
#[test]
fn the_entry_that_closes_a_cut_makes_no_block() {
    let (a, mut b) = source_and_destination();
    let view = b.pause_and_open_cut();
    let delete = |id| BlockWrite::Object { id, if_version: None, edit: ObjectEdit::Delete };
    let operations = [
        Operation::AdminCommand { shard: b.number(), admin_command: AdminCommand::CloseCut(view) },
        Operation::Block(Block(vec![delete(b.some_id()), delete(a.some_id())])),
    ];
    let write = |operation| Command::Write(Write { operation, once: None, expires: Millis::MAX });
    let results =
        b.apply_entry(EntryPayload { commands: operations.map(write).into(), ..EntryPayload::default() });
    assert!(matches!(results[1], CommandResult::Final(Outcome::Refused(Refusal::Overloaded))));
    assert!(b.close_cut(view));
}

#[test]
fn a_part_that_comes_after_the_view_spoils_the_cut() {
    let (mut a, mut b) = source_and_destination();
    a.block_with(&b);
    let view = b.pause_and_open_cut();
    a.deliver_all(&mut b);
    b.restart();
    assert!(!b.close_cut(view));
}

#[test]
fn a_block_that_is_made_after_the_pause_has_run_out_spoils_the_cut() {
    let (a, mut b) = source_and_destination();
    let view = b.pause_and_open_cut();
    b.apply_entry(EntryPayload { elapsed: 1000, ..EntryPayload::default() });
    b.block_with(&a);
    assert!(!b.close_cut(view));
}

#[test]
fn only_a_block_that_adds_a_link_again_which_the_view_shows_as_purged_spoils_the_cut() {
    let add = || LinkEdit::Add { time: Some(2), data: Bytes::new() };
    for single_write in [None, Some(LinkEdit::Delete), Some(add())] {
        for is_same_link in [true, false] {
            let (mut a, mut b) = source_and_destination();
            a.upgrade();
            let (alice, bob) = (a.some_id(), b.some_id());
            let shards = (a.number(), Some(b.number()));
            let carol =
                (alice + 1..).find(|&id| a.topology.shards_for_link(id, FOLLOWS, bob) == shards).unwrap();
            a.add_link(alice, FOLLOWS, bob, 1);
            a.deliver_all(&mut b);
            b.run(Operation::Purge(PurgeTarget { id: bob, kind: None }));
            if let Some(edit) = single_write.clone() {
                a.edit_link(alice, FOLLOWS, bob, edit);
            }
            let id1 = if is_same_link { alice } else { carol };
            a.run(Operation::Block(Block(vec![BlockWrite::Link {
                id1,
                kind: FOLLOWS,
                id2: bob,
                edit: add(),
            }])));
            let view = b.pause_and_open_cut();
            assert!(b.close_cut(view));
            a.deliver_all(&mut b);
            assert_eq!(b.close_cut(view), !is_same_link);
        }
    }
}

/// The backup would save the link from the first view, and the second view no longer lists it as purged.
#[test]
fn a_purges_delete_that_passes_between_two_views_spoils_the_cut() {
    let (mut a, mut b) = source_and_destination();
    let (alice, bob) = (a.some_id(), b.some_id());
    a.add_link(alice, FOLLOWS, bob, 1);
    a.deliver_all(&mut b);
    b.run(Operation::Purge(PurgeTarget { id: bob, kind: None }));
    b.apply(Command::PurgeSteps(vec![PurgeStep {
        purge: *b.state.purges().unfinished.keys().next().unwrap(),
        id: bob,
        from: PurgeCursor::default(),
        next: None,
        links: vec![(LinkType { id: FOLLOWED_BY, inverse: Some(FOLLOWS.id) }, vec![alice])],
        links_left: 0,
    }]));

    let first = a.pause_and_open_cut();
    assert_eq!(a.link_times(Key::list(alice, FOLLOWS.id)), [1]);
    b.deliver_all(&mut a);
    a.deliver_all(&mut b);
    let second = b.pause_and_open_cut();
    assert!(b.link_times(Key::list(bob, FOLLOWED_BY)).is_empty());
    assert!(!(a.close_cut(first) && b.close_cut(second)));
}
