//! Holds the reply to a write against the history.

use liana_model::cluster::Topology;
use liana_model::command::Operation;
use liana_model::{Id, Key, Map};

use super::observations::{MinVersions, Observations, User};
use super::resp::Reply;
use crate::history::{Effect, Model, WriteId, WriteRegistry};
use crate::time::Micros;
use crate::violation::{Checked, Promise, check, violated};

pub struct SentWrite {
    pub id: WriteId,
    /// Whose token went with it, and the number of the last one joined in that.
    pub session: Option<(User, u64)>,
}

/// For each object or link, where in the order a connection's last acknowledged write to it took effect.
#[derive(Default)]
pub struct WriteOrder(Map<(Key, Id), u64>);

impl SentWrite {
    /// Whether the write may have reached a shard that has forked. Fails if a lost shard has decided the write.
    pub fn is_uncheckable(&self, reply: &Reply, topology: &Topology, model: &Model) -> Checked<bool> {
        let (id, data_loss) = (self.id, &model.data_loss);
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

    /// Returns whether the write got a verdict: an acknowledgment, or a conflict.
    pub fn check(
        &self,
        reply: &Reply,
        (written, write_order): (&mut MinVersions, &mut WriteOrder),
        observations: &mut Observations,
        registry: &mut WriteRegistry,
        now: Micros,
    ) -> Checked<bool> {
        let (id, write) = (self.id, &registry.writes[self.id]);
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
                if (*result, *version) == (effect.result, effect.version) && token.len() <= 1024 =>
            {
                String::from_utf8_lossy(token).into_owned()
            }
            _ => violated!(promise, "write {id} had {effect:?}, but got {reply:?}"),
        };
        // A retry on another connection may have overtaken this attempt.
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
