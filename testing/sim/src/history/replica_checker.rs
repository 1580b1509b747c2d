//! Watches the replicas. It passes each entry to the model when the first replica applies that entry, and
//! checks that every other replica agrees.

use liana_model::cluster::LogPosition;
use liana_model::history::{HistoryId, ShardPosition};
use liana_model::list::List;
use liana_model::object::Object;
use liana_model::query::{MAX_LIMIT, Query};
use liana_model::recovery::Loss;
use liana_model::{Key, Map, NodeId, Now, ShardId, Version};
use liana_protocol::peer::Primary;
use liana_store::{Reader, Replica, Store};

use super::items::Value;
use super::model::Model;
use crate::time::{EPOCH, Micros, YEAR};
use crate::violation::{Checked, Promise, check, violated};

/// While the model is off, an entry has this version until a replica is seen just after it.
const UNKNOWN_VERSION: Version = 0;

/// An entry of a true history: its term, the shard's version and nonce after it, and when it was first
/// applied.
#[derive(Clone, Copy, Default)]
pub(super) struct CommittedEntry {
    pub term: u64,
    pub version: Version,
    pub nonce: u32,
    pub at: Micros,
}

impl CommittedEntry {
    pub fn is_at(&self, position: &ShardPosition) -> bool {
        (self.term, self.nonce) == (position.entry.term, position.nonce)
            && [position.version, UNKNOWN_VERSION].contains(&self.version)
    }
}

/// The entries of one true history, by Raft index.
pub(super) type Log = Vec<CommittedEntry>;

/// The true log of every shard, against which all replicas are checked.
pub struct ReplicaChecker {
    /// The id of each shard's present history.
    pub(super) histories: Vec<HistoryId>,
    /// The log of each shard's present history.
    pub(super) logs: Vec<Log>,
    /// The logs of the histories that a recovery has replaced.
    pub(super) former: Map<(ShardId, HistoryId), Log>,
    /// The primary of each shard, history and term.
    primaries: Map<(ShardId, HistoryId, u64), NodeId>,
}

impl ReplicaChecker {
    pub(crate) fn new(shards: usize) -> ReplicaChecker {
        ReplicaChecker {
            histories: vec![HistoryId::NONE; shards],
            logs: vec![vec![CommittedEntry::default()]; shards],
            former: Map::default(),
            primaries: Map::default(),
        }
    }

    /// How many terms have had a primary, over all shards.
    pub fn elections(&self) -> usize {
        self.primaries.len()
    }

    /// Whether the replica has applied every entry that was committed before `time`.
    pub fn has_reached(&self, replica: &Replica, time: Micros) -> bool {
        let next = self.logs[usize::from(replica.shard())].get(replica.applied().index as usize + 1);
        next.is_none_or(|next| next.at >= time)
    }

    /// The term and the nonce of an entry of the shard's present history.
    pub fn committed_term(&self, shard: ShardId, index: u64) -> Option<(u64, u32)> {
        self.logs[usize::from(shard)].get(index as usize).map(|entry| (entry.term, entry.nonce))
    }

    /// Checks each replica in one worker's store. Call this after every iteration of a leader.
    pub fn check_store(&mut self, node: NodeId, store: &Store, model: &mut Model, now: Micros) -> Checked {
        for replica in store.replicas() {
            let shard = replica.shard();
            let history = replica.history();
            let present = self.histories[usize::from(shard)];
            self.check_history(node, replica)?;
            if history < present || self.has_forked(replica, model) {
                continue;
            }
            self.histories[usize::from(shard)] = history;
            self.check_log(node, replica, model, now)?;
            check_part_keys(node, store, replica, model)?;
            if replica.is_primary()
                && let Some(Primary { term, .. }) = replica.primary()
            {
                let first = *self.primaries.get(&(shard, history, term)).unwrap_or(&node);
                // A sole voter wins before its term is on disk, and does nothing as the primary until it is. If it loses
                // power first, the term is unused. Old disks can also let a term be won twice, and the second winner is
                // then its only rightful primary.
                if replica.has_synced_term() || replica.members().all_voters().any(|voter| voter != node) {
                    self.primaries.insert((shard, history, term), node);
                }
                check!(
                    first == node || model.data_loss.may_fork.contains(&shard),
                    Promise::OneLeader,
                    "{first} and {node} are both the primary in term {term} of shard {shard}"
                );
            }
        }
        Ok(())
    }

    /// A replica of another history is not checked against the log, so that history must be one that an
    /// operator began.
    fn check_history(&self, node: NodeId, replica: &Replica) -> Checked {
        let shard = replica.shard();
        let history = replica.history();
        let present = self.histories[usize::from(shard)];
        let is_accounted_for = if history == HistoryId::NONE {
            replica.watermark().version == 0 && !replica.is_primary()
        } else {
            present == HistoryId::NONE || history == present || self.former.contains_key(&(shard, history))
        };
        check!(
            is_accounted_for,
            Promise::Saved,
            "{node} has {history:?} of shard {shard}, and not {present:?}"
        );
        Ok(())
    }

    /// Whether the replica has left the true history, in a shard that is allowed to fork.
    ///
    /// The whole shard is then marked as forked, which ends the checks of its answers. That is avoided if the
    /// replica noticed the divergence in the same iteration, or has so far applied only the empty entry of a
    /// new term.
    fn has_forked(&self, replica: &Replica, model: &mut Model) -> bool {
        let shard = replica.shard();
        if model.data_loss.forked.contains_key(&shard) {
            return true;
        }
        if !model.data_loss.may_fork.contains(&shard) {
            return false;
        }
        let position = replica.position();
        let log = &self.logs[usize::from(shard)];
        let index = position.entry.index.min(log.len() as u64 - 1);
        let truth = log[index as usize];
        let has_noticed = replica.loss(Now::default()) == Some(Loss::Divergence);
        let has_left = if index == position.entry.index {
            !truth.is_at(&position)
        } else if let Some(term) = replica.term_at(index) {
            term != truth.term || nonce_after(replica, index).is_some_and(|nonce| nonce != truth.nonce)
        } else {
            // The replica has truncated that entry already, so only its state can show that it missed the entry.
            has_noticed
                || position.version < truth.version
                || nonce_after(replica, index).is_some_and(|nonce| nonce != truth.nonce)
        };
        let has_true_state =
            || log.iter().any(|it| (it.version, it.nonce) == (position.version, position.nonce));
        if has_left && !has_noticed && !has_true_state() {
            model.fork(shard, index);
        }
        has_left
    }

    /// Extends the true log with any entries that this replica is the first to apply, and compares the two.
    fn check_log(&mut self, node: NodeId, replica: &Replica, model: &mut Model, now: Micros) -> Checked {
        let shard = replica.shard();
        let LogPosition { term, index: applied } = replica.applied();
        let log = &mut self.logs[usize::from(shard)];
        for index in log.len() as u64..=applied {
            let Some((term, entry)) = replica.applied_entry(index) else {
                violated!(
                    Promise::OneOrder,
                    "{node} is past entry {index} of shard {shard}, which nobody applied"
                );
            };
            let nonce = entry.as_ref().map_or(log[log.len() - 1].nonce, |entry| entry.nonce);
            if let Some(entry) = entry {
                // A sole voter, which every recovery begins with, may have nobody to outvote its clock.
                let has_had_sole_voter =
                    !self.former.is_empty() || model.topology.group(shard).voters.len() == 1;
                check!(
                    entry.wall_us < EPOCH + now + YEAR / 2 || has_had_sole_voter,
                    Promise::OneWrongClock,
                    "entry {index} of shard {shard} has the time of the one clock that is a year ahead"
                );
                if !model.is_off {
                    model.apply(shard, entry, now)?;
                }
            }
            log.push(CommittedEntry {
                term,
                version: if model.is_off {
                    UNKNOWN_VERSION
                } else {
                    model.shards[usize::from(shard)].version
                },
                nonce,
                at: now,
            });
        }
        let version = replica.watermark().version;
        let truth = &mut log[applied as usize];
        if model.is_off && truth.version == UNKNOWN_VERSION {
            truth.version = version;
        }
        check!(
            term == truth.term,
            Promise::Saved,
            "entry {applied} of shard {shard} was committed in term {}, but {node} has applied one of term {term}",
            truth.term
        );
        check!(
            version == truth.version,
            Promise::OneOrder,
            "after entry {applied}, shard {shard} should be at version {}, but on {node} it is at {version}",
            truth.version
        );
        Ok(())
    }

    /// Reads every item from the store. Each item must be in the state that it had at its replica's
    /// watermark. The change feeds are compared with the model too.
    pub fn audit(node: NodeId, store: &Store, model: &Model) -> Checked {
        let reader = store.reader();
        for key in model.items.keys() {
            let Some(replica) = store.replica(model.topology.shard_of(key.id)) else { continue };
            check!(
                matches_model(&reader, replica, key, model) == Some(true),
                Promise::OneOrder,
                "the store of {node} is wrong about {key:?}"
            );
        }
        store.replicas().try_for_each(|replica| model.audit_feed(node, &reader, replica))
    }
}

/// The replica has just extended the true log, so it is as far as the model.
fn check_part_keys(node: NodeId, store: &Store, replica: &Replica, model: &mut Model) -> Checked {
    let shard = replica.shard();
    for key in std::mem::take(&mut model.keys_to_look_up) {
        let expected = model.has_part_key(shard, key);
        check!(
            replica.remembers_once_key(&store.reader(), &key).ok() == Some(expected),
            Promise::Once,
            "shard {shard} should {} the key of a retried part, but not on {node}",
            if expected { "have" } else { "lack" }
        );
    }
    Ok(())
}

/// The nonce that the replica had after the entry at `index`, or `None` if its log no longer shows that. The empty
/// entry that opens a term has no nonce, but the next entry with data names the nonce that it follows.
fn nonce_after(replica: &Replica, index: u64) -> Option<u32> {
    for later in index + 1..=replica.applied().index {
        if let (_, Some(entry)) = replica.applied_entry(later)? {
            return Some(entry.previous_nonce);
        }
    }
    Some(replica.position().nonce)
}

/// Returns `None` if the item cannot be read.
fn matches_model(reader: &Reader, replica: &Replica, key: Key, model: &Model) -> Option<bool> {
    let truth = model.items.last_where(key, |state| state.version <= replica.watermark().version);
    let item = reader.items(std::iter::once((replica.prefix(), key))).ok()?.pop()?;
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
    let state = item.answer(&everything, usize::MAX).ok()?.pop()?;
    let list = List::decode(&state);
    let expected =
        truth.links().iter().map(|link| (link.time, link.id2, &model.registry.link_data(link.data)[..]));
    let same = list.links.map(|link| (link.position.time, link.position.id2, link.data)).eq(expected);
    Some(same && (list.version, list.count) == (truth.version, truth.links().len() as u64))
}
