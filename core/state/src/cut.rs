//! A shard's share of a consistent cut. [`liana_model::cut`] has the design.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use liana_engine::Result;
use liana_model::block::{BlockPart, BlockWrite};
use liana_model::command::{
    AdminCommand, Command, LinkAssignment, LinkEdit, ObjectEdit, Operation, Outcome, Refusal,
};
use liana_model::cut::{CutMarker, LateWrite};
use liana_model::history::HistoryId;
use liana_model::scan::ReadViewId;
use liana_model::{Id, Millis, ShardId};
use serde::{Deserialize, Serialize};

use super::StateMachine;
use super::applier::Applier;
use super::entry::{CommandResult, EntryPayload, PendingBlock, PendingInverse};

/// Late writes leave memory for a row of their own once they have this many bytes. The tool needs a round trip for each.
const PAGE_BYTES: usize = 1 << 20;
/// The tool reads the late writes within a few round trips, and may have died if it has not done so by then.
const LIFETIME: Millis = 60_000;

/// The shard's latest cut. It is also a row.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Cut {
    number: u64,
    /// `None` once the cut has expired.
    recording: Option<Recording>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Recording {
    view: ReadViewId,
    /// A recovery may renumber the outbox, and lose late writes.
    history: HistoryId,
    /// The shard's age at which the cut expires.
    until: Millis,
    /// For each destination that had rows in the view's outbox, the last of their sequence numbers.
    issued: BTreeMap<ShardId, u64>,
    /// The ids that have unfinished purges in the view.
    purged: BTreeSet<Id>,
    /// How many pages of late writes have their own rows.
    full_pages: u64,
    /// The page after those.
    late: Vec<LateWrite>,
    late_bytes: usize,
}

impl StateMachine {
    /// The number of the cut whose read view must be opened just before this entry is applied.
    pub fn cut_begun_by(&self, payload: &EntryPayload) -> Option<u64> {
        let number_in = |command: &Command| match command {
            Command::Delivery { lineage, .. } => Some(lineage.cut.number),
            // The clock bounds the number, so that no command can leave later cuts without a higher one.
            command => match command.as_write()?.operation {
                Operation::AdminCommand { admin_command: AdminCommand::OpenCut(number), .. } => {
                    (number <= payload.wall_us).then_some(number)
                }
                _ => None,
            },
        };
        let is_in_force = !(self.applied.has_old_rules() && payload.format.has_old_rules());
        payload.commands.iter().filter_map(number_in).max().filter(|&it| is_in_force && it > self.cut.number)
    }

    pub(super) fn cut_marker(&self, to: ShardId) -> CutMarker {
        let issued = self.cut.recording.as_ref().and_then(|recording| recording.issued.get(&to));
        CutMarker { number: self.cut.number, issued: issued.copied().unwrap_or(0) }
    }
}

impl Applier<'_> {
    /// Must precede the commands of every entry. `begun` is the result of [`StateMachine::cut_begun_by`].
    pub fn begin_or_expire_cut(&mut self, begun: Option<u64>) {
        let age = self.applied.watermark.age;
        let ended = self.cut.recording.take_if(|recording| begun.is_some() || recording.until < age);
        for page in 0..ended.as_ref().map_or(0, |recording| recording.full_pages) {
            self.rows.delete(self.prefix.late_writes(page));
        }
        if let Some(number) = begun {
            let recording = Recording {
                view: self.applied.index - 1,
                history: self.applied.history,
                until: age.saturating_add(LIFETIME),
                issued: self.backlogs.iter().map(|(&to, backlog)| (to, backlog.issued)).collect(),
                purged: self.purges.unfinished.values().map(|purge| purge.target.id).collect(),
                full_pages: 0,
                late: Vec::new(),
                late_bytes: 0,
            };
            *self.cut = Cut { number, recording: Some(recording) };
        } else if ended.is_none() {
            return;
        }
        self.rows.save(self.prefix.cut(), self.cut);
    }

    /// Answers [`AdminCommand::OpenCut`], whose entry has already begun the cut.
    pub fn report_cut(&mut self, number: u64) -> CommandResult {
        match self.recording().filter(|_| self.cut.number == number) {
            Some(recording) => self.after_outbox_has_drained(self.receipt(recording.view, number)),
            None => self.receipt(0, self.cut.number).into(),
        }
    }

    /// Executes [`AdminCommand::ReadCut`]. The follower sends it again while a late write is parked.
    pub fn read_cut(&self, view: ReadViewId, page: u64) -> Result<Outcome> {
        if self.has_parked_late_write() {
            return Ok(Outcome::Refused(Refusal::Overloaded));
        }
        let writes = match self.recording().filter(|recording| recording.view == view) {
            Some(recording) => match page.cmp(&recording.full_pages) {
                Ordering::Less => self.rows.load(self.prefix.late_writes(page))?,
                Ordering::Equal => Some(recording.late.clone()),
                Ordering::Greater => Some(Vec::new()),
            },
            None => None,
        };
        Ok(writes
            .map_or_else(|| Outcome::Invalid("the shard no longer has that cut".into()), Outcome::LateWrites))
    }

    fn recording(&self) -> Option<&Recording> {
        self.cut.recording.as_ref().filter(|recording| recording.history == self.applied.history)
    }

    /// Whether the row with this sequence number, in a delivery with this marker, was issued before the present cut.
    pub fn is_late(&self, marker: CutMarker, sequence: u64) -> bool {
        self.cut.recording.is_some() && (marker.number < self.cut.number || sequence <= marker.issued)
    }

    pub fn cut_number(&self) -> u64 {
        self.cut.number
    }

    /// Whether the present cut includes a block that was decided when its decider's latest cut had this number.
    pub fn is_before_cut(&self, number: u64) -> bool {
        self.cut.recording.is_some() && number < self.cut.number
    }

    pub fn late_inverse(&self, assignments: &[LinkAssignment]) -> Vec<LateWrite> {
        let is_purged = |id| self.recording().is_some_and(|recording| recording.purged.contains(&id));
        let assignments = assignments.iter().filter(|assignment| is_purged(assignment.list.id));
        assignments.map(|assignment| LateWrite::Inverse(assignment.list, assignment.id2)).collect()
    }

    /// As [`Applier::apply_block_part`], and adds the part's writes to `late`.
    pub fn apply_late_part(&mut self, part: BlockPart, late: &mut Vec<LateWrite>) -> Result<PendingBlock> {
        let writes = if part.is_retry { Vec::new() } else { part.writes.clone() };
        let pending = self.apply_block_part(part)?;
        for ((_, write), (_, result)) in writes.into_iter().zip(&pending.writes) {
            if let CommandResult::Final(Outcome::Done(receipt))
            | CommandResult::AwaitsInverse(PendingInverse { receipt, .. }) = result
            {
                late.extend(self.as_made(write, receipt.result).map(LateWrite::OfBlock));
            }
        }
        Ok(pending)
    }

    /// Fills in what the shard has chosen for the write. Returns `None` if the write has given no item a value, unless it
    /// is a delete: the view may still have what that has not found.
    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn as_made(&self, write: BlockWrite, result: u64) -> Option<BlockWrite> {
        match write {
            BlockWrite::Add { kind, data, .. } => {
                let edit = ObjectEdit::Put { kind, data, keep_type: false };
                Some(BlockWrite::Object { id: result, if_version: None, edit })
            }
            BlockWrite::AddWithTtl { kind, data, ttl, .. } => {
                let edit = ObjectEdit::PutWithTtl { kind, data, keep_type: false, ttl };
                Some(BlockWrite::Object { id: result, if_version: None, edit })
            }
            BlockWrite::Link { id1, kind, id2, edit: LinkEdit::Add { time: None, data } } => {
                let time = Some(self.default_link_time());
                Some(BlockWrite::Link { id1, kind, id2, edit: LinkEdit::Add { time, data } })
            }
            // The view may lack the link that this has found, so the backup decides `NX` and `KEEP` again.
            BlockWrite::Link { id1, kind, id2, edit: LinkEdit::AddWith { time, data, if_absent, keep } } => {
                let time = time.or(Some(self.default_link_time()));
                Some(BlockWrite::Link {
                    id1,
                    kind,
                    id2,
                    edit: LinkEdit::AddWith { time, data, if_absent, keep },
                })
            }
            BlockWrite::Link { edit: LinkEdit::AddLimited { .. }, .. } => {
                self.as_made(write.without_limit(), result)
            }
            BlockWrite::NewId { .. }
            | BlockWrite::Object { edit: ObjectEdit::Check(_), .. }
            | BlockWrite::Link { edit: LinkEdit::Check { .. }, .. } => None,
            BlockWrite::Object { edit: ObjectEdit::Update(_), .. }
            | BlockWrite::Link { edit: LinkEdit::Retype(_), .. } => (result == 1).then_some(write),
            BlockWrite::Object {
                edit:
                    ObjectEdit::Put { .. }
                    | ObjectEdit::PutWithTtl { .. }
                    | ObjectEdit::Merge(_)
                    | ObjectEdit::Delete,
                ..
            }
            | BlockWrite::Link {
                edit:
                    LinkEdit::Add { .. } | LinkEdit::AddIf { .. } | LinkEdit::Increment(_) | LinkEdit::Delete,
                ..
            } => Some(write),
        }
    }

    pub fn save_late_writes(&mut self, late: Vec<LateWrite>) {
        let Some(recording) = self.cut.recording.as_mut().filter(|_| !late.is_empty()) else { return };
        recording.late_bytes += late.iter().map(LateWrite::size).sum::<usize>();
        recording.late.extend(late);
        if recording.late_bytes >= PAGE_BYTES {
            self.rows
                .save(self.prefix.late_writes(recording.full_pages), &std::mem::take(&mut recording.late));
            recording.full_pages += 1;
            recording.late_bytes = 0;
        }
        self.rows.save(self.prefix.cut(), self.cut);
    }
}
