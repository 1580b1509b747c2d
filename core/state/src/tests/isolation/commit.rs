//! The commit, its retries, its timeouts and its recovery.

use liana_model::command::AdminCommand;
use liana_model::cut::LateWrite;

use super::*;

#[test]
fn a_block_on_two_shards_takes_three_entries_and_replies_with_each_version() {
    let mut net = Network::new();
    let [a, b, _] = net.ids();
    let block = net.send(isolated([put(b, "b"), put(a, "a"), exists(a)]));
    net.deliver(0, 1);
    assert_eq!((net.data(a), net.data(b), net.waits(&block)), (None, Some("b".into()), true));
    net.deliver(1, 0);
    assert_eq!(net.replies(&block), [(1, net.object(b).unwrap().0), (1, net.object(a).unwrap().0), (1, 0)]);
    net.assert_nothing_is_held();
}

#[test]
fn a_block_of_one_shard_or_one_pair_is_made_by_its_first_entry() {
    let mut net = Network::new();
    let [a, ..] = net.ids();
    let (near, far) = (net.partners(a, 0, 0).next().unwrap(), net.partners(a, 1, 0).next().unwrap());
    net.send(isolated([put(a, "a"), exists(a), follow_up_to(1, a, near)]));
    assert_eq!((net.data(a), net.links(near, FOLLOWED_BY).len()), (Some("a".into()), 1));
    net.send(isolated([follow(a, far), follow(far, a)]));
    assert_eq!((net.links(a, FOLLOWED_BY).len(), net.shards[0].state.held_blocks()), (1, 0));
    net.deliver_some(0, 1, 1);
    assert_eq!([FOLLOWS.id, FOLLOWED_BY].map(|kind| net.links(far, kind).len()), [1, 1]);
}

#[test]
fn a_condition_that_fails_on_any_shard_changes_nothing_and_leaves_the_key_unused() {
    for absent in 0..3 {
        let mut net = Network::new();
        let ids = net.ids();
        ids.iter().filter(|&&id| id != ids[absent]).for_each(|&id| _ = net.make(put(id, "old")));
        let block =
            isolated(ids.map(exists).into_iter().chain(ids.map(increment)).chain([follow(ids[0], ids[2])]));
        let first = net.send_once(block.clone(), Some(1));
        net.settle();
        assert_eq!(net.outcome(&first), Outcome::CheckFailed(absent as u16));
        assert!(ids.iter().all(|&id| {
            [TALLY.id, FOLLOWS.id, FOLLOWED_BY].iter().all(|&kind| net.list_version(id, kind) == 0)
        }));

        net.make(put(ids[absent], "new"));
        let second = net.send_once(block, Some(1));
        net.assert_nothing_is_held();
        assert_eq!(net.replies(&second)[6], (1, net.list_version(ids[0], FOLLOWS.id)));
    }
}

#[test]
fn a_merge_sees_the_stored_data_after_a_check_and_one_that_fails_refuses_the_block() {
    let mut net = Network::new();
    let [a, b, _] = net.ids();
    let merge = |id| object(id, ObjectEdit::Merge(r#"{"new":1}"#.into()));
    net.make(put(b, r#"{"old":1}"#));
    net.make(isolated([put(a, "text"), exists(b), merge(b)]));
    assert_eq!(net.data(b).unwrap(), r#"{"old":1,"new":1}"#);
    assert!(matches!(net.make(isolated([put(b, "{}"), merge(a)])), Some(Outcome::Invalid(_))));
    assert_ne!(net.data(b).unwrap(), "{}");
}

#[test]
fn both_sides_of_a_link_get_what_its_ordering_shard_has_found() {
    const BLOCKS: LinkType = LinkType { id: 3, inverse: Some(4) };
    for ordering in [0, 1] {
        let mut net = Network::new();
        let [a, _, c] = net.ids();
        let b = net.partners(a, 1, ordering).next().unwrap();
        let add =
            |time| link(a, b, LinkEdit::AddWith { time, data: "data".into(), if_absent: true, keep: None });
        let retype = || link(a, b, LinkEdit::Retype(BLOCKS));
        let block =
            net.send(isolated([add(Some(7)), add(Some(8)), retype(), retype(), add(None), put(c, "c")]));
        net.assert_nothing_is_held();
        let (results, versions): (Vec<_>, Vec<_>) = net.replies(&block).into_iter().unzip();
        assert_eq!(results, [1, 0, 1, 0, 1, 1]);
        assert!(versions[0] == versions[1] && versions[1] < versions[2] && versions[2] == versions[3]);
        assert_eq!(versions[4], net.list_version(a, FOLLOWS.id));
        assert_eq!((net.links(a, 3), net.links(b, 4)), (vec![(b, 7)], vec![(a, 7)]));
        assert_eq!(net.links(a, FOLLOWS.id)[0].1, net.links(b, FOLLOWED_BY)[0].1);
    }
}

#[test]
fn a_retry_joins_the_open_block_and_later_gets_the_same_replies() {
    let mut net = Network::new();
    let [a, b, _] = net.ids();
    let block = isolated([increment(a), increment(b)]);
    let attempts = [(); 2].map(|()| net.send_once(block.clone(), Some(1)));
    net.settle();
    let late = net.send_once(block, Some(1));
    net.assert_nothing_is_held();
    assert!(attempts.iter().all(|attempt| net.replies(attempt) == net.replies(&late)));
    assert_eq!([a, b].map(|id| net.links(id, TALLY.id)), [[(0, 1)]; 2]);
}

#[test]
fn of_two_blocks_that_hold_what_the_other_wants_the_older_goes_first_and_both_are_made() {
    let mut net = Network::new();
    let [a, b, _] = net.ids();
    let partner = net.partners(b, 2, 1).next().unwrap();
    // The link makes shard 1 the opener of the second.
    let blocks = [
        isolated([put(a, "older"), put(b, "older")]),
        isolated([put(a, "younger"), put(b, "younger"), follow(b, partner)]),
    ];
    let sent = blocks.map(|block| net.send(block));
    net.assert_nothing_is_held();
    assert!(net.replies(&sent[0])[0].1 < net.replies(&sent[1])[0].1);
    assert_eq!([a, b].map(|id| net.data(id).unwrap()), ["younger"; 2]);
}

#[test]
fn blocks_that_add_different_links_to_a_list_and_check_its_object_do_not_wait_for_each_other() {
    let mut net = Network::new();
    let [post, ..] = net.ids();
    net.make(put(post, "post"));
    let [cut_off, near] = [2, 1].map(|shard| net.partners(post, shard, 0).next().unwrap());
    let [slow, quick] = [cut_off, near].map(|user| net.send(isolated([exists(post), follow(user, post)])));
    net.settle_among(&[0, 1]);
    assert_eq!((net.waits(&slow), net.waits(&quick)), (true, false));
}

#[test]
fn a_shard_that_cannot_be_reached_costs_the_others_their_locks_only_until_a_timeout() {
    let mut net = Network::new();
    let ids = net.ids();
    let block = net.send(isolated(ids.map(|id| put(id, "block"))));
    net.settle_among(&[0, 1]);
    net.pass(0, PATIENCE);
    net.settle_among(&[0, 1]);
    assert_eq!(net.outcome(&block), LOCKED);
    assert!(!net.shards[..2].iter().any(|shard| shard.state.isolation.has_locks()));
    // The decider has forgotten the attempt when its last piece comes.
    net.pass(1, PATIENCE);
    net.settle();
    net.pass(2, PATIENCE);
    net.assert_nothing_is_held();
    assert_eq!(ids.map(|id| net.data(id)), [None, None, None]);
}

#[test]
fn a_lock_outlasts_every_timeout_while_its_decider_may_have_committed() {
    let mut net = Network::new();
    let [a, b, _] = net.ids();
    let block = net.send(isolated([put(a, "block"), put(b, "block")]));
    net.deliver(0, 1);
    let queued = net.send(isolated([put(a, "queued"), put(b, "queued")]));
    (0..10).for_each(|_| net.pass(0, PATIENCE));
    assert_eq!((net.waits(&block), net.outcome(&queued), net.undelivered(0, 1).len()), (true, LOCKED, 1));
    assert_eq!(net.shards[0].state.oldest_lock(), Some((10 * PATIENCE, 1)));
    net.assert_nothing_is_held();
    assert_eq!((net.replies(&block).len(), net.data(a)), (2, Some("block".into())));
}

#[test]
fn a_decision_that_a_recovery_has_lost_frees_the_locks_and_is_never_called_a_refusal() {
    let mut net = Network::new();
    let [a, b, _] = net.ids();
    let block = net.send(isolated([increment(a), increment(b)]));
    net.deliver(0, 1);
    net.lose_outbox(1, 0);
    net.pass(0, PATIENCE);
    net.assert_nothing_is_held();
    assert_eq!((net.outcome(&block), net.links(b, TALLY.id)), (Outcome::Unknown, vec![(0, 1)]));
}

#[test]
fn a_recovered_shard_keeps_its_locks_for_the_commit_and_starts_nothing_that_was_waiting() {
    let mut net = Network::new();
    let [a, b, _] = net.ids();
    for data in ["held", "waiting"] {
        net.send(isolated([put(a, data), put(b, data)]));
    }
    net.send(put(a, "parked"));
    net.alter(0, |shard| shard.state.give_up_undecided_blocks(false, &mut shard.batch));
    net.assert_nothing_is_held();
    assert_eq!([a, b].map(|id| net.data(id).unwrap()), ["held"; 2]);
}

#[test]
fn a_decider_that_has_lost_an_abort_is_not_sent_the_vote_again() {
    let mut net = Network::new();
    let [a, b, _] = net.ids();
    let block = net.send(isolated([put(a, "a"), exists(b)]));
    net.deliver(0, 1);
    net.deliver(1, 0);
    assert_eq!(net.outcome(&block), Outcome::CheckFailed(1));
    // This copy would accept the block.
    let mut recovered = Network::new();
    recovered.make(put(b, "b"));
    net.shards[0].deliver_all(&mut recovered.shards[1]);
    assert!(recovered.shards[1].state.oldest_lock().is_some() && recovered.undelivered(1, 0).is_empty());
}

pub fn admin(net: &mut Network, shard: ShardId, admin_command: AdminCommand) -> Outcome {
    let sent = net.send(Operation::AdminCommand { shard, admin_command });
    net.outcome(&sent)
}

pub fn open_cut(net: &mut Network, shard: ShardId) -> AdminCommand {
    let Outcome::Done(receipt) = admin(net, shard, AdminCommand::OpenCut(1)) else {
        panic!("the cut is open")
    };
    AdminCommand::ReadCut { view: receipt.result, page: 0 }
}

#[test]
fn a_commit_is_late_for_a_cut_exactly_if_the_deciders_view_has_the_decision() {
    for is_decided_first in [true, false] {
        let mut net = Network::new();
        let [a, b, _] = net.ids();
        net.send(isolated([put(a, "a"), put(b, "b")]));
        if is_decided_first {
            net.deliver(0, 1);
        }
        let read = open_cut(&mut net, 0);
        net.settle();
        let late = block_of(is_decided_first.then(|| put(a, "a")))
            .0
            .into_iter()
            .flat_map(|write| [LateWrite::Isolated, LateWrite::OfBlock(write)])
            .collect();
        assert_eq!(admin(&mut net, 0, read), Outcome::LateWrites(late));
    }
}
