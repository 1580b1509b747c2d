//! Injects mutated peer messages into a working cluster of three leaders and a follower.
//!
//! Most are real messages of the same cluster with a few numbers changed, so that they carry terms, indexes
//! and versions which the receiver finds plausible. A node that believes a forged message may give wrong
//! answers afterwards, and certificates are the defence against that. But the node must not panic or hang.

use std::collections::BTreeMap;

use liana_model::NodeId;
use liana_model::cluster::Survive;
use liana_model::command::{Command, Operation, Outcome, Write};
use liana_protocol::peer::{self, Hello, Message, Proposal};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use crate::commands::{GRAPH_COMMANDS, OTHER_COMMANDS, block, command, frame};
use crate::harness::Harness;
use crate::mutation::{mutate_bytes, number, pick};
use crate::runner::Round;

/// A message's sender, its receiver and its encoded body.
type Sample = (NodeId, NodeId, Vec<u8>);

/// The latest few messages of each kind, so that a rare kind is mutated as often as a common one.
#[derive(Default)]
struct Samples(BTreeMap<Vec<u8>, Vec<Sample>>);

pub fn run_round(random: &mut SmallRng, round: &mut Round) {
    let mut harness = Harness::new(Survive::Node, true);
    let mut samples = Samples::default();
    (0..40).for_each(|_| do_normal_work(random, &mut harness));
    harness.wipe(random.random_range(0..3));
    (0..random.random_range(0..12)).for_each(|_| harness.tick());
    check_mutated_handshake(random, &harness);
    while !round.is_over() {
        samples.collect_from(&mut harness);
        let (mut from, mut to, mut body) = samples.draw(random);
        if random.random_ratio(1, 4) {
            to = random.random_range(0..harness.nodes());
            from = (to + random.random_range(1..harness.nodes())) % harness.nodes();
        }
        match random.random_range(0..10) {
            0 => body = random_message(random),
            1 => mutate_bytes(random, &mut body),
            _ => {}
        }
        (0..random.random_range(0..3)).for_each(|_| change_a_number(random, &mut body));
        let length = if random.random_ratio(1, 100) { number(random) as u32 } else { body.len() as u32 };
        let bytes = [&length.to_le_bytes()[..], &body].concat();
        round.input(|| {
            let Ok(Some(message)) = peer::decode(&mut &bytes[..]) else { return false };
            harness.inject(from, to, message);
            // Half the time the nodes do not run yet, so that several forged messages arrive in one
            // iteration.
            if random.random() {
                do_normal_work(random, &mut harness);
            }
            true
        });
    }
    (0..30).for_each(|_| harness.tick());
}

fn do_normal_work(random: &mut SmallRng, harness: &mut Harness) {
    let templates = pick(random, &[GRAPH_COMMANDS, GRAPH_COMMANDS, GRAPH_COMMANDS, OTHER_COMMANDS]);
    match random.random_range(0..5) {
        0 => harness.tick(),
        4 => harness.send(&block(random, &harness.topology).iter().flat_map(frame).collect::<Vec<_>>()),
        1 => harness.run_until_idle(),
        _ => harness.send(&frame(&command(random, templates, &harness.topology))),
    }
    harness.replies.clear();
}

/// No mutated handshake may make a node believe that it is talking to itself.
fn check_mutated_handshake(random: &mut SmallRng, harness: &Harness) {
    let mut line = Hello::new(&harness.topology, 0).line(&harness.topology, 1).into_bytes();
    mutate_bytes(random, &mut line);
    assert_ne!(Hello::new(&harness.topology, 1).check(&harness.topology, &line).map(|(peer, _)| peer), Ok(1));
}

impl Samples {
    fn collect_from(&mut self, harness: &mut Harness) {
        for (from, to, message) in harness.captured.replace(Vec::new()).into_iter().flatten() {
            let body = postcard::to_stdvec(&message).unwrap();
            // A kind is the enum tag of the message, and the tags of the variants within it. The shard's byte
            // is skipped.
            let kind = match message {
                Message::Group { message: peer::raft::GroupMessage::Raft(_), .. } => {
                    vec![body[0], 0, body[3]]
                }
                Message::Group { .. } | Message::Stream { .. } => vec![body[0], body[2]],
                Message::Propose(Proposal {
                    command: Command::OutboxWrites { .. } | Command::Delivery { .. },
                    ..
                }) => vec![body[0], 0],
                Message::Propose(Proposal { command, .. })
                    if matches!(command.as_write(), Some(Write { operation: Operation::Block(_), .. })) =>
                {
                    vec![body[0], 1]
                }
                Message::Outcome { outcome: Outcome::BlockDone(_) | Outcome::PartApplied { .. }, .. } => {
                    vec![body[0], 0]
                }
                _ => vec![body[0]],
            };
            let samples = self.0.entry(kind).or_default();
            samples.insert(0, (from, to, body));
            samples.truncate(4);
        }
    }

    fn draw(&self, random: &mut SmallRng) -> Sample {
        let samples = self.0.values().choose(random).unwrap();
        pick(random, samples)
    }
}

/// Every tag, length and number in a message is a varint, so random varints soon decode as a message.
pub fn random_message(random: &mut SmallRng) -> Vec<u8> {
    loop {
        // Any tag of one byte is tried, so that a new kind of message is too.
        let mut body = vec![random.random_range(0..0x80)];
        (0..40).for_each(|_| body.extend(varint(number(random))));
        if let Ok((_, rest)) = postcard::take_from_bytes::<Message>(&body) {
            return body[..body.len() - rest.len()].to_vec();
        }
    }
}

/// Replaces one varint with a nearby number, or with a random one.
fn change_a_number(random: &mut SmallRng, body: &mut Vec<u8>) {
    let reach = body.len().min(pick(random, &[16, 64, 1024]));
    let Some(at) = (0..reach).filter(|&at| at == 0 || body[at - 1] < 0x80).choose(random) else { return };
    let Ok((old, rest)) = postcard::take_from_bytes::<u64>(&body[at..]) else { return };
    let new =
        if random.random() { number(random) } else { old.wrapping_add_signed(random.random_range(-3..4)) };
    body.splice(at..body.len() - rest.len(), varint(new));
}

fn varint(number: u64) -> Vec<u8> {
    postcard::to_stdvec(&number).unwrap()
}
