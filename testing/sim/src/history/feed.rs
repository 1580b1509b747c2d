//! The change feed that each shard must have. The model never trims it, but knows which entries the store may have
//! trimmed.

use liana_model::block::BlockWrite;
use liana_model::command::{Command, LinkEdit, ObjectEdit, Operation, OutboxPayload, OutboxWrite};
use liana_model::feed::{FeedChange, FeedEntry, FeedId, FeedQuery, FeedRetention};
use liana_model::format::Format;
use liana_model::{NodeId, Now, ShardId, Version};
use liana_store::{Reader, Replica};

use super::items::{ItemChange, Link};
use super::model::Model;
use super::true_feed::{Feed, TrueEntry};
use crate::violation::{Checked, Promise, check, violated};

/// An entry takes at most this many bytes on disk, besides its data.
const MAX_ENTRY_OVERHEAD: u64 = 80;
/// A mark takes at most this many, besides its write's data. So does a row that has nothing but marks.
pub(super) const MAX_MARK_OVERHEAD: u64 = 48;

/// The most that a log entry's [marks](liana_model::feed_row::Mark) add to the feed's size. Plain writes get no allowance.
pub(super) fn max_mark_bytes(commands: &[Command], format: Format) -> u64 {
    let of_row = |row: &OutboxWrite| match &row.payload {
        OutboxPayload::BlockPart(part) => {
            let of_write = |(_, write): &(_, BlockWrite)| match write {
                BlockWrite::Object { edit: ObjectEdit::Update(data), .. }
                | BlockWrite::Link { edit: LinkEdit::AddWith { data, .. }, .. } => {
                    2 * MAX_MARK_OVERHEAD + data.len() as u64
                }
                BlockWrite::Object { edit: ObjectEdit::Delete, .. }
                | BlockWrite::Link {
                    edit: LinkEdit::Delete | LinkEdit::Increment(_) | LinkEdit::Retype(_),
                    ..
                } => 2 * MAX_MARK_OVERHEAD,
                _ => 0,
            };
            MAX_MARK_OVERHEAD + part.writes.iter().map(of_write).sum::<u64>()
        }
        OutboxPayload::PurgeDelete(_) => MAX_MARK_OVERHEAD,
        OutboxPayload::Relayed(write) if matches!(write.operation, Operation::Block(_)) => MAX_MARK_OVERHEAD,
        _ => 0,
    };
    let of_command = |command: &Command| match command {
        Command::Delivery { writes, .. } => writes.iter().map(of_row).sum(),
        Command::PurgeSteps(steps) => MAX_MARK_OVERHEAD * steps.len() as u64,
        Command::Expire(due) => MAX_MARK_OVERHEAD * due.len() as u64,
        _ => match command.as_write().map(|write| &write.operation) {
            Some(Operation::Block(_) | Operation::Purge(_) | Operation::Define { .. }) => MAX_MARK_OVERHEAD,
            _ => 0,
        },
    };
    let of_strict = if format >= Format::STRICT { commands.iter().map(max_strict_marks).sum() } else { 0 };
    match commands.iter().map(of_command).sum::<u64>() + MAX_MARK_OVERHEAD * of_strict {
        bytes @ 1.. => MAX_MARK_OVERHEAD + bytes,
        _ => 0,
    }
}

/// How many more marks the command can leave from format 12 on. Those of a link's two sides count as one.
fn max_strict_marks(command: &Command) -> u64 {
    let of_row = |row: &OutboxWrite| match &row.payload {
        OutboxPayload::BlockPart(part) => {
            part.writes.iter().map(|(_, it)| max_unchanged(&it.to_operation())).sum()
        }
        OutboxPayload::Relayed(write) => max_unchanged(&write.operation),
        OutboxPayload::Inverse(inverse) | OutboxPayload::Move { inverse, .. } => {
            inverse.assignments.iter().any(|it| it.value.is_some()).into()
        }
        OutboxPayload::Unjudged(_) => 1,
        _ => 0,
    };
    match command {
        Command::Delivery { writes, .. } => writes.iter().map(of_row).sum(),
        _ => command.as_write().map_or(0, |write| max_unchanged(&write.operation)),
    }
}

/// How many items the write can name and leave as they were.
fn max_unchanged(operation: &Operation) -> u64 {
    match operation {
        Operation::Block(block) => block.0.iter().map(|write| max_unchanged(&write.to_operation())).sum(),
        Operation::Link { edit: LinkEdit::Retype(_), .. } => 2,
        Operation::Replace(replacement) => 1 + replacement.links.len() as u64,
        Operation::Link { edit: LinkEdit::Delete | LinkEdit::AddWith { if_absent: true, .. }, .. }
        | Operation::Object {
            edit: ObjectEdit::Update(_) | ObjectEdit::Merge(_) | ObjectEdit::Delete, ..
        }
        | Operation::Purge(_) => 1,
        _ => 0,
    }
}

impl Model {
    /// The feed of the shard's present history.
    pub fn feed(&self, shard: ShardId) -> &Feed {
        self.feeds[usize::from(shard)].last().expect("a shard has a history")
    }

    /// The feeds that a follower may show. Just after a recovery, those include the former histories'.
    pub fn visible_feeds(&self, shard: ShardId) -> &[Feed] {
        if self.data_loss.recovering.contains(&shard) {
            &self.feeds[usize::from(shard)]
        } else {
            std::slice::from_ref(self.feed(shard))
        }
    }

    /// Whether the position is the id of a change that only a former history of the shard has had.
    pub fn is_lost_position(&self, shard: ShardId, position: FeedId) -> bool {
        let has_position = |feed: &Feed| feed.entries.iter().any(|it| it.entry.id == position);
        !has_position(self.feed(shard)) && self.feeds[usize::from(shard)].iter().any(has_position)
    }

    /// Appends to the shard's feed what the log entry that has just been executed did to the items.
    pub(super) fn extend_feed(&mut self, shard: ShardId, retention: FeedRetention, mark_bytes: u64) {
        let changes = self.items.take_changes();
        let changes: Vec<_> = changes
            .into_iter()
            .map(|(version, it)| (self.first_id(shard, version), self.feed_change(it)))
            .collect();
        let age = self.shards[usize::from(shard)].age;
        let feed = self.feeds[usize::from(shard)].last_mut().expect("a shard has a history");
        feed.retention = retention;
        feed.age = age;
        let bytes_before_log_entry = feed.bytes;
        feed.bytes += mark_bytes;
        for (first, change) in changes {
            feed.bytes += MAX_ENTRY_OVERHEAD + change.data_len() as u64;
            let entry = FeedEntry { id: feed.next_id(first), change };
            feed.entries.push(TrueEntry { entry, committed_at: self.now, age, bytes_before_log_entry });
        }
        feed.apply_limit();
    }

    /// The id of the first change of a version that the shard's present primary hands out.
    pub(super) fn first_id(&self, shard: ShardId, version: Version) -> FeedId {
        let state = &self.shards[usize::from(shard)];
        let is_stamped = state.format >= Some(Format::EXACT);
        FeedId { version, sequence: if is_stamped { (1 << 52) + (u64::from(state.nonce) << 20) } else { 0 } }
    }

    /// A recovery starts an empty feed. The items with which the new history begins are not changes.
    pub(super) fn restart_feed(&mut self, replica: &Replica) {
        self.items.take_changes();
        let (shard, version) = (replica.shard(), replica.watermark().version);
        let start = FeedId { version, ..replica.feed(Now::default()).info.trimmed_through };
        self.feeds[usize::from(shard)].push(Feed { start, ..Feed::default() });
    }

    fn feed_change(&self, change: ItemChange) -> FeedChange {
        match change {
            ItemChange::Put { id, kind, data } => FeedChange::Put { id, kind: kind.into(), data },
            ItemChange::Delete { id, kind } => FeedChange::Delete { id, kind: kind.into() },
            ItemChange::Link { list, link: Link { time, id2, data } } => {
                FeedChange::Link { list, id2, time, data: self.registry.link_data(data).clone() }
            }
            ItemChange::Unlink { list, id2 } => FeedChange::Unlink { list, id2 },
        }
    }

    /// Reads a replica's whole feed. It must hold exactly the changes between its oldest position and its watermark,
    /// must have trimmed nothing too early, and must be no larger than its retention.
    pub(super) fn audit_feed(&self, node: NodeId, reader: &Reader, replica: &Replica) -> Checked {
        let shard = replica.shard();
        let everything = FeedQuery::Range {
            after: FeedId::START,
            through: FeedId::END,
            count: u64::MAX,
            max_bytes: u32::MAX,
        };
        let Ok(page) = replica.feed(Now::default()).page(reader, everything) else {
            violated!(Promise::Feed, "{node} cannot read its feed of shard {shard}");
        };
        let feed = self.feed(shard);
        let oldest = page.info.trimmed_through;
        let skipped_load = feed.loads.iter().find(|&&load| oldest < load && load.version <= page.watermark);
        check!(
            skipped_load.is_none(),
            Promise::Feed,
            "{node} has not trimmed shard {shard} at the load of {skipped_load:?}"
        );
        let truth = feed.after(oldest).iter().map(|it| &it.entry);
        let is_exact = page.entries.iter().eq(truth.take_while(|entry| entry.id.version <= page.watermark));
        check!(
            is_exact && page.info.length == page.entries.len() as u64,
            Promise::Feed,
            "the feed of shard {shard} on {node} is wrong: {:?}",
            page.info
        );
        check!(
            oldest == feed.start || feed.may_be_trimmed_after(oldest.previous()),
            Promise::Feed,
            "{node} has trimmed the feed of shard {shard} through {oldest}, which is too far"
        );
        let data_bytes: usize = page.entries.iter().map(|entry| entry.change.data_len()).sum();
        check!(
            data_bytes as u64 <= feed.retention.bytes,
            Promise::Feed,
            "{node} keeps {data_bytes} bytes of the feed of shard {shard}"
        );
        Ok(())
    }
}
