//! Sends a leader writes in a follower's name, which have valid shapes and any values.
//!
//! A thief with a follower's key may write to the graph. But whatever it has written, the link types must be unchanged
//! afterwards, and every shard must still take writes, and give its whole feed and a scan.

use liana_model::block::{Block, BlockWrite};
use liana_model::catalog::LinkType;
use liana_model::cluster::Survive;
use liana_model::command::{Command, LinkEdit, ObjectEdit, Operation, Write};
use liana_model::purge::PurgeTarget;
use liana_protocol::peer::{Message, Proposal};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::harness::Harness;
use crate::mutation::{number, pick};
use crate::runner::Round;

pub fn run_round(random: &mut SmallRng, round: &mut Round) {
    let mut harness = Harness::new(Survive::Nothing, false);
    let types = call(&mut harness, "LINK.TYPES");
    let origin = harness.nodes() - 1;
    while !round.is_over() {
        let operation = operation(random);
        let shard = harness.topology.shards_for(&operation).map_or(random.random_range(0..4), |it| it.0);
        let command = Command::Write(Write { operation, once: None, expires: u64::MAX });
        let proposal = Proposal { shard, origin, request: 0, term: None, command };
        round.input(|| {
            let is_accepted = harness.inject(origin, 0, Message::Propose(proposal));
            harness.run_until_idle();
            is_accepted
        });
    }
    (0..30).for_each(|_| harness.tick());
    call(&mut harness, "LINK.DEFINE a");
    assert_eq!(call(&mut harness, "LINK.TYPES"), types);
    for shard in 0..harness.topology.catalog_shard() {
        call(&mut harness, &format!("XRANGE changes:{shard} - +"));
        call(&mut harness, &format!("XINFO STREAM changes:{shard}"));
        let opened = call(&mut harness, &format!("SHARD.READVIEW {shard}"));
        let read_view = &opened.lines().nth(1).unwrap()[1..];
        call(&mut harness, &format!("SHARD.SCAN {shard} {read_view} 0"));
    }
    (1..=4).for_each(|id| _ = call(&mut harness, &format!("OBJ.PUT {id} t x")));
}

/// Runs a command that must succeed, and returns its reply.
fn call(harness: &mut Harness, command: &str) -> String {
    harness.send(format!("{command}\n").as_bytes());
    while harness.replies.is_empty() {
        harness.tick();
    }
    let reply = String::from_utf8_lossy(&std::mem::take(&mut harness.replies)).into_owned();
    assert!(!reply.starts_with('-'), "{command}: {reply}");
    reply
}

fn operation(random: &mut SmallRng) -> Operation {
    match random.random_range(0..8) {
        0 => Operation::Block(Block((0..random.random_range(0..4)).map(|_| write(random)).collect())),
        1 => Operation::Purge(PurgeTarget { id: number(random), kind: maybe(random, type_id) }),
        _ => write(random).to_operation(),
    }
}

fn write(random: &mut SmallRng) -> BlockWrite {
    let shard = number(random) as u16;
    let kind = pick(random, &["t", "t", "t", "", "T\r\n", &"t".repeat(300)]).to_owned();
    let data = pick(random, &["", "{}", "{", "\x02\x01a"]).into();
    match random.random_range(0..8) {
        0 => BlockWrite::Add { shard, kind, data },
        1 => BlockWrite::NewId { shard },
        2 | 3 => {
            let edit = match random.random_range(0..4) {
                0 => ObjectEdit::Put { kind, data, keep_type: random.random() },
                1 => ObjectEdit::Update(data),
                2 => ObjectEdit::Merge(data),
                _ => ObjectEdit::Delete,
            };
            BlockWrite::Object { id: number(random), if_version: maybe(random, number), edit }
        }
        _ => {
            let edit = match random.random_range(0..6) {
                0 => LinkEdit::Delete,
                1 => LinkEdit::Retype(link_type(random)),
                2 => LinkEdit::AddIf { time: maybe(random, number), data, expected: [0, number(random)] },
                _ => LinkEdit::Add { time: maybe(random, number), data },
            };
            BlockWrite::Link { id1: number(random), kind: link_type(random), id2: number(random), edit }
        }
    }
}

fn link_type(random: &mut SmallRng) -> LinkType {
    LinkType { id: type_id(random), inverse: maybe(random, type_id) }
}

fn type_id(random: &mut SmallRng) -> u16 {
    number(random) as u16
}

fn maybe<T>(random: &mut SmallRng, draw: fn(&mut SmallRng) -> T) -> Option<T> {
    random.random::<bool>().then(|| draw(random))
}
