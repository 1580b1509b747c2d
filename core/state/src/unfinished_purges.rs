//! The [purges](super::purges) that a shard has begun and not yet finished.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use liana_engine::row_versions::Fields;
use liana_engine::{CopyPrefix, Read, Result, Space, keys};
use liana_model::origin::Origin;
use liana_model::purge::Purge;
use liana_model::{Id, Key, TypeId, Version};

/// Objects wait to expire while a shard has this many of their purges. The limit is apart from that of the clients' purges.
const MAX_EXPIRY_PURGES: usize = 65_536;

/// A shard's unfinished purges, each of which is also a row.
#[derive(Default)]
pub struct Purges {
    /// By their versions, and so oldest first.
    pub unfinished: BTreeMap<Version, Purge>,
    /// Those that an expiry has begun.
    pub(crate) of_expiries: BTreeSet<Version>,
    /// The origins of those that began in format 11 or later.
    pub(crate) origins: BTreeMap<Version, Origin>,
    by_id: BTreeSet<(Id, Version)>,
    /// For a purge and the type of a long capped list, the id2 before which no link is doomed, or `None` if none is. This only
    /// shortens [a cap's search](super::list_caps), so it is not saved.
    searched: BTreeMap<(Version, TypeId), Option<Id>>,
    /// How many commands with steps this replica has applied since it was opened.
    pub commands_applied: u64,
    /// The same for the commands with expiries.
    pub expiry_commands_applied: u64,
}

impl Purges {
    /// How many of the purges an expiry has begun.
    pub fn expiries(&self) -> usize {
        self.of_expiries.len()
    }

    /// How many more objects may expire before some purge has finished.
    pub fn room_for_expiries(&self) -> usize {
        MAX_EXPIRY_PURGES.saturating_sub(self.expiries())
    }

    pub fn read(engine: &dyn Read, prefix: CopyPrefix) -> Result<Purges> {
        let mut rows = Vec::new();
        engine.scan(Space::Graph, keys::borrow(&prefix.purges()), &mut |key, value| {
            rows.push(decode_row(value).map(|row| (keys::version_of_purge(key), row)));
            true
        })?;
        let mut purges = Purges::default();
        for row in rows {
            let (version, (purge, is_expiry, origin)) = row?;
            purges.unfinished.insert(version, purge);
            purges.of_expiries.extend(is_expiry.then_some(version));
            purges.note_begun(version, purge.target.id, origin);
        }
        Ok(purges)
    }

    pub(crate) fn note_begun(&mut self, version: Version, id: Id, origin: Option<Origin>) {
        self.by_id.insert((id, version));
        self.origins.extend(origin.map(|origin| (version, origin)));
    }

    pub(crate) fn note_ended(&mut self, version: Version, id: Id) {
        self.by_id.remove(&(id, version));
        self.origins.remove(&version);
        while let Some((&key, _)) = self.searched.range((version, 0)..=(version, TypeId::MAX)).next() {
            self.searched.remove(&key);
        }
    }

    pub(crate) fn note_search(&mut self, version: Version, list: Key, resume_at: Option<Id>) {
        self.searched.insert((version, list.kind), resume_at);
    }

    /// The id2 from which the list may have links that this purge has yet to delete, if it may have any.
    pub(crate) fn first_unsearched(&self, version: Version, list: Key) -> Option<Id> {
        let Purge { cursor, has_sent_deletes, .. } = self.unfinished[&version];
        let passed = match cursor.kind.cmp(&list.kind) {
            // A delete that has met a lock counts as sent, and its link is still there.
            _ if has_sent_deletes => 0,
            Ordering::Less => 0,
            Ordering::Equal => cursor.id2,
            Ordering::Greater => return None,
        };
        Some(self.searched.get(&(version, list.kind)).copied().unwrap_or(Some(0))?.max(passed))
    }

    /// The version of the newest purge of this list, if it has any.
    pub(crate) fn newest_of(&self, list: Key) -> Option<Version> {
        let mut of_id = self.by_id.range((list.id, 0)..=(list.id, Version::MAX)).map(|&(_, version)| version);
        of_id.rfind(|version| self.unfinished[version].target.kind.is_none_or(|kind| kind == list.kind))
    }

    /// Whether some list of this id is being purged.
    pub(crate) fn is_purging(&self, id: Id) -> bool {
        !self.by_id.is_empty() && self.by_id.range((id, 0)..=(id, Version::MAX)).next().is_some()
    }
}

/// A purge, whether an expiry has begun it, and its origin.
fn decode_row(row: &[u8]) -> Result<(Purge, bool, Option<Origin>)> {
    let mut fields = Fields(row);
    match fields.version()? {
        Some(_) => fields.take(),
        None => Ok((fields.take()?, fields.take_if_any()? == Some(true), fields.take_if_any()?)),
    }
}
