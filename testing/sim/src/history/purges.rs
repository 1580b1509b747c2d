//! How the model executes `LINK.CLEAR` and `OBJ.PURGE`.
//!
//! The store decides by versions which links a purge deletes. The model has no such versions. When a purge is
//! committed, the model marks each link that the lists have for deletion, which the code calls *doomed*. Any later
//! write to a link removes the mark. The model takes from the log only the moment at which each link is visited. So
//! a store that deletes any other link disagrees with the model, and a store that skips a doomed link leaves it
//! behind for [`Model::doomed_links`] to find.

use std::collections::BTreeSet;

use liana_model::catalog::LinkType;
use liana_model::command::ObjectEdit;
use liana_model::command::Operation;
use liana_model::expiry::Expiry;
use liana_model::format::Format;
use liana_model::purge::{PurgeDelete, PurgeStep, PurgeTarget};
use liana_model::{Id, Key, Millis, ShardId, Version};
use liana_store::{Reader, Replica};

use super::links::list_edits;
use super::model::Model;
use super::outbox::Pending;
use super::purge_state::{ListedLink, Purge};
use super::registry::Effect;

/// The model has its own copy of this number, so that a store that waits longer disagrees with it.
const OVERDUE_AFTER: Millis = 2500;

impl Model {
    /// How many links are doomed and not yet deleted.
    pub fn doomed_links(&self) -> usize {
        self.purges.unfinished.values().map(|purge| purge.doomed.len()).sum()
    }

    /// Whether an increment counts this link from 0, since it is doomed.
    pub(super) fn is_reset(&self, shard: ShardId, link: ListedLink) -> bool {
        self.shards[usize::from(shard)].format >= Some(Format::EXACT)
            && self.purges.unfinished.values().any(|purge| purge.doomed.contains(&link))
    }

    /// How many objects have yet to expire, on the shards whose logs the model follows.
    pub fn expiring_objects(&self) -> usize {
        self.deadlines
            .keys()
            .filter(|&&id| !self.data_loss.forked.contains_key(&self.topology.shard_of(id)))
            .count()
    }

    pub(super) fn expire(&mut self, shard: ShardId, Expiry { deadline, id }: Expiry) {
        if self.deadlines.get(&id) == Some(&deadline) && deadline < self.shards[usize::from(shard)].age {
            self.start_purge(shard, PurgeTarget { id, kind: None });
        }
    }

    pub(super) fn is_overdue(&self, id: Id) -> bool {
        let shard = &self.shards[usize::from(self.topology.shard_of(id))];
        shard.format >= Some(Format::STRICT)
            && self.deadlines.get(&id).is_some_and(|deadline| deadline + OVERDUE_AFTER < shard.age)
    }

    pub(super) fn note_overdue_objects(&mut self, shard: ShardId) {
        let counters = &self.shards[usize::from(shard)];
        if counters.format < Some(Format::STRICT) {
            return;
        }
        for (&id, _) in self.deadlines.iter().filter(|&(_, &deadline)| deadline < counters.age) {
            if self.topology.shard_of(id) == shard && self.is_overdue(id) {
                self.items.note_overdue(id, counters.version);
            }
        }
    }

    pub(super) fn purge_overdue_named_by(&mut self, shard: ShardId, operation: &Operation) {
        match *operation {
            Operation::Object { id, .. } | Operation::Purge(PurgeTarget { id, .. }) => {
                self.purge_overdue(shard, [id])
            }
            Operation::Link { id1, id2, .. } => self.purge_overdue(shard, [id1, id2]),
            Operation::Replace(ref replacement) => self.purge_overdue(shard, [replacement.id1]),
            _ => {}
        }
    }

    pub(super) fn purge_overdue(&mut self, shard: ShardId, ids: impl IntoIterator<Item = Id>) {
        for id in ids {
            if self.topology.shard_of(id) == shard && self.is_overdue(id) {
                self.overdue_purged += 1;
                self.start_purge(shard, PurgeTarget { id, kind: None });
            }
        }
    }

    pub(super) fn start_purge(&mut self, shard: ShardId, target: PurgeTarget) -> Effect {
        let is_target = |key: &Key| target.kind.is_none_or(|kind| kind == key.kind);
        let lists: Vec<_> = self.items.keys_of(target.id).filter(is_target).collect();
        let links_of = |&list: &Key| self.items.latest(list).links().iter().map(move |link| (list, link.id2));
        let doomed: BTreeSet<_> = lists.iter().flat_map(links_of).collect();
        let effect = if target.kind.is_none() {
            self.edit_object(shard, target.id, None, ObjectEdit::Delete).expect("there is no condition")
        } else {
            let version = self.items.latest(target.key()).version;
            Effect {
                result: doomed.len() as u64,
                version,
                items: vec![(target.key(), version)],
                ..Effect::default()
            }
        };
        if target.kind.is_none() || !doomed.is_empty() {
            let version = self.next_version(shard);
            self.purges.unfinished.insert((shard, version), Purge { doomed, ..Purge::default() });
        }
        effect
    }

    pub(super) fn apply_purge_step(&mut self, shard: ShardId, step: PurgeStep) {
        let key = (shard, step.purge);
        if self.purges.unfinished.get(&key).is_none_or(|purge| purge.has_ended || purge.cursor != step.from) {
            return;
        }
        let mut has_sent_deletes = self.purges.unfinished[&key].has_sent_deletes;
        for (kind, ids) in step.links {
            for id2 in ids {
                if self.purges.unfinished[&key].doomed.contains(&(Key::list(step.id, kind.id), id2)) {
                    has_sent_deletes |= self.visit_doomed_link(shard, (step.id, kind, id2));
                }
            }
        }
        let purge = self.purges.unfinished.get_mut(&key).expect("it was found above");
        purge.cursor = step.next.unwrap_or_default();
        purge.has_sent_deletes = has_sent_deletes && step.next.is_some();
        purge.has_ended = !has_sent_deletes && step.next.is_none();
        if purge.has_ended && purge.doomed.is_empty() {
            self.purges.unfinished.remove(&key);
        }
    }

    /// Returns true if another shard orders the link, and has been asked to delete it.
    fn visit_doomed_link(&mut self, shard: ShardId, link @ (id1, kind, id2): (Id, LinkType, Id)) -> bool {
        let (ordering_shard, far) = self.topology.shards_for_link(id1, kind, id2);
        if ordering_shard == shard {
            self.delete_for_purge(shard, far, link);
            return false;
        }
        let newest_version = self.purges.delivered.get(&(ordering_shard, shard)).copied().unwrap_or(0);
        self.enqueue(
            shard,
            ordering_shard,
            Pending::PurgeDelete(PurgeDelete { id1, kind, id2, newest_version }),
        );
        true
    }

    /// The link stays if it has a write that the purge's shard had not seen when it sent the delete.
    pub(super) fn apply_purge_delete(&mut self, shard: ShardId, delete: PurgeDelete) {
        let PurgeDelete { id1, kind, id2, newest_version } = delete;
        let sender = self.topology.shard_of(id1);
        let list =
            Key::list(id2, kind.inverse.expect("only a link with an inverse has another ordering shard"));
        let exists = self.items.latest(list).links().iter().any(|link| link.id2 == id1);
        if exists && self.purges.written_at[&(list, id1)] > newest_version {
            let version = self.next_version(shard);
            self.enqueue(shard, sender, Pending::PurgeInverse(Vec::new(), version));
        } else {
            self.delete_for_purge(shard, Some(sender), (id1, kind, id2));
        }
    }

    fn delete_for_purge(&mut self, shard: ShardId, far: Option<ShardId>, link: (Id, LinkType, Id)) {
        let (near_edits, far_edits): (Vec<_>, Vec<_>) =
            list_edits(link, None).partition(|edit| self.shard_of(edit.list) == shard);
        let version = self.next_version(shard);
        self.apply_edits(&near_edits, Key::CATALOG, version, &mut Effect::default());
        if let Some(far) = far {
            self.enqueue(shard, far, Pending::PurgeInverse(far_edits, version));
        }
    }

    /// Takes the deadlines, the purges and the links' versions from a recovered replica, whose items the model already has.
    pub(super) fn continue_purges_from(&mut self, replica: &Replica, reader: &Reader) {
        let shard = replica.shard();
        self.deadlines.retain(|&id, _| self.topology.shard_of(id) != shard);
        for key in self.items.keys().filter(|key| key.is_object() && self.topology.shard_of(key.id) == shard)
        {
            let deadline =
                reader.deadline_of(replica.prefix(), key.id).expect("a recovered shard is readable");
            self.deadlines.extend(deadline.map(|deadline| (key.id, deadline)));
        }
        let mut links = Vec::new();
        for list in self.items.keys().filter(|&key| !key.is_object() && self.shard_of(key) == shard) {
            let versions = replica.link_versions(reader, list).expect("a recovered shard is readable");
            links.extend(versions.into_iter().map(|(id2, version)| ((list, id2), version)));
        }
        self.purges.unfinished.retain(|&(other, _), _| other != shard);
        for (&version, purge) in &replica.purges().unfinished {
            let PurgeTarget { id, kind } = purge.target;
            let is_doomed = |&&((list, _), written_at): &&(ListedLink, Version)| {
                list.id == id && kind.is_none_or(|kind| kind == list.kind) && written_at < version
            };
            let doomed = links.iter().filter(is_doomed).map(|&(link, _)| link).collect();
            let (cursor, has_sent_deletes) = (purge.cursor, purge.has_sent_deletes);
            self.purges
                .unfinished
                .insert((shard, version), Purge { doomed, cursor, has_sent_deletes, has_ended: false });
        }
        self.purges.written_at.extend(links);
        for other in self.topology.shards() {
            let cursor = replica.outbox_cursor(reader, other).expect("a recovered shard is readable");
            self.purges.delivered.insert((other, shard), cursor.source_version);
        }
    }
}
