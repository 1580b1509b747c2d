//! Watches the replicas: feeds the model each entry as it is first applied, and holds every replica to it.

use liana_graph::cluster::LogPosition;
use liana_graph::list::List;
use liana_graph::object::Object;
use liana_graph::query::{MAX_LIMIT, Query};
use liana_graph::{Key, Map, NodeId, ShardId, Version};
use liana_store::{Reader, Replica, Store};

use super::items::Value;
use super::model::Model;
use crate::time::Micros;
use crate::violation::{Checked, Promise, broken, demand};

pub struct Witness {
    /// For each shard and index: the entry's term, the shard's version after it, and when it was committed.
    logs: Vec<Vec<(u64, Version, Micros)>>,
    /// By shard and term.
    leaders: Map<(ShardId, u64), NodeId>,
}

impl Witness {
    pub fn new(shards: usize) -> Witness {
        Witness { logs: vec![vec![(0, 0, 0)]; shards], leaders: Map::default() }
    }

    pub fn elections(&self) -> usize {
        self.leaders.len()
    }

    /// Whether the replica has applied all that was committed before that time.
    pub fn has_reached(&self, replica: &Replica, time: Micros) -> bool {
        let next = self.logs[usize::from(replica.shard())].get(replica.applied().index as usize + 1);
        next.is_none_or(|&(_, _, committed_at)| committed_at >= time)
    }

    /// To be called after each of a leader's turns.
    pub fn watch(&mut self, node: NodeId, store: &Store, model: &mut Model, now: Micros) -> Checked {
        for replica in store.replicas() {
            self.watch_log(node, replica, model, now)?;
            if let Some(lead) = replica.lead().filter(|_| replica.leads()) {
                let (shard, term) = (replica.shard(), lead.term);
                let first = *self.leaders.entry((shard, term)).or_insert(node);
                demand!(
                    first == node,
                    Promise::OneLeader,
                    "{first} and {node} both lead term {term} of shard {shard}"
                );
            }
        }
        Ok(())
    }

    fn watch_log(&mut self, node: NodeId, replica: &Replica, model: &mut Model, now: Micros) -> Checked {
        let (shard, LogPosition { term, index: applied }) = (replica.shard(), replica.applied());
        let log = &mut self.logs[usize::from(shard)];
        for index in log.len() as u64..=applied {
            let Some((term, entry)) = replica.applied_entry(index) else {
                broken!(
                    Promise::OneOrder,
                    "{node} is past entry {index} of shard {shard}, which nobody applied"
                );
            };
            entry.map_or(Ok(()), |entry| model.apply(shard, entry, now))?;
            log.push((term, model.shards[usize::from(shard)].version, now));
        }
        let (truth, version) = (log[applied as usize], replica.watermark().version);
        demand!(
            term == truth.0,
            Promise::Saved,
            "entry {applied} of shard {shard} was committed in term {}, but {node} has applied one of term {term}",
            truth.0
        );
        demand!(
            version == truth.1,
            Promise::OneOrder,
            "after entry {applied}, shard {shard} should be at version {}, but on {node} it is at {version}",
            truth.1
        );
        Ok(())
    }

    /// Reads every item from each of the node's replicas. Each must be as it was at the replica's watermark.
    pub fn audit(node: NodeId, store: &Store, model: &Model) -> Checked {
        let reader = store.reader();
        for key in model.items.keys() {
            let Some(replica) = store.replica(model.topology.shard_of(key.id)) else { continue };
            demand!(
                is_true(&reader, replica, key, model) == Some(true),
                Promise::OneOrder,
                "the store of {node} is wrong about {key:?}"
            );
        }
        Ok(())
    }
}

fn is_true(reader: &Reader, replica: &Replica, key: Key, model: &Model) -> Option<bool> {
    let truth = model.items.last_where(key, |state| state.version <= replica.watermark().version);
    let item = reader.items(std::iter::once((replica.area(), key))).ok()?.pop()?;
    if key.is_object() {
        let expected = match &truth.value {
            Value::Object { kind, data } => {
                Some(Object { version: truth.version, kind: kind.as_bytes(), data })
            }
            _ => None,
        };
        return Some(Object::decode(&item.fill(0).ok()?) == expected);
    }
    let everything = [Query::Range { offset: 0, limit: MAX_LIMIT }];
    let state = item.answer(&everything).ok()?.pop()?;
    let list = List::decode(&state);
    let expected =
        truth.links().iter().map(|link| (link.time, link.id2, &model.ledger.link_data(link.data)[..]));
    let same = list.links.map(|link| (link.position.time, link.position.id2, link.data)).eq(expected);
    Some(same && (list.version, list.count) == (truth.version, truth.links().len() as u64))
}
