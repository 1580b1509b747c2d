//! Writes to objects, and to the catalog of link types, which is stored as an object.
//!
//! A deleted object leaves no tombstone. Versions rise across the whole shard, so the next write to the same id needs
//! no memory of the last.

// A new kind of write must not get a silent default.
#![deny(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]

use bytes::Bytes;
use liana_engine::Result;
use liana_model::catalog::Catalog;
use liana_model::change::{Change, Effect};
use liana_model::command::{ObjectEdit, Outcome, Receipt, Refusal};
use liana_model::expiry::{self, Expiry};
use liana_model::feed::FeedChange;
use liana_model::feed_row::Mark;
use liana_model::object::{MAX_DATA, Object};
use liana_model::{Id, Key, Millis, TypeId, Version, json};

use super::MAX_COST;
use super::applier::Applier;
use super::object_head::ObjectHead;

/// A merge takes about as long as reading its object this many times.
const READS_PER_REWRITE: usize = 8;
/// A command that costs no more than this is never refused because of what the entry's other commands have cost.
const SMALL_COST: usize = 1 << 10;
/// A command that costs no more than this is refused only when its entry has cost [`MAX_MEDIUM_COST`]. Clients often
/// pipeline many merges into objects of this size, and a refused write fails if a later write of its pipeline has
/// overtaken it.
const MEDIUM_COST: usize = 16 << 10;
const MAX_MEDIUM_COST: usize = 16 * MAX_COST;

impl Applier<'_> {
    /// The new id is none of those to `avoid`.
    pub fn add_object(
        &mut self,
        kind: &str,
        data: &[u8],
        ttl: Option<Millis>,
        avoid: &[Id],
    ) -> Result<Receipt> {
        let id = self.allocate_id(avoid)?;
        self.end_object_watch(Key::object(id));
        let version =
            self.set_object(Key::object(id), kind.as_bytes(), data, ttl.map(|ttl| self.deadline_after(ttl)));
        Ok(self.receipt(id, version))
    }

    pub fn edit_object(&mut self, id: Id, if_version: Option<Version>, edit: ObjectEdit) -> Result<Outcome> {
        let key = Key::object(id);
        let old = self.object_head(id)?;
        let row_bytes = old.as_ref().map_or(0, |old| old.row_bytes);
        let cost =
            if matches!(edit, ObjectEdit::Merge(_)) { row_bytes } else { row_bytes / READS_PER_REWRITE };
        if !self.charge(cost) {
            return Ok(Outcome::Refused(Refusal::Costly));
        }
        let current_version = old.as_ref().map_or(0, |object| object.version);
        if if_version.is_some_and(|expected| expected != current_version) {
            return Ok(Outcome::Conflict(current_version));
        }
        let edit = match (edit, &old) {
            (
                ObjectEdit::Put { kind, keep_type: true, .. }
                | ObjectEdit::PutWithTtl { kind, keep_type: true, .. },
                Some(old),
            ) if old.kind != kind.as_bytes() => {
                return Ok(Outcome::OtherType(String::from_utf8_lossy(&old.kind).into()));
            }
            (ObjectEdit::Merge(patch), Some(_)) => match merged(&self.object_data(id)?, &patch) {
                Ok(data) => ObjectEdit::Update(data),
                Err(outcome) => return Ok(outcome),
            },
            (
                edit @ (ObjectEdit::Put { .. }
                | ObjectEdit::PutWithTtl { .. }
                | ObjectEdit::Update(_)
                | ObjectEdit::Check(_)
                | ObjectEdit::Delete),
                _,
            )
            | (edit @ ObjectEdit::Merge(_), None) => edit,
        };
        Ok(Outcome::Done(self.replace_object(key, old, edit)))
    }

    /// Makes an edit of a committed block, whose conditions have been checked and whose merges have become updates.
    pub fn edit_object_unconditionally(&mut self, id: Id, edit: ObjectEdit) -> Result<Receipt> {
        let key = Key::object(id);
        let old = self.object_head(id)?;
        *self.cost += old.as_ref().map_or(0, |old| old.row_bytes) / READS_PER_REWRITE;
        Ok(self.replace_object(key, old, edit))
    }

    pub(crate) fn object_head(&self, id: Id) -> Result<Option<ObjectHead>> {
        self.rows.object_head(self.prefix.item(Key::object(id)))
    }

    /// This may wait for the disk, so a caller must limit how much it reads.
    pub(crate) fn object_data(&self, id: Id) -> Result<Bytes> {
        let row = self.rows.get(self.prefix.item(Key::object(id)))?.unwrap_or_default();
        Ok(Object::decode(expiry::split(&row).1).map(|object| row.slice_ref(object.data)).unwrap_or_default())
    }

    fn replace_object(&mut self, key: Key, old: Option<ObjectHead>, edit: ObjectEdit) -> Receipt {
        // The block would have been refused if the object were not as expected.
        if matches!(edit, ObjectEdit::Check(_)) {
            return self.receipt(old.is_some().into(), 0);
        }
        self.end_object_watch(key);
        let deadline = old.as_ref().and_then(|old| old.deadline);
        if let Some(deadline) = deadline {
            self.rows.delete(self.prefix.expiry(Expiry { deadline, id: key.id }));
        }
        let (result, version) = match (edit, &old) {
            (ObjectEdit::Put { kind, data, .. }, _) => {
                (old.is_none(), self.set_object(key, kind.as_bytes(), &data, None))
            }
            (ObjectEdit::PutWithTtl { kind, data, ttl, .. }, _) => {
                (old.is_none(), self.set_object(key, kind.as_bytes(), &data, Some(self.deadline_after(ttl))))
            }
            (_, None) => {
                self.mark_unchanged(key, 0);
                (false, 0)
            }
            (ObjectEdit::Delete, Some(old)) => (true, self.delete_object(key, &old.kind)),
            (ObjectEdit::Update(data), Some(old)) => (true, self.set_object(key, &old.kind, &data, deadline)),
            (ObjectEdit::Merge(_), Some(_)) => unreachable!("the caller turns a merge into an update"),
            (ObjectEdit::Check(_), Some(_)) => unreachable!("a check has just been answered"),
        };
        self.receipt(result.into(), version)
    }

    /// Adds a link type to the catalog. Defining the same type again changes nothing.
    pub fn define(&mut self, name: &str, inverse: Option<&str>, number: Option<TypeId>) -> Result<Outcome> {
        let state = self.rows.get(self.prefix.item(Key::CATALOG))?.unwrap_or_default();
        if !self.charge(state.len() / READS_PER_REWRITE) {
            return Ok(Outcome::Refused(Refusal::Costly));
        }
        let mut catalog = Catalog::decode(&state);
        match catalog.define(name, inverse, number) {
            Ok(true) => {
                self.set_object(Key::CATALOG, Catalog::KIND, &catalog.data(), None);
                self.mark(Mark::Defined(name.into(), inverse.map(Into::into)));
            }
            Ok(false) => {}
            Err(reason) => return Ok(Outcome::Invalid(reason)),
        }
        Ok(Outcome::Done(self.receipt(0, 0)))
    }

    /// Adds a command's cost to its entry's. Returns false, and adds nothing, if the command must be left for a later
    /// entry.
    fn charge(&mut self, bytes: usize) -> bool {
        let is_allowed = self.may_spend(bytes);
        if is_allowed {
            *self.cost += bytes;
        }
        is_allowed
    }

    /// Whether the entry has room for a command of this cost.
    pub(crate) fn may_spend(&self, bytes: usize) -> bool {
        let limit = if bytes <= MEDIUM_COST { MAX_MEDIUM_COST } else { MAX_COST };
        *self.cost <= limit || bytes <= SMALL_COST
    }

    /// Writes an object, and returns its new version.
    pub(super) fn set_object(
        &mut self,
        key: Key,
        kind: &[u8],
        data: &[u8],
        deadline: Option<Millis>,
    ) -> Version {
        let version = self.next_version();
        let mut row = Object { version, kind, data }.encode_with_deadline(deadline, self.applied.format);
        let state_length = row.len();
        if let Some(deadline) = deadline {
            row = expiry::join(deadline, self.applied.watermark.age, &row);
            self.index_deadline(Expiry { deadline, id: key.id }, row.len());
            self.mark_next_change(Mark::Ttl(deadline.saturating_sub(self.applied.watermark.age)));
        }
        let row = Bytes::from(row);
        let state = row.slice(row.len() - state_length..);
        self.rows.put(self.prefix.item(key), row);
        if key != Key::CATALOG {
            // The feed shares the state's memory, so that the data is not copied once more.
            let object = Object::decode(&state).expect("the state has just been encoded");
            let kind = state.slice_ref(object.kind);
            let data = state.slice_ref(object.data);
            self.record_in_feed(version, FeedChange::Put { id: key.id, kind, data });
        } else if !self.applied.has_old_rules() {
            self.applied.catalog_version = version;
        }
        self.tell_caches(Change { key, version, effect: Effect::State(state) });
        version
    }

    /// Deletes an object that exists and has the type `kind`. Returns the version of the deletion.
    pub fn delete_object(&mut self, key: Key, kind: &[u8]) -> Version {
        let version = self.next_version();
        self.rows.delete(self.prefix.item(key));
        self.record_in_feed(version, FeedChange::Delete { id: key.id, kind: Bytes::copy_from_slice(kind) });
        self.tell_caches(Change { key, version, effect: Effect::State(Bytes::new()) });
        version
    }
}

/// Returns an object's data after a merge, or the outcome that refuses the merge.
pub fn merged(data: &[u8], patch: &[u8]) -> std::result::Result<Bytes, Outcome> {
    match json::merge(data, patch) {
        Ok(data) if data.len() <= MAX_DATA => Ok(data.into()),
        Ok(_) => Err(Outcome::Invalid("the merged data would be over 1 MiB".into())),
        Err(error) => Err(Outcome::Invalid(error.to_string())),
    }
}
