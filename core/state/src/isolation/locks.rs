//! What each write must lock.
//!
//! A write locks its object or its link on the shard that orders it. It also *marks* each list that it changes, with a shared lock.
//! So writes of different links never wait for each other, and whatever concerns a whole list waits for all of them.

use liana_model::access::{Action, Target};
use liana_model::block::{BlockPart, BlockWrite};
use liana_model::cluster::Topology;
use liana_model::command::{AdminCommand, LinkEdit, Operation};
use liana_model::isolation::Share;
use liana_model::purge::{PurgeDelete, PurgeTarget};
use liana_model::{Id, Key, ShardId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::applier::Applier;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Resource {
    /// An object, or a list as a whole.
    Item(Key),
    /// All the lists of an id.
    Lists(Id),
    /// A link without an inverse.
    Link(Key, Id),
    /// The links with inverses between two ids, of which the lower comes first.
    Pair(Id, Id),
    /// A [run](liana_model::pipeline), whose later writes must not overtake one that is parked.
    Run(u64),
    /// The parked writes of committed blocks share this. A backup's `Settle` waits for them, since it says that its feed is complete.
    ParkedParts,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Mode {
    Exclusive,
    Shared,
}

pub type Lock = (Resource, Mode);

/// The locks that some work needs on one shard.
pub struct Locks<'a> {
    topology: &'a Topology,
    shard: ShardId,
    wanted: SmallVec<[Lock; 8]>,
}

impl<'a> Applier<'a> {
    pub(super) fn no_locks(&self) -> Locks<'a> {
        Locks::new(self.topology, self.prefix.shard)
    }
}

impl<'a> Locks<'a> {
    pub fn new(topology: &'a Topology, shard: ShardId) -> Locks<'a> {
        Locks { topology, shard, wanted: SmallVec::new() }
    }

    pub fn as_slice(&self) -> &[Lock] {
        &self.wanted
    }

    /// Has each resource once, in its strongest mode.
    pub fn into_vec(mut self) -> Vec<Lock> {
        self.wanted.sort_unstable();
        self.wanted.dedup_by_key(|(resource, _)| *resource);
        self.wanted.to_vec()
    }

    pub fn and_run(mut self, run: u64) -> Self {
        fail::fail_point!("isolation-run-overtakes-parked-write", |_| Locks {
            wanted: self.wanted.clone(),
            ..self
        });
        self.wanted.push((Resource::Run(run), Mode::Exclusive));
        self
    }

    /// A block that takes several steps locks nothing until its pieces do.
    pub fn and_operation(mut self, operation: &Operation) -> Self {
        match operation {
            _ if operation.takes_locks(self.topology) => self,
            Operation::Block(block) | Operation::Isolated(block) => {
                block.0.iter().fold(self, Locks::and_write)
            }
            Operation::Fenced { write, .. } | Operation::Watched { write, .. } => self.and_write(write),
            Operation::Link { edit, .. } => operation.access().writes().fold(self, |locks, write| {
                locks.and_target(write.target, write.action, concerns_whole_list(edit))
            }),
            Operation::Object { .. } | Operation::Purge(_) | Operation::Replace(_) => operation
                .access()
                .writes()
                .fold(self, |locks, write| locks.and_target(write.target, write.action, false)),
            Operation::AdminCommand { admin_command: AdminCommand::Settle, .. } => {
                self.wanted.push((Resource::ParkedParts, Mode::Exclusive));
                self
            }
            Operation::Add { .. }
            | Operation::AddWithTtl { .. }
            | Operation::NewId
            | Operation::Place(_)
            | Operation::Define { .. }
            | Operation::DefineLost { .. }
            | Operation::AdminCommand { .. }
            | Operation::Reconfigure { .. }
            | Operation::Load(_) => self,
        }
    }

    /// A write that another shard orders locks nothing here.
    pub fn and_write(self, write: &BlockWrite) -> Self {
        if write.shards(self.topology).0 != self.shard {
            return self;
        }
        let is_of_whole_list = matches!(write, BlockWrite::Link { edit, .. } if concerns_whole_list(edit));
        let access = write.access();
        self.and_target(access.target, access.action, is_of_whole_list)
    }

    pub fn and_parked_part(mut self, part: &BlockPart) -> Self {
        self.wanted.push((Resource::ParkedParts, Mode::Shared));
        part.writes.iter().fold(self, |locks, (_, write)| locks.and_write(write))
    }

    pub fn and_share(mut self, share: &Share) -> Self {
        match share {
            Share::Writes(writes) => writes.iter().fold(self, |locks, (_, write)| locks.and_write(write)),
            Share::Inverses(all) => {
                for sides in all {
                    sides.lists.iter().for_each(|&list| self.mark(list));
                    self.wanted.extend(
                        sides.limit.and(sides.named).map(|list| (Resource::Item(list), Mode::Exclusive)),
                    );
                }
                self
            }
        }
    }

    pub fn and_purge(mut self, target: PurgeTarget) -> Self {
        self.wanted.push((Resource::Item(target.key()), Mode::Exclusive));
        fail::fail_point!("isolation-purge-ignores-marks", |_| Locks { wanted: self.wanted.clone(), ..self });
        self.wanted.extend(target.kind.is_none().then_some((Resource::Lists(target.id), Mode::Exclusive)));
        self
    }

    pub fn and_purge_delete(self, PurgeDelete { id1, kind, id2, .. }: PurgeDelete) -> Self {
        self.and_target(Target::Link { id1, kind, id2, new_kind: None }, Action::Delete, false)
    }

    fn and_target(mut self, target: Target, action: Action, is_of_whole_list: bool) -> Self {
        let is_check = action == Action::Nothing;
        if is_check && !checks_lock() {
            return self;
        }
        let mode = if is_check { Mode::Shared } else { Mode::Exclusive };
        match target {
            Target::Object(id) => self.wanted.push((Resource::Item(Key::object(id)), mode)),
            Target::Purge(target) => return self.and_purge(target),
            Target::Link { id1, kind, id2, .. } => {
                let has_inverse = kind.inverse.is_some();
                self.wanted.extend(has_inverse.then_some((Resource::Pair(id1.min(id2), id1.max(id2)), mode)));
                let (topology, here) = (self.topology, self.shard);
                for list in target.items().into_iter().filter(|list| topology.shard_of(list.id) == here) {
                    self.wanted.extend((!has_inverse).then_some((Resource::Link(list, id2), mode)));
                    // `KEEP` may delete the link that a check has found.
                    if !is_check || !has_inverse {
                        self.mark(list);
                    }
                    if is_of_whole_list && list == Key::list(id1, kind.id) {
                        self.wanted.push((Resource::Item(list), Mode::Exclusive));
                    }
                }
            }
            Target::NewObject(_) | Target::NewId(_) | Target::Placement(_) => {}
            Target::LinkTypes | Target::ClusterConfig | Target::Shard(..) | Target::Load(_) => {}
        }
        self
    }

    fn mark(&mut self, list: Key) {
        self.wanted.extend([(Resource::Item(list), Mode::Shared), (Resource::Lists(list.id), Mode::Shared)]);
    }
}

fn concerns_whole_list(edit: &LinkEdit) -> bool {
    match edit {
        LinkEdit::AddLimited { .. } => true,
        LinkEdit::AddWith { keep, .. } => keep.is_some(),
        LinkEdit::Add { .. }
        | LinkEdit::AddIf { .. }
        | LinkEdit::Delete
        | LinkEdit::Retype(_)
        | LinkEdit::Increment(_)
        | LinkEdit::Check { .. } => false,
    }
}

fn checks_lock() -> bool {
    fail::fail_point!("isolation-check-takes-no-lock", |_| false);
    true
}
