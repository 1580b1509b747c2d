//! Tells a backup afterwards whether a read view that it opened early was part of a consistent cut.
//!
//! Blocks cannot wait while a backup first drains the outboxes and then opens its views. So it opens the views while the
//! outboxes drain. That is nearly always late enough, and each shard watches for the two things which show that it was not:
//!
//! - Before the pause has been ended, the shard makes some of a block or a purge. Other views may have the rest.
//! - The inverse of a block's write arrives, and adds a link again which the view may show as being purged. The backup would
//!   leave that link out as deleted. It may leave out a single write, which was not acknowledged before the backup began.

use std::collections::BTreeMap;

use liana_model::command::{LinkAssignment, OutboxPayload};
use liana_model::scan::ReadViewId;
use liana_model::{Id, Key, Version};
use serde::{Deserialize, Serialize};

use super::applier::Applier;
use super::entry::CommandResult;
use super::purges::is_newer_than_purge;
use crate::engine::Result;

/// With this many rewritten links, a cut no longer tells them apart from new ones.
const MAX_REWRITTEN: usize = 256;

/// The shard's latest cut, for as long as that is sound. It is also a row.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Cut {
    view: ReadViewId,
    /// The ids that had unfinished purges in the view, each with the version of its last.
    purged: BTreeMap<Id, Version>,
    /// The links that the view shows as being purged, and that inverse writes have since removed or replaced.
    rewritten: Vec<(Key, Id)>,
    /// The index of the entry that has ended the pause. A read view of that entry is still part of the cut.
    closed_at: Option<u64>,
}

impl Applier<'_> {
    pub fn open_cut(&mut self) {
        let mut purged = BTreeMap::new();
        purged.extend(self.purges.unfinished.iter().map(|(&version, purge)| (purge.target.id, version)));
        self.set_cut(Some(Cut { view: self.applied.index, purged, rewritten: Vec::new(), closed_at: None }));
    }

    /// Executes [`AdminCommand::CloseCut`](liana_model::command::AdminCommand::CloseCut).
    pub fn close_cut(&mut self, view: ReadViewId) -> CommandResult {
        let cut = self.cut.take_if(|cut| cut.view == view);
        let receipt = self.receipt(
            self.applied.pause.multi_shard_writes,
            if cut.is_some() { self.applied.index } else { 0 },
        );
        match cut {
            Some(cut) if cut.closed_at.is_none() => {
                self.applied.pause.until = self.applied.watermark.age;
                self.set_cut(Some(Cut { closed_at: Some(self.applied.index), ..cut }));
                return self.after_outbox_has_drained(receipt);
            }
            Some(_) => self.set_cut(None),
            None => {}
        }
        receipt.into()
    }

    pub fn is_closing_cut(&self) -> bool {
        self.cut.as_ref().is_some_and(|cut| cut.closed_at == Some(self.applied.index))
    }

    pub fn note_multi_shard_write(&mut self) {
        if self.cut.as_ref().is_some_and(|cut| cut.closed_at.is_none()) || self.is_closing_cut() {
            self.set_cut(None);
        }
    }

    /// Must be called before a row from another shard's outbox is applied.
    pub fn note_row(&mut self, payload: &OutboxPayload) -> Result<()> {
        let (inverse, may_be_of_block) = match payload {
            OutboxPayload::Inverse(inverse) => (inverse, false),
            OutboxPayload::InverseOfBlock(inverse) | OutboxPayload::Move { inverse, .. } => (inverse, true),
            OutboxPayload::BlockPart(_) | OutboxPayload::PurgeDelete(_) => {
                self.note_multi_shard_write();
                return Ok(());
            }
            _ => return Ok(()),
        };
        inverse
            .assignments
            .iter()
            .try_for_each(|assignment| self.note_assignment(assignment, may_be_of_block))
    }

    fn note_assignment(&mut self, assignment: &LinkAssignment, may_be_of_block: bool) -> Result<()> {
        let LinkAssignment { list, id2, ref value, .. } = *assignment;
        let Some(&purge) = self.cut.as_ref().and_then(|cut| cut.purged.get(&list.id)) else { return Ok(()) };
        let is_doomed =
            self.link_version(list, id2)?.is_some_and(|version| !is_newer_than_purge(version, purge));
        let cut = self.cut.as_mut().expect("the cut has just been read");
        let is_full = cut.rewritten.len() == MAX_REWRITTEN;
        if may_be_of_block
            && value.is_some()
            && (is_doomed || is_full || cut.rewritten.contains(&(list, id2)))
        {
            self.set_cut(None);
        } else if is_doomed && !is_full {
            cut.rewritten.push((list, id2));
            self.rows.save(self.prefix.cut(), cut);
        }
        Ok(())
    }

    fn set_cut(&mut self, cut: Option<Cut>) {
        match &cut {
            Some(cut) => self.rows.save(self.prefix.cut(), cut),
            None => self.rows.delete(self.prefix.cut()),
        }
        *self.cut = cut;
    }
}
