//! Blocks that are under way when a shard goes back to an older copy.

use super::*;

#[test]
fn a_recovered_opener_asks_nobody_to_commit_a_block_that_its_lost_history_may_have_refused() {
    let mut net = Network::new();
    let [a, b, _] = net.ids();
    net.make(put(b, "in stock"));
    net.send(isolated([put(a, "order"), exists(b)]));
    net.alter(0, Shard::begin_history);
    net.settle();
    net.pass(0, PATIENCE);
    net.assert_nothing_is_held();
    assert_eq!(net.data(a), None);
}
