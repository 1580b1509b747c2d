//! Keeps the index of deadlines, and expires objects. [`liana_model::expiry`] has the design.
//!
//! An object's own row has its deadline, so a write learns of it with no further read. The index only tells the primary
//! what to propose, and how large each of those objects is.

use liana_engine::{Read, ReadableRows, Result, Space, WriteBatch, keys};
use liana_model::access::Target;
use liana_model::command::ObjectEdit;
use liana_model::expiry::{self, Expiry};
use liana_model::feed_row::Mark;
use liana_model::format::Format;
use liana_model::object::Object;
use liana_model::purge::PurgeTarget;
use liana_model::{Id, Key, Millis, Watermark};

use super::applier::Applier;
use super::{AgeRecord, AppliedState, StateMachine};

impl StateMachine {
    /// No object has a later deadline. It is 0 if none has ever had one.
    pub fn latest_deadline(&self) -> Millis {
        self.latest_deadline
    }

    /// No object has an earlier deadline, as the primary has last said.
    pub fn earliest_deadline(&self) -> Millis {
        self.earliest_deadline
    }

    /// A recovery may bring deleted objects back, or turn the age back.
    pub(crate) fn forget_earliest_deadline(&mut self, batch: &mut WriteBatch) {
        self.earliest_deadline = 0;
        batch.delete(Space::Graph, self.prefix.earliest_deadline());
    }

    pub(crate) fn may_have_overdue(&self) -> bool {
        self.may_have_overdue_in(self.applied.format)
    }

    pub(crate) fn may_have_overdue_in(&self, format: Format) -> bool {
        may_have_overdue(
            &AppliedState { format, ..self.applied },
            self.earliest_deadline,
            self.latest_deadline,
        )
    }

    /// Must follow each entry, in the same batch. Returns whether every cache must now drop the shard.
    ///
    /// A state that was cached in format 11 lacks its deadline, so no follower can hide it. That matters only if such an object
    /// becomes overdue before it is deleted. To drop all shards at the change of format would overload the leaders.
    pub fn review_uncached_deadlines(
        &mut self,
        format_before: Format,
        batch: &mut WriteBatch,
    ) -> Result<bool> {
        let prefix = self.prefix;
        if format_before < Format::STRICT && self.format() >= Format::STRICT && self.latest_deadline > 0 {
            self.latest_uncached_deadline = self.latest_deadline;
            batch.save(Space::Graph, prefix.latest_uncached_deadline(), &self.latest_deadline);
        }
        if self.latest_uncached_deadline == 0 {
            return Ok(false);
        }
        if self.may_have_overdue() {
            self.look_up_earliest_deadline(batch)?;
        }
        let are_deleted = self.earliest_deadline > self.latest_uncached_deadline;
        if !are_deleted && !self.may_have_overdue() {
            return Ok(false);
        }
        self.latest_uncached_deadline = 0;
        batch.delete(Space::Graph, prefix.latest_uncached_deadline());
        Ok(!are_deleted)
    }

    /// The primary's report may only be late.
    fn look_up_earliest_deadline(&mut self, batch: &mut WriteBatch) -> Result<()> {
        let mut earliest = self.applied.watermark.age;
        let row = |deadline| self.prefix.expiry(Expiry { deadline, id: 0 });
        let due = row(self.earliest_deadline)..row(earliest);
        let mut note = |key: &[u8]| earliest = earliest.min(keys::expiry_of_key(key).deadline);
        batch.pending_puts(&due).iter().for_each(|key| note(key));
        batch.engine().scan(Space::Graph, keys::borrow(&due), &mut |key, _| {
            let is_outdated = batch.is_pending(key);
            if !is_outdated {
                note(key);
            }
            is_outdated
        })?;
        self.earliest_deadline = earliest;
        batch.save(Space::Graph, self.prefix.earliest_deadline(), &earliest);
        Ok(())
    }

    /// Gives every object that expires its row in the index, which damage may have taken. Returns the age in the newest of them.
    pub(crate) fn restore_deadlines(
        &mut self,
        rows: &ReadableRows,
        batch: &mut WriteBatch,
    ) -> Result<AgeRecord> {
        let (prefix, mut newest) = (self.prefix, AgeRecord::default());
        rows.scan(Space::Graph, keys::borrow(&prefix.items_from(Key::object(0))), &mut |key, row| {
            let key = keys::item_of_row(key);
            if let (true, (Some(deadline), state)) = (key.is_object(), expiry::split(row)) {
                let version = Object::decode(state).map_or(0, |object| object.version);
                newest = newest.max(AgeRecord { version, age: expiry::age_in(row).unwrap_or(0) });
                self.latest_deadline = self.latest_deadline.max(deadline);
                batch.save(Space::Graph, prefix.expiry(Expiry { deadline, id: key.id }), &row.len());
                batch.save(Space::Graph, prefix.latest_deadline(), &self.latest_deadline);
            }
            true
        })?;
        Ok(newest)
    }
}

fn may_have_overdue(applied: &AppliedState, earliest: Millis, latest: Millis) -> bool {
    earliest.max(1) <= latest
        && expiry::is_overdue(earliest, applied.watermark.age)
        && applied.format >= Format::STRICT
}

impl Applier<'_> {
    /// The deadline of an object that is written now.
    pub fn deadline_after(&self, ttl: Millis) -> Millis {
        self.applied.watermark.age.saturating_add(ttl)
    }

    /// `bytes` is the size of the object's row.
    pub fn index_deadline(&mut self, expiry: Expiry, bytes: usize) {
        self.rows.save(self.prefix.expiry(expiry), &bytes);
        if expiry.deadline > *self.latest_deadline {
            *self.latest_deadline = expiry.deadline;
            self.rows.save(self.prefix.latest_deadline(), &expiry.deadline);
        }
    }

    /// Executes [`Command::Expire`](liana_model::command::Command::Expire). What it leaves is proposed again.
    pub fn expire(&mut self, due: Vec<Expiry>) -> Result<()> {
        self.purges.expiry_commands_applied += 1;
        for expiry in due {
            if expiry.deadline >= self.applied.watermark.age || self.purges.room_for_expiries() == 0 {
                continue;
            }
            if !self.still_has_deadline(expiry)? {
                self.rows.delete(self.prefix.expiry(expiry));
            } else if self.admit_multi_shard_write() {
                self.purge_expired(expiry.id)?;
            }
        }
        Ok(())
    }

    /// Executes [`Command::ExpiredUpTo`](liana_model::command::Command::ExpiredUpTo).
    pub fn note_expired_up_to(&mut self, deadline: Millis) {
        *self.earliest_deadline = deadline.min(self.applied.watermark.age);
        self.rows.save(self.prefix.earliest_deadline(), self.earliest_deadline);
    }

    /// Must precede a write, and its conditions. Readers may have seen an overdue object absent. So the write must not find it,
    /// and its purge must not take a link that the write adds.
    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn expire_overdue(&mut self, target: Target) -> Result<()> {
        match target {
            Target::Object(id) | Target::Purge(PurgeTarget { id, .. }) => self.expire_if_overdue(id),
            Target::Link { id1, id2, .. } => {
                [id1, id2].into_iter().try_for_each(|id| self.expire_if_overdue(id))
            }
            Target::NewObject(_)
            | Target::NewId(_)
            | Target::LinkTypes
            | Target::Shard(..)
            | Target::Load(_)
            | Target::ClusterConfig
            | Target::Placement(_) => Ok(()),
        }
    }

    /// A delivery cannot be refused, so neither a pause nor the limit of purges holds this back.
    pub fn expire_if_overdue(&mut self, id: Id) -> Result<()> {
        let age = self.applied.watermark.age;
        if may_have_overdue(self.applied, *self.earliest_deadline, *self.latest_deadline)
            && self.is_local(id)
            && self.deadline_of(id)?.is_some_and(|deadline| expiry::is_overdue(deadline, age))
        {
            // The expiry is no part of the block or the delivery that has come upon it.
            let cause = std::mem::take(&mut self.feed.cause);
            self.purge_expired(id)?;
            self.feed.cause = cause;
        }
        Ok(())
    }

    /// Makes an expiry that has waited for a lock. The block may have put the object again.
    pub fn expire_if_due(&mut self, id: Id) -> Result<()> {
        let is_due = self.deadline_of(id)?.is_some_and(|deadline| deadline < self.applied.watermark.age);
        if is_due { self.purge_expired(id) } else { Ok(()) }
    }

    pub fn may_have_overdue_at(&self, age: Millis) -> bool {
        let applied =
            AppliedState { watermark: Watermark { age, ..self.applied.watermark }, ..*self.applied };
        may_have_overdue(&applied, *self.earliest_deadline, *self.latest_deadline)
    }

    fn purge_expired(&mut self, id: Id) -> Result<()> {
        if self.parks_expiry(id) {
            return Ok(());
        }
        self.edit_object_unconditionally(id, ObjectEdit::Delete)?;
        self.add_purge(PurgeTarget { id, kind: None }, 0, true);
        if self.applied.format >= Format::BOUNDED {
            self.mark(Mark::Expired(id));
        }
        Ok(())
    }

    fn still_has_deadline(&self, Expiry { deadline, id }: Expiry) -> Result<bool> {
        fail::fail_point!("expiry-not-checked-again", |_| Ok(true));
        Ok(self.deadline_of(id)? == Some(deadline))
    }

    pub fn deadline_of(&self, id: Id) -> Result<Option<Millis>> {
        Ok(self.object_head(id)?.and_then(|head| head.deadline))
    }
}
