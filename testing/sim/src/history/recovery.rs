//! Checks the state with which a recovery starts a new history, and continues the model from that state.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::catalog::Catalog;
use liana_model::command::{ObjectEdit, Operation};
use liana_model::history::{HistoryId, ShardPosition};
use liana_model::list::List;
use liana_model::object::Object;
use liana_model::query::{MAX_LIMIT, Query};
use liana_model::recovery::{CopyReport, Unreadable};
use liana_model::{Key, ShardId, Version};
use liana_store::{OutboxBacklog, Reader, Replica, Store};

use super::items::{Items, State, Value};
use super::model::{Model, ShardCounters};
use super::replica_checker::{CommittedEntry, ReplicaChecker};
use crate::clients::shards_needed;
use crate::time::Micros;
use crate::violation::{Checked, Promise, check, violated};

/// What the copy that an operator chose must hold, according to the true history.
struct ExpectedCopy<'a> {
    report: &'a CopyReport,
    items: &'a Items,
    /// The shard's version after the last entry that the copy had applied.
    applied: Version,
    /// The shard's version after the last committed entry that the copy's log is known to hold.
    version: Version,
    /// Whether the copy's log continues with entries that may never have been committed.
    has_unknown_entries: bool,
}

impl ReplicaChecker {
    /// Whether the position is on one of the shard's true histories, and not on a fork.
    pub fn is_on_true_history(&self, shard: ShardId, position: &ShardPosition) -> bool {
        let log = match position.history == self.histories[usize::from(shard)] {
            true => Some(&self.logs[usize::from(shard)]),
            false => self.former.get(&(shard, position.history)),
        };
        let truth = log.and_then(|log| log.get(position.entry.index as usize));
        truth.is_some_and(|truth| truth.is_at(position))
    }

    /// The shard's present true history.
    pub fn history(&self, shard: ShardId) -> HistoryId {
        self.histories[usize::from(shard)]
    }

    /// Starts a new true history. Call this as soon as `store` has recovered from the copy in `report`.
    /// `position` is how far that copy had really come, which the report cannot say if the copy's progress
    /// row is unreadable.
    pub fn begin_history(
        &mut self,
        (report, position): (&CopyReport, ShardPosition),
        store: &Store,
        model: &mut Model,
        now: Micros,
    ) -> Checked {
        let shard = report.shard;
        let topology = model.topology.clone();
        let replica = store.replica(shard).expect("the node has recovered the shard");
        // A salvage may have dropped the progress row altogether, and left the rows that it had counted.
        let is_position_gone = position.version == 0 && report.unreadable.contains(&Unreadable::Unverified);
        let is_on_true_history = self.is_on_true_history(shard, &position);
        let is_checkable = is_on_true_history && !is_position_gone;

        let ShardPosition { entry, version, nonce, .. } = replica.position();
        let mut log = vec![CommittedEntry { at: now, ..CommittedEntry::default() }; entry.index as usize];
        log.push(CommittedEntry { term: entry.term, version, nonce, at: now });
        let ended = (shard, std::mem::replace(&mut self.histories[usize::from(shard)], replica.history()));
        self.former.insert(ended, std::mem::replace(&mut self.logs[usize::from(shard)], log));
        model.former.insert(ended, model.items.split_off(|key| topology.shard_of(key.id) == shard));

        if model.is_off {
            model.data_loss.begin_history(shard);
            return Ok(());
        }
        let recovered = read_shard(&store.reader(), replica, model)?;
        if is_checkable {
            self.expected_copy(report, position, model).check(&recovered)?;
        } else if is_on_true_history && !model.data_loss.may_fork.contains(&shard) && report.unapplied == 0 {
            check_nothing_is_invented(&model.former[&(shard, position.history)], &recovered)?;
        }
        for (key, State { version, value, .. }) in recovered {
            model.items.set(key, version, value, now);
        }
        let is_exact = is_checkable
            && position.history == ended.1
            && report.unreadable.is_empty()
            && report.unapplied == 0;
        model.sort_once_keys(shard, is_exact.then_some(position.version));
        model.continue_from(replica, &store.reader());
        Ok(())
    }

    fn expected_copy<'a>(
        &self,
        report: &'a CopyReport,
        position: ShardPosition,
        model: &'a Model,
    ) -> ExpectedCopy<'a> {
        let history = (report.shard, position.history);
        let applied = position.entry;
        let unapplied = report.last_entry.index.saturating_sub(applied.index) as usize;
        // If the copy knows of no later term, the end of its log came from the primary of its last applied
        // entry.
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

/// Nothing says how far the copy had come, but each of its objects and links must have been so at some time.
fn check_nothing_is_invented(items: &Items, recovered: &BTreeMap<Key, State>) -> Checked {
    for (&key, found) in recovered {
        let states = items.states(key);
        let was_true = match key.is_object() {
            true => states.iter().any(|it| (it.version, &it.value) == (found.version, &found.value)),
            false => found.links().iter().all(|link| states.iter().any(|it| it.links().contains(link))),
        };
        check!(
            was_true,
            Promise::NoSilentLoss,
            "{key:?} is {found:?} after a recovery, and never was before"
        );
    }
    Ok(())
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

    /// Whether the recovered shard may hold `found` for an item whose true state is `truth`.
    fn allows(&self, key: Key, truth: &State, found: Option<&State>) -> bool {
        let may_be_partial = self.report.unreadable.iter().any(|part| match *part {
            Unreadable::Items { first, last } => (first..=last).contains(&key.id),
            Unreadable::Links { first, last } => (first..=last).contains(&key.id) && !key.is_object(),
            Unreadable::Unverified => true,
            Unreadable::Bookkeeping | Unreadable::Log => false,
        });
        let is_uncertain = self.has_unknown_entries;
        match found {
            None => truth.value == Value::Nothing || may_be_partial || (is_uncertain && key.is_object()),
            Some(found) if (found.version, &found.value) == (truth.version, &truth.value) => true,
            Some(found) if self.is_ahead_of_stale_position(key, found) => true,
            Some(found) if is_uncertain => found.version > self.applied || may_be_partial,
            Some(found) => {
                let is_part = found.links().iter().all(|link| truth.links().contains(link));
                may_be_partial && !key.is_object() && is_part
            }
        }
    }

    /// A salvage may have uncovered an older position, so that the rows are ahead of it.
    fn is_ahead_of_stale_position(&self, key: Key, found: &State) -> bool {
        self.report.unreadable.contains(&Unreadable::Unverified)
            && found.version > self.applied
            && self
                .items
                .states(key)
                .iter()
                .any(|it| (it.version, &it.value) == (found.version, &found.value))
    }
}

impl Model {
    /// Decides which writes may be retried after a recovery. If the copy had exactly the writes up to `kept_through`, a put
    /// among those must be recognized, and a later one must take effect again. No other write to the shard is retried.
    fn sort_once_keys(&mut self, shard: ShardId, kept_through: Option<Version>) {
        for write in self.registry.writes.iter_mut().filter(|write| write.once) {
            let (shards, may_need_any) = shards_needed(&write.operation, &self.topology);
            if !may_need_any && !shards.contains(&shard) {
                continue;
            }
            match (&write.operation, kept_through) {
                (Operation::Object { edit: ObjectEdit::Put { .. }, .. }, Some(kept)) => {
                    write.effect.take_if(|effect| effect.version > kept);
                }
                _ => write.may_have_lost_key = true,
            }
        }
    }

    /// Takes the shard's counters and outboxes from its recovered replica.
    fn continue_from(&mut self, replica: &Replica, reader: &Reader) {
        let shard = replica.shard();
        let watermark = replica.watermark();
        self.shards[usize::from(shard)] = ShardCounters {
            format: None,
            version: watermark.version,
            wall_us: watermark.wall_us,
            age: watermark.age,
            last_id: replica.last_id(),
            last_sequence: replica.last_sequence(),
            nonce: replica.position().nonce,
            recovered: Some(replica.history()),
        };
        let had_forked = self.data_loss.forked.contains_key(&shard);
        for other in self.topology.shards().filter(|&other| other != shard) {
            let OutboxBacklog { settled, issued } = replica.outbox_backlog(other);
            self.outboxes.entry((shard, other)).or_default().restart(settled, issued);
            let cursor = replica.outbox_cursor(reader, other).expect("a recovered shard is readable");
            let incoming = self.outboxes.entry((other, shard)).or_default();
            // The lost history may have applied these, in which case their source no longer has them.
            let may_be_lost = if had_forked { incoming.last } else { incoming.done };
            incoming.excused = incoming.excused.max(may_be_lost);
            incoming.done = cursor.received;
            incoming.source = cursor.source;
            incoming.source_may_be_fork |= had_forked;
            incoming.done_before_jump = cursor.received_before_jump;
            incoming.follows_first_numbers = cursor.follows_first_numbers;
        }
        let keys = replica.once_keys(reader).expect("a recovered shard is readable");
        self.keys_since_recovery.insert(shard, keys.into_iter().collect());
        if shard == self.topology.catalog_shard() {
            let rows = reader.items(std::iter::once((replica.prefix(), Key::CATALOG)));
            let state =
                rows.and_then(|mut rows| rows.remove(0).fill(0)).expect("a recovered shard is readable");
            self.types = Catalog::decode(&state).names().map(|(_, name, _)| name.into()).collect();
        }
        self.continue_purges_from(replica, reader);
        self.restart_feed(replica);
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
        let item = || {
            reader
                .items(std::iter::once((replica.prefix(), key)))
                .expect("its rows have just been counted")
                .remove(0)
        };
        let head = item().fill(0).expect("its rows have just been counted");
        let (version, value) = if key.is_object() {
            let object = Object::decode(&head).expect("an object has only its head");
            let kind = String::from_utf8_lossy(object.kind).into();
            (object.version, Value::Object { kind, data: head.slice_ref(object.data) })
        } else {
            let all = item()
                .answer(&[Query::Range { offset: 0, limit: MAX_LIMIT }], usize::MAX)
                .expect("its rows have just been counted");
            let head = List::decode(&head);
            let list = List::decode(&all[0]);
            // A list that does not fit in its head row has two more rows for each link.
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
        states.insert(key, State { version, committed_at: 0, value, overdue_from: None });
    }
    Ok(states)
}
