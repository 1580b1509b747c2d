//! Exposes a replica's log and rows, from which the simulator reconstructs the committed history. A server uses none of
//! it.

use std::collections::BTreeMap;
use std::ops::Range;

use liana_engine::{Result, Space, keys};
use liana_model::command::Digest;
use liana_model::feed::FeedId;
use liana_model::feed_row;
use liana_model::format::Format;
use liana_model::{Id, Key, Millis, ShardId, TypeId, Version};
use liana_state::once_periods::periods_remembered;
use liana_state::read::Reader;
use liana_state::{EntryPayload, OutboxCursor};

use super::Replica;

impl Replica {
    /// How many pieces of isolated blocks, parked writes and decisions the replica has. An idle shard soon has none.
    pub fn held_blocks(&self) -> usize {
        self.state.held_blocks()
    }

    /// The state from which a follower's ledger starts.
    pub fn opening_of_ledger(&self) -> liana_model::ledger::Opening {
        self.state.opening_of_ledger()
    }

    /// The locks that a ledger must know of.
    pub fn holds(&self) -> liana_model::ledger::Holds {
        self.state.holds()
    }

    /// Whether an isolated block of one pair has rows for that shard which have not been trimmed.
    pub fn has_unconfirmed_pair(&self, to: liana_model::ShardId) -> bool {
        self.state.has_unconfirmed_pair(to)
    }

    /// For how long the oldest lock has been held, and the shard that must decide its block.
    pub fn oldest_lock(&self) -> Option<(Millis, ShardId)> {
        self.state.oldest_lock()
    }

    /// The latest term that the replica has heard of, whether or not it has saved that yet.
    pub fn term(&self) -> u64 {
        self.consensus.raft().term()
    }

    /// Whether a power cut would leave the replica in its present term.
    pub fn has_synced_term(&self) -> bool {
        self.consensus.has_synced_term()
    }

    /// The indexes of the entries that the log still holds.
    pub fn log_span(&self) -> Range<u64> {
        self.consensus.raft().first_index()..self.consensus.raft().last_index() + 1
    }

    /// The term and the payload of an applied entry, unless the entry has been truncated. The entry with which Raft
    /// opens a term has no payload.
    pub fn applied_entry(&self, index: u64) -> Option<(u64, Option<EntryPayload>)> {
        let entry = self.consensus.raft().log().entry(index)?;
        Some((entry.term, EntryPayload::decode(&entry.data).ok()?))
    }

    /// The term of an entry in the log, or of the last entry that was truncated.
    pub fn term_at(&self, index: u64) -> Option<u64> {
        self.consensus.raft().log().term_at(index)
    }

    /// The newer of the formats of the replica's state and of its log's last entry.
    pub fn newest_format_held(&self) -> Format {
        let last = self.consensus.raft().log().entry(self.consensus.raft().last_index());
        last.and_then(|entry| EntryPayload::format_of(&entry.data)).unwrap_or_default().max(self.format())
    }

    /// The encoded rows of the change feed, each after the version in its key.
    pub fn feed_rows(&self, reader: &Reader) -> Result<Vec<(u64, Vec<u8>)>> {
        // A bulk load stages its chunks at the end of the same table.
        let range = self.prefix().feed_row(FeedId::START)..self.prefix().staged_chunks().start;
        let mut rows = Vec::new();
        reader.view.scan(Space::Feed, keys::borrow(&range), &mut |key, row| {
            rows.push((keys::version_of_feed_row(key), row.to_vec()));
            true
        })?;
        let only_marks = rows.iter().all(|(last, row)| feed_row::decode(*last, row) == Ok(Vec::new()));
        assert_eq!(only_marks, self.state.feed_info().length == 0, "a feed with entries has rows");
        Ok(rows)
    }

    /// The extent of the shard's change feed.
    pub fn feed_info(&self) -> liana_model::feed::FeedInfo {
        self.state.feed_info()
    }

    /// The last id that `OBJ.ADD` handed out.
    pub fn last_id(&self) -> Id {
        self.state.last_id()
    }

    /// The highest sequence number that any of the shard's inverse writes has had.
    pub fn last_sequence(&self) -> u64 {
        self.state.last_sequence()
    }

    /// The highest number that any other shard's outbox writes have reached on this replica.
    pub fn highest_outbox_cursor(&self) -> u64 {
        self.state.highest_cursor()
    }

    /// How far this shard has applied the inverse writes of the shard `from`.
    pub fn outbox_cursor(&self, reader: &Reader, from: ShardId) -> Result<OutboxCursor> {
        OutboxCursor::decode(reader.view.get(Space::Graph, &self.prefix().outbox_cursor(from))?)
    }

    /// The `ONCE` keys that the shard remembers.
    pub fn once_keys(&self, reader: &Reader) -> Result<Vec<Digest>> {
        let range = self.prefix().once_in(0..u64::MAX);
        let mut digests = Vec::new();
        reader.view.scan(Space::Graph, keys::borrow(&range), &mut |key, _| {
            digests.extend(key.last_chunk().copied());
            true
        })?;
        Ok(digests)
    }

    /// Whether a retry would find this `ONCE` key.
    pub fn remembers_once_key(&self, reader: &Reader, digest: &Digest) -> Result<bool> {
        for period in periods_remembered(self.watermark().age) {
            if reader.view.get(Space::Graph, &self.prefix().once(period, digest))?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The id2 and the version of each of a list's links.
    pub fn link_versions(&self, reader: &Reader, list: Key) -> Result<Vec<(Id, Version)>> {
        reader.link_versions(self.prefix(), list, 0, usize::MAX)
    }

    /// For each item that has any row: how many head rows, link rows and link time rows it has.
    pub fn count_rows(&self, reader: &Reader) -> Result<BTreeMap<Key, [u64; 3]>> {
        let all_items = Key::object(0)..=Key::list(Id::MAX, TypeId::MAX);
        let heads = self.prefix().heads_of(&all_items);
        let [links, times] = self.prefix().link_rows_of(&all_items);
        let mut counts = BTreeMap::<_, [u64; 3]>::new();
        for (table, range) in [heads, links, times].into_iter().enumerate() {
            reader.view.scan(Space::Graph, keys::borrow(&range), &mut |key, _| {
                counts.entry(keys::item_of_row(key)).or_default()[table] += 1;
                true
            })?;
        }
        Ok(counts)
    }
}
