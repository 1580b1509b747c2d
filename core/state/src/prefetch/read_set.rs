//! Predicts which rows an entry's commands will read. A wrong prediction costs time, but changes no result.

// A new kind of write must not get a silent default.
#![deny(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]

use std::collections::BTreeSet;

use liana_engine::{CopyPrefix, RawKey};
use liana_model::access::{Access, Target};
use liana_model::block::{digest_at_delegate, digest_of_write};
use liana_model::catalog::LinkType;
use liana_model::cluster::Topology;
use liana_model::command::{
    AdminCommand, Command, Digest, InverseWrite, Operation, OutboxPayload, OutboxWrite, VersionRequest, Write,
};
use liana_model::isolation::{Share, Step};
use liana_model::once::strong_digest;
use liana_model::pipeline::{Handling, Pipelining};
use liana_model::purge::PurgeStep;
use liana_model::{Id, Key, Millis};

use super::once_filter::OnceFilter;
use crate::isolation::Isolation;
use crate::{StateMachine, assignments, once_periods};

pub enum Lookup {
    Row(RawKey),
    /// The row of a `ONCE` key that the shard may have.
    Once(RawKey),
    /// An object's row, which may be far larger than any other.
    Object(RawKey),
    /// A list's head, and the time of one of its links. The time exists only if the list is too long for its head.
    Link {
        head: RawKey,
        time: RawKey,
    },
}

/// What an entry's commands will need.
pub struct Prediction {
    pub lookups: Vec<Lookup>,
    /// How many ids the commands will hand out.
    pub new_objects: usize,
    /// For each command, its [`strong_digest`], if it is a keyed write that this shard executes.
    pub digests: Vec<Option<Digest>>,
}

struct ReadSet<'a> {
    prefix: CopyPrefix,
    topology: &'a Topology,
    age: Millis,
    may_have_overdue: bool,
    once_filter: &'a OnceFilter,
    isolation: &'a Isolation,
    lookups: Vec<Lookup>,
    new_objects: usize,
}

impl StateMachine {
    pub(super) fn read_set(&mut self, commands: &[Command], topology: &Topology) -> Prediction {
        let prefix = self.prefix;
        let age = self.applied.watermark.age;
        let lookups = Vec::with_capacity(commands.len());
        let mut set = ReadSet {
            prefix,
            topology,
            age,
            may_have_overdue: self.may_have_overdue(),
            once_filter: &self.lookahead.once_filter,
            isolation: &self.isolation,
            lookups,
            new_objects: 0,
        };
        let mut digests = vec![None; commands.len()];
        for (command, digest) in commands.iter().zip(&mut digests) {
            match command {
                Command::Write(write) | Command::Hurried(write, None, _) => *digest = set.add_write(write),
                Command::Pipelined(write, pipelining) | Command::Hurried(write, Some(pipelining), _) => {
                    *digest = set.add_pipelined(write, *pipelining)
                }
                Command::OutboxWrites { from, writes, .. } | Command::Delivery { from, writes, .. } => {
                    set.lookups.push(Lookup::Row(prefix.outbox_cursor(*from)));
                    writes.iter().for_each(|write| set.add_outbox_write(write));
                }
                Command::PurgeSteps(steps) => steps.iter().for_each(|step| set.add_purge_step(step)),
                Command::Expire(due) => due.iter().for_each(|expiry| set.add_item(Key::object(expiry.id))),
                Command::HighestType => set.lookups.push(Lookup::Row(prefix.highest_type())),
                Command::ReserveTypes(_) => set.add_item(Key::CATALOG),
                Command::Barrier
                | Command::TrimOutbox { .. }
                | Command::TrimOutboxAt { .. }
                | Command::ExpiredUpTo(_) => {}
            }
        }
        if set.new_objects > 0 {
            let ids = self.ids.upcoming(self.applied.last_id, topology).skip(self.lookahead.new_objects);
            ids.take(set.new_objects).for_each(|id| set.add_item(Key::object(id)));
        }
        Prediction { lookups: set.lookups, new_objects: set.new_objects, digests }
    }
}

impl ReadSet<'_> {
    /// Returns the write's strong digest.
    fn add_write(&mut self, write: &Write) -> Option<Digest> {
        if let Operation::Fenced { fence, write: inner } = &write.operation {
            self.lookups.push(Lookup::Row(self.prefix.fence(fence.name)));
            return self.add_write(&Write { operation: inner.to_operation(), ..write.clone() });
        }
        if let Operation::Watched { watch: _, write: inner } = &write.operation {
            return self.add_write(&Write { operation: inner.to_operation(), ..write.clone() });
        }
        let digest = write.once.map(|once| strong_digest(once, &write.operation));
        if let Some((once, digest)) = write.once.zip(digest) {
            self.add_once(&once.digest);
            self.add_once(&digest);
        }
        match write.operation.access() {
            Access::Single(write) => self.add_target(write.target),
            Access::Block(block) => {
                for write in &block.0 {
                    if write.shards(self.topology).0 == self.prefix.shard {
                        self.add_target(write.access().target);
                    }
                }
            }
        }
        digest
    }

    fn add_pipelined(&mut self, write: &Write, Pipelining { run, handling }: Pipelining) -> Option<Digest> {
        if !run.is_first {
            self.add_once(&run.digest());
        }
        match handling {
            Handling::Own => self.add_write(write),
            Handling::Delegated | Handling::InLine => self.add_passed_on(write),
            Handling::Relayed { .. } => None,
        }
    }

    /// Adds a write that has been relayed or delegated to this shard.
    fn add_passed_on(&mut self, write: &Write) -> Option<Digest> {
        if let (Some(once), Some(_)) = (write.once, write.operation.block()) {
            self.add_once(&digest_at_delegate(strong_digest(once, &write.operation)));
        }
        self.add_write(write)
    }

    fn add_outbox_write(&mut self, write: &OutboxWrite) {
        match &write.payload {
            OutboxPayload::Inverse(inverse)
            | OutboxPayload::Repair(inverse)
            | OutboxPayload::Unjudged(inverse)
            | OutboxPayload::Move { inverse, .. } => self.add_inverse_write(inverse),
            OutboxPayload::Relayed(write) => _ = self.add_passed_on(write),
            OutboxPayload::Step(step) => self.add_step(step),
            OutboxPayload::PurgeDelete(delete) => {
                self.add_local_directions((delete.id1, delete.kind, delete.id2))
            }
            OutboxPayload::BlockPart(part) => {
                for (index, write) in &part.writes {
                    let retried = part.once.filter(|_| part.is_retry);
                    if let Some(digest) = retried {
                        self.add_once(&digest_of_write(digest, *index));
                    }
                    let write = write.access();
                    if retried.is_none() || write.cost.retypes > 0 {
                        self.add_target(write.target);
                    }
                }
            }
        }
    }

    /// A vote or a judgment may be the one that commits its block.
    fn add_step(&mut self, step: &Step) {
        match step {
            Step::Prepare { share, .. } | Step::HurriedPrepare { share, .. } => self.add_share(share),
            Step::Vote { attempt, .. }
            | Step::InverseVote { attempt, .. }
            | Step::Judge(attempt)
            | Step::Judgment(attempt, _)
            | Step::Commit { attempt, .. } => {
                self.isolation.shares_of(*attempt).for_each(|share| self.add_share(share))
            }
            Step::Cancel { .. }
            | Step::Abort(..)
            | Step::Applied(..)
            | Step::Pair { .. }
            | Step::StopWaiting(_) => {}
        }
    }

    fn add_share(&mut self, share: &Share) {
        match share {
            Share::Writes(writes) => {
                writes.iter().for_each(|(_, write)| self.add_target(write.access().target))
            }
            Share::Inverses(all) => {
                all.iter().flat_map(|sides| &sides.assignments).for_each(|it| self.add_link(it.list, it.id2))
            }
        }
    }

    fn add_target(&mut self, target: Target) {
        match target {
            // No id lies on the catalog's shard.
            Target::NewObject(_) | Target::NewId(_) if self.prefix.shard == self.topology.catalog_shard() => {
            }
            Target::NewObject(_) | Target::NewId(_) => self.new_objects += 1,
            Target::Object(id) => self.add_item(Key::object(id)),
            Target::Purge(target) => self.add_item(target.key()),
            Target::LinkTypes => self.add_item(Key::CATALOG),
            Target::Link { id1, kind, id2, new_kind } => {
                for kind in std::iter::once(kind).chain(new_kind) {
                    self.add_local_directions((id1, kind, id2));
                }
            }
            Target::Shard(_, AdminCommand::ReadCut { page, .. }) => {
                self.lookups.push(Lookup::Row(self.prefix.late_writes(page)))
            }
            Target::Shard(_, AdminCommand::ReadSurvivor(_, None)) => {
                self.lookups.push(Lookup::Row(self.prefix.survivor()))
            }
            Target::Shard(_, AdminCommand::ReadSurvivor(other, Some(_))) => {
                self.lookups.push(Lookup::Row(self.prefix.outbox_cursor(other)))
            }
            Target::Shard(_, AdminCommand::ReadLinkVersion(list, id2)) => self.add_link(list, id2),
            Target::Shard(..) | Target::Load(_) | Target::ClusterConfig | Target::Placement(_) => {}
        }
    }

    fn add_purge_step(&mut self, step: &PurgeStep) {
        let mut ordering_shards = BTreeSet::new();
        for &(kind, ref ids) in &step.links {
            for &id2 in ids {
                self.add_local_directions((step.id, kind, id2));
                ordering_shards.insert(self.topology.shards_for_link(step.id, kind, id2).0);
            }
        }
        ordering_shards.remove(&self.prefix.shard);
        let cursors = ordering_shards.into_iter().map(|shard| Lookup::Row(self.prefix.outbox_cursor(shard)));
        self.lookups.extend(cursors);
    }

    fn add_inverse_write(&mut self, write: &InverseWrite) {
        for assignment in &write.assignments {
            self.add_link(assignment.list, assignment.id2);
        }
        match &write.version_request {
            Some(VersionRequest::Version { list, .. }) => self.add_item(*list),
            Some(VersionRequest::Retry(digest) | VersionRequest::RetryFound(digest)) => self.add_once(digest),
            Some(VersionRequest::Found(_) | VersionRequest::Kept(_)) => {}
            None => {}
        }
    }

    fn add_local_directions(&mut self, link: (Id, LinkType, Id)) {
        for direction in assignments::both_directions(link, None) {
            if self.topology.shard_of(direction.list.id) == self.prefix.shard {
                self.add_link(direction.list, direction.id2);
            }
        }
    }

    fn add_link(&mut self, list: Key, id2: Id) {
        if self.may_have_overdue {
            self.add_item(Key::object(list.id));
        }
        self.lookups
            .push(Lookup::Link { head: self.prefix.item(list), time: self.prefix.link_time(list, id2) });
    }

    fn add_item(&mut self, key: Key) {
        let row = self.prefix.item(key);
        self.lookups.push(if key.is_object() { Lookup::Object(row) } else { Lookup::Row(row) });
    }

    fn add_once(&mut self, digest: &Digest) {
        let rows = once_periods::periods_remembered(self.age).map(|period| self.prefix.once(period, digest));
        self.lookups.extend(rows.filter(|key| !self.once_filter.excludes(key)).map(Lookup::Once));
    }
}
