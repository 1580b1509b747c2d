//! Random blocks, whose rows are delivered in random order. The simulator checks that such races are serializable. This checks that
//! they end without a timeout, and the same after any restart. `LIANA_RACES` sets how many there are.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;

fn random_write(rng: &mut StdRng, ids: &[Id], is_isolated: bool) -> Operation {
    let [id1, id2] = [(); 2].map(|()| *ids.choose(rng).unwrap());
    match rng.random_range(0..if is_isolated { 8 } else { 5 }) {
        0 => put(id1, "data"),
        1 => object(id1, ObjectEdit::Delete),
        2 | 3 => follow(id1, id2),
        4 => link(id1, id2, LinkEdit::Delete),
        5 => exists(id1),
        6 => link(id1, id2, LinkEdit::Check { exists: rng.random() }),
        _ => follow_up_to(rng.random_range(1..4), id1, id2),
    }
}

fn race(seed: u64, has_timeouts: bool) {
    let (rng, mut net) = (&mut StdRng::seed_from_u64(seed), Network::new());
    let ids = Vec::from_iter(SHARDS.iter().flat_map(|&shard| net.ids_on(shard).take(2)));
    // The first and the last have the counters, which a purge would reset.
    let (mut sent, mut counted, mut line) = (Vec::new(), Vec::new(), Vec::new());
    for _ in 0..120 {
        let [from, to] = [(); 2].map(|()| *SHARDS.choose(rng).unwrap());
        let (action, length) = (rng.random_range(0..24), rng.random_range(1..4));
        let writes = Vec::from_iter((0..length).map(|_| random_write(rng, &ids, action < 4)));
        match action {
            0 | 1 => sent.push(net.send(isolated(writes))),
            2 | 3 => {
                counted.push(net.send(isolated(writes.into_iter().chain([ids[0], ids[5]].map(increment)))))
            }
            4 => sent.push(net.send(Operation::Block(block_of(writes)))),
            5 => sent.push(net.send(writes[0].clone())),
            6 if rng.random() => sent.push(net.send(purge(*ids[1..5].choose(rng).unwrap()))),
            7 if has_timeouts => net.pass(from, rng.random_range(0..PATIENCE)),
            10 | 11 => {
                let check =
                    link(ids[1], ids[rng.random_range(2..6)], LinkEdit::Check { exists: rng.random() });
                let block = block_of(writes.into_iter().chain([check, increment(ids[0]), increment(ids[5])]));
                line.push(net.send_in_line(0, Operation::Block(block)));
                counted.extend(line.last().cloned());
            }
            8 | 9 => _ = net.trim(from, to),
            _ => _ = net.deliver_some(from, to, length),
        }
    }
    net.settle();
    // A piece that comes after its attempt has been forgotten is released only by a timeout.
    for _ in 0..if has_timeouts { 4 } else { 0 } {
        SHARDS.into_iter().for_each(|shard| net.pass(shard, PATIENCE));
        net.settle();
    }
    assert!(sent.iter().chain(&counted).all(|sent: &Sent| !net.waits(sent)), "seed {seed} is stuck");
    net.assert_nothing_is_held();
    // The opener of a committed block stops waiting for its receipts after ten seconds.
    let unanswered = counted.iter().filter(|sent| net.outcome(sent) == Outcome::Unknown).count();
    assert!(has_timeouts || unanswered == 0, "seed {seed}");
    let made = counted.iter().filter(|sent| matches!(net.outcome(sent), Outcome::BlockDone(_)));
    let counts = Vec::from_iter(
        made.map(|sent| Vec::from_iter(net.replies(sent).into_iter().rev().take(2).map(|(count, _)| count))),
    );
    assert!(
        counts.iter().all(|counts| counts[0] == counts[1]),
        "seed {seed} has ordered two blocks both ways"
    );
    let made_in_line = line.iter().filter(|sent| matches!(net.outcome(sent), Outcome::BlockDone(_)));
    assert!(
        made_in_line.map(|sent| net.replies(sent).pop()).is_sorted(),
        "seed {seed} has changed a line's order"
    );
    for id in [ids[0], ids[5]] {
        assert_eq!(
            net.links(id, TALLY.id).first().map_or(0, |&(_, count)| count),
            (counts.len() + unanswered) as u64,
            "seed {seed}"
        );
    }
    let sides = |kind| {
        Vec::from_iter(
            ids.iter()
                .flat_map(|&id| net.links(id, kind).into_iter().map(move |(id2, time)| (id, id2, time))),
        )
    };
    let (forward, backward) = (sides(FOLLOWS.id), sides(FOLLOWED_BY));
    let has_inverse = |&(id1, id2, time): &(Id, Id, u64)| backward.contains(&(id2, id1, time));
    assert!(
        forward.len() == backward.len() && forward.iter().all(has_inverse),
        "seed {seed} has left a link's sides at odds"
    );
}

pub fn seeds() -> u64 {
    std::env::var("LIANA_RACES").map_or(100, |count| count.parse().unwrap())
}

#[test]
fn races_end_without_any_timeout() {
    (0..seeds()).for_each(|seed| race(seed, false));
}

#[test]
fn races_end_whichever_timers_fire() {
    (0..seeds()).for_each(|seed| race(seed, true));
}
