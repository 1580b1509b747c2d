//! Starts purges, and applies their steps and their deletes. [`liana_model::purge`] has the design.

use liana_engine::Result;
use liana_engine::row_versions::versioned;
use liana_model::command::{InverseWrite, ObjectEdit, OutboxPayload, Outcome, Refusal};
use liana_model::feed_row::Mark;
use liana_model::format::Format;
use liana_model::purge::{Purge, PurgeCursor, PurgeDelete, PurgeStep, PurgeTarget};
use liana_model::{Id, Key, ShardId, Version};

use super::applier::Applier;
use super::assignments::{LinkId, both_directions};
use super::unfinished_purges::Purges;
use super::{OutboxCursor, StateMachine};

/// A shard with this many of its clients' purges unfinished refuses further ones. Every replica holds them all in memory.
pub const MAX_PURGES: usize = 16_384;
/// Deleting a link rewrites its list's head, so it counts for this much of an entry's cost.
const COST_PER_LINK: usize = 1 << 10;

impl StateMachine {
    pub fn purges(&self) -> &Purges {
        &self.purges
    }
}

impl Applier<'_> {
    /// Executes `LINK.CLEAR` or `OBJ.PURGE`.
    pub fn start_purge(&mut self, target: PurgeTarget) -> Result<Outcome> {
        if self.purges.unfinished.len() - self.purges.of_expiries.len() >= MAX_PURGES
            || !self.admit_multi_shard_write()
        {
            return Ok(Outcome::Refused(Refusal::Overloaded));
        }
        let Some(kind) = target.kind else {
            let receipt = self.edit_object_unconditionally(target.id, ObjectEdit::Delete)?;
            self.add_purge(target, 0, false);
            return Ok(Outcome::Done(self.receipt(receipt.result, receipt.version)));
        };
        let list = Key::list(target.id, kind);
        if list.is_object() {
            return Ok(Outcome::Invalid("there is no such link type".into()));
        }
        let length = self.list_length(list)?;
        if length > 0 {
            self.add_purge(target, length, false);
        } else {
            self.mark_if_strict(Mark::Emptied(target));
        }
        Ok(Outcome::Done(self.receipt(length, self.list_version(list)?)))
    }

    pub fn add_purge(&mut self, target: PurgeTarget, links_left: u64, is_expiry: bool) {
        let version = self.next_version();
        self.purges.of_expiries.extend(is_expiry.then_some(version));
        self.purges.note_begun(version, target.id, self.origin());
        self.mark(Mark::PurgeBegun(version, target));
        let cursor = PurgeCursor::default();
        self.save_purge(
            version,
            Purge { target, cursor, has_sent_deletes: false, is_checking: false, links_left },
        );
    }

    fn save_purge(&mut self, version: Version, purge: Purge) {
        self.purges.unfinished.insert(version, purge);
        fail::fail_point!("purge-not-saved", |_| ());
        let (key, is_expiry) = (self.prefix.purge(version), self.purges.of_expiries.contains(&version));
        match self.purges.origins.get(&version) {
            origin if self.applied.format >= Format::EXACT => {
                self.rows.save(key, &versioned(Format::EXACT, (purge, is_expiry, origin)))
            }
            Some(origin) => self.rows.save(key, &(purge, is_expiry, origin)),
            None if is_expiry => self.rows.save(key, &(purge, is_expiry)),
            None => self.rows.save(key, &purge),
        }
    }

    /// Must come just before a link of this id is set.
    pub fn mark_if_spared(&mut self, id: Id) {
        self.end_watch_of_lists(id);
        fail::fail_point!("spared-link-not-marked", |_| ());
        if self.purges.is_purging(id) {
            self.mark_next_change(Mark::Spared);
        }
    }

    /// Whether an increment must take the link for absent, because a purge has yet to delete it. The increment saves the link from
    /// that purge, so it would otherwise keep the old count.
    pub fn is_reset(&self, list: Key, id2: Id) -> Result<bool> {
        fail::fail_point!("cleared-counter-counts-on", |_| Ok(false));
        let Some(purge) = self.purges.newest_of(list).filter(|_| self.applied.format >= Format::EXACT) else {
            return Ok(false);
        };
        Ok(self.link_version(list, id2)?.is_some_and(|version| !is_newer_than_purge(version, purge)))
    }

    pub fn apply_purge_steps(&mut self, steps: Vec<PurgeStep>) -> Result<()> {
        self.purges.commands_applied += 1;
        if !self.admit_multi_shard_write() {
            return Ok(());
        }
        steps.into_iter().try_for_each(|step| self.apply_purge_step(step))
    }

    fn apply_purge_step(&mut self, step: PurgeStep) -> Result<()> {
        let is_next = |purge: &Purge| purge.cursor == step.from && purge.target.id == step.id;
        let Some(mut purge) = self.purges.unfinished.get(&step.purge).copied().filter(is_next) else {
            for (kind, ids) in step.links {
                ids.into_iter().for_each(|id2| self.spare_link((step.id, kind, id2)));
            }
            return Ok(());
        };
        self.set_origin(self.purges.origins.get(&step.purge).copied());
        for (kind, ids) in step.links {
            // Only a faulty peer names another list, or type 0, which is the object.
            let is_target = purge.target.kind.is_none_or(|target| target == kind.id);
            if !is_target || kind.id == 0 || kind.inverse == Some(0) {
                continue;
            }
            for id2 in ids {
                if self.purge_link((step.id, kind, id2), step.purge)? {
                    purge.has_sent_deletes = true;
                    purge.is_checking = false;
                }
            }
        }
        self.set_origin(None);
        purge.links_left = step.links_left;
        if let Some(cursor) = step.next {
            self.save_purge(step.purge, Purge { cursor, ..purge });
        } else if purge.has_sent_deletes {
            let cursor = PurgeCursor::default();
            self.save_purge(
                step.purge,
                Purge { cursor, has_sent_deletes: false, is_checking: true, ..purge },
            );
        } else {
            self.purges.unfinished.remove(&step.purge);
            self.purges.of_expiries.remove(&step.purge);
            self.purges.note_ended(step.purge, step.id);
            self.mark(Mark::PurgeEnded(step.purge));
            self.rows.delete(self.prefix.purge(step.purge));
        }
        Ok(())
    }

    /// Deletes the link if it is older than the purge. Returns true if another pass must look at it, because another shard
    /// has been asked to delete it, or its delete is parked.
    fn purge_link(&mut self, link @ (id1, kind, id2): LinkId, purge: Version) -> Result<bool> {
        *self.cost += COST_PER_LINK;
        let version = self.link_version(Key::list(id1, kind.id), id2)?;
        if version.is_none_or(|version| is_newer_than_purge(version, purge)) {
            self.spare_link(link);
            return Ok(false);
        }
        let (ordering_shard, inverse_shard) = self.topology.shards_for_link(id1, kind, id2);
        if ordering_shard == self.prefix.shard {
            if self.parks_purge_delete(PurgeDelete { id1, kind, id2, newest_version: purge })? {
                return Ok(true);
            }
            self.delete_both_sides(link, inverse_shard)?;
            return Ok(false);
        }
        let cursor = OutboxCursor::decode(self.rows.get(self.prefix.outbox_cursor(ordering_shard))?)?;
        let delete = PurgeDelete { id1, kind, id2, newest_version: cursor.source_version };
        self.push_to_outbox(ordering_shard, OutboxPayload::PurgeDelete(delete));
        Ok(true)
    }

    /// A link that stays [takes the number](super::outbox_padding) that its delete would have had.
    fn spare_link(&mut self, (_, kind, id2): LinkId) {
        if kind.inverse.is_some() && !self.is_local(id2) {
            self.pad_outbox(self.topology.shard_of(id2));
        }
    }

    /// Makes a delete that has met a lock. One of this shard's own purges has its version as the newest.
    pub fn resume_purge_delete(&mut self, delete: PurgeDelete) -> Result<()> {
        let PurgeDelete { id1, kind, id2, newest_version } = delete;
        if !self.is_local(id1) {
            return self.apply_purge_delete(delete);
        }
        if self
            .link_version(Key::list(id1, kind.id), id2)?
            .is_some_and(|it| !is_newer_than_purge(it, newest_version))
        {
            self.delete_both_sides((id1, kind, id2), self.topology.shards_for_link(id1, kind, id2).1)?;
        }
        Ok(())
    }

    /// Executes a delete that another shard's purge has sent here, because this shard orders the link.
    pub fn apply_purge_delete(&mut self, delete: PurgeDelete) -> Result<()> {
        let PurgeDelete { id1, kind, id2, newest_version } = delete;
        *self.cost += COST_PER_LINK;
        // Only a faulty peer sends a delete that fails these checks.
        let (ordering_shard, Some(sender)) = self.topology.shards_for_link(id1, kind, id2) else {
            return Ok(());
        };
        let Some(inverse @ 1..) = kind.inverse else { return Ok(()) };
        if ordering_shard != self.prefix.shard || !self.is_local(id2) || kind.id == 0 {
            return Ok(());
        }
        let version = self.link_version(Key::list(id2, inverse), id1)?;
        if version.is_some_and(|version| was_written_again(version, newest_version)) {
            // The newer write normally reaches the sender before this one does. If a recovery has lost it, the sender
            // still has the old link, and this version lets its next delete succeed.
            let empty = InverseWrite { source_version: self.next_version(), ..InverseWrite::default() };
            self.push_to_outbox(sender, OutboxPayload::Inverse(empty));
            return Ok(());
        }
        self.delete_both_sides((id1, kind, id2), Some(sender))
    }

    /// Unlike `LINK.DEL`, this removes the other side even if this side is absent. After a recovery a link may have
    /// only one side, and the purge would wait for it for ever.
    fn delete_both_sides(&mut self, link: LinkId, inverse_shard: Option<ShardId>) -> Result<()> {
        let source_version = self.next_version();
        let mut inverse = InverseWrite { source_version, ..InverseWrite::default() };
        for assignment in both_directions(link, None) {
            if self.is_local(assignment.list.id) {
                self.set_or_remove_link(assignment, source_version)?;
            } else {
                inverse.assignments.push(assignment);
            }
        }
        if let Some(to) = inverse_shard {
            self.push_to_outbox(to, OutboxPayload::Inverse(inverse));
        }
        Ok(())
    }
}

/// Whether a link with this version was added after the purge, on the purge's own shard.
pub fn is_newer_than_purge(version: Version, purge: Version) -> bool {
    fail::fail_point!("purge-deletes-newer-links", |_| false);
    version > purge
}

fn was_written_again(version: Version, newest_version: Version) -> bool {
    fail::fail_point!("purge-delete-ignores-version", |_| false);
    version > newest_version
}
