//! Each test gives the check a true history, and then the same with one lie.

use liana_isolation::{
    Ack, Attempt, Change, History, Item, Key, Kind, Link, Outcome, Read, Transaction, Value, Violation,
    Write, check,
};

const LIKE: Link = Link(0, Kind::Likes, 1);

fn put(id: usize, data: &str) -> Write {
    Write::Put { id, data: data.into(), if_version: None, ttl: None }
}

fn add(link: Link, limit: Option<usize>) -> Write {
    Write::Add { link, time: 0, data: format!("{link:?}"), if_absent: false, limit, keep: None }
}

/// Each reply is a result and a version.
fn acked(replies: &[(u64, u64)]) -> Outcome {
    Outcome::Acknowledged(replies.iter().map(|&(result, version)| Ack { result, version }).collect())
}

fn block(sent: u64, ended: u64, writes: &[Write], outcome: Outcome) -> Transaction {
    let attempts = vec![Attempt { connection: sent, sent, ended, outcome }];
    Transaction { writes: writes.into(), is_block: true, is_isolated: true, has_key: true, attempts }
}

fn value(data: &str) -> Value {
    Value { time: 0, data: data.into() }
}

fn object(id: usize, version: u64, data: Option<&str>) -> Change {
    Change { key: Key::Object(id), version, value: data.map(value) }
}

fn sides(link: Link, version: u64, is_set: bool) -> Vec<Change> {
    let value = is_set.then(|| value(&format!("{link:?}")));
    link.sides().map(|side| Change { key: Key::Link(side), version, value: value.clone() }).collect()
}

fn history(transactions: Vec<Transaction>, changes: Vec<Change>) -> History {
    History { ids: vec![10, 11, 12, 13], transactions, changes, ..History::default() }
}

#[track_caller]
fn verdict_after(mut history: History, lie: impl FnOnce(&mut History)) -> Violation {
    check(&history).expect("the history is true");
    lie(&mut history);
    check(&history).expect_err("the lie is found")
}

#[track_caller]
fn assert_no_order_after(history: History, lie: impl FnOnce(&mut History)) {
    assert!(matches!(verdict_after(history, lie), Violation::NotSerializable(_)));
}

/// Two blocks overlap, and the first wins both objects' races.
fn race() -> History {
    let first = block(1, 3, &[put(0, "a"), put(1, "a")], acked(&[(1, 1), (1, 1)]));
    let second = block(2, 4, &[put(0, "b"), put(1, "b")], acked(&[(0, 2), (0, 2)]));
    let changes = [0, 1].into_iter().flat_map(|id| [object(id, 1, Some("a")), object(id, 2, Some("b"))]);
    history(vec![first, second], changes.collect())
}

fn mix(history: &mut History) {
    history.transactions[0].attempts[0].outcome = acked(&[(1, 1), (0, 2)]);
    history.transactions[1].attempts[0].outcome = acked(&[(0, 2), (1, 1)]);
    history.changes[2..].clone_from_slice(&[object(1, 1, Some("b")), object(1, 2, Some("a"))]);
}

#[test]
fn only_plain_blocks_may_leave_a_mixture() {
    let mut history = race();
    mix(&mut history);
    history.transactions.iter_mut().for_each(|it| it.is_isolated = false);
    assert_no_order_after(history, |history| {
        history.transactions.iter_mut().for_each(|it| it.is_isolated = true)
    });
}

#[test]
fn the_order_respects_real_time() {
    assert_no_order_after(race(), |history| {
        let first = &mut history.transactions[0].attempts[0];
        (first.sent, first.ended) = (5, 6);
        history.transactions.swap(0, 1);
    });
}

#[test]
fn a_refused_block_never_appears_and_one_in_doubt_appears_whole() {
    let mut history = race();
    history.transactions[1].attempts[0].outcome = Outcome::Unknown;
    assert_no_order_after(history.clone(), |history| _ = history.changes.pop());
    assert_no_order_after(history, |it| {
        it.transactions[1].attempts[0].outcome = Outcome::Refused(String::new())
    });
}

#[test]
fn write_skew_is_found_and_so_is_a_conflict_without_cause() {
    let unless = |other, me| [Write::CheckObject { id: other, exists: false }, put(me, "off")];
    let first = block(1, 3, &unless(1, 0), acked(&[(0, 0), (1, 1)]));
    let history =
        history(vec![first, block(2, 4, &unless(0, 1), Outcome::Conflict)], vec![object(0, 1, Some("off"))]);
    assert_no_order_after(history.clone(), |history| {
        history.transactions[1].attempts[0].outcome = acked(&[(0, 0), (1, 1)]);
        history.changes.push(object(1, 1, Some("off")));
    });
    assert_no_order_after(history, |history| history.transactions[1].writes = unless(2, 1).into());
}

/// The like's inverse arrives after the purge has begun, which must not save it.
#[test]
fn a_purge_deletes_a_link_that_found_its_object_and_none_that_came_later() {
    let transactions = vec![
        block(1, 2, &[put(1, "post")], acked(&[(1, 1)])),
        block(3, 6, &[Write::CheckObject { id: 1, exists: true }, add(LIKE, None)], acked(&[(1, 0), (1, 3)])),
        block(4, 5, &[Write::Purge { id: 1 }], acked(&[(1, 2)])),
    ];
    let objects = vec![object(1, 1, Some("post")), object(1, 2, None)];
    let history = history(transactions, [objects, sides(LIKE, 3, true), sides(LIKE, 4, false)].concat());
    assert_no_order_after(history.clone(), |history| history.changes.truncate(4));
    assert_no_order_after(history, |history| {
        history.transactions.remove(1);
        history.transactions.push(block(7, 8, &[add(LIKE, None)], acked(&[(1, 3)])));
    });
}

/// The retype needs the like to be gone, and the add needs the friend to be still there.
#[test]
fn a_retype_that_finds_nothing_leaves_its_target_to_the_next_write() {
    let friend = Link(0, Kind::Friend, 1);
    let add_if_absent =
        Write::Add { link: friend, time: 0, data: "late".into(), if_absent: true, limit: None, keep: None };
    let writes = [Write::Retype { link: LIKE, to: Kind::Friend }, add_if_absent];
    let transactions = vec![
        block(1, 2, &[add(LIKE, None), add(friend, None)], acked(&[(1, 1), (1, 2)])),
        block(3, 4, &[Write::Purge { id: 0 }], acked(&[(0, 0)])),
        block(5, 6, &writes, acked(&[(0, 3), (0, 2)])),
    ];
    let changes =
        [sides(LIKE, 1, true), sides(friend, 2, true), sides(LIKE, 3, false), sides(friend, 4, false)];
    assert_no_order_after(history(transactions, changes.concat()), |history| {
        history.transactions.remove(1);
    });
}

/// The purge has deleted one link before the block, and the block's `NX` has found the other, which the purge deletes afterwards.
#[test]
fn a_block_in_doubt_may_find_one_link_of_a_purge_and_miss_another() {
    let [found, missed] = [1, 2].map(|id2| Link(0, Kind::Likes, id2));
    let add_if_absent = |link| Write::Add {
        link,
        time: 0,
        data: format!("late {link:?}"),
        if_absent: true,
        limit: None,
        keep: None,
    };
    let transactions = vec![
        block(1, 2, &[add(found, None), add(missed, None)], acked(&[(1, 1), (1, 2)])),
        block(3, 4, &[Write::Purge { id: 0 }], acked(&[(0, 0)])),
        block(5, 9, &[add_if_absent(found), add_if_absent(missed), put(3, "a")], Outcome::Unknown),
        block(6, 7, &[put(3, "b")], acked(&[(0, 2)])),
    ];
    let mut late = sides(missed, 4, true);
    late.iter_mut().for_each(|it| it.value = Some(value(&format!("late {missed:?}"))));
    let changes = [
        sides(found, 1, true),
        sides(missed, 2, true),
        sides(missed, 3, false),
        late,
        sides(found, 5, false),
        vec![object(3, 1, Some("a")), object(3, 2, Some("b"))],
    ];
    let history = history(transactions, changes.concat());
    // `NX` has replaced a link, or has left out one that was absent.
    assert_no_order_after(history.clone(), |it| _ = it.changes.drain(4..6));
    assert_no_order_after(history, |it| {
        it.transactions
            .insert(2, block(4, 5, &[Write::CheckLink { link: found, exists: false }], acked(&[(0, 0)])));
        it.transactions[1].attempts[0].ended = 3;
        it.transactions[3].attempts[0].sent = 6;
    });
}

#[test]
fn a_keep_deletes_a_link_that_awaits_its_clear_before_a_new_one_except_in_format_13() {
    let [old, new] = [2, 1].map(|id2| Link(0, Kind::Tag, id2));
    let capped = Write::Add {
        link: new,
        time: 0,
        data: format!("{new:?}"),
        if_absent: false,
        limit: None,
        keep: Some(1),
    };
    let with_deletes = |deletes: &[(Link, u64)], format_13_until| {
        let transactions = vec![
            block(1, 2, &[add(old, None)], acked(&[(1, 1)])),
            block(3, 4, &[Write::Clear { id: 0, kind: Kind::Tag }], acked(&[(1, 0)])),
            block(5, 6, std::slice::from_ref(&capped), acked(&[(1, 2)])),
        ];
        let deletes = deletes.iter().flat_map(|&(link, version)| sides(link, version, false));
        let changes = [sides(old, 1, true), sides(new, 2, true), deletes.collect()].concat();
        check(&History { format_13_until, ..history(transactions, changes) }).is_ok()
    };
    assert!(with_deletes(&[(old, 2)], 0) && with_deletes(&[(old, 2)], 9));
    assert!(!with_deletes(&[(new, 2), (old, 3)], 0) && with_deletes(&[(new, 2), (old, 3)], 9));
}

/// The unanswered add could seem to have trimmed its own link, which the last add needs to be still there.
#[test]
fn a_keep_in_doubt_deletes_only_at_its_own_version() {
    let [old, kept, trimmed] = [3, 2, 1].map(|id2| Link(0, Kind::Tag, id2));
    let add_one = |link: Link| {
        let data = format!("{link:?}");
        [Write::Add { link, time: 0, data, if_absent: false, limit: None, keep: Some(1) }]
    };
    let transactions = vec![
        block(1, 2, &add_one(old), acked(&[(1, 1)])),
        block(3, 4, &[Write::Purge { id: 0 }], acked(&[(0, 0)])),
        block(5, 6, &[add_one(kept), [put(1, "post")]].concat(), Outcome::Unknown),
        block(7, 8, &[Write::CheckObject { id: 1, exists: true }], acked(&[(1, 0)])),
        block(9, 10, &[Write::Unlink { link: old }], acked(&[(0, 3)])),
        block(11, 12, &add_one(trimmed), acked(&[(1, 4)])),
        block(13, 14, &[Write::Purge { id: 0 }], acked(&[(0, 0)])),
    ];
    let changes = [
        sides(old, 1, true),
        sides(old, 2, false),
        sides(kept, 3, true),
        vec![object(1, 3, Some("post"))],
        sides(trimmed, 4, true),
        sides(trimmed, 4, false),
        sides(kept, 5, false),
    ];
    assert_no_order_after(history(transactions, changes.concat()), |history| {
        _ = history.transactions.remove(2)
    });
}

#[test]
fn a_limit_admits_no_more_and_refuses_no_fewer() {
    let joins = |kind| {
        let links = [1, 2, 3].map(|person| Link(0, kind, person));
        let outcomes = [acked(&[(1, 1)]), acked(&[(1, 2)]), Outcome::Conflict];
        let blocks = links
            .iter()
            .zip(outcomes)
            .zip(1..)
            .map(|((&it, told), sent)| block(sent, 9, &[add(it, Some(2))], told));
        history(blocks.collect(), [sides(links[0], 1, true), sides(links[1], 2, true)].concat())
    };
    let admit = |kind| {
        move |history: &mut History| {
            history.transactions[2].attempts[0].outcome = acked(&[(1, 3)]);
            history.changes.extend(sides(Link(0, kind, 3), 3, true));
        }
    };
    assert_no_order_after(joins(Kind::Likes), admit(Kind::Likes));
    assert!(matches!(verdict_after(joins(Kind::Member), admit(Kind::Member)), Violation::OverLimit(_)));
    assert_no_order_after(joins(Kind::Likes), |it| {
        it.transactions[2].writes = vec![add(Link(0, Kind::Likes, 3), Some(3))]
    });
}

#[test]
fn a_retry_gets_the_first_answer() {
    let mut history = race();
    let retry = Attempt { sent: 5, ended: 6, ..history.transactions[0].attempts[0].clone() };
    history.transactions[0].attempts.push(retry);
    let verdict = verdict_after(history, |it| it.transactions[0].attempts[1].outcome = Outcome::Conflict);
    assert!(matches!(verdict, Violation::Once(_)));
}

#[test]
fn a_token_shows_its_whole_block() {
    let read = |version, data| Read {
        item: Item::Object(1),
        after: 1,
        version: Some(version),
        values: vec![(Key::Object(1), value(data))],
    };
    for lie in [read(1, "a"), read(2, "a")] {
        let history = History { reads: vec![read(2, "b")], ..race() };
        assert!(matches!(
            verdict_after(history, |history| history.reads = vec![lie]),
            Violation::WrongRead(_)
        ));
    }
}

#[test]
fn a_connections_blocks_keep_their_order() {
    let mut history = race();
    history.transactions.swap(0, 1);
    for (block, sent) in history.transactions.iter_mut().zip(1..) {
        block.attempts[0].sent = sent;
    }
    let verdict =
        verdict_after(history, |it| it.transactions.iter_mut().for_each(|it| it.attempts[0].connection = 0));
    assert!(matches!(verdict, Violation::PipelineOrder(_)));
}
