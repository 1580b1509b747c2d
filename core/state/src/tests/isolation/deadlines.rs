//! A write or a block has one time to wait for locks, whichever shards it waits on.

use super::*;

fn send_hurried(net: &mut Network, operation: Operation, max_wait: Millis) -> Sent {
    let shard = net.topology.shards_for(&operation).unwrap().0;
    let write = Write { operation, once: None, expires: Millis::MAX };
    net.send_to(shard, Command::Hurried(write, None, MAX_WAIT - max_wait))
}

#[test]
fn a_hurried_write_is_refused_when_its_own_time_is_up() {
    let mut net = Network::in_newest_format();
    let [a, b, _] = net.ids();
    net.send(isolated([put(a, "holder"), put(b, "holder")]));
    let [hurried, other] = [send_hurried(&mut net, put(a, "hurried"), 500), net.send(put(a, "other"))];
    net.pass(0, 500);
    assert_eq!((net.outcome(&hurried), net.waits(&other)), (LOCKED, true));
}

#[test]
fn the_wait_at_the_opener_counts_on_the_next_shard() {
    let mut net = Network::in_newest_format();
    let [a, b, c] = net.ids();
    let other = net.ids_on(1).find(|&id| id > c).unwrap();
    net.send(isolated([put(b, "holder"), put(c, "holder")]));
    net.send(isolated([put(a, "first"), put(other, "first")]));
    let block = net.send(isolated([put(a, "late"), put(b, "late")]));
    net.pass(0, MAX_WAIT - 500);
    net.settle_among(&[0, 1]);
    assert!(net.waits(&block));
    SHARDS.into_iter().for_each(|shard| net.pass(shard, 500));
    net.settle_among(&[0, 1]);
    assert_eq!(net.outcome(&block), LOCKED);
    net.assert_nothing_is_held();
}

#[test]
fn a_block_with_no_time_to_wait_is_made_if_its_locks_are_free_however_slow_its_steps() {
    let mut net = Network::in_newest_format();
    let [a, b, _] = net.ids();
    let block = send_hurried(&mut net, isolated([put(a, "block"), put(b, "block")]), 0);
    net.pass(0, PATIENCE - 500);
    let (writes, lineage) = (net.undelivered(0, 1), net.shards[0].state.lineage(1, None).into());
    assert_eq!(writes.len(), 2, "the opener has sent more than its piece and its vote");
    let (first, writes) = (writes[0].0, vec![writes[0].1.clone()]);
    net.apply(1, vec![Command::Delivery { from: 0, confirmed: first - 1, first, writes, lineage }], 500);
    net.settle();
    assert_eq!(net.replies(&block).len(), 2);
}
