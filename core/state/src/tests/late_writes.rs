//! Fences and watches keep a tool's write from overwriting a later one.

use liana_model::block::BlockWrite;
use liana_model::command::{AdminCommand, Fence};

use super::*;

impl Shard {
    fn submit(&mut self, operation: Operation) -> CommandResult {
        self.apply(Command::Write(Write { operation, once: None, expires: Millis::MAX }))
    }

    fn administer(&mut self, admin_command: AdminCommand) -> CommandResult {
        self.submit(Operation::AdminCommand { shard: self.number(), admin_command })
    }

    fn watch(&mut self, list: Key, id2: Id) -> u64 {
        match self.administer(AdminCommand::WatchLink(list, id2)) {
            CommandResult::Final(Outcome::Done(receipt)) => receipt.result,
            other => panic!("a watch was answered with {other:?}"),
        }
    }

    fn let_pass(&mut self, elapsed: Millis) {
        self.apply_entry(EntryPayload { elapsed, ..EntryPayload::default() });
    }
}

#[test]
fn a_write_with_a_lower_fence_is_refused_however_late_it_comes() {
    let mut shard = Shard::new(0);
    shard.upgrade();
    let id1 = shard.some_id();
    let add = |number, time| {
        let edit = LinkEdit::Add { time: Some(time), data: Bytes::new() };
        let write = Box::new(BlockWrite::Link { id1, kind: LIKES, id2: 7, edit });
        Operation::Fenced { fence: Fence { name: 1, number }, write }
    };
    let times = |shard: &Shard| shard.link_times(Key::list(id1, LIKES.id));
    shard.administer(AdminCommand::RaiseFence(Fence { name: 1, number: 5 }));
    shard.administer(AdminCommand::RaiseFence(Fence { name: 2, number: 99 }));
    shard.submit(add(4, 40));
    assert!(times(&shard).is_empty());

    shard.submit(add(6, 60));
    shard.let_pass(3_600_000);
    shard.restart();
    shard.administer(AdminCommand::RaiseFence(Fence { name: 1, number: 5 }));
    shard.submit(add(5, 50));
    assert_eq!(times(&shard), [60]);
    shard.submit(add(6, 61));
    assert_eq!(times(&shard), [61]);

    shard.submit(add(liana_model::MAX_NUMBER, 62));
    shard.submit(add(shard.state.watermark().version + 61_000_000, 63));
    assert_eq!(times(&shard), [63], "a hostile write shuts the tool out for only a minute");
}

#[test]
fn a_watch_ends_with_any_write_to_its_link_and_with_no_other() {
    let (mut source, destination) = source_and_destination();
    source.upgrade();
    let (id1, id2) = (source.some_id(), destination.some_id());
    let list = Key::list(id1, FOLLOWS.id);
    let repairs = |shard: &mut Shard, watch| {
        let edit = LinkEdit::AddIf { time: Some(5), data: Bytes::new(), expected: [watch, 1] };
        !matches!(shard.edit_link(id1, FOLLOWS, id2, edit), CommandResult::Final(Outcome::Conflict(_)))
    };

    let watch = source.watch(list, id2);
    source.restart();
    source.edit_link(id1, FOLLOWS, id2, LinkEdit::Delete);
    source.watch(list, id2);
    assert!(!repairs(&mut source, watch));

    let watch = source.watch(list, id2);
    source.let_pass(60_000);
    source.edit_link(id1, FOLLOWS, id2, LinkEdit::Delete);
    source.watch(list, id1);
    assert!(!repairs(&mut source, watch));

    let watch = source.watch(list, id2);
    source.add_link(id1, FOLLOWS, id1, 1);
    assert!(repairs(&mut source, watch));
    assert!(!repairs(&mut source, watch));
}
