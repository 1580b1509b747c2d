//! Parses mutated plans, and carries out those that parse, with answers that may be errors or be malformed. Each must end within
//! its limits, and have one well-formed reply.

use liana_model::catalog::Catalog;
use liana_model::cluster::{ClusterSpec, Survive, Topology};
use liana_model::token_keys::{TokenKey, TokenKeys};
use liana_plan::{MAX_ITEMS, MAX_ROUNDS, Plan, Run};
use liana_protocol::resp::{Protocol, ReadParser, Reply};
use rand::Rng;
use rand::rngs::SmallRng;

use super::clients::after_reply;
use crate::commands::{command, mutate_command};
use crate::mutation::{number, pick};
use crate::runner::Round;

/// Each is one whole reply, as a proxy's link would pass it on.
const ODD_ANSWERS: &[&[u8]] = &[
    b"-UNAVAILABLE away\r\n",
    b"_\r\n",
    b"*0\r\n",
    b"*2\r\n:1\r\n:1\r\n",
    b"*3\r\n:1\r\n:1\r\n*1\r\n:1\r\n",
    b"*3\r\n:-1\r\n:1\r\n*1\r\n*3\r\n:-1\r\n:1\r\n$0\r\n\r\n",
];

pub fn run_round(random: &mut SmallRng, round: &mut Round) {
    let topology = Topology::new(ClusterSpec::uniform(1, 1, 1, Survive::Nothing)).unwrap();
    let (mut catalog, keys) = (Catalog::default(), TokenKeys::from_iter([TokenKey::FOR_TESTS]));
    for name in ["a", "b", "f", "l", "m"] {
        catalog.define(name, None, None).unwrap();
    }
    // A host keeps its run for the next plan.
    let mut run = Run::default();
    while !round.is_over() {
        let mut words = command(random, &["steps read"], &topology);
        (0..pick(random, &[0, 0, 1, 1, 3])).for_each(|_| mutate_command(random, &mut words, &topology));
        let words = Vec::from_iter(words.iter().map(Vec::as_slice));
        round.input(|| {
            let parsed = Plan::parse(&words, &mut ReadParser::new(&catalog, &topology, &keys));
            parsed.map(|plan| carry_out(&plan, &mut run, random)).is_ok()
        });
    }
}

fn carry_out(plan: &Plan, run: &mut Run, random: &mut SmallRng) {
    let (mut rounds, mut items) = (0, 0);
    run.start(plan);
    loop {
        (0..run.reads().len()).for_each(|index| run.answer_from_reply(plan, index, &answer(random)));
        (rounds, items) = (rounds + 1, items + run.reads().len());
        if !run.next_round(plan) {
            break;
        }
    }
    assert!(rounds <= MAX_ROUNDS && items <= MAX_ITEMS, "{rounds} rounds read {items} items");
    let mut reply = Vec::new();
    run.write_reply(plan, &mut reply, Protocol::Resp3);
    // That element is the host's to write.
    if plan.options.shows_watermarks {
        Reply::new(&mut reply, Protocol::Resp3).array(0);
    }
    assert_eq!(after_reply(&reply, &mut 0), Some(&[][..]), "a malformed reply: {}", reply.escape_ascii());
}

/// The links may be in any order, repeat, or be more than were asked for.
fn answer(random: &mut SmallRng) -> Vec<u8> {
    if random.random_ratio(1, 30) {
        return pick(random, ODD_ANSWERS).to_vec();
    }
    let (mut bytes, length) =
        (Vec::new(), if random.random_ratio(1, 500) { 1100 } else { random.random_range(0..4) });
    let mut reply = Reply::new(&mut bytes, Protocol::Resp3);
    reply.array(3).integer(1).integer(length as u64).array(length);
    for _ in 0..length {
        reply.array(3).integer(number(random) >> 1).integer(number(random) >> 1).bulk(b"");
    }
    bytes
}
