//! Applies committed entries to the state machine, a few in each flush, and announces what they did.

use liana_model::Version;
use liana_model::change::Change;
use liana_model::command::{Outcome, Refusal};
use raft::eraftpb;

use super::state::{Context, Replica};
use crate::engine::{Result, decode};
use crate::event::{Event, ReplyAddress};
use crate::reader::Reader;
use crate::scan::PinnedShard;
use crate::state::{CommandResult, EntryPayload, MAX_EFFORT, is_pin};

/// A replica applies no further entry in a flush once it has applied this much of its log, so that turns stay short.
const APPLY_BYTES: usize = 8 << 10;

/// What the entries of one flush have done, and what they cost.
#[derive(Default)]
struct Effects {
    changes: Vec<Change>,
    decided: Vec<(ReplyAddress, CommandResult)>,
    effort: usize,
    bytes: usize,
}

impl Replica {
    /// Whether the next entry is committed, and the rows that it needs have been read.
    pub(super) fn can_apply(&self) -> bool {
        let lookahead = &self.machine.lookahead;
        let is_prepared =
            self.backlog.front().is_some_and(|next| lookahead.is_prepared((next.index, next.term)));
        is_prepared && !lookahead.is_waiting() && !self.inventory.diverged
    }

    pub(super) fn apply(&mut self, sync: u64, context: &mut Context) -> Result<()> {
        let (applied_before, version_before) = (self.applied(), self.watermark().version);
        let mut effects = Effects::default();
        self.machine.set_history(self.history());
        while effects.effort < MAX_EFFORT
            && effects.bytes < APPLY_BYTES
            && self.can_apply()
            && let Some(logged) = self.backlog.pop_front()
        {
            self.apply_entry(logged, sync, &mut effects, context)?;
        }
        self.raft.mut_store().set_applied(self.machine.applied());
        self.tell_raft_applied();
        if self.applied() != applied_before {
            self.review_evidence();
        }
        self.announce_effects(effects, version_before, context);
        Ok(())
    }

    /// An entry that follows another history's is not applied, and stops the replica.
    fn apply_entry(
        &mut self,
        eraftpb::Entry { index, term, data, .. }: eraftpb::Entry,
        sync: u64,
        effects: &mut Effects,
        context: &mut Context,
    ) -> Result<()> {
        let entry = match self.machine.lookahead.take_entry() {
            None if !data.is_empty() => Some(decode::<EntryPayload>(&data)?),
            entry => entry,
        };
        if entry.as_ref().is_some_and(|entry| !self.machine.is_followed_by(entry)) {
            self.diverge();
            return Ok(());
        }
        let carries_nonce = entry.as_ref().is_some_and(|entry| entry.recovery_nonces.contains(&self.nonce));
        let pins = entry.as_ref().is_some_and(|entry| entry.commands.iter().any(is_pin));
        let former_members = EntryPayload::regroups(&data).then(|| self.members().clone());

        let (topology, changes) = (&self.host.topology, &mut effects.changes);
        let verdicts = self.machine.apply((index, term), entry, topology, context.draft, changes)?;
        effects.effort += self.machine.effort + data.len();
        effects.bytes += data.len();
        if let Some(former_members) = former_members {
            self.regrouped(&former_members)?;
        }
        if carries_nonce {
            self.catch_up(sync, context.draft);
        }
        if pins {
            self.pin(index, context)?;
        }

        let (ours, lost) = self.proposals.decide((index, term));
        let refused = lost.into_iter().map(|ticket| (ticket, Outcome::Refused(Refusal::NoPrimary).into()));
        let executed =
            ours.into_iter().zip(verdicts).filter_map(|(ticket, verdict)| Some((ticket?, verdict)));
        effects.decided.extend(refused.chain(executed));
        Ok(())
    }

    fn announce_effects(&self, effects: Effects, version_before: Version, context: &mut Context) {
        let (shard, Effects { changes, decided, .. }) = (self.shard, effects);
        if self.inventory.diverged {
            // The operator may yet choose another copy, so these writes are neither shown nor acknowledged.
            return self.conclude(decided.into_iter().map(|(ticket, _)| ticket), &Outcome::Unknown, context);
        }
        if self.watermark().version != version_before {
            context.events.push(Event::Advanced { shard, changes });
        }
        let event = |(ticket, verdict)| Event::Decided { shard, reply_to: ticket, result: verdict };
        context.events.extend(decided.into_iter().map(event));
    }

    /// A snapshot is applied before it is synced. Raft's own call would panic at that, and so would an
    /// election that looked for unapplied entries in the log which the snapshot has replaced.
    fn tell_raft_applied(&mut self) {
        let (log, (applied, _)) = (&mut self.raft.raft.raft_log, self.machine.applied());
        if applied > log.persisted { log.applied = applied } else { self.raft.advance_apply_to(applied) }
    }

    /// Writes the draft early, since later entries of this turn must not show in the pin. That is safe:
    /// between two entries, every replica's part of the draft is whole.
    fn pin(&self, pin: u64, context: &mut Context) -> Result<()> {
        context.draft.write()?;
        let pinned = PinnedShard { reader: Reader(context.draft.engine().snapshot()), area: self.prefix() };
        context.events.push(Event::Pinned { shard: self.shard, pin, pinned });
        Ok(())
    }
}
