//! Checks the reply to a write against the model.

use std::collections::BTreeSet;

use liana_model::cluster::Topology;
use liana_model::command::{LinkEdit, ObjectEdit, Operation};
use liana_model::{Id, Key, Map, NodeId, ShardId};
use liana_protocol::resp::Value as Reply;

use super::observations::{MinVersions, Observations, User};
use crate::history::{Effect, Model, RegisteredWrite, WriteId, WriteRegistry};
use crate::time::{MS, Micros};
use crate::violation::{Checked, Promise, check, violated};
use crate::world::World;

/// The protocol promises that no token in a reply is longer.
const MAX_TOKEN_BYTES: usize = 1024;

/// One attempt at a write, which is waiting for its reply.
pub struct SentWrite {
    pub id: WriteId,
    pub is_block: bool,
    /// The most writes of its connection that it may have to wait for, of which each waits for the one before.
    /// See [`can_share_path`].
    pub writes_ahead: u64,
    /// The shards by way of which it may be sent, in order to follow earlier blocks.
    pub may_pass: BTreeSet<ShardId>,
    /// How long it takes by the slowest of its possible paths.
    pub time_to_commit: Micros,
    /// Whether it may have to wait for a write that a fault allows to fail, and so to use up all of its time.
    pub follows_unpromised_write: bool,
    /// Whether it makes a new id, and its follower's region was home to no shard when it was sent.
    pub lacked_home: bool,
    /// The user whose token went with the write, and the serial number of the newest token that was joined
    /// into it.
    pub session: Option<(User, u64)>,
}

/// For each object or link, the [`Effect::order`] of one connection's last acknowledged write to it.
#[derive(Default)]
pub struct WriteOrder(Map<(Key, Id), u64>);

/// Whether a write may have to wait for the answer to an earlier write of its connection. That is so if they name the same
/// object or link, and at least one of them is a block, or if one is a purge that may delete what the other names.
pub fn must_wait_for(earlier: &Operation, later: &Operation) -> bool {
    if is_purge_of(earlier, later) || is_purge_of(later, earlier) {
        return true;
    }
    let subjects = |operation: &Operation| -> Vec<(Id, Option<Id>)> {
        let subject = |write: Operation| match write {
            Operation::Object { id, .. } => Some((id, None)),
            Operation::Link { id1, id2, .. } => Some((id1.min(id2), Some(id1.max(id2)))),
            _ => None,
        };
        single_writes(operation).into_iter().filter_map(subject).collect()
    };
    let earlier_subjects = subjects(earlier);
    [earlier, later].iter().any(|operation| matches!(operation, Operation::Block(_)))
        && subjects(later).iter().any(|subject| earlier_subjects.contains(subject))
}

/// Whether a write that must follow `earlier` can do so by the same log and outbox, and so has no cause to wait for it.
pub fn can_share_path(earlier: &Operation, later: &Operation) -> bool {
    let can_follow = match later {
        Operation::Block(block) => !block.0.iter().any(|write| write.is_conditional() || write.is_new_id()),
        Operation::Object { edit: ObjectEdit::Merge(_), .. }
        | Operation::Purge(_)
        | Operation::Replace(_) => false,
        _ => true,
    };
    let can_lead = matches!(earlier, Operation::Block(block) if !block.0[0].is_new_id());
    can_lead && can_follow
}

/// Whether the write may be sent by way of a shard that it does not write to.
pub fn may_be_rerouted(operation: &Operation) -> bool {
    let needs_own_shard = match operation {
        Operation::Block(block) => block.0.iter().any(|write| write.is_conditional()),
        Operation::Object { edit: ObjectEdit::Merge(_), .. }
        | Operation::Purge(_)
        | Operation::Replace(_) => true,
        _ => false,
    };
    !needs_own_shard
}

/// The shards that may be a block's own coordinator. The follower chooses the shard of a new id.
pub fn coordinators_of(operation: &Operation, topology: &Topology) -> Vec<ShardId> {
    match operation {
        Operation::Block(block) if block.0[0].is_new_id() => (0..topology.catalog_shard()).collect(),
        Operation::Block(block) => block.coordinator(topology).into_iter().collect(),
        _ => Vec::new(),
    }
}

/// How long the write takes by the slowest of its paths, of which it may have to take one by way of `may_pass`.
pub fn longest_time_to_commit(
    operation: &Operation,
    follower: NodeId,
    may_pass: &BTreeSet<ShardId>,
    topology: &Topology,
) -> Micros {
    let mut paths = Vec::new();
    if matches!(operation, Operation::Block(_)) {
        let coordinators = coordinators_of(operation, topology);
        paths.extend(coordinators.iter().chain(may_pass).map(|&shard| vec![shard]));
    } else if let Some((own, _)) = topology.shards_for(operation) {
        paths.push(vec![own]);
        paths.extend(may_pass.iter().filter(|&&via| via != own).map(|&via| vec![via, own]));
    }
    paths.iter().map(|path| topology.time_to_commit(operation, follower, path)).max().unwrap_or(0) * MS
}

fn is_purge_of(purge: &Operation, other: &Operation) -> bool {
    let target = match purge {
        Operation::Purge(target) => *target,
        Operation::Replace(replacement) => replacement.target(),
        _ => return false,
    };
    single_writes(other).into_iter().any(|write| match write {
        Operation::Object { id, .. } => id == target.id && target.kind.is_none(),
        Operation::Link { id1, id2, .. } => id1 == target.id || id2 == target.id,
        Operation::Purge(other) => other.id == target.id,
        Operation::Replace(other) => other.id1 == target.id,
        _ => false,
    })
}

fn single_writes(operation: &Operation) -> Vec<Operation> {
    match operation {
        Operation::Block(block) => block.0.iter().map(|write| write.to_operation()).collect(),
        single => vec![single.clone()],
    }
}

/// The shards that a write certainly needs, and whether it also needs a shard that the follower chooses.
pub fn shards_needed(operation: &Operation, topology: &Topology) -> (Vec<ShardId>, bool) {
    let mut shards = Vec::new();
    let mut may_need_any = false;
    for write in &single_writes(operation) {
        match topology.shards_for(write) {
            Some((near, far)) => shards.extend(far.into_iter().chain([near])),
            None => may_need_any = true,
        }
    }
    (shards, may_need_any)
}

/// Whether the write makes a new id, although the follower's cluster config gives its region no shard, now or later.
pub fn lacks_home(operation: &Operation, follower: NodeId, world: &World) -> bool {
    let has_no_shard = |config: &Topology| {
        let region = config.region_of(follower);
        let is_its = |shard| config.home(shard) == region || config.placement(shard).home == region;
        !config.changes().retired.contains(&region) && !(0..config.catalog_shard()).any(is_its)
    };
    world.config_at(follower).is_some_and(|config| has_no_shard(config) && shards_needed(operation, config).1)
}

impl SentWrite {
    /// Whether the reply rightly refuses a new id that would have been homed in another region.
    pub fn is_refused_for_its_home(
        &self,
        reply: &Reply,
        follower: NodeId,
        world: &World,
        model: &Model,
    ) -> bool {
        matches!(reply, Reply::Error(text) if text.starts_with("UNAVAILABLE no shard has its home"))
            && (self.lacked_home || lacks_home(&model.registry.writes[self.id].operation, follower, world))
    }

    /// Whether the write may have reached a shard that has forked, so that the model does not know its
    /// effect. Fails if a shard that must refuse has decided the write.
    pub fn is_uncheckable(&self, reply: &Reply, topology: &Topology, model: &Model) -> Checked<bool> {
        let id = self.id;
        let data_loss = &model.data_loss;
        let (shards, may_need_any) = shards_needed(&model.registry.writes[id].operation, topology);
        check!(
            !shards.iter().any(|shard| data_loss.refusing.contains(shard))
                || matches!(reply.code(), Some("UNAVAILABLE" | "OVERLOADED" | "UNKNOWN")),
            Promise::NoSilentLoss,
            "write {id} needs a shard that is lost, but got {reply:?}"
        );
        check!(
            reply.code().is_some() || !self.is_judged_by_unrepaired_shard(topology, model),
            Promise::NoSilentLoss,
            "write {id} is judged by a shard that may have lost its side of the link, but got {reply:?}"
        );
        let has_met_fork = data_loss.forked.keys().any(|shard| may_need_any || shards.contains(shard));
        if has_met_fork && reply.code().is_none() {
            self.check_inverse_from_fork(topology, model)?;
        }
        Ok(has_met_fork || reply.code().is_none() && self.was_coordinated_by_fork(model))
    }

    /// Whether the write or one of its members goes by the side of a link that it does not name, on a shard that has been recovered.
    fn is_judged_by_unrepaired_shard(&self, topology: &Topology, model: &Model) -> bool {
        let writes = &model.registry.writes;
        writes[self.id].members.iter().chain([&self.id]).any(|&write| {
            let Operation::Link { id1, kind, id2, ref edit } = writes[write].operation else { return false };
            let (shard, _) = topology.shards_for_link(id1, kind, id2);
            matches!(
                edit,
                LinkEdit::AddWith { if_absent: true, .. } | LinkEdit::Retype(_) | LinkEdit::Check { .. }
            ) && shard != topology.shard_of(id1)
                && model.unrepaired.contains(&shard)
        })
    }

    /// Whether a block followed an earlier one to a coordinator that has forked. The model does not follow that log, so it
    /// has not seen the block decided, but it must have seen each of the block's writes arrive at its own shard.
    fn was_coordinated_by_fork(&self, model: &Model) -> bool {
        let writes = &model.registry.writes;
        let has_arrived = |&member: &WriteId| {
            let operation = &writes[member].operation;
            writes[member..].iter().any(|write| write.operation == *operation && write.effect.is_some())
        };
        self.is_block
            && writes[self.id].effect.is_none()
            && !writes[self.id].conflicted
            && self.may_pass.iter().any(|shard| model.data_loss.forked.contains_key(shard))
            && writes[self.id].members.iter().all(has_arrived)
    }

    /// Demands that a link which a fork has acknowledged has reached its other shard, if the model still follows that one.
    fn check_inverse_from_fork(&self, topology: &Topology, model: &Model) -> Checked {
        let id = self.id;
        let operation = &model.registry.writes[id].operation;
        let Operation::Link { id1, kind, id2, edit: LinkEdit::Add { .. } } = *operation else {
            return Ok(());
        };
        let (Some((_, Some(far))), Some(inverse)) = (topology.shards_for(operation), kind.inverse) else {
            return Ok(());
        };
        if model.data_loss.may_show_fork(far) {
            return Ok(());
        }
        let list =
            if topology.shard_of(id1) == far { Key::list(id1, kind.id) } else { Key::list(id2, inverse) };
        check!(
            model.items.states(list).iter().any(|state| state.links().iter().any(|link| link.data == id)),
            Promise::Inverses,
            "write {id} was acknowledged by a fork, and shard {far} has never had its side of the link"
        );
        Ok(())
    }

    /// Checks the reply, and records what it acknowledges. Returns whether the write was decided, by an
    /// acknowledgment or a conflict.
    pub fn check(
        &self,
        reply: &Reply,
        (written, write_order): (&mut MinVersions, &mut WriteOrder),
        observations: &mut Observations,
        registry: &mut WriteRegistry,
        world: &World,
    ) -> Checked<bool> {
        let id = self.id;
        let write = &registry.writes[id];
        match reply.code() {
            None => {}
            Some("UNKNOWN") => return Ok(false),
            Some("UNAVAILABLE" | "OVERLOADED") => return registry.refused(id).map(|()| false),
            Some("CONFLICT") if write.conflicted => return Ok(true),
            Some(_) => violated!(Promise::Answers, "write {id} got {reply:?}"),
        }
        check!(write.effect.is_some(), Promise::Saved, "write {id} is acknowledged, but was never committed");
        let acknowledged: Vec<(WriteId, &Reply)> = if write.members.is_empty() {
            vec![(id, reply)]
        } else {
            check!(reply.parts().len() == write.members.len(), Promise::Answers, "block {id} got {reply:?}");
            write.members.iter().copied().zip(reply.parts()).collect()
        };
        let mut token = None;
        let mut items = Vec::new();
        for (member, reply) in acknowledged {
            let RegisteredWrite { operation, effect, .. } = &registry.writes[member];
            let Some(effect) = effect else {
                violated!(
                    Promise::Blocks,
                    "block {id} is acknowledged, but its write {member} is not committed"
                );
            };
            check!(
                !effect.pending,
                Promise::Inverses,
                "write {member} is acknowledged, but its inverse is not saved"
            );
            if matches!(operation, Operation::Define { .. } | Operation::DefineLost { .. }) {
                return Ok(true);
            }
            // Any token of a block must cover all of it, so the session goes on with the first.
            token.get_or_insert(check_reply(member, effect, reply, write.sent)?);
            // The order of a retried write proves nothing, because an attempt on another connection may have
            // taken effect.
            if write.sent == 1 {
                write_order.check(member, operation, effect)?;
            }
            items.extend(&effect.items);
        }
        observations.acknowledge(&items, world);
        match self.session {
            None => written.raise(&items),
            Some((user, covers)) => {
                observations.sessions[user].receive(token.expect("a block is not empty"), covers);
                observations.sessions[user].min_versions.raise(&items);
            }
        }
        Ok(true)
    }
}

/// Checks one write's result and version, and returns its token.
fn check_reply(id: WriteId, effect: &Effect, reply: &Reply, attempts: u32) -> Checked<String> {
    let promise = if attempts > 1 { Promise::Once } else { Promise::OneOrder };
    match reply.parts() {
        [Reply::Integer(result), Reply::Integer(version), Reply::Bulk(token)]
            if (*result, *version) == (effect.result, effect.version) && token.len() <= MAX_TOKEN_BYTES =>
        {
            Ok(String::from_utf8_lossy(token).into_owned())
        }
        _ => violated!(promise, "write {id} had {effect:?}, but got {reply:?}"),
    }
}

impl WriteOrder {
    fn check(&mut self, id: WriteId, operation: &Operation, effect: &Effect) -> Checked {
        let subject = match *operation {
            Operation::Object { id, .. } => (Key::object(id), 0),
            Operation::Link { id1, kind, id2, .. } => (Key::list(id1, kind.id), id2),
            _ => return Ok(()),
        };
        let earlier = self.0.insert(subject, effect.order);
        check!(earlier < Some(effect.order), Promise::PipelineOrder, "write {id} overtook an earlier one");
        Ok(())
    }
}
