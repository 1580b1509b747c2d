//! The model's links. It keeps its own inverse writes, and takes from the log only when they are done.

use liana_model::catalog::LinkType;
use liana_model::command::{InverseWrite, LinkAssignment, LinkEdit};
use liana_model::{Id, Key, ShardId, Version};

use super::items::Link;
use super::items::WriteId;
use super::model::Model;
use super::outbox::{ListEdit, Pending};
use super::registry::Effect;
use crate::violation::{Checked, Promise, check};

impl Model {
    /// Whether every link with an inverse is in both of its lists, or in neither.
    pub fn outboxes_are_empty(&self) -> bool {
        self.outbox.values().all(|outbox| outbox.done.max(outbox.excused) >= outbox.last)
    }

    pub(super) fn edit_link(
        &mut self,
        write: WriteId,
        shard: ShardId,
        far: Option<ShardId>,
        (id1, kind, id2): (Id, LinkType, Id),
        edit: LinkEdit,
    ) -> Effect {
        // The shard that orders the write decides by its own lists. Only a loss can make two lists disagree.
        let is_near = |edit: &ListEdit| self.topology.shard_of(edit.list.id) == shard;
        let present: Vec<_> =
            list_edits((id1, kind, id2), None).filter(is_near).map(|edit| self.find_link(&edit)).collect();
        let (old, found) = (present[0], present.iter().any(Option::is_some));
        let (result, values) = match edit {
            LinkEdit::Add { time, .. } => {
                let time = time.unwrap_or(self.shards[usize::from(shard)].wall_us / 1000);
                (!found, vec![(kind, Some(Link { time, id2, data: write }))])
            }
            LinkEdit::Retype(new) if old.is_some() => (true, vec![(kind, None), (new, old)]),
            LinkEdit::Delete | LinkEdit::Retype(_) => (found, vec![(kind, None)]),
        };
        let list_edits = values.into_iter().flat_map(|(kind, link)| list_edits((id1, kind, id2), link));
        let (near, mut far_edits): (Vec<_>, Vec<_>) = list_edits.partition(is_near);
        for edit in &mut far_edits {
            edit.applies = edit.link.is_some() || found;
        }
        let (named, version) = (Key::list(id1, kind.id), self.next_version(shard));
        let mut effect = Effect { result: result.into(), pending: far.is_some(), ..Effect::default() };
        self.apply_edits(&near, named, version, &mut effect);
        if let Some(far) = far {
            self.enqueue_inverse(shard, far, Some((write, named, far_edits)));
        }
        effect
    }

    pub(super) fn enqueue_empty_inverse(&mut self, from: ShardId, to: ShardId) {
        self.enqueue_inverse(from, to, None);
    }

    fn enqueue_inverse(&mut self, from: ShardId, to: ShardId, pending: Pending) {
        let last_sequence = &mut self.shards[usize::from(from)].last_sequence;
        self.outbox.entry((from, to)).or_default().issue(pending, last_sequence);
    }

    /// The shard `to` has committed the inverse writes `sent`, numbered from `first`. Their sender believes that
    /// all up to `confirmed` are done.
    pub(super) fn apply_inverse_writes(
        &mut self,
        (from, to): (ShardId, ShardId),
        (confirmed, first): (u64, u64),
        sent: Vec<InverseWrite>,
    ) -> Checked {
        let outbox = self.outbox.entry((from, to)).or_default();
        check!(
            (first..)
                .take(sent.len())
                .all(|number| number <= outbox.base || outbox.issued.contains_key(&number)),
            Promise::Inverses,
            "shard {to} was sent an inverse write that shard {from} never committed"
        );
        let (done, base) = (outbox.done.max(confirmed.min(outbox.skippable())), outbox.base);
        if first > done + 1 {
            return Ok(());
        }
        if done > outbox.done {
            outbox.done_before_jump = outbox.done;
        }
        outbox.done = done.max(first - 1 + sent.len() as u64);
        let before_jump = outbox.done_before_jump;
        let is_new = |(number, logged): &(u64, InverseWrite)| {
            *number > done && logged.first_number.is_none_or(|first| first > before_jump)
        };
        for (number, logged) in (first..).zip(sent).filter(is_new) {
            let version = self.next_version(to);
            if number <= base {
                self.apply_logged(logged, version)?;
            } else if let Some((write, named, list_edits)) = self.outbox[&(from, to)].issued[&number].clone()
            {
                let mut effect =
                    self.registry.writes[write].effect.take().expect("it issued the inverse write");
                self.apply_edits(&list_edits, named, version, &mut effect);
                self.registry.writes[write].effect = Some(Effect { pending: false, ..effect });
            }
        }
        Ok(())
    }

    fn apply_logged(&mut self, logged: InverseWrite, version: Version) -> Checked {
        for LinkAssignment { list, id2, value } in logged.assignments {
            let link = value.map(|(time, data)| self.registry.link(time, id2, &data)).transpose()?;
            self.apply_edits(
                &[ListEdit { list, id2, link, applies: true }],
                list,
                version,
                &mut Effect::default(),
            );
        }
        Ok(())
    }

    fn find_link(&self, edit: &ListEdit) -> Option<Link> {
        self.items.latest(edit.list).links().iter().find(|link| link.id2 == edit.id2).copied()
    }

    fn apply_edits(&mut self, list_edits: &[ListEdit], named: Key, version: Version, effect: &mut Effect) {
        for edit @ &ListEdit { list, id2, link, applies } in list_edits {
            if applies && link.or(self.find_link(edit)).is_some() {
                self.items.set_link(list, id2, link, version, self.now);
            }
            let version = self.items.latest(list).version;
            effect.items.push((list, version));
            if list == named {
                effect.version = version;
            }
        }
    }
}

/// Sets the link in its own list and, if that is another one, in the inverse list.
fn list_edits((id1, kind, id2): (Id, LinkType, Id), link: Option<Link>) -> impl Iterator<Item = ListEdit> {
    let back = kind.inverse.map(|inverse| (id2, inverse, id1)).filter(|&back| back != (id1, kind.id, id2));
    [(id1, kind.id, id2)].into_iter().chain(back).map(move |(id1, kind, id2)| ListEdit {
        list: Key::list(id1, kind),
        id2,
        link: link.map(|link| Link { id2, ..link }),
        applies: true,
    })
}
