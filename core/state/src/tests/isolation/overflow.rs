//! The plain blocks' writes that wait on disk.

use liana_model::command::AdminCommand;
use liana_model::pipeline::{Handling, Pipelining, Run};

use super::commit::{admin, open_cut};
use super::*;

/// A block holds the first id on shard 0, and its decider on shard 1 is away.
fn with_lock() -> (Network, [Id; 3]) {
    let mut net = Network::in_newest_format();
    let ids @ [a, b, _] = net.ids();
    net.send(isolated([put(a, "block"), put(b, "block")]));
    (net, ids)
}

/// Delivers a plain block that shard 2 has decided.
fn send_part(net: &mut Network, writes: impl IntoIterator<Item = Operation>) {
    net.send(Operation::Block(block_of([put(net.ids()[2], "")].into_iter().chain(writes))));
    assert!(net.deliver(2, 0) && net.trim(2, 0));
}

fn large(text: &str) -> String {
    text.repeat(300 << 10)
}

fn other_id(net: &Network) -> Id {
    net.ids_on(0).nth(10).unwrap()
}

#[test]
fn the_plain_parts_that_wait_for_a_lock_take_little_memory_and_refuse_no_other_block() {
    let (mut net, [a, _, c]) = with_lock();
    let data = "x".repeat(1_000_000);
    (0..18).for_each(|_| send_part(&mut net, vec![put(a, &data); 4]));
    (0..4).for_each(|_| send_part(&mut net, vec![put(a, "small"); 999]));
    send_part(&mut net, [put(a, "last")]);
    let other = other_id(&net);
    let unrelated = net.send(isolated([put(other, "other"), put(c, "other")]));
    net.settle_among(&[0, 2]);
    assert_eq!((net.replies(&unrelated).len(), net.data(a)), (2, None));
    let bytes = net.shards[0].state.lock_memory();
    assert!(bytes < 1 << 20, "{bytes} bytes wait for the lock");
    net.settle();
    while net.shards[0].state.has_put_off_work() {
        net.pass(0, 0);
    }
    assert_eq!(net.data(a).unwrap(), "last");
    net.assert_nothing_is_held();
}

/// The second item is held by nothing, and only a write on disk names it.
#[test]
fn every_kind_of_later_write_keeps_its_place_behind_a_write_on_disk() {
    for kind in 0..3 {
        let (mut net, [a, _, c]) = with_lock();
        let other = other_id(&net);
        let operation = Operation::Block(block_of([put(other, "first"), put(a, &large("x"))]));
        let pipelining = Pipelining { run: Run { id: 7, is_first: true }, handling: Handling::Delegated };
        net.send_to(2, Command::Pipelined(Write { operation, once: None, expires: Millis::MAX }, pipelining));
        net.deliver(2, 0);
        match kind {
            0 => send_part(&mut net, [put(other, "later")]),
            1 => _ = net.send(put(other, "later")),
            _ => _ = net.send(isolated([put(other, "later"), put(c, "later")])),
        }
        net.settle_among(&[0, 2]);
        assert_eq!(net.data(other), None);
        net.assert_nothing_is_held();
        assert_eq!([a, other].map(|id| net.data(id).unwrap()), [large("x"), "later".into()]);
    }
}

#[test]
fn a_backup_waits_for_a_write_on_disk() {
    let (mut net, [a, ..]) = with_lock();
    send_part(&mut net, [put(a, &large("x"))]);
    let read = open_cut(&mut net, 0);
    assert_eq!(admin(&mut net, 0, read), Outcome::Refused(Refusal::Overloaded));
    let settle = net.send(Operation::AdminCommand { shard: 0, admin_command: AdminCommand::Settle });
    assert!(net.waits(&settle));
    net.settle();
    assert!(matches!(net.outcome(&settle), Outcome::Done(_)));
    assert!(matches!(admin(&mut net, 0, read), Outcome::LateWrites(late) if late.len() == 1));
}

/// Returns what becomes of a plain block's write that has met a brief lock.
fn after_brief_lock(net: &mut Network, data: &str) -> Option<String> {
    let (other, far) = (other_id(net), net.ids_on(2).nth(100).unwrap());
    net.send(isolated([put(other, "brief"), put(far, "brief")]));
    send_part(net, [put(other, data)]);
    net.settle_among(&[0, 2]);
    net.data(other)
}

#[test]
fn neither_the_overflow_nor_a_waiting_backup_holds_up_the_short_queue_of_another_item() {
    let (mut net, [a, ..]) = with_lock();
    send_part(&mut net, vec![put(a, "small"); 999]);
    net.send(Operation::AdminCommand { shard: 0, admin_command: AdminCommand::Settle });
    assert_eq!(after_brief_lock(&mut net, "plain").unwrap(), "plain");
}

#[test]
fn the_overflow_of_one_item_does_not_hold_up_that_of_another() {
    let (mut net, [a, ..]) = with_lock();
    send_part(&mut net, [put(a, &large("x"))]);
    assert!(after_brief_lock(&mut net, &large("y")) == Some(large("y")), "the write still waits");
}

#[test]
fn nor_does_a_megabyte_that_waits_for_many_items() {
    let mut net = Network::in_newest_format();
    let held = Vec::from_iter(net.ids_on(0).skip(20).take(100));
    let b = net.ids_on(1).find(|&id| id > held[99]).unwrap();
    net.send(isolated(held.iter().chain([&b]).map(|&id| put(id, "block"))));
    send_part(&mut net, held.iter().map(|&id| put(id, &"x".repeat(20 << 10))));
    assert!(held.iter().all(|&id| net.data(id).is_none()));
    let data = "y".repeat(20 << 10);
    assert!(after_brief_lock(&mut net, &data) == Some(data), "the write still waits");
    net.assert_nothing_is_held();
}

/// Sends a plain block whose writes wait together, since they all lie on shard 0.
fn send_whole(net: &mut Network, writes: impl IntoIterator<Item = Operation>) {
    let operation = Operation::Block(block_of(writes));
    let pipelining = Pipelining { run: Run { id: 7, is_first: true }, handling: Handling::Delegated };
    net.send_to(2, Command::Pipelined(Write { operation, once: None, expires: Millis::MAX }, pipelining));
    assert!(net.deliver(2, 0) && net.trim(2, 0));
}

/// Two items have a brief lock. The second write of the first of them needs the stuck item too.
#[test]
fn a_write_that_waits_for_two_locks_holds_up_only_the_later_writes_of_its_own_items() {
    let (mut net, [a, ..]) = with_lock();
    let [x, y] = [10, 11].map(|at| net.ids_on(0).nth(at).unwrap());
    send_part(&mut net, [put(a, &large("a"))]);
    let far = net.ids_on(2).nth(100).unwrap();
    net.send(isolated([x, y, far].map(|id| put(id, "brief"))));
    send_part(&mut net, [put(x, &large("1"))]);
    send_whole(&mut net, [put(x, &large("2")), put(a, "2")]);
    send_part(&mut net, [put(x, "3"), put(y, &large("y")), put(a, "3")]);
    net.settle_among(&[0, 2]);
    assert!([x, y].map(|id| net.data(id).unwrap()) == [large("1"), large("y")]);
    net.assert_nothing_is_held();
    assert_eq!([x, a].map(|id| net.data(id).unwrap()), ["3", "3"]);
}

#[test]
fn a_recovery_keeps_the_writes_on_disk_unless_its_copy_may_be_stale() {
    for may_be_stale in [false, true] {
        let (mut net, [a, ..]) = with_lock();
        send_part(&mut net, [put(a, &large("x")), put(a, "last")]);
        net.alter(0, |shard| shard.state.give_up_undecided_blocks(may_be_stale, &mut shard.batch));
        net.assert_nothing_is_held();
        assert_eq!(net.data(a).unwrap(), if may_be_stale { "block" } else { "last" });
    }
}
