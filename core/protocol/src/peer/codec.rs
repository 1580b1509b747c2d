//! A message's encoding: its length in four little-endian bytes, and then the message in `postcard` format.

use liana_model::format::Format;
use liana_model::query::{MAX_IDS_ASKED, Query};
use liana_model::{Key, ShardId};
use postcard::de_flavors::{Flavor, Slice};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

use super::message::Message;
use crate::resp::MAX_ITEMS;

/// Leaves room for the largest answer to a query.
const MAX_MESSAGE: usize = 2 * liana_model::query::MAX_ANSWER;
/// Leaves room for the largest command of a client.
const MAX_FROM_FOLLOWER: usize = 17 << 20;
/// The limit on [structure](LimitedStructure) in a follower's message. The largest block has about 50 KB.
const MAX_STRUCTURE: usize = 128 << 10;
/// A `Subscribe` may list eight items in each of 16,384 slots.
const MAX_SUBSCRIBE_STRUCTURE: usize = 2 << 20;
/// An id takes nine bytes at most, and any other query 35.
const MAX_QUERY_STRUCTURE: usize = 9 * MAX_IDS_ASKED + 35 * MAX_QUERIES + MAX_QUERY_HEADER;
/// A `READ` may ask one list this often. A plan asks it once in each step at most.
const MAX_QUERIES: usize = MAX_ITEMS;
/// All of a message but its queries takes less than this.
const MAX_QUERY_HEADER: usize = 128;
const SUBSCRIBE_TAG: u8 = 3;
const QUERY_TAG: u8 = 7;
const HEDGE_TAG: u8 = 21;
const CLOSED_QUERY_TAG: u8 = 59;
const STREAM_TAG: u8 = 8;
const FILL_TAG: u8 = 3;
/// The tags and numbers before a fill's state take less than this.
const MAX_FILL_HEADER: usize = 48;
const LENGTH_BYTES: usize = size_of::<u32>();

/// The bytes are not a message, so the connection must be closed.
#[derive(Debug, thiserror::Error)]
#[error("a peer sent a malformed message")]
pub struct Malformed;

/// Appends the message to `out`.
pub fn encode(message: &Message, out: &mut Vec<u8>) {
    let start = out.len();
    out.extend_from_slice(&[0; LENGTH_BYTES]);
    postcard::to_io(message, &mut *out).expect("a message always encodes");
    let length = (out.len() - start - LENGTH_BYTES) as u32;
    out[start..start + LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
}

/// Appends what [`encode`] would for a [fill](super::StreamEvent::Fill), but from a state that is only borrowed.
pub fn encode_fill(shard: ShardId, key: Key, depth: u64, state: &[u8], out: &mut Vec<u8>) {
    let mut header = [0; LENGTH_BYTES + MAX_FILL_HEADER];
    let fields = (STREAM_TAG, shard, FILL_TAG, key, depth, state.len());
    let used = postcard::to_slice(&fields, &mut header[LENGTH_BYTES..]).expect("the header fits").len();
    header[..LENGTH_BYTES].copy_from_slice(&((used + state.len()) as u32).to_le_bytes());
    out.extend_from_slice(&header[..LENGTH_BYTES + used]);
    out.extend_from_slice(state);
}

/// Removes the first message from `input`. Returns `None`, and removes nothing, if the message is not complete yet.
pub fn decode(input: &mut &[u8]) -> Result<Option<Message>, Malformed> {
    take_body(input, MAX_MESSAGE)?.map(|body| decode_body(Slice::new(body))).transpose()
}

/// Like [`decode`], but refuses a message that is larger than any that a follower sends, as soon as that shows.
pub fn decode_from_follower(input: &mut &[u8]) -> Result<Option<Message>, Malformed> {
    let Some(body) = take_body(input, MAX_FROM_FOLLOWER)? else { return Ok(None) };
    let left = match body.first() {
        Some(&SUBSCRIBE_TAG) => MAX_SUBSCRIBE_STRUCTURE,
        Some(&(QUERY_TAG | HEDGE_TAG | CLOSED_QUERY_TAG)) => MAX_QUERY_STRUCTURE,
        _ => MAX_STRUCTURE,
    };
    decode_body(LimitedStructure { bytes: Slice::new(body), left }).map(Some)
}

/// The format that a leader must know in order to decode a message with these queries.
pub fn first_format_of<'q>(queries: impl Iterator<Item = &'q Query> + Clone) -> Format {
    let size = |query| postcard::experimental::serialized_size(query).expect("a query always encodes");
    // Before format 14, queries had no more room than any other message.
    let needs_room = Query::ids_asked(queries.clone()) > MAX_QUERIES
        && queries.map(size).sum::<usize>() > MAX_STRUCTURE - MAX_QUERY_HEADER;
    if needs_room { Format::BOUNDED } else { Format::EXACT }
}

/// Refuses more queries than any command has. Each may take one byte, and forty once decoded.
pub(super) fn few_queries<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Query>, D::Error> {
    struct FewQueries;
    impl<'de> Visitor<'de> for FewQueries {
        type Value = Vec<Query>;

        fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
            write!(formatter, "at most {MAX_QUERIES} queries")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Vec<Query>, A::Error> {
            let mut queries = Vec::with_capacity(sequence.size_hint().unwrap_or(0).min(MAX_QUERIES));
            while let Some(query) = sequence.next_element()? {
                if queries.len() == MAX_QUERIES {
                    return Err(Error::invalid_length(MAX_QUERIES + 1, &self));
                }
                queries.push(query);
            }
            Ok(queries)
        }
    }
    deserializer.deserialize_seq(FewQueries)
}

fn take_body<'a>(input: &mut &'a [u8], max_length: usize) -> Result<Option<&'a [u8]>, Malformed> {
    let Some((length, rest)) = input.split_first_chunk() else { return Ok(None) };
    let length = u32::from_le_bytes(*length) as usize;
    if length > max_length {
        return Err(Malformed);
    }
    let Some((body, rest)) = rest.split_at_checked(length) else { return Ok(None) };
    *input = rest;
    Ok(Some(body))
}

fn decode_body<'a>(body: impl Flavor<'a, Remainder = &'a [u8]>) -> Result<Message, Malformed> {
    let mut deserializer = postcard::Deserializer::from_flavor(body);
    match (Message::deserialize(&mut deserializer), deserializer.finalize()) {
        (Ok(message), Ok([])) => Ok(message),
        _ => Err(Malformed),
    }
}

/// Ends a message early once it has too much *structure*: the tags, lengths and numbers, which are read byte by byte. One
/// such byte can take forty once decoded, whereas strings and data keep their size.
struct LimitedStructure<'a> {
    bytes: Slice<'a>,
    left: usize,
}

impl<'a> Flavor<'a> for LimitedStructure<'a> {
    type Remainder = &'a [u8];
    type Source = &'a [u8];

    #[inline]
    fn pop(&mut self) -> postcard::Result<u8> {
        self.left = self.left.checked_sub(1).ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
        self.bytes.pop()
    }

    fn size_hint(&self) -> Option<usize> {
        self.bytes.size_hint().map(|bytes| bytes.min(self.left))
    }

    #[inline]
    fn try_take_n(&mut self, count: usize) -> postcard::Result<&'a [u8]> {
        self.bytes.try_take_n(count)
    }

    fn finalize(self) -> postcard::Result<&'a [u8]> {
        self.bytes.finalize()
    }
}

#[cfg(test)]
mod tests {
    use liana_model::MAX_NUMBER;
    use liana_model::history::{HistoryId, ShardPosition};
    use liana_model::subscriptions::Subscriptions;

    use super::*;
    use crate::peer::Hedge;

    fn is_taken_from_a_follower(message: Message) -> bool {
        let mut bytes = Vec::new();
        encode(&message, &mut bytes);
        decode_from_follower(&mut &bytes[..]).is_ok_and(|decoded| decoded == Some(message))
    }

    #[test]
    fn a_borrowed_fill_is_encoded_as_its_message_is() {
        let largest = (ShardId::MAX, Key::list(u64::MAX, u16::MAX), u64::MAX, 70_000);
        for (shard, key, depth, length) in
            [(0, Key::object(0), 0, 0), (200, Key::list(7, 3), 10, 128), largest]
        {
            let (state, mut borrowed, mut owned) = (vec![0x85; length], vec![1], vec![1]);
            encode_fill(shard, key, depth, &state, &mut borrowed);
            let event = crate::peer::StreamEvent::Fill { key, depth, state: state.into() };
            encode(&Message::Stream { shard, event }, &mut owned);
            assert_eq!(borrowed, owned);
        }
    }

    #[test]
    fn the_largest_query_that_is_sent_before_format_14_fits_the_limit_of_the_release_before() {
        let query = |ids| vec![Query::by_ids((0..ids).map(|id| MAX_NUMBER - id))];
        let fits = |&ids: &u64| first_format_of(query(ids).iter()) < Format::BOUNDED;
        let most = Vec::from_iter(0..MAX_IDS_ASKED as u64).partition_point(fits) as u64 - 1;
        assert!((14_000..15_000).contains(&most), "{most}");

        let from =
            ShardPosition { version: u64::MAX, history: HistoryId(u64::MAX), ..ShardPosition::default() };
        let hedge =
            Hedge { request: u64::MAX, key: Key::list(MAX_NUMBER, u16::MAX), queries: query(most), from };
        let body =
            postcard::to_stdvec(&Message::ClosedQuery { hedge: hedge.into(), load: Some(u64::MAX) }).unwrap();
        assert!(decode_body(LimitedStructure { bytes: Slice::new(&body), left: 128 << 10 }).is_ok());
    }

    #[test]
    fn a_follower_may_send_the_largest_real_messages_and_none_that_would_take_far_more_memory() {
        let mut subscriptions = Subscriptions::new(8);
        (0..100_000).for_each(|id| _ = subscriptions.insert(Key::list(MAX_NUMBER - id, 9999)));
        let from = Default::default();
        assert!(is_taken_from_a_follower(Message::Subscribe {
            shard: 0,
            stream: 0,
            from,
            at_least: 0,
            subscriptions
        }));
        assert!(is_taken_from_a_follower(Message::HeartbeatRequest {
            stamp: 0,
            shards: (0..=16_384).collect()
        }));
        assert!(is_taken_from_a_follower(Message::ClusterConfig(vec![0; 16 << 20].into())));

        let queries = vec![Query::Count; 200_000];
        assert!(!is_taken_from_a_follower(Message::Query {
            request: 0,
            key: Key::CATALOG,
            queries,
            max_bytes: 0
        }));
        assert!(decode_from_follower(&mut &(64u32 << 20).to_le_bytes()[..]).is_err());
    }
}
