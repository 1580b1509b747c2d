//! A peer closes the connection on a message that is too large, so each limit of a command must lie within the peer's.
//! The messages that are not here have a fixed size.

use bytes::Bytes;
use liana_model::block::{self, Block, BlockWrite};
use liana_model::catalog::LinkType;
use liana_model::change::{Change, Effect};
use liana_model::command::{Command, LinkEdit, ObjectEdit, Operation, Replacement, Write};
use liana_model::history::ShardPosition;
use liana_model::list::LinkPosition;
use liana_model::query::{MAX_ANSWER, MAX_LIMIT, Query};
use liana_model::slot::SLOTS;
use liana_model::subscriptions::Subscriptions;
use liana_model::{Key, MAX_NUMBER, ShardId, object};
use liana_protocol::peer::{self, Health, Hedge, Message, Proposal, StreamEvent};
use liana_protocol::resp::MAX_ITEMS;

use crate::{SizeLimits, UnsubscribePolicy};

const LIST: Key = Key::list(MAX_NUMBER, u16::MAX);
const POSITION: LinkPosition = LinkPosition { time: MAX_NUMBER, id2: MAX_NUMBER };

type Decode = fn(&mut &[u8]) -> Result<Option<Message>, peer::Malformed>;

fn is_accepted(message: Message, decode: Decode) -> bool {
    let mut bytes = Vec::new();
    peer::encode(&message, &mut bytes);
    decode(&mut &bytes[..]).is_ok_and(|decoded| decoded == Some(message))
}

fn data(bytes: usize) -> Bytes {
    vec![0; bytes].into()
}

#[test]
fn a_leader_accepts_the_largest_queries_of_a_read_and_of_a_plan() {
    let lookup = Query::by_ids((0..liana_plan::MAX_IDS as u64).map(|id| MAX_NUMBER - id));
    let page = Query::After { position: POSITION, low: MAX_NUMBER, limit: 2 * MAX_LIMIT };
    for queries in [vec![lookup; liana_plan::MAX_STEPS], vec![page; MAX_ITEMS]] {
        let (request, key) = (u64::MAX, LIST);
        let hedge = Hedge { request, key, queries: queries.clone(), from: ShardPosition::default() };
        let messages = [
            Message::Query { request, key, queries, max_bytes: u32::MAX },
            Message::ClosedQuery { hedge: hedge.clone().into(), load: Some(u64::MAX) },
            Message::Hedge(hedge),
        ];
        assert_eq!(messages.map(|message| is_accepted(message, peer::decode_from_follower)), [true; 3]);
    }
}

#[test]
fn a_leader_accepts_the_largest_write_of_each_kind() {
    let share = data(block::MAX_BYTES / block::MAX_WRITES);
    let kind = LinkType { id: u16::MAX, inverse: Some(u16::MAX) };
    let (time, keep) = (Some(MAX_NUMBER), Some(MAX_NUMBER));
    let edit = LinkEdit::AddWith { time, data: share.clone(), if_absent: true, keep };
    let link = BlockWrite::Link { id1: MAX_NUMBER, kind, id2: MAX_NUMBER, edit };
    let put = |data| ObjectEdit::PutWithTtl { kind: "t".repeat(64), data, keep_type: true, ttl: MAX_NUMBER };
    let (id, if_version) = (MAX_NUMBER, Some(MAX_NUMBER));
    let object = BlockWrite::Object { id, if_version, edit: put(share.clone()) };
    let links = vec![(POSITION, share); Replacement::MAX_LINKS];
    let operations = [
        Operation::Isolated(Block(vec![link; block::MAX_WRITES])),
        Operation::Isolated(Block(vec![object; block::MAX_WRITES])),
        Operation::Object { id, if_version, edit: put(data(object::MAX_DATA)) },
        Operation::Replace(Replacement { id1: MAX_NUMBER, kind: u16::MAX, links }),
        Operation::Reconfigure { config: data(SizeLimits::default().request) },
    ];
    for (number, operation) in operations.into_iter().enumerate() {
        let command = Command::Write(Write { operation, once: None, expires: u64::MAX });
        let (shard, origin) = (ShardId::MAX, liana_model::NodeId::MAX);
        let proposal = Proposal { shard, origin, request: u64::MAX, term: Some(u64::MAX), command };
        assert!(is_accepted(Message::Propose(proposal), peer::decode_from_follower), "write {number}");
    }
}

#[test]
fn a_leader_accepts_a_subscription_to_the_most_single_items_in_every_slot() {
    let per_slot = UnsubscribePolicy::default().items_per_slot;
    let mut subscriptions = Subscriptions::new(per_slot);
    let mut counts = vec![0; SLOTS];
    for id in (0..1_000_000).map(|below| MAX_NUMBER - below) {
        let count = &mut counts[usize::from(liana_model::slot::slot_of(id))];
        if *count < per_slot {
            *count += 1;
            subscriptions.insert(Key { id, ..LIST });
        }
    }
    assert!(counts.iter().all(|&count| count == per_slot));
    let from = ShardPosition::default();
    let subscribe =
        Message::Subscribe { shard: 0, stream: u64::MAX, from, at_least: u64::MAX, subscriptions };
    assert!(is_accepted(subscribe, peer::decode_from_follower));
}

/// An answer ends with the link that passes its limit, and has a header for each query.
#[test]
fn a_follower_accepts_the_largest_answer_and_the_largest_replay() {
    let mut states = vec![data(64); MAX_ITEMS];
    states.push(data(MAX_ANSWER + object::MAX_DATA));
    let change = Change { key: LIST, version: u64::MAX, effect: Effect::State(data(object::MAX_DATA)) };
    let (watermark, applied, missed) = (Default::default(), Default::default(), Some(vec![change; 96]));
    for event in [
        StreamEvent::Answer { request: u64::MAX, states, is_truncated: true },
        StreamEvent::Opened { stream: u64::MAX, watermark, applied, missed, health: Health::Current },
    ] {
        assert!(is_accepted(Message::Stream { shard: 0, event }, peer::decode));
    }
}
