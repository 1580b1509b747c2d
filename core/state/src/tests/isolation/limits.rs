//! `LIMIT`, on lists that other shards add to.

use super::*;

#[test]
fn of_many_joins_on_every_shard_exactly_the_limit_are_made() {
    let mut net = Network::new();
    let [group, ..] = net.ids();
    let users = [(0, 0), (1, 0), (1, 1), (2, 0), (2, 2)]
        .map(|(shard, ordering)| Vec::from_iter(net.partners(group, shard, ordering).take(3)));
    let joins = Vec::from_iter(
        users.concat().into_iter().map(|user| net.send(isolated([follow_up_to(10, group, user)]))),
    );
    net.assert_nothing_is_held();
    let refused = joins.iter().filter(|join| net.outcome(join) == Outcome::CheckFailed(0));
    assert_eq!((net.links(group, FOLLOWS.id).len(), refused.count()), (10, 5));
    let (member, _) = net.links(group, FOLLOWS.id)[0];
    let again = net.send(isolated([follow_up_to(1, group, member)]));
    net.settle();
    assert_eq!(net.replies(&again), [(0, net.list_version(group, FOLLOWS.id))]);
}

#[test]
fn a_limit_counts_the_blocks_earlier_writes_whichever_shard_orders_them() {
    let mut net = Network::new();
    let [group, ..] = net.ids();
    let [leaver, first, second] = [(1, 1), (2, 0), (2, 2)]
        .map(|(shard, ordering)| net.partners(group, shard, ordering).next().unwrap());
    net.make(follow(group, leaver));
    let writes = [
        link(group, leaver, LinkEdit::Delete),
        follow_up_to(1, group, first),
        follow_up_to(1, group, second),
    ];
    assert_eq!(net.make(isolated(writes.clone())), Some(Outcome::CheckFailed(2)));
    assert!(matches!(net.make(isolated(writes.into_iter().take(2))), Some(Outcome::BlockDone(_))));
    assert!(matches!(net.links(group, FOLLOWS.id)[..], [(id, _)] if id == first));
}

#[test]
fn a_limit_without_an_inverse_counts_the_blocks_earlier_writes_too() {
    let mut net = Network::new();
    let [a, b, _] = net.ids();
    let edit = LinkEdit::AddLimited { time: None, data: Bytes::new(), if_absent: true, limit: 2 };
    let adds = |ids: &[Id]| {
        isolated(
            ids.iter()
                .map(|&id2| Operation::Link { id1: b, kind: TALLY, id2, edit: edit.clone() })
                .chain([put(a, "a")]),
        )
    };
    assert_eq!(net.make(adds(&[1, 2, 1, 3])), Some(Outcome::CheckFailed(3)));
    assert!(matches!(net.make(adds(&[1, 2, 1])), Some(Outcome::BlockDone(_))));
}

#[test]
fn a_limit_waits_for_the_inverses_of_its_own_list_and_for_no_others() {
    let mut net = Network::new();
    let [group, ..] = net.ids();
    let (far, near) = (net.partners(group, 2, 0).next().unwrap(), net.partners(group, 0, 0).next().unwrap());
    net.send(follow(group, far));
    let [same, other] = [(group, near), (near, near)]
        .map(|(id1, id2)| isolated([follow_up_to(5, id1, id2)]))
        .map(|it| net.send(it));
    assert_eq!((net.waits(&same), net.waits(&other)), (true, false));
    net.assert_nothing_is_held();
    assert_eq!(net.replies(&same)[0].0, 1);
}

#[test]
fn a_list_that_was_full_for_a_moment_under_its_lock_needs_another_attempt() {
    let mut net = Network::new();
    let [group, ..] = net.ids();
    let (user, visitor) =
        (net.partners(group, 1, 0).next().unwrap(), net.partners(group, 2, 2).next().unwrap());
    let join = net.send(isolated([follow_up_to(1, group, user)]));
    net.send(follow(group, visitor));
    net.send(link(group, visitor, LinkEdit::Delete));
    net.deliver(2, 0);
    net.deliver(0, 1);
    net.deliver(1, 0);
    assert_eq!(net.links(group, FOLLOWS.id), []);
    net.assert_nothing_is_held();
    assert_eq!(net.replies(&join)[0].0, 1);
}
