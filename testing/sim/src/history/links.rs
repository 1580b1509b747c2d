//! The model's links. It keeps its own inverse writes, and takes from the log only when they are done.

use liana_model::catalog::LinkType;
use liana_model::command::{InverseWrite, LinkAssignment, LinkEdit};
use liana_model::{Id, Key, ShardId, Version};

use super::inverse_writes::{Half, Owed};
use super::items::Link;
use super::items::WriteId;
use super::ledger::Effect;
use super::model::Model;
use crate::violation::{Checked, Promise, demand};

impl Model {
    /// Whether every link with an inverse is in both of its lists, or in neither.
    pub fn owes_nothing(&self) -> bool {
        self.inverse_writes
            .values()
            .all(|inverse_writes| inverse_writes.done.max(inverse_writes.waived) >= inverse_writes.last)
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
        let is_near = |half: &Half| self.topology.shard_of(half.list.id) == shard;
        let present: Vec<_> =
            halves((id1, kind, id2), None).filter(is_near).map(|half| self.find_link(&half)).collect();
        let (old, found) = (present[0], present.iter().any(Option::is_some));
        let (result, values) = match edit {
            LinkEdit::Add { time, .. } => {
                let time = time.unwrap_or(self.shards[usize::from(shard)].wall_us / 1000);
                (!found, vec![(kind, Some(Link { time, id2, data: write }))])
            }
            LinkEdit::Retype(new) if old.is_some() => (true, vec![(kind, None), (new, old)]),
            LinkEdit::Delete | LinkEdit::Retype(_) => (found, vec![(kind, None)]),
        };
        let halves = values.into_iter().flat_map(|(kind, link)| halves((id1, kind, id2), link));
        let (near, mut distant): (Vec<_>, Vec<_>) = halves.partition(is_near);
        for half in &mut distant {
            half.applies = half.link.is_some() || found;
        }
        let (named, version) = (Key::list(id1, kind.id), self.next_version(shard));
        let mut effect = Effect { result: result.into(), owed: far.is_some(), ..Effect::default() };
        self.perform(&near, named, version, &mut effect);
        if let Some(far) = far {
            self.owe(shard, far, Some((write, named, distant)));
        }
        effect
    }

    pub(super) fn owe_nothing(&mut self, from: ShardId, to: ShardId) {
        self.owe(from, to, None);
    }

    fn owe(&mut self, from: ShardId, to: ShardId, owed: Owed) {
        let last_sequence = &mut self.shards[usize::from(from)].last_sequence;
        self.inverse_writes.entry((from, to)).or_default().issue(owed, last_sequence);
    }

    /// The shard `to` has committed the inverse writes `sent`, numbered from `first`. Their sender believes that
    /// all up to `confirmed` are done.
    pub(super) fn mirror(
        &mut self,
        (from, to): (ShardId, ShardId),
        (confirmed, first): (u64, u64),
        sent: Vec<InverseWrite>,
    ) -> Checked {
        let inverse_writes = self.inverse_writes.entry((from, to)).or_default();
        demand!(
            (first..)
                .take(sent.len())
                .all(|number| number <= inverse_writes.base || inverse_writes.issued.contains_key(&number)),
            Promise::Inverses,
            "shard {to} was sent an inverse write that shard {from} never committed"
        );
        let (done, base) =
            (inverse_writes.done.max(confirmed.min(inverse_writes.skippable())), inverse_writes.base);
        if first > done + 1 {
            return Ok(());
        }
        if done > inverse_writes.done {
            inverse_writes.done_before_jump = inverse_writes.done;
        }
        inverse_writes.done = done.max(first - 1 + sent.len() as u64);
        let before_jump = inverse_writes.done_before_jump;
        let is_new = |(number, logged): &(u64, InverseWrite)| {
            *number > done && logged.first_number.is_none_or(|first| first > before_jump)
        };
        for (number, logged) in (first..).zip(sent).filter(is_new) {
            let version = self.next_version(to);
            if number <= base {
                self.perform_logged(logged, version)?;
            } else if let Some((write, named, halves)) =
                self.inverse_writes[&(from, to)].issued[&number].clone()
            {
                let mut effect =
                    self.ledger.writes[write].effect.take().expect("it issued the inverse write");
                self.perform(&halves, named, version, &mut effect);
                self.ledger.writes[write].effect = Some(Effect { owed: false, ..effect });
            }
        }
        Ok(())
    }

    fn perform_logged(&mut self, logged: InverseWrite, version: Version) -> Checked {
        for LinkAssignment { list, id2, value } in logged.assignments {
            let link = value.map(|(time, data)| self.ledger.link(time, id2, &data)).transpose()?;
            self.perform(&[Half { list, id2, link, applies: true }], list, version, &mut Effect::default());
        }
        Ok(())
    }

    fn find_link(&self, half: &Half) -> Option<Link> {
        self.items.latest(half.list).links().iter().find(|link| link.id2 == half.id2).copied()
    }

    fn perform(&mut self, halves: &[Half], named: Key, version: Version, effect: &mut Effect) {
        for half @ &Half { list, id2, link, applies } in halves {
            if applies && link.or(self.find_link(half)).is_some() {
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
fn halves((id1, kind, id2): (Id, LinkType, Id), link: Option<Link>) -> impl Iterator<Item = Half> {
    let back = kind.inverse.map(|inverse| (id2, inverse, id1)).filter(|&back| back != (id1, kind.id, id2));
    [(id1, kind.id, id2)].into_iter().chain(back).map(move |(id1, kind, id2)| Half {
        list: Key::list(id1, kind),
        id2,
        link: link.map(|link| Link { id2, ..link }),
        applies: true,
    })
}
