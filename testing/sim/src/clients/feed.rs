//! Reads of the change feed.
//!
//! A server keeps nothing for a consumer, so the simulator needs no consumers either. It reads from any position at any
//! follower, and demands that the reply holds exactly the next entries of the model's feed. A consumer that always
//! continues from its last entry then misses nothing and repeats nothing, wherever it reads.

use liana_model::ShardId;
use liana_model::feed::{FeedChange, FeedEntry, FeedId};
use liana_protocol::resp::{CommandBuilder, Value as Reply};

use super::command::name;
use crate::history::{Feed, Model};
use crate::time::{MS, Micros, SECOND};
use crate::violation::{Checked, Promise, check, violated};

const LONGEST_WAIT: Micros = 4 * SECOND;
/// A follower counts whole milliseconds.
const CLOCK_ROUNDING: Micros = MS;

/// One `XREAD`.
#[derive(Clone, Debug)]
pub struct FeedRead {
    /// Each stream's shard, and the position to read after.
    pub positions: Vec<(ShardId, FeedId)>,
    /// The argument of `COUNT`.
    pub count: Option<usize>,
    /// The argument of `BLOCK`.
    pub block_ms: Option<u64>,
}

/// An `XREAD` that awaits its reply.
pub(super) struct SentFeedRead {
    pub read: FeedRead,
    pub sent_at: Micros,
}

impl FeedRead {
    /// Reads all that one reply can hold of one stream, without waiting.
    pub fn after(shard: ShardId, position: FeedId) -> FeedRead {
        FeedRead { positions: vec![(shard, position)], count: None, block_ms: None }
    }

    /// How long the command must wait for a change.
    fn wait(&self) -> Micros {
        match self.block_ms {
            None => 0,
            Some(0) => LONGEST_WAIT,
            Some(ms) => LONGEST_WAIT.min(ms * MS),
        }
    }

    pub(super) fn words(&self) -> CommandBuilder {
        let mut words = CommandBuilder::default();
        words.data("XREAD").option("COUNT", self.count).option("BLOCK", self.block_ms).data("STREAMS");
        for (shard, _) in &self.positions {
            words.data(stream_name(*shard));
        }
        for (_, position) in &self.positions {
            words.word(position);
        }
        words
    }
}

impl SentFeedRead {
    /// Returns how many entries the reply holds, or `None` if the read was refused. If the cluster has been
    /// `fault_free` since the read was sent, no change may take more than a second to appear.
    pub fn check(
        &self,
        reply: &Reply,
        fault_free: bool,
        now: Micros,
        model: &Model,
    ) -> Checked<Option<usize>> {
        match reply {
            Reply::Error(text) if reply.code() == Some("TRIMMED") => {
                return self.check_trimmed(text, model).map(|()| Some(0));
            }
            Reply::Error(_) if matches!(reply.code(), Some("UNAVAILABLE" | "OVERLOADED")) => return Ok(None),
            Reply::Nil => {}
            Reply::Array(streams) if !streams.is_empty() => {}
            _ => violated!(Promise::Answers, "{:?} got {reply:?}", self.read),
        }
        // Nil says that nothing had changed when the wait ended. The reply may then have queued behind earlier ones.
        let due_by = if *reply == Reply::Nil { self.sent_at + self.read.wait() } else { self.sent_at };
        check!(!fault_free || now + CLOCK_ROUNDING >= due_by, Promise::Feed, "{:?} did not wait", self.read);
        let mut streams = streams_of(reply).into_iter().peekable();
        let mut total = 0;
        for &(shard, position) in &self.read.positions {
            let name = Reply::Bulk(stream_name(shard).into());
            let entries = streams.next_if(|pair| pair[0] == name).map_or(&[][..], |pair| pair[1].parts());
            total += entries.len();
            if model.data_loss.may_show_fork(shard) {
                continue;
            }
            self.check_entries(shard, position, entries, model)?;
            if fault_free
                && entries.is_empty()
                && let Some(next) = model.feed(shard).after(position).first()
            {
                let id = next.entry.id;
                check!(
                    next.committed_at + SECOND >= due_by,
                    Promise::Feed,
                    "{:?} still lacks {id}",
                    self.read
                );
            }
        }
        check!(streams.next().is_none(), Promise::Answers, "{:?} got other streams: {reply:?}", self.read);
        Ok(Some(total))
    }

    fn check_entries(&self, shard: ShardId, position: FeedId, entries: &[Reply], model: &Model) -> Checked {
        if entries.is_empty() {
            return Ok(());
        }
        check!(
            !model.data_loss.refusing.contains(&shard),
            Promise::NoSilentLoss,
            "shard {shard} is lost, but its feed gave {entries:?}"
        );
        check!(
            model.data_loss.recovering.contains(&shard) || !model.is_lost_position(shard, position),
            Promise::Feed,
            "a recovery has lost {position} of shard {shard}, but {:?} got {entries:?}",
            self.read
        );
        let is_next_in = |feed: &Feed| {
            let truth = feed.readable_after(position).take(entries.len()).map(|it| encode(&it.entry));
            position >= feed.start && truth.eq(entries.iter().cloned())
        };
        check!(
            entries.len() <= self.read.count.unwrap_or(usize::MAX)
                && model.visible_feeds(shard).iter().any(is_next_in),
            Promise::Feed,
            "after {position} of shard {shard} comes {:?}, but {:?} got {entries:?}",
            model.feed(shard).after(position).first().map(|it| it.entry.id),
            self.read
        );
        Ok(())
    }

    /// The error must name one of the streams, and that stream must have had cause to trim.
    fn check_trimmed(&self, text: &str, model: &Model) -> Checked {
        let has_cause = |&(shard, position): &(ShardId, FeedId)| {
            let may_be_trimmed =
                model.visible_feeds(shard).iter().any(|feed| feed.may_be_trimmed_after(position));
            text.split(' ').any(|word| word == stream_name(shard))
                && (may_be_trimmed
                    || model.is_lost_position(shard, position)
                    || model.data_loss.may_show_fork(shard))
        };
        check!(self.read.positions.iter().any(has_cause), Promise::Feed, "{:?} got {text}", self.read);
        Ok(())
    }
}

fn stream_name(shard: ShardId) -> String {
    format!("changes:{shard}")
}

/// Each stream's name and entries. RESP2 nests those pairs, and RESP3 has them in a map.
fn streams_of(reply: &Reply) -> Vec<&[Reply]> {
    match reply.parts() {
        map @ [Reply::Bulk(_), ..] => map.chunks(2).collect(),
        pairs => pairs.iter().map(Reply::parts).collect(),
    }
}

/// The entry as `docs/reference/protocol.md` says that a reply must show it.
fn encode(entry: &FeedEntry) -> Reply {
    let text = |value: &dyn ToString| value.to_string().into_bytes();
    let (op, id, kind, others) = match &entry.change {
        FeedChange::Put { id, kind, data } => ("put", *id, kind.to_vec(), vec![("data", data.to_vec())]),
        FeedChange::Delete { id, kind } => ("del", *id, kind.to_vec(), vec![]),
        FeedChange::Link { list, id2, time, data } => {
            let others = vec![("id2", text(id2)), ("time", text(time)), ("data", data.to_vec())];
            ("link", list.id, name(list.kind).into(), others)
        }
        FeedChange::Unlink { list, id2 } => {
            ("unlink", list.id, name(list.kind).into(), vec![("id2", text(id2))])
        }
    };
    let fields = [("op", op.into()), ("id", text(&id)), ("type", kind)].into_iter().chain(others);
    let fields = fields.flat_map(|(field, value)| [Reply::Bulk(field.into()), Reply::Bulk(value)]);
    let id = format!("{}-{}", entry.id.version, entry.id.sequence);
    Reply::Array(vec![Reply::Bulk(id.into()), Reply::Array(fields.collect())])
}
