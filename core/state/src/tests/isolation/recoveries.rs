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

#[test]
fn a_shard_that_votes_again_after_its_recovery_does_not_outvote_a_refusal() {
    let mut net = Network::new();
    let ids @ [a, b, c] = net.ids();
    let block = net.send(isolated([put(a, "a"), exists(b), put(c, "c")]));
    assert!(net.deliver(0, 2) && net.deliver(2, 1));
    net.recover_from(2, Network::new());
    assert!(net.deliver(0, 2) && net.deliver(2, 1));
    net.assert_nothing_is_held();
    assert_eq!(ids.map(|id| net.data(id)), [None, None, None]);
    assert_eq!(net.outcome(&block), Outcome::CheckFailed(1));
}

#[test]
fn a_recovered_shard_that_has_lost_its_writes_of_a_block_makes_none_of_its_share() {
    for has_kept_both in [false, true] {
        let ids = Network::new();
        let ([a, _, c], b) = (ids.ids(), ids.ids_on(1).nth(50).unwrap());
        let (first, partner) =
            (ids.partners(a, 1, 0).next().unwrap(), ids.partners(b, 2, 1).nth(50).unwrap());
        let prepared = |is_whole: bool| {
            let mut net = Network::new();
            net.send(isolated([put(a, "a"), follow(a, first), follow(b, partner), put(c, "c")]));
            assert!(net.deliver(0, 1) && net.deliver(1, 2));
            assert!(!is_whole || net.deliver(0, 2));
            net
        };
        let mut net = prepared(true);
        assert!(net.trim(0, 2) && net.trim(1, 2) && net.deliver(2, 1));
        net.recover_from(2, prepared(has_kept_both));
        net.settle();
        assert_eq!(net.data(a).unwrap(), "a");
        assert_eq!([net.data(c).is_some(), !net.links(partner, FOLLOWED_BY).is_empty()], [has_kept_both; 2]);
        assert!(!net.shards[2].state.isolation.has_locks());
    }
}

#[test]
#[ignore = "a known issue"]
fn a_part_that_arrives_after_a_recovery_does_not_replace_the_link_that_its_nx_names() {
    let mut net = Network::new();
    let [a, _, c] = net.ids();
    let b = net.partners(a, 1, 1).next().unwrap();
    let add = |time, if_absent| {
        link(a, b, LinkEdit::AddWith { time: Some(time), data: Bytes::new(), if_absent, keep: None })
    };
    net.make(add(1, false));
    let if_new = Operation::Object { id: c, if_version: Some(0), edit: ObjectEdit::Delete };
    net.send(Operation::Block(block_of([if_new, add(2, true)])));
    assert_eq!((net.undelivered(2, 1).len(), net.links(a, FOLLOWS.id)), (1, vec![(b, 1)]));
    net.recover_from(1, Network::new());
    net.settle();
    assert_eq!(net.links(a, FOLLOWS.id), [(b, 1)], "the defect: NX has replaced the link");
}
