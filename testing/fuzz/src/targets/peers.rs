//! Messages between nodes, handed to three leaders and a follower that are at work.
//!
//! Most are real messages of the same cluster with a few numbers changed, so that they carry terms,
//! indexes and versions that the receiver nearly believes. A node that believes a lie may give wrong
//! answers afterwards; that is what certificates are for. But it must not fall over.

use std::collections::BTreeMap;

use liana_model::NodeId;
use liana_model::cluster::Survive;
use liana_protocol::peer::{self, ConnectionEvent, Hello, Message};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use crate::bytes::{damage, number, pick};
use crate::commands::{DATA, OTHERS, command, frame};
use crate::rig::Rig;
use crate::watch::Round;

/// Sender, receiver and body.
type Sample = (NodeId, NodeId, Vec<u8>);

/// The latest few messages of each kind, so that a rare kind is spoiled as often as a common one.
#[derive(Default)]
struct Samples(BTreeMap<Vec<u8>, Vec<Sample>>);

pub fn play(random: &mut SmallRng, round: &mut Round) {
    let (mut rig, mut samples) = (Rig::new(Survive::Node, true), Samples::default());
    (0..40).for_each(|_| work(random, &mut rig));
    rig.wipe(random.random_range(0..3));
    (0..random.random_range(0..12)).for_each(|_| rig.tick());
    greet(random, &rig);
    while !round.is_over() {
        samples.gather(&mut rig);
        let (mut from, mut to, mut body) = samples.draw(random);
        if random.random_ratio(1, 4) {
            to = random.random_range(0..rig.nodes());
            from = (to + random.random_range(1..rig.nodes())) % rig.nodes();
        }
        match random.random_range(0..10) {
            0 => body = invent(random),
            1 => damage(random, &mut body),
            _ => {}
        }
        (0..random.random_range(0..3)).for_each(|_| change_a_number(random, &mut body));
        let length = if random.random_ratio(1, 100) { number(random) as u32 } else { body.len() as u32 };
        let bytes = [&length.to_le_bytes()[..], &body].concat();
        round.input(|| {
            let Ok(Some(message)) = peer::decode(&mut &bytes[..]) else { return false };
            rig.deliver(from, to, ConnectionEvent::Message(message));
            // Several messages may meet in one turn.
            if random.random() {
                work(random, &mut rig);
            }
            true
        });
    }
    (0..30).for_each(|_| rig.tick());
}

fn work(random: &mut SmallRng, rig: &mut Rig) {
    let forms = pick(random, &[DATA, DATA, DATA, OTHERS]);
    match random.random_range(0..4) {
        0 => rig.tick(),
        1 => rig.settle(),
        _ => rig.send(&frame(&command(random, forms, &rig.topology))),
    }
    rig.replies.clear();
}

fn greet(random: &mut SmallRng, rig: &Rig) {
    let mut line = Hello::new(&rig.topology, 0).line(&rig.topology, 1).into_bytes();
    damage(random, &mut line);
    assert_ne!(Hello::new(&rig.topology, 1).check(&rig.topology, &line), Ok(1));
}

impl Samples {
    fn gather(&mut self, rig: &mut Rig) {
        for (from, to, message) in rig.tap.replace(Vec::new()).into_iter().flatten() {
            let body = postcard::to_stdvec(&message).unwrap();
            // The tags of the message, and of the variants within it. The shard comes between.
            let kind = match message {
                Message::Group { message: peer::raft::GroupMessage::Raft(_), .. } => {
                    vec![body[0], 0, body[3]]
                }
                Message::Group { .. } | Message::Stream { .. } => vec![body[0], body[2]],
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

/// Every tag, length and number in a message is a varint, so random varints soon make a message.
fn invent(random: &mut SmallRng) -> Vec<u8> {
    loop {
        let mut body = vec![random.random_range(0..24)];
        (0..40).for_each(|_| body.extend(varint(number(random))));
        if let Ok((_, rest)) = postcard::take_from_bytes::<Message>(&body) {
            return body[..body.len() - rest.len()].to_vec();
        }
    }
}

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
