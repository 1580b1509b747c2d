//! Checks the reply to a write against the model.

use liana_model::cluster::Topology;
use liana_model::command::Operation;
use liana_model::{Id, Key, Map};
use liana_protocol::resp::Value as Reply;

use super::observations::{MinVersions, Observations, User};
use crate::history::{Effect, Model, WriteId, WriteRegistry};
use crate::time::Micros;
use crate::violation::{Checked, Promise, check, violated};

/// The protocol promises that no token in a reply is longer.
const MAX_TOKEN_BYTES: usize = 1024;

/// One attempt at a write, which is waiting for its reply.
pub struct SentWrite {
    pub id: WriteId,
    /// The user whose token went with the write, and the serial number of the newest token that was joined
    /// into it.
    pub session: Option<(User, u64)>,
}

/// For each object or link, the [`Effect::order`] of one connection's last acknowledged write to it.
#[derive(Default)]
pub struct WriteOrder(Map<(Key, Id), u64>);

impl SentWrite {
    /// Whether the write may have reached a shard that has forked, so that the model does not know its
    /// effect. Fails if a shard that must refuse has decided the write.
    pub fn is_uncheckable(&self, reply: &Reply, topology: &Topology, model: &Model) -> Checked<bool> {
        let id = self.id;
        let data_loss = &model.data_loss;
        let Some((near, far)) = topology.shards_for(&model.registry.writes[id].operation) else {
            return Ok(!data_loss.forked.is_empty());
        };
        let shards = || far.into_iter().chain([near]);
        check!(
            !shards().any(|shard| data_loss.refusing.contains(&shard))
                || matches!(reply.code(), Some("UNAVAILABLE" | "OVERLOADED" | "UNKNOWN")),
            Promise::NoSilentLoss,
            "write {id} needs a shard that is lost, but got {reply:?}"
        );
        Ok(shards().any(|shard| data_loss.forked.contains_key(&shard)))
    }

    /// Checks the reply, and records what it acknowledges. Returns whether the write was decided, by an
    /// acknowledgment or a conflict.
    pub fn check(
        &self,
        reply: &Reply,
        (written, write_order): (&mut MinVersions, &mut WriteOrder),
        observations: &mut Observations,
        registry: &mut WriteRegistry,
        now: Micros,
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
        let Some(effect) = &write.effect else {
            violated!(Promise::Saved, "write {id} is acknowledged, but was never committed");
        };
        check!(
            !effect.pending,
            Promise::Inverses,
            "write {id} is acknowledged, but its inverse is not saved"
        );
        if matches!(write.operation, Operation::Define { .. }) {
            return Ok(true);
        }
        let promise = if write.sent > 1 { Promise::Once } else { Promise::OneOrder };
        let token = match reply.parts() {
            [Reply::Integer(result), Reply::Integer(version), Reply::Bulk(token)]
                if (*result, *version) == (effect.result, effect.version)
                    && token.len() <= MAX_TOKEN_BYTES =>
            {
                String::from_utf8_lossy(token).into_owned()
            }
            _ => violated!(promise, "write {id} had {effect:?}, but got {reply:?}"),
        };
        // The order of a retried write proves nothing, because an attempt on another connection may have
        // taken effect.
        if write.sent == 1 {
            write_order.check(id, &write.operation, effect)?;
        }
        observations.acknowledge(&effect.items, now);
        match self.session {
            None => written.raise(&effect.items),
            Some((user, covers)) => {
                observations.sessions[user].receive(token, covers);
                observations.sessions[user].min_versions.raise(&effect.items);
            }
        }
        Ok(true)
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
