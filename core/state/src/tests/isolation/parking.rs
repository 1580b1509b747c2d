//! The writes of no isolated block that meet a lock.

use liana_model::command::AdminCommand;
use liana_model::cut::LateWrite;
use liana_model::expiry::{Expiry, OVERDUE_AFTER};
use liana_model::load::{Load, LoadCommand};
use liana_model::pipeline::{Handling, Pipelining, Run};
use liana_model::purge::{PurgeCursor, PurgeStep};

use super::commit::{admin, open_cut};
use super::*;

/// A block holds the first id on shard 0, and its decider on shard 1 has yet to hear of it.
fn with_lock() -> (Network, [Id; 3]) {
    let mut net = Network::new();
    let ids @ [a, b, _] = net.ids();
    net.send(isolated([put(a, "block"), put(b, "block")]));
    (net, ids)
}

fn step_of_purge(net: &mut Network, id: Id, id2: Id) {
    let shard = net.topology.shard_of(id);
    let purge =
        *net.shards[usize::from(shard)].state.purges().unfinished.keys().next().expect("a purge has begun");
    let (from, links) = (PurgeCursor::default(), vec![(FOLLOWS, vec![id2])]);
    net.apply(
        shard,
        vec![Command::PurgeSteps(vec![PurgeStep { purge, id, from, next: None, links, links_left: 1 }])],
        0,
    );
}

#[test]
fn writes_wait_for_the_block_and_are_then_made_in_their_order() {
    let (mut net, [a, ..]) = with_lock();
    let other = net.ids_on(0).find(|&id| id != a).unwrap();
    let [first, second, free] =
        [put(a, "first"), put(a, "second"), put(other, "free")].map(|write| net.send(write));
    assert_eq!([&first, &second, &free].map(|sent| net.waits(sent)), [true, true, false]);
    net.assert_nothing_is_held();
    assert!(matches!(net.outcome(&first), Outcome::Done(receipt) if receipt.result == 0));
    assert_eq!(net.data(a).unwrap(), "second");
}

#[test]
fn a_write_that_has_waited_too_long_is_refused_and_never_made() {
    let (mut net, [a, ..]) = with_lock();
    let write = net.send(put(a, "refused"));
    net.pass(0, MAX_WAIT);
    assert_eq!(net.outcome(&write), LOCKED);
    net.assert_nothing_is_held();
    assert_eq!(net.data(a).unwrap(), "block");
}

#[test]
fn a_plain_blocks_part_waits_for_ever_and_holds_up_neither_its_other_writes_nor_the_outbox() {
    let (mut net, [a, b, c]) = with_lock();
    let (other, coordinator) =
        (net.ids_on(0).find(|&id| id != a).unwrap(), net.ids_on(1).find(|&id| id != b).unwrap());
    net.send(Operation::Block(block_of([
        put(coordinator, "plain"),
        put(a, "plain"),
        put(other, "plain"),
        put(c, "plain"),
    ])));
    net.deliver(1, 0);
    net.pass(0, 100 * PATIENCE);
    assert_eq!((net.data(a), net.data(other)), (None, Some("plain".into())));
    net.assert_nothing_is_held();
    assert_eq!(net.data(a).unwrap(), "plain");
}

#[test]
fn a_block_on_one_shard_waits_whole_although_another_shard_has_sent_it() {
    let (mut net, [a, ..]) = with_lock();
    let other = net.ids_on(0).find(|&id| id != a).unwrap();
    let operation = Operation::Block(block_of([put(other, "plain"), put(a, "plain")]));
    let pipelining = Pipelining { run: Run { id: 7, is_first: true }, handling: Handling::Delegated };
    net.send_to(2, Command::Pipelined(Write { operation, once: None, expires: Millis::MAX }, pipelining));
    assert!(net.deliver(2, 0));
    let later = net.send(put(other, "later"));
    assert_eq!((net.data(a), net.data(other), net.waits(&later)), (None, None, true));
    net.assert_nothing_is_held();
    assert_eq!([a, other].map(|id| net.data(id).unwrap()), ["plain", "later"]);
}

#[test]
fn the_rest_of_a_run_waits_behind_its_parked_block() {
    let (mut net, [a, _, c]) = with_lock();
    let relayed = Handling::Relayed { to: 2, expires: Millis::MAX };
    let run = [
        (Operation::Block(block_of([put(a, "first"), put(c, "first")])), Handling::Own),
        (put(c, "second"), relayed),
    ];
    for (operation, handling) in run {
        let pipelining = Pipelining { run: Run { id: 7, is_first: handling == Handling::Own }, handling };
        net.send_to(0, Command::Pipelined(Write { operation, once: None, expires: Millis::MAX }, pipelining));
    }
    net.assert_nothing_is_held();
    assert_eq!(net.data(c).unwrap(), "second");
}

#[test]
fn a_backup_waits_for_a_parked_write_that_its_cut_or_its_moment_includes() {
    let (mut net, [a, _, c]) = with_lock();
    net.send(Operation::Block(block_of([put(c, "plain"), put(a, "plain")])));
    net.deliver(2, 0);
    let read = open_cut(&mut net, 0);
    assert_eq!(admin(&mut net, 0, read), Outcome::Refused(Refusal::Overloaded));
    let settle = net.send(Operation::AdminCommand { shard: 0, admin_command: AdminCommand::Settle });
    assert!(net.waits(&settle));
    net.settle();
    assert!(matches!(net.outcome(&settle), Outcome::Done(_)));
    let late = block_of([put(a, "plain")]).0.into_iter().map(LateWrite::OfBlock).collect();
    assert_eq!(admin(&mut net, 0, read), Outcome::LateWrites(late));
}

#[test]
fn a_load_closes_its_first_shard_despite_a_lock_and_then_waits_for_that() {
    let (mut net, [a, ..]) = with_lock();
    let is_refused = |net: &mut Network, command| {
        let operation = Operation::Load(Load { shard: 0, number: 1, command });
        let write = Command::Write(Write { operation, once: None, expires: Millis::MAX });
        matches!(net.apply(0, vec![write], 0)[0], CommandResult::Final(Outcome::Refused(_)))
    };
    let close = || LoadCommand::Close { chunks: 0, types: Vec::new() };
    assert!(!is_refused(&mut net, LoadCommand::Begin(0)));
    assert!(!is_refused(&mut net, close()), "the open shards could keep it locked for ever");
    assert!(is_refused(&mut net, close()));
    net.settle();
    assert!(!is_refused(&mut net, close()));
    assert_eq!(net.data(a).unwrap(), "block");
}

#[test]
fn a_purge_deletes_the_link_that_an_earlier_block_adds_under_a_check_and_refuses_a_later_block() {
    for ordering in [0, 1] {
        let mut net = Network::new();
        let [post, ..] = net.ids();
        let users = Vec::from_iter(net.partners(post, 1, ordering).take(2));
        net.make(put(post, "post"));
        let earlier = net.send(isolated([exists(post), follow(post, users[0]), put(net.ids()[2], "far")]));
        net.settle_among(&[0, 1]);
        let purged = net.send(purge(post));
        assert!(net.waits(&purged));
        let later = net.send(isolated([exists(post), follow(post, users[1])]));
        net.settle();
        assert_eq!((net.replies(&earlier)[1].0, net.outcome(&later)), (1, Outcome::CheckFailed(0)));
        step_of_purge(&mut net, post, users[0]);
        net.assert_nothing_is_held();
        assert_eq!((net.links(post, FOLLOWS.id), net.links(users[0], FOLLOWED_BY)), (vec![], vec![]));
    }
}

#[test]
fn a_purges_delete_waits_for_a_block_that_has_checked_its_link() {
    for ordering in [0, 1] {
        let mut net = Network::new();
        let [a, _, c] = net.ids();
        let b = net.partners(a, 1, ordering).next().unwrap();
        net.make(follow(a, b));
        net.make(purge(a));
        net.send(isolated([link(a, b, LinkEdit::Check { exists: true }), put(c, "far")]));
        step_of_purge(&mut net, a, b);
        net.settle_among(&[0, 1]);
        assert_eq!(net.links(a, FOLLOWS.id).len(), 1);
        net.assert_nothing_is_held();
        assert_eq!((net.links(a, FOLLOWS.id), net.links(b, FOLLOWED_BY)), (vec![], vec![]));
    }
}

#[test]
fn an_expiry_waits_for_the_block_and_is_cancelled_by_its_put() {
    for puts in [false, true] {
        let mut net = Network::new();
        let [a, b, _] = net.ids();
        net.make(object(
            a,
            ObjectEdit::PutWithTtl { kind: "story".into(), data: "old".into(), keep_type: false, ttl: 10 },
        ));
        net.send(isolated([if puts { put(a, "new") } else { exists(a) }, put(b, "b")]));
        net.apply(0, vec![Command::Expire(vec![Expiry { deadline: 10, id: a }])], 20);
        assert_eq!(net.data(a).unwrap(), "old");
        net.settle();
        assert_eq!(net.data(a), puts.then(|| "new".into()));
        net.assert_nothing_is_held();
    }
}

#[test]
fn the_shards_age_stops_before_a_held_object_is_overdue_and_the_locks_timers_do_not() {
    let mut net = Network::new();
    let [a, b, _] = net.ids();
    net.make(object(
        a,
        ObjectEdit::PutWithTtl { kind: "story".into(), data: "old".into(), keep_type: false, ttl: 10 },
    ));
    net.send(isolated([exists(a), put(b, "b")]));
    net.pass(0, 10 * PATIENCE);
    assert_eq!((net.shards[0].state.watermark().age, net.undelivered(0, 1).len()), (10 + OVERDUE_AFTER, 3));
    assert_eq!(net.data(a).unwrap(), "old");
    net.assert_nothing_is_held();
    assert_eq!(net.data(a), None);
}

#[test]
fn a_block_finds_an_overdue_object_absent() {
    let mut net = Network::new();
    let [a, b, _] = net.ids();
    net.make(object(
        b,
        ObjectEdit::PutWithTtl { kind: "story".into(), data: "old".into(), keep_type: false, ttl: 10 },
    ));
    net.pass(1, 20 + OVERDUE_AFTER);
    assert_eq!(net.make(isolated([put(a, "a"), exists(b)])), Some(Outcome::CheckFailed(1)));
}

#[test]
fn a_cap_waits_for_a_check_of_a_link_that_it_could_delete() {
    let mut net = Network::new();
    let [a, b, c] = net.ids();
    let tally = |id2, edit| Operation::Link { id1: c, kind: TALLY, id2, edit };
    net.make(increment(c));
    net.send(isolated([tally(0, LinkEdit::Check { exists: true }), put(a, "a"), put(b, "b")]));
    net.deliver(0, 2);
    let add = |keep| tally(9, LinkEdit::AddWith { time: None, data: Bytes::new(), if_absent: false, keep });
    let [plain, capped] = [None, Some(1)].map(|keep| net.send(add(keep)));
    assert_eq!((net.waits(&plain), net.waits(&capped)), (false, true));
}

#[test]
fn a_new_object_never_gets_an_id_that_a_block_has_found_absent() {
    let mut net = Network::new();
    let new_id = |outcome| if let Some(Outcome::Done(receipt)) = outcome { receipt.result } else { panic!() };
    let next = new_id(Network::new().make(Operation::NewId));
    let far = (next..).find(|&id| net.topology.shard_of(id) == 1).unwrap();
    net.send(isolated([object(next, ObjectEdit::Check(Expected::Version(0))), put(far, "b")]));
    assert_ne!(new_id(net.make(Operation::Add { kind: "note".into(), data: Bytes::new() })), next);
}

#[test]
fn a_block_that_keeps_an_expiry_waiting_stops_waiting_before_the_shards_age_stops() {
    let mut net = Network::in_newest_format();
    let [a, b, c] = net.ids();
    net.make(story(a));
    net.send(isolated([put(b, "holder"), put(c, "holder")]));
    let block = net.send(isolated([exists(a), put(b, "waiter")]));
    net.settle_among(&[0, 1]);
    let before = net.shards[0].state.watermark().age;
    net.apply(0, vec![Command::Expire(vec![Expiry { deadline: before + 10, id: a }])], 20);
    for _ in 0..6 {
        net.pass(0, 500);
        net.settle_among(&[0, 1]);
    }
    assert_eq!((net.shards[0].state.watermark().age - before, net.data(a)), (3020, None));
    assert_eq!(net.outcome(&block), LOCKED);
}

#[test]
#[ignore = "a known issue"]
fn a_held_object_delays_no_other_expiry_while_its_decider_is_away() {
    let mut net = Network::new();
    let [a, b, _] = net.ids();
    net.make(story(a));
    net.send(isolated([exists(a), put(b, "b")]));
    net.pass(0, 10 * PATIENCE);
    assert_eq!(net.shards[0].state.watermark().age, 10 * PATIENCE, "the defect: the shard's age has stopped");
}

fn story(id: Id) -> Operation {
    object(id, ObjectEdit::PutWithTtl { kind: "story".into(), data: "old".into(), keep_type: false, ttl: 10 })
}
