//! A store that makes one transaction at a time, so that every history of it is serializable. The check must accept them all.
//!
//! It gives hundreds of times as many histories a second as a cluster does, and shares no code with the specification in `graph`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use crate::draw::{Draw, Mix};
use crate::history::{Ack, Attempt, Change, History, Outcome, Value};
use crate::write::{Key, Link, Write};

const CLIENTS: usize = 8;
/// A transaction takes about three: its sending, its writes and its answer.
const STEPS: u64 = 500;

#[derive(Clone, Default)]
struct Store {
    values: BTreeMap<Key, (Value, u64)>,
    /// The objects that have a TTL, and both sides of the links that a purge has yet to delete.
    doomed: BTreeSet<Key>,
    version: u64,
    changes: Vec<Change>,
}

#[derive(Clone)]
enum Client {
    Idle,
    /// The transaction, and the replies to the writes that have been made.
    Sent(usize, Vec<Ack>),
    Answered(usize, Outcome),
}

impl Store {
    fn set(&mut self, key: Key, value: Option<Value>) {
        let old = match value.clone() {
            Some(value) => self.values.insert(key, (value, self.version)),
            None => self.values.remove(&key),
        };
        if old.is_some() || value.is_some() {
            self.changes.push(Change { key, version: self.version, value });
        }
    }

    fn set_link(&mut self, link: Link, value: Option<Value>) {
        for side in link.sides().map(Key::Link) {
            self.set(side, value.clone());
            self.doomed.remove(&side);
        }
    }

    fn present(&self, links: impl Iterator<Item = Link>) -> Vec<Link> {
        links.filter(|&link| self.values.contains_key(&Key::Link(link))).collect()
    }

    fn doom(&mut self, links: impl Iterator<Item = Link>) {
        self.doomed.extend(self.present(links).into_iter().flat_map(Link::sides).map(Key::Link));
    }

    fn cap(&mut self, Link(id, kind, _): Link, keep: usize) {
        let mut links = self.present(Link::all_in(id, kind));
        links.sort_by_key(|&link| {
            let key = Key::Link(link);
            (
                self.doomed.contains(&key).then_some(Reverse(link.2)),
                Reverse((self.values[&key].0.time, link.2)),
            )
        });
        links.into_iter().skip(keep).for_each(|link| self.set_link(link, None));
    }

    /// Returns `None` for a conflict.
    fn write(&mut self, write: &Write) -> Option<Ack> {
        self.version += 1;
        let (old, version) = write.key().and_then(|key| self.values.get(&key).cloned()).unzip();
        let object = |data: String| Some(Value { time: 0, data });
        let mut result = u64::from(old.is_some());
        match *write {
            Write::CheckObject { exists, .. } | Write::CheckLink { exists, .. } => {
                (exists == old.is_some()).then_some(())?
            }
            Write::Put { if_version: Some(wanted), .. }
            | Write::Update { if_version: Some(wanted), .. }
            | Write::CheckVersion { version: wanted, .. }
                if wanted != version.unwrap_or(0) =>
            {
                return None;
            }
            Write::CheckVersion { .. } => {}
            Write::Put { id, ref data, ttl, .. } => {
                self.set(Key::Object(id), object(data.clone()));
                self.doomed.remove(&Key::Object(id));
                self.doomed.extend(ttl.map(|_| Key::Object(id)));
                result = 1 - result;
            }
            Write::Update { id, ref data, .. } => self.set(Key::Object(id), old.and(object(data.clone()))),
            Write::Merge { id, ref data } => {
                let merged = old.map(|old| format!("{},{}", old.data.trim_end_matches('}'), &data[1..]));
                self.set(Key::Object(id), merged.and_then(object));
            }
            Write::Delete { id } | Write::Purge { id } => {
                self.set(Key::Object(id), None);
                self.doomed.remove(&Key::Object(id));
                self.doom(Link::all_of(id).filter(|_| write.is_purge()));
            }
            Write::Clear { id, kind } => self.doom(Link::all_in(id, kind)),
            Write::Add { if_absent: true, .. } if old.is_some() => result = 0,
            Write::Add { link, time, ref data, limit, keep, .. } => {
                let length = self.present(Link::all_in(link.0, link.1)).len();
                (old.is_some() || limit.is_none_or(|limit| length < limit)).then_some(())?;
                self.set_link(link, Some(Value { time, data: data.clone() }));
                keep.into_iter().for_each(|keep| self.cap(link, keep));
                result = 1 - result;
            }
            Write::Increment { link, delta } => {
                let old = old.filter(|_| !self.doomed.contains(&Key::Link(link))).unwrap_or_default();
                result = old.time.saturating_add_signed(delta);
                self.set_link(link, Some(Value { time: result, ..old }));
            }
            Write::Unlink { link } => self.set_link(link, None),
            Write::Retype { link, to } => {
                if old.is_some() {
                    self.set_link(link, None);
                    self.set_link(Link(link.0, to, link.2), old);
                }
            }
        }
        Some(Ack { result, version: self.version })
    }

    /// Makes all of the writes or none.
    fn make(&mut self, writes: &[Write]) -> Option<Vec<Ack>> {
        let mut draft =
            Store { changes: Vec::new(), values: self.values.clone(), doomed: self.doomed.clone(), ..*self };
        let acks = writes.iter().map(|write| draft.write(write)).collect::<Option<_>>()?;
        self.changes.append(&mut draft.changes);
        (self.values, self.doomed, self.version) = (draft.values, draft.doomed, draft.version);
        Some(acks)
    }

    /// An expiry, or one of a purge's deletes.
    fn remove(&mut self, doomed: Key) {
        _ = self.write(&match doomed {
            Key::Object(id) => Write::Purge { id },
            Key::Link(link) => Write::Unlink { link },
        });
    }
}

fn history(seed: u64) -> History {
    let ids = 2 + seed as usize % 3;
    let (mut draw, mut store) = (Draw::new(seed, ids, Mix::Isolated), Store::default());
    let mut history = History { ids: Vec::from_iter(0..ids as u64), ..History::default() };
    history.format_13_until = if draw.random.bool() { u64::MAX } else { 0 };
    // Each history has its own pace of purges, and share of lost replies.
    let (purge_pace, loss_pace) = (1 << draw.random.u32(1..7), 1 << draw.random.u32(3..12));
    let mut clients = vec![Client::Idle; CLIENTS];
    for now in 0.. {
        if now > STEPS && store.doomed.is_empty() && clients.iter().all(|it| matches!(it, Client::Idle)) {
            break;
        }
        store.version += draw.random.u64(..20_000);
        if draw.one_in(purge_pace)
            && let Some(&doomed) = draw.random.choice(&store.doomed)
        {
            store.remove(doomed);
        }
        let client = &mut clients[draw.random.usize(..CLIENTS)];
        *client = match std::mem::replace(client, Client::Idle) {
            Client::Idle if now > STEPS => Client::Idle,
            Client::Idle => {
                let mut transaction = draw.transaction();
                let attempt =
                    Attempt { connection: now, sent: now, ended: u64::MAX, outcome: Outcome::Unknown };
                transaction.attempts.push(attempt);
                history.transactions.push(transaction);
                Client::Sent(history.transactions.len() - 1, Vec::new())
            }
            Client::Sent(number, mut acks) => {
                let transaction = &history.transactions[number];
                let length = if transaction.is_isolated { transaction.writes.len() } else { 1 };
                let is_lost = !transaction.has_key && draw.one_in(loss_pace);
                if is_lost && acks.is_empty() && draw.random.bool() {
                    Client::Idle
                } else if let Some(made) = store.make(&transaction.writes[acks.len()..][..length]) {
                    acks.extend(made);
                    match acks.len() == transaction.writes.len() {
                        false => Client::Sent(number, acks),
                        true if is_lost => Client::Idle,
                        true => Client::Answered(number, Outcome::Acknowledged(acks)),
                    }
                } else {
                    Client::Answered(number, Outcome::Conflict)
                }
            }
            Client::Answered(number, outcome) => {
                let transaction = &mut history.transactions[number];
                let acks = if let Outcome::Acknowledged(acks) = &outcome { &acks[..] } else { &[] };
                for (write, ack) in transaction.writes.iter().zip(acks) {
                    if let Write::Put { id, .. } = *write {
                        draw.versions[id] = ack.version;
                    }
                }
                (transaction.attempts[0].ended, transaction.attempts[0].outcome) = (now, outcome);
                Client::Idle
            }
        };
    }
    History { changes: store.changes, ..history }
}

fn assert_accepted(seeds: impl IntoIterator<Item = u64>) {
    for seed in seeds {
        super::check(&history(seed)).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

#[test]
fn every_history_of_an_honest_store_has_an_order() {
    assert_accepted(0..1000);
}

#[test]
fn a_retype_does_not_take_the_place_of_an_increment_that_gave_the_same_count() {
    assert_accepted([21243, 34013, 200872, 206917, 238548]);
}

#[test]
fn a_purged_link_can_fill_a_list_for_a_block_that_would_have_written_it() {
    assert_accepted([18745, 22042, 27574, 29482, 139943, 210946, 214600, 234470]);
}
