//! The model's links. It keeps its own duties, and takes from the log only when they are done.

use liana_graph::catalog::LinkType;
use liana_graph::command::LinkEdit;
use liana_graph::{Id, Key, ShardId, Version};

use super::duties::Half;
use super::items::Link;
use super::ledger::{Effect, WriteId};
use super::model::Model;
use crate::violation::{Checked, Promise, demand};

impl Model {
    /// Whether every link with an inverse is in both of its lists, or in neither.
    pub fn owes_nothing(&self) -> bool {
        self.duties.values().all(|duties| duties.done == duties.issued.len())
    }

    pub(super) fn edit_link(
        &mut self,
        write: WriteId,
        shard: ShardId,
        far: Option<ShardId>,
        (id1, kind, id2): (Id, LinkType, Id),
        edit: LinkEdit,
    ) -> Effect {
        let old = self.links.get(&(id1, kind.id, id2)).copied();
        let (result, values) = match edit {
            LinkEdit::Add { time, .. } => {
                let time = time.unwrap_or(self.shards[usize::from(shard)].wall_us / 1000);
                (old.is_none(), vec![(kind, Some(Link { time, id2, data: write }))])
            }
            LinkEdit::Retype(new) if old.is_some() => (true, vec![(kind, None), (new, old)]),
            LinkEdit::Delete | LinkEdit::Retype(_) => (old.is_some(), vec![(kind, None)]),
        };
        let mut halves = Vec::new();
        for (kind, link) in values {
            let back =
                kind.inverse.map(|inverse| (id2, inverse, id1)).filter(|&back| back != (id1, kind.id, id2));
            for (id1, kind, id2) in [(id1, kind.id, id2)].into_iter().chain(back) {
                let link = link.map(|link| Link { id2, ..link });
                match link {
                    Some(link) => self.links.insert((id1, kind, id2), link),
                    None => self.links.remove(&(id1, kind, id2)),
                };
                halves.push(Half { list: Key::list(id1, kind), id2, link, changes: link.or(old).is_some() });
            }
        }
        let (near, distant): (Vec<_>, _) =
            halves.into_iter().partition(|half| self.topology.shard_of(half.list.id) == shard);
        let (named, version) = (Key::list(id1, kind.id), self.next_version(shard));
        let mut effect = Effect { result: result.into(), owed: far.is_some(), ..Effect::default() };
        self.perform(&near, named, version, &mut effect);
        if let Some(far) = far {
            self.duties.entry((shard, far)).or_default().issued.push(Some((write, named, distant)));
        }
        effect
    }

    pub(super) fn owe_nothing(&mut self, from: ShardId, to: ShardId) {
        self.duties.entry((from, to)).or_default().issued.push(None);
    }

    /// The shard `to` has committed `count` duties, numbered from `first`.
    pub(super) fn mirror(&mut self, from: ShardId, to: ShardId, first: u64, count: usize) -> Checked {
        let (duties, before) = (self.duties.entry((from, to)).or_default(), first as usize - 1);
        demand!(
            before + count <= duties.issued.len(),
            Promise::Inverses,
            "shard {to} was sent a duty that shard {from} never committed"
        );
        if !(before..before + count).contains(&duties.done) {
            return Ok(());
        }
        let due = duties.issued[duties.done..before + count].to_vec();
        duties.done = before + count;
        for duty in due {
            let version = self.next_version(to);
            let Some((write, named, halves)) = duty else { continue };
            let mut effect = self.ledger.writes[write].effect.take().expect("it issued the duty");
            self.perform(&halves, named, version, &mut effect);
            self.ledger.writes[write].effect = Some(Effect { owed: false, ..effect });
        }
        Ok(())
    }

    fn perform(&mut self, halves: &[Half], named: Key, version: Version, effect: &mut Effect) {
        for &Half { list, id2, link, changes } in halves {
            if changes {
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
