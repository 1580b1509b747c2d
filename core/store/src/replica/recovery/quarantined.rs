//! Compares a rebuilt replica with the [quarantined copies](crate::copies) of its node. Each copy is then deleted, or
//! shows a [loss](super::loss), or stays until an operator discards it.

use liana_engine::{Result, Space};
use liana_model::feed::FeedId;
use liana_model::history::{HistoryId, Relation, ShardPosition};
use liana_model::{Now, Version};

use crate::copies::{CommittedChange, LoggedWrite, QuarantinedCopy, Traces};
use crate::replica::{Context, Replica};

impl Replica {
    /// Judges each copy once, when the replica has all that its group had committed before it was opened.
    pub(crate) fn review_quarantined_copies(&mut self, context: &mut Context) -> Result<()> {
        let is_due = !self.recovery.unreviewed_copies.is_empty() && self.inventory.pinned.is_none();
        if !is_due || !self.has_whole_history(context.now) {
            return Ok(());
        }
        // The review may read rows that this flush has applied.
        context.batch.write()?;
        self.judge_forked_copies();
        for (number, traces) in std::mem::take(&mut self.recovery.unreviewed_copies) {
            let Some(&copy) = self.inventory.quarantined().iter().find(|copy| copy.number == number) else {
                continue;
            };
            if self.is_fork(&copy.position) {
                continue;
            }
            let is_of_this_history = copy.position.history == self.history()
                || (copy.position.history == HistoryId::UNKNOWN && !self.state.has_had_earlier_history());
            let lacks_change = traces.last_change.as_ref().map_or(Ok(false), |change| self.lacks(change))?;
            let is_forgotten = self.relation(&copy.position) == Relation::Forgotten;
            if (is_of_this_history && lacks_change) || (is_forgotten && self.feed_lacks(traces.feed_end)?) {
                self.mark_diverged();
            }
            if !self.inventory.diverged && self.is_redundant(&copy, &traces)? {
                self.inventory_mut().delete_copy(number, context.batch);
            }
        }
        Ok(())
    }

    fn has_whole_history(&self, now: Now) -> bool {
        fail::fail_point!("copy-deleted-before-rebuild", |_| true);
        !self.is_rebuilding() && self.consensus.has_caught_up() && self.consensus.is_current(now)
    }

    /// Whether the history is known not to have a change that was committed.
    fn lacks(&self, change: &CommittedChange) -> Result<bool> {
        fail::fail_point!("damaged-feed-not-evidence", |_| Ok(false));
        let CommittedChange { version, ref nonces } = *change;
        if version > self.watermark().version || self.version_gaps().contains(version) {
            return Ok(true);
        }
        let Some(nonces) = nonces else { return Ok(false) };
        for &nonce in nonces {
            if self.state.terms().may_have_had_primary_since(
                self.consensus.raft().log().engine(),
                self.state.position(),
                nonce,
                version,
            )? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether the feed reaches back to where a copy's feed ended, and has no such change. Formats 8 and 9 forgot their
    /// terms, but the feed may outlast them. Every replica ends a row with the last change of an entry.
    fn feed_lacks(&self, end: FeedId) -> Result<bool> {
        let is_covered = end > self.state.feed_info().trimmed_through;
        Ok(is_covered
            && self.consensus.raft().log().engine().get(Space::Feed, &self.prefix().feed_row(end))?.is_none())
    }

    /// To finish rebuilding is not enough, since the peers that the replica was rebuilt from may all have had old disks.
    fn is_redundant(&self, copy: &QuarantinedCopy, traces: &Traces) -> Result<bool> {
        let has_position = copy.position.version > 0;
        fail::fail_point!("copy-deleted-before-rebuild", |_| Ok(copy.position.history == self.history()));
        fail::fail_point!("copy-without-position-deleted", !has_position, |_| Ok(true));
        let is_passed = match has_position {
            true => self.relation(&copy.position) == Relation::Reached,
            // If the copy no longer says which history it has, the nonce of its last write shows whether it is this one.
            false => [self.history(), HistoryId::UNKNOWN].contains(&copy.position.history),
        };
        Ok(is_passed && traces.is_complete && traces.last_write.map_or(Ok(true), |it| self.has_entry(it))?)
    }

    /// An older format does not record where a term ended, so the log or the versions must show it there.
    fn has_entry(&self, write: LoggedWrite) -> Result<bool> {
        fail::fail_point!("unapplied-write-deleted", |_| Ok(true));
        let LoggedWrite { entry, nonce, wall_us, follows_version } = write;
        let is_in_log =
            entry <= self.applied() && self.consensus.raft().log().term_at(entry.index) == Some(entry.term);
        let least_version =
            if is_in_log { Some(wall_us) } else { follows_version.map(|it| it.saturating_add(1)) };
        Ok(least_version.is_some_and(|version| self.relation_to_version(nonce, version) == Relation::Reached)
            || self.state.terms().has_applied(
                self.consensus.raft().log().engine(),
                self.state.position(),
                entry,
                nonce,
                wall_us,
            )?)
    }

    fn relation_to_version(&self, nonce: u32, version: Version) -> Relation {
        self.relation(&ShardPosition { nonce, version, ..self.position() })
    }
}
