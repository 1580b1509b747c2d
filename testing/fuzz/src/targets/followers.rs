//! Sends a leader messages in a follower's name, which have valid shapes and any values.
//!
//! A thief with a follower's key may write to the graph. But whatever it has written, the link types must be unchanged
//! afterwards, and every shard must still take writes, and give its whole feed and a scan.
//!
//! In some rounds the thief also reports positions, which may stop a shard. A recovery must then undo that, and lose nothing.

use std::ops::Range;

use liana_model::block::{Block, BlockWrite};
use liana_model::catalog::LinkType;
use liana_model::cluster::{ClusterSpec, ConfigChanges, Survive, Topology};
use liana_model::command::{Command, Digest, Fence, LinkEdit, ObjectEdit, Operation, Write};
use liana_model::once::{Once, Placement, strong_digest};
use liana_model::pipeline::{Handling, Pipelining, Run};
use liana_model::purge::PurgeTarget;
use liana_model::recovery::CopyReport;
use liana_model::subscriptions::Subscriptions;
use liana_model::{Id, NodeId, ShardId};
use liana_protocol::peer::{Message, Proposal};
use rand::Rng;
use rand::rngs::SmallRng;

use super::peers::random_message;
use crate::harness::Harness;
use crate::mutation::{number, pick};
use crate::runner::Round;

/// Objects that the thief is most unlikely to name.
const UNTOUCHED: Range<Id> = 770_001..770_005;

pub fn run_round(random: &mut SmallRng, round: &mut Round) {
    let reports_positions = random.random_ratio(1, 3);
    let mut harness = Harness::new(Survive::Nothing, false);
    if reports_positions {
        harness.adopt(with_eras(&harness.topology));
    }
    let read_untouched = format!("READ{}", UNTOUCHED.map(|id| format!(" OBJ {id}")).collect::<String>());
    UNTOUCHED.for_each(|id| _ = call(&mut harness, &format!("OBJ.PUT {id} t x")));
    let untouched = call(&mut harness, &read_untouched);
    let types = call(&mut harness, "LINK.TYPES");
    let origin = harness.nodes() - 1;
    (0..2).for_each(|shard| _ = call(&mut harness, &format!("SHARD.FENCE {shard} 1 1")));
    let mut last = write_with_key(random, None);
    while !round.is_over() {
        let message = if reports_positions && random.random_ratio(1, 30) {
            position_report(random, &harness.copies())
        } else if random.random_ratio(1, 4) {
            other_message(random, reports_positions)
        } else {
            // A retry meets what its first attempt has left, perhaps by another path.
            let write =
                if random.random_ratio(1, 4) { last.clone() } else { write_with_key(random, Some(&last)) };
            let message = proposal(random, write.clone(), origin, &harness);
            if !matches!(write.operation, Operation::Place(_)) {
                last = write;
            }
            message
        };
        round.input(|| {
            let is_accepted = harness.inject(origin, 0, message);
            harness.run_until_idle();
            is_accepted
        });
    }
    // The follower has been sent the answers to the thief's requests.
    harness.restart_follower();
    (0..30).for_each(|_| harness.tick());
    if reports_positions {
        harness.recover();
        (0..30).for_each(|_| harness.tick());
    }
    assert_eq!(call(&mut harness, &read_untouched), untouched);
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

/// A config in which every shard's voters have changed, so that a position with a very high version lies on a fork.
fn with_eras(first: &Topology) -> Topology {
    let mut changes = ConfigChanges { epoch: 1, ..first.changes().clone() };
    let (era, version) = (1_u64, 1_u64 << 55);
    let encoded = postcard::to_stdvec(&vec![(era, version)]).unwrap();
    for placement in &mut changes.shards {
        placement.voter_changes = postcard::from_bytes(&encoded).unwrap();
    }
    Topology::new(ClusterSpec { changes: Some(changes), ..first.spec().clone() }).unwrap()
}

/// Any message but a write, which could be an admin's here.
fn other_message(random: &mut SmallRng, reports_positions: bool) -> Message {
    loop {
        match postcard::from_bytes(&random_message(random)).unwrap() {
            Message::Propose(_) | Message::ProposeAsAdmin(_) | Message::ProposeIfHomed(..) => {}
            Message::FurthestSeen { .. }
            | Message::SeenInEarlierEra { .. }
            | Message::Subscribe { .. }
            | Message::Hedge(_)
            | Message::ClosedQuery { .. }
                if !reports_positions => {}
            Message::FollowerAnswer(mut answer) if !reports_positions => {
                answer.positions.clear();
                return Message::FollowerAnswer(answer);
            }
            message => return message,
        }
    }
}

/// Reports a shard's true position with a few numbers changed, since a leader ignores most that are wholly random.
fn position_report(random: &mut SmallRng, copies: &[CopyReport]) -> Message {
    let CopyReport { shard, mut position, .. } = pick(random, copies);
    let entry = &mut position.entry;
    for field in [&mut position.history.0, &mut position.version, &mut entry.term, &mut entry.index] {
        if random.random_ratio(1, 3) {
            *field = pick(random, &[0, *field]).wrapping_add(number(random));
        }
    }
    match random.random_range(0..4) {
        0 => Message::FurthestSeen { shard, position },
        1 => Message::LastReported { shard, reported: position },
        2 => Message::SeenInEarlierEra { shard, position, age: number(random) },
        _ => {
            let (stream, at_least) = (number(random), number(random));
            Message::Subscribe {
                shard,
                stream,
                from: position,
                at_least,
                subscriptions: Subscriptions::new(1),
            }
        }
    }
}

fn proposal(random: &mut SmallRng, write: Write, origin: NodeId, harness: &Harness) -> Message {
    let own = harness.topology.shards_for(&write.operation).map_or(shard(random), |it| it.0);
    let run = Run { id: number(random), is_first: random.random() };
    let (shard, handling) = match random.random_range(0..8) {
        0 => (shard(random), Some(Handling::Delegated)),
        1 => (shard(random), Some(Handling::Relayed { to: shard(random), expires: expiry(random) })),
        2 => (own ^ 1, Some(Handling::Relayed { to: own, expires: expiry(random) })),
        3 => (shard(random), None),
        4 | 5 => (own, Some(Handling::Own)),
        _ => (own, None),
    };
    let command = match handling {
        _ if random.random_ratio(1, 8) => {
            Command::Hurried(write, handling.map(|handling| Pipelining { run, handling }), number(random))
        }
        Some(handling) => Command::Pipelined(write, Pipelining { run, handling }),
        None => Command::Write(write),
    };
    Message::Propose(Proposal { shard, origin, request: 0, term: None, command })
}

fn write_with_key(random: &mut SmallRng, last: Option<&Write>) -> Write {
    let operation = match random.random_range(0..10) {
        0 | 1 => Operation::Block(Block((0..random.random_range(0..4)).map(|_| write(random)).collect())),
        2 => Operation::Purge(PurgeTarget { id: number(random), kind: maybe(random, type_id) }),
        3 => {
            let fence = Fence { name: number(random), number: number(random) };
            Operation::Fenced { fence, write: write(random).into() }
        }
        4 => {
            // A placement can be filed under the key of any write, or of a run.
            let of_last = last.and_then(|last| Some(strong_digest(last.once?, &last.operation)));
            Operation::Place(Placement {
                key_shard: shard(random),
                key: of_last.filter(|_| random.random_ratio(3, 4)).unwrap_or(digest(random)),
                shards: (0..random.random_range(0..3)).map(|_| shard(random)).collect(),
                delegate: maybe(random, shard),
            })
        }
        _ => write(random).to_operation(),
    };
    let once = Once { digest: digest(random), key_hash: random.random_ratio(9, 10).then(Default::default) };
    Write { operation, once: random.random_ratio(3, 4).then_some(once), expires: expiry(random) }
}

fn digest(random: &mut SmallRng) -> Digest {
    Run { id: number(random), is_first: false }.digest()
}

fn expiry(random: &mut SmallRng) -> u64 {
    if random.random_ratio(1, 8) { number(random) } else { u64::MAX }
}

fn shard(random: &mut SmallRng) -> ShardId {
    if random.random() { random.random_range(0..2) } else { number(random) as ShardId }
}

fn write(random: &mut SmallRng) -> BlockWrite {
    let shard = shard(random);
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
            let edit = match random.random_range(0..9) {
                0 => LinkEdit::Delete,
                1 => LinkEdit::Retype(link_type(random)),
                2 => LinkEdit::AddIf { time: maybe(random, number), data, expected: [0, number(random)] },
                3 => LinkEdit::AddWith {
                    time: maybe(random, number),
                    data,
                    if_absent: random.random(),
                    keep: maybe(random, number),
                },
                4 => LinkEdit::Increment(number(random) as i64),
                5 => LinkEdit::Check { exists: random.random() },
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
