//! Holds the reply to a write against the history.

use liana_model::cluster::Topology;
use liana_model::command::Operation;
use liana_model::{Id, Key, Map};

use super::knowledge::{Floors, Knowledge, User};
use super::resp::Reply;
use crate::history::{Effect, Ledger, Model, WriteId};
use crate::time::Micros;
use crate::violation::{Checked, Promise, broken, demand};

pub struct SentWrite {
    pub id: WriteId,
    /// Whose token went with it, and the number of the last one joined in that.
    pub session: Option<(User, u64)>,
}

/// For each object or link, where in the order a connection's last acknowledged write to it took effect.
#[derive(Default)]
pub struct Pipeline(Map<(Key, Id), u64>);

impl SentWrite {
    /// Whether the write may have reached a shard that has forked. Fails if a lost shard has decided the write.
    pub fn is_beyond_judgment(&self, reply: &Reply, topology: &Topology, model: &Model) -> Checked<bool> {
        let (id, losses) = (self.id, &model.losses);
        let Some((near, far)) = topology.shards_for(&model.ledger.writes[id].operation) else {
            return Ok(!losses.forked.is_empty());
        };
        let shards = || far.into_iter().chain([near]);
        demand!(
            !shards().any(|shard| losses.refusing.contains(&shard))
                || matches!(reply.code(), Some("UNAVAILABLE" | "OVERLOADED" | "UNKNOWN")),
            Promise::NoSilentLoss,
            "write {id} needs a shard that is lost, but got {reply:?}"
        );
        Ok(shards().any(|shard| losses.forked.contains_key(&shard)))
    }

    /// Returns whether the write got a verdict: an acknowledgment, or a conflict.
    pub fn check(
        &self,
        reply: &Reply,
        (written, pipeline): (&mut Floors, &mut Pipeline),
        knowledge: &mut Knowledge,
        ledger: &mut Ledger,
        now: Micros,
    ) -> Checked<bool> {
        let (id, write) = (self.id, &ledger.writes[self.id]);
        match reply.code() {
            None => {}
            Some("UNKNOWN") => return Ok(false),
            Some("UNAVAILABLE" | "OVERLOADED") => return ledger.refused(id).map(|()| false),
            Some("CONFLICT") if write.conflicted => return Ok(true),
            Some(_) => broken!(Promise::Answers, "write {id} got {reply:?}"),
        }
        let Some(effect) = &write.effect else {
            broken!(Promise::Saved, "write {id} is acknowledged, but was never committed");
        };
        demand!(!effect.owed, Promise::Inverses, "write {id} is acknowledged, but its inverse is not saved");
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
            _ => broken!(promise, "write {id} had {effect:?}, but got {reply:?}"),
        };
        // A retry on another connection may have overtaken this attempt.
        if write.sent == 1 {
            pipeline.check(id, &write.operation, effect)?;
        }
        knowledge.acknowledge(&effect.items, now);
        match self.session {
            None => written.raise(&effect.items),
            Some((user, covers)) => {
                knowledge.sessions[user].receive(token, covers);
                knowledge.sessions[user].floors.raise(&effect.items);
            }
        }
        Ok(true)
    }
}

impl Pipeline {
    fn check(&mut self, id: WriteId, operation: &Operation, effect: &Effect) -> Checked {
        let subject = match *operation {
            Operation::Object { id, .. } => (Key::object(id), 0),
            Operation::Link { id1, kind, id2, .. } => (Key::list(id1, kind.id), id2),
            _ => return Ok(()),
        };
        let earlier = self.0.insert(subject, effect.order);
        demand!(earlier < Some(effect.order), Promise::PipelineOrder, "write {id} overtook an earlier one");
        Ok(())
    }
}
