//! Checks the state with which a recovery starts a new history, and makes the model go on from that state.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::history::ShardPosition;
use liana_model::list::List;
use liana_model::object::Object;
use liana_model::query::{MAX_LIMIT, Query};
use liana_model::recovery::{CopyReport, Unreadable};
use liana_model::{Key, ShardId, Version};
use liana_store::{OutboxBacklog, Reader, Replica, Store};

use super::items::{Items, State, Value};
use super::model::{Model, ShardCounters};
use super::replica_checker::{CommittedEntry, ReplicaChecker};
use crate::time::Micros;
use crate::violation::{Checked, Promise, check, violated};

/// What a chosen copy must hold, going by the true history.
struct ExpectedCopy<'a> {
    report: &'a CopyReport,
    items: &'a Items,
    /// The shard's version after the last entry that the copy has applied, and the last that it is known to have.
    applied: Version,
    version: Version,
    /// Its log goes on with entries that may never have been committed.
    has_unknown_entries: bool,
}

impl ReplicaChecker {
    /// Whether a copy at this position holds a part of a true history, and not of a fork.
    pub fn is_on_true_history(&self, shard: ShardId, position: &ShardPosition) -> bool {
        let log = match position.history == self.histories[usize::from(shard)] {
            true => Some(&self.logs[usize::from(shard)]),
            false => self.former.get(&(shard, position.history)),
        };
        let truth = log.and_then(|log| log.get(position.entry.index as usize));
        truth.is_some_and(|truth| truth.is_at(position))
    }

    /// To be called as soon as `store` has obeyed the order to recover from the copy in `report`. `position` is how
    /// far that copy had really come, which the report cannot say if the row that records it is unreadable.
    pub fn begin_history(
        &mut self,
        (report, position): (&CopyReport, ShardPosition),
        store: &Store,
        model: &mut Model,
        now: Micros,
    ) -> Checked {
        let (shard, topology) = (report.shard, model.topology.clone());
        let replica = store.replica(shard).expect("a node that has obeyed has a replica");
        let is_on_true_history = self.is_on_true_history(shard, &position);

        let ShardPosition { entry, version, nonce, .. } = replica.position();
        let mut log = vec![CommittedEntry { at: now, ..CommittedEntry::default() }; entry.index as usize];
        log.push(CommittedEntry { term: entry.term, version, nonce, at: now });
        let ended = (shard, std::mem::replace(&mut self.histories[usize::from(shard)], replica.history()));
        self.former.insert(ended, std::mem::replace(&mut self.logs[usize::from(shard)], log));
        model.former.insert(ended, model.items.split_off(|key| topology.shard_of(key.id) == shard));

        let recovered = read_shard(&store.reader(), replica, model)?;
        if is_on_true_history {
            self.expect(report, position, model).check(&recovered)?;
        }
        for (key, State { version, value, .. }) in recovered {
            model.items.set(key, version, value, now);
        }
        model.continue_from(replica, &store.reader());
        Ok(())
    }

    fn expect<'a>(
        &self,
        report: &'a CopyReport,
        position: ShardPosition,
        model: &'a Model,
    ) -> ExpectedCopy<'a> {
        let (history, applied) = ((report.shard, position.history), position.entry);
        let unapplied = report.last_entry.index.saturating_sub(applied.index) as usize;
        // If the copy has heard of no later term, the end of its log is from the primary of its last applied entry.
        let tail = self.former[&history][applied.index as usize + 1..].iter().take(unapplied);
        let known = tail.take_while(|entry| report.term == applied.term && entry.term == applied.term);
        ExpectedCopy {
            report,
            items: &model.former[&history],
            applied: position.version,
            version: known.clone().last().map_or(position.version, |entry| entry.version),
            has_unknown_entries: known.count() < unapplied,
        }
    }
}

impl ExpectedCopy<'_> {
    fn check(&self, recovered: &BTreeMap<Key, State>) -> Checked {
        let keys: BTreeSet<_> = self.items.keys().chain(recovered.keys().copied()).collect();
        for key in keys {
            let truth = self.items.last_where(key, |state| state.version <= self.version);
            check!(
                self.allows(key, truth, recovered.get(&key)),
                Promise::NoSilentLoss,
                "{key:?} was {truth:?}, and is {:?} after a recovery from {:?}",
                recovered.get(&key),
                self.report
            );
        }
        Ok(())
    }

    fn allows(&self, key: Key, truth: &State, found: Option<&State>) -> bool {
        let may_be_partial = self.report.unreadable.iter().any(|part| match *part {
            Unreadable::Items { first, last } => (first..=last).contains(&key.id),
            Unreadable::Links { first, last } => (first..=last).contains(&key.id) && !key.is_object(),
            Unreadable::Unverified => true,
            Unreadable::Bookkeeping | Unreadable::Log => false,
        });
        // Entries may have another effect on a damaged copy than they had on a whole one.
        let is_uncertain =
            self.has_unknown_entries || (self.report.unapplied > 0 && !self.report.unreadable.is_empty());
        match found {
            None => truth.value == Value::Nothing || may_be_partial || (is_uncertain && key.is_object()),
            Some(found) if (found.version, &found.value) == (truth.version, &truth.value) => true,
            Some(found) if is_uncertain => found.version > self.applied || may_be_partial,
            Some(found) => {
                let is_part = found.links().iter().all(|link| truth.links().contains(link));
                may_be_partial && !key.is_object() && is_part
            }
        }
    }
}

impl Model {
    fn continue_from(&mut self, replica: &Replica, reader: &Reader) {
        let (shard, watermark) = (replica.shard(), replica.watermark());
        let (version, wall_us, age) = (watermark.version, watermark.wall_us, watermark.age);
        let (last_id, last_sequence) = (replica.last_id(), replica.last_sequence());
        self.shards[usize::from(shard)] = ShardCounters { version, wall_us, age, last_id, last_sequence };
        let had_forked = self.data_loss.forked.contains_key(&shard);
        for other in self.topology.shards().filter(|&other| other != shard) {
            let OutboxBacklog { settled, issued } = replica.outbox_backlog(other);
            self.outbox.entry((shard, other)).or_default().restart(settled, issued);
            let cursor = replica.outbox_cursor(reader, other).expect("a recovered shard is readable");
            let incoming = self.outbox.entry((other, shard)).or_default();
            incoming.excused = incoming.excused.max(if had_forked { incoming.last } else { incoming.done });
            (incoming.done, incoming.done_before_jump) = (cursor.received, cursor.received_before_jump);
        }
        self.data_loss.begin_history(shard);
    }
}

/// Reads every item that has any row, and checks that each list's count, head and rows agree.
fn read_shard(reader: &Reader, replica: &Replica, model: &Model) -> Checked<BTreeMap<Key, State>> {
    let mut states = BTreeMap::new();
    let Ok(counts) = replica.count_rows(reader) else {
        violated!(Promise::NoSilentLoss, "shard {} is unreadable after its recovery", replica.shard())
    };
    for (key, rows) in counts.into_iter().filter(|(key, _)| *key != Key::CATALOG) {
        let item = || reader.items(std::iter::once((replica.prefix(), key))).expect("it was read").remove(0);
        let head = item().fill(0).expect("it was read");
        let (version, value) = if key.is_object() {
            let object = Object::decode(&head).expect("an object has only its head");
            let kind = String::from_utf8_lossy(object.kind).into();
            (object.version, Value::Object { kind, data: head.slice_ref(object.data) })
        } else {
            let all = item()
                .answer(&[Query::Range { offset: 0, limit: MAX_LIMIT }], usize::MAX)
                .expect("it was read");
            let (head, list) = (List::decode(&head), List::decode(&all[0]));
            let long = if head.is_whole() { 0 } else { head.count };
            check!(
                rows == [1, long, long] && list.held == head.count && list.links.0.starts_with(head.links.0),
                Promise::CountAndRange,
                "after a recovery, {key:?} counts {} links, but has {rows:?} heads, rows and times",
                head.count
            );
            let links = list.links.map(|it| model.registry.link(it.position.time, it.position.id2, it.data));
            (list.version, Value::List(links.collect::<Checked<_>>()?))
        };
        states.insert(key, State { version, committed_at: 0, value });
    }
    Ok(states)
}
