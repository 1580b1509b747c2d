//! Finds the lists whose inverse writes are still in the outbox.
//!
//! Only a `LIMIT` asks, so no write keeps this index. Each question first reads the rows that have come since the last. The answers
//! depend on the outbox alone, so they are the same on every replica.

use std::collections::BTreeMap;

use liana_engine::{CopyPrefix, Result};
use liana_model::command::{OutboxPayload, OutboxWrite};
use liana_model::{Key, ShardId};

use crate::OutboxBacklog;
use crate::prefetch::Rows;

type Backlogs = BTreeMap<ShardId, OutboxBacklog>;

#[derive(Default)]
pub struct UnconfirmedInverses {
    /// The last row that has been read for each destination.
    read_through: BTreeMap<ShardId, u64>,
    /// For a list of this shard and a destination, the last row with the other side of one of its links.
    last_rows: BTreeMap<(Key, ShardId), u64>,
    /// How many of those were left when the trimmed ones were last dropped.
    kept: usize,
}

impl UnconfirmedInverses {
    pub fn catch_up(&mut self, prefix: CopyPrefix, backlogs: &Backlogs, rows: &Rows) -> Result<()> {
        if self.last_rows.len() > 2 * self.kept {
            self.last_rows.retain(|&(_, to), &mut sequence| is_unconfirmed(backlogs, to, sequence));
            self.kept = self.last_rows.len();
        }
        for (&to, backlog) in backlogs {
            let read = self.read_through.insert(to, backlog.issued).unwrap_or(0);
            for sequence in read.max(backlog.settled) + 1..=backlog.issued {
                let Some(OutboxWrite { payload, .. }) = rows.load(prefix.outbox_write(to, sequence))? else {
                    continue;
                };
                if let OutboxPayload::Inverse(inverse)
                | OutboxPayload::Repair(inverse)
                | OutboxPayload::Unjudged(inverse)
                | OutboxPayload::Move { inverse, .. } = payload
                {
                    let own_lists =
                        inverse.assignments.iter().filter_map(|it| Some(Key::list(it.id2, it.inverse?)));
                    self.last_rows.extend(own_lists.map(|list| ((list, to), sequence)));
                }
            }
        }
        Ok(())
    }

    pub fn has_any_of(&self, list: Key, backlogs: &Backlogs) -> bool {
        let mut rows = self.last_rows.range((list, 0)..=(list, ShardId::MAX));
        rows.any(|(&(_, to), &sequence)| is_unconfirmed(backlogs, to, sequence))
    }
}

pub fn is_unconfirmed(backlogs: &Backlogs, to: ShardId, sequence: u64) -> bool {
    backlogs.get(&to).is_some_and(|backlog| sequence > backlog.settled)
}
