//! Tells a backup afterwards whether a read view that it opened early was part of a consistent cut.
//!
//! Blocks cannot wait while a backup first drains the outboxes and then opens its views. So it opens the views while the
//! outboxes drain. That is nearly always late enough, and each shard watches for the two things which show that it was not:
//!
//! - Before the pause has been ended, the shard makes some of a block or a purge. Other views may have the rest.
//! - A link's inverse arrives for an id that the view shows as being purged. The backup would leave that link out as
//!   deleted, although it may have been added again.

use liana_model::Id;
use liana_model::scan::ReadViewId;
use serde::{Deserialize, Serialize};

use super::applier::Applier;
use super::entry::CommandResult;

/// The shard's latest cut, for as long as that is sound. It is also a row.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Cut {
    view: ReadViewId,
    /// The ids that had unfinished purges in the view, in order.
    purged: Vec<Id>,
    is_paused: bool,
}

impl Applier<'_> {
    pub fn open_cut(&mut self) {
        let mut purged: Vec<_> = self.purges.unfinished.values().map(|purge| purge.target.id).collect();
        purged.sort_unstable();
        self.set_cut(Some(Cut { view: self.applied.index, purged, is_paused: true }));
    }

    /// Executes [`AdminCommand::CloseCut`](liana_model::command::AdminCommand::CloseCut).
    pub fn close_cut(&mut self, view: ReadViewId) -> CommandResult {
        let cut = self.cut.take_if(|cut| cut.view == view);
        let receipt = self.receipt(self.applied.pause.multi_shard_writes, cut.is_some().into());
        match cut {
            Some(cut) if cut.is_paused => {
                self.applied.pause.until = self.applied.watermark.age;
                self.set_cut(Some(Cut { is_paused: false, ..cut }));
                return self.after_outbox_has_drained(receipt);
            }
            Some(_) => self.set_cut(None),
            None => {}
        }
        receipt.into()
    }

    pub fn note_multi_shard_write(&mut self) {
        if self.cut.as_ref().is_some_and(|cut| cut.is_paused) {
            self.set_cut(None);
        }
    }

    pub fn note_inverse_added(&mut self, id: Id) {
        if self.cut.as_ref().is_some_and(|cut| cut.purged.binary_search(&id).is_ok()) {
            self.set_cut(None);
        }
    }

    fn set_cut(&mut self, cut: Option<Cut>) {
        match &cut {
            Some(cut) => self.rows.save(self.prefix.cut(), cut),
            None => self.rows.delete(self.prefix.cut()),
        }
        *self.cut = cut;
    }
}
