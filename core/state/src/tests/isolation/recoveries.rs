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

/// The first vote of the inverse's shard comes after the decider has forgotten its abort.
#[test]
fn a_piece_that_a_recovered_shard_asks_for_again_does_not_complete_a_refused_block() {
    let mut net = Network::in_newest_format();
    let [a, b, _] = net.ids();
    let c = net.partners(b, 2, 1).next().unwrap();
    let block = net.send_in_line(0, isolated([put(a, "a"), follow(b, c)]));
    assert!(net.deliver(0, 1) && net.deliver(1, 2));
    net.recover_from(1, Network::in_newest_format());
    (0..2).for_each(|_| net.pass(0, PATIENCE));
    assert_eq!((net.outcome(&block), net.shards[0].state.held_blocks()), (LOCKED, 0));
    assert!(net.deliver(2, 0) && net.deliver(0, 2));
    assert!(net.deliver_some(0, 1, 1) && net.deliver(1, 2) && net.deliver(2, 0) && net.deliver(1, 0));
    net.assert_nothing_is_held();
    assert_eq!((net.data(a), net.links(b, FOLLOWS.id), net.links(c, FOLLOWED_BY)), (None, vec![], vec![]));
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

/// The link `(a, b)` has the time `kept` on the recovered shard 1, which orders it, and `latest` in the list that the block names.
/// Returns the times in that list and in the retype's, and then those of the other side.
fn after_late_part(kept: Option<u64>, latest: Option<u64>, edits: &[LinkEdit]) -> [Option<u64>; 4] {
    let [a, _, c] = Network::new().ids();
    let b = Network::new().partners(a, 1, 1).next().unwrap();
    let with_link = |time: Option<u64>| {
        let mut net = Network::new();
        net.make(link(
            a,
            b,
            time.map_or(LinkEdit::Delete, |time| LinkEdit::Add { time: Some(time), data: large(time) }),
        ));
        net
    };
    let mut net = with_link(latest);
    let if_new = Operation::Object { id: c, if_version: Some(0), edit: ObjectEdit::Delete };
    net.send(Operation::Block(block_of(
        [if_new].into_iter().chain(edits.iter().map(|it| link(a, b, it.clone()))),
    )));
    net.recover_from(1, with_link(kept));
    net.settle();
    let lists = [(a, FOLLOWS.id), (a, MUTES.id), (b, FOLLOWED_BY), (b, MUTES.inverse.unwrap())];
    lists.map(|(id, kind)| net.links(id, kind).first().map(|link| link.1))
}

const MUTES: LinkType = LinkType { id: 8, inverse: Some(9) };

/// Another retype would send only the digest of so much data.
fn large(time: u64) -> Bytes {
    vec![time as u8; 1000].into()
}

#[test]
fn each_side_of_a_link_judges_a_part_that_arrives_after_a_recovery() {
    let nx = LinkEdit::AddWith { time: Some(9), data: large(9), if_absent: true, keep: None };
    let retype = LinkEdit::Retype(MUTES);
    for kept in [None, Some(1), Some(2)] {
        for latest in [None, Some(2)] {
            let (kept_or_new, latest_or_new) = (kept.or(Some(9)), latest.or(Some(9)));
            let after = |edits: &[&LinkEdit]| {
                after_late_part(kept, latest, &Vec::from_iter(edits.iter().copied().cloned()))
            };
            assert_eq!(after(&[&nx]), [latest_or_new, None, kept_or_new, None]);
            assert_eq!(after(&[&retype]), [None, latest, None, kept]);
            assert_eq!(after(&[&nx, &retype]), [None, latest_or_new, None, kept_or_new]);
            assert_eq!(after(&[&retype, &nx]), [Some(9), latest, Some(9), kept]);
        }
    }
}

#[test]
fn an_isolated_block_that_has_waited_for_a_recovery_does_not_replace_the_link_that_its_nx_names() {
    for (opener, other) in [(0, 2), (2, 0)] {
        let mut net = Network::new();
        let ids = net.ids();
        let (a, own) = (ids[other], ids[opener]);
        let b = net.partners(a, 1, 1).next().unwrap();
        let add = |time, if_absent| {
            link(a, b, LinkEdit::AddWith { time: Some(time), data: Bytes::new(), if_absent, keep: None })
        };
        net.make(add(1, false));
        net.send_in_line(opener as ShardId, isolated([put(own, "own"), add(2, true)]));
        for _ in 0..10 {
            [0, 2].into_iter().for_each(|shard| net.pass(shard, PATIENCE));
            net.settle_among(&[0, 2]);
        }
        assert!(!net.undelivered(opener as ShardId, 1).is_empty());
        net.recover_from(1, Network::new());
        net.settle();
        assert_eq!(net.links(a, FOLLOWS.id), [(b, 1)]);
    }
}
