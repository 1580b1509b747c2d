//! One shard's subscribers, and how far each has been told.

use std::collections::BTreeMap;

use liana_graph::change::Change;
use liana_graph::filter::{Filter, Mark};
use liana_graph::{Key, Map, Millis, NodeId, Now, Version};
use liana_store::Replica;
use liana_wire::peer::{Health, Lead, Links, Message, StreamEvent};

use super::Outlet;
use super::past::{Past, page};

/// Between tellings, while an item is hot.
const PAUSE: Millis = 20;
/// With so few subscribers a pause saves little, so none that has a client waiting is kept waiting.
const FEW: usize = 4;
/// The past is trimmed on each beat, or when it is this far over its limit.
const SLACK: usize = 1 << 20;
const MAX_HELD_ANSWERS: usize = 1024;

pub struct Applicant {
    /// The stream's number, and the follower's watermark.
    pub number: u64,
    pub from: Version,
    pub holdings: Filter,
}

struct Subscriber {
    /// Its watermark, once all that was sent has arrived.
    told: Version,
    awaits: Version,
    /// Has every item that it was filled with since it last forgot the shard. Evictions are not noted,
    /// so none can race with a fill: the worst that comes of one is a needless change.
    holdings: Filter,
    /// Of the deepest fill since the stream became hot.
    depth: u64,
    /// They go after the next telling.
    answers: Vec<StreamEvent>,
}

pub struct Stream {
    past: Past,
    pub replay_bytes: usize,
    subscribers: BTreeMap<NodeId, Subscriber>,
    /// A watermark never falls, so followers that are ahead of this replica wait here.
    applicants: BTreeMap<NodeId, Applicant>,
    announced: Option<Lead>,
    /// Each item's changes in this tick, and how many make it hot.
    counts: Map<Key, u64>,
    heat: u64,
    hot: bool,
    /// Subscribers have been looked at for all the changes up to this version, and last at this time.
    offered: Version,
    offered_at: Millis,
    pausing: bool,
}

impl Stream {
    pub fn new(replica: &Replica, replay_bytes: usize, heat: u64) -> Stream {
        Stream {
            past: Past::new(replica.shard(), replica.watermark(), heat),
            replay_bytes,
            subscribers: BTreeMap::new(),
            applicants: BTreeMap::new(),
            announced: None,
            counts: Map::default(),
            heat,
            hot: false,
            offered: 0,
            offered_at: 0,
            pausing: false,
        }
    }

    pub fn has(&self, follower: NodeId) -> bool {
        self.subscribers.contains_key(&follower)
    }

    pub fn is_pausing(&self) -> bool {
        self.pausing
    }

    pub fn apply(&mut self, follower: NodeId, applicant: Applicant) {
        self.subscribers.remove(&follower);
        self.applicants.insert(follower, applicant);
    }

    pub fn remove(&mut self, follower: NodeId) {
        self.subscribers.remove(&follower);
        self.applicants.remove(&follower);
    }

    /// An empty replica admits nobody: it would say that everything is absent.
    pub fn admit(&mut self, health: Health, lead: Option<Lead>, out: &mut Outlet) {
        let (past, watermark) = (&self.past, self.past.watermark);
        for (follower, applicant) in std::mem::take(&mut self.applicants) {
            if watermark.version < applicant.from.max(1) {
                self.applicants.insert(follower, applicant);
                continue;
            }
            let Applicant { number, from, mut holdings } = applicant;
            let missed = past.reaches(from).then(|| past.merged(from, &holdings, 0, out.cache));
            if missed.is_none() {
                holdings.clear();
            }
            let opened = StreamEvent::Opened { stream: number, watermark, missed, health };
            send(past, follower, opened, out.links);
            send(past, follower, StreamEvent::Lead(lead), out.links);
            let subscriber =
                Subscriber { told: watermark.version, awaits: 0, holdings, depth: 0, answers: Vec::new() };
            self.subscribers.insert(follower, subscriber);
        }
    }

    pub fn advance(
        &mut self,
        replica: &Replica,
        changes: impl Iterator<Item = (Mark, Change)>,
        out: &mut Outlet,
        now: Now,
    ) {
        (self.past.watermark, self.past.health) = (replica.watermark(), replica.health(now));
        for (mark, change) in changes {
            let count = self.counts.entry(change.key).or_default();
            *count += 1;
            self.hot |= *count > self.heat;
            self.past.push(mark, change);
        }
        self.pausing = true;
        if self.past.bytes() > self.replay_bytes + SLACK {
            self.tell_all(out);
        }
        if self.resume(out, now) && !self.is_patient() {
            for (&follower, subscriber) in &mut self.subscribers {
                if subscriber.awaits > subscriber.told {
                    subscriber.tell(follower, &self.past, out);
                }
            }
        }
    }

    /// Tells those who have a reason to be told, unless it is too soon. Returns whether it was.
    pub fn resume(&mut self, out: &mut Outlet, now: Now) -> bool {
        if self.hot && now.since(self.offered_at) < PAUSE {
            return self.pausing;
        }
        for (&follower, subscriber) in &mut self.subscribers {
            let unseen = subscriber.told.max(self.offered);
            let concerned = || self.past.since(unseen, &subscriber.holdings).next().is_some();
            if subscriber.awaits > subscriber.told || !subscriber.answers.is_empty() || concerned() {
                subscriber.tell(follower, &self.past, out);
            }
        }
        (self.offered, self.offered_at, self.pausing) = (self.past.watermark.version, now.steady, false);
        false
    }

    pub fn awaits(&mut self, follower: NodeId, version: Version, out: &mut Outlet) {
        let patient = self.is_patient();
        let Some(subscriber) = self.subscribers.get_mut(&follower) else { return };
        if subscriber.told >= version {
            return;
        }
        subscriber.awaits = subscriber.awaits.max(version);
        if patient { self.pausing = true } else { subscriber.tell(follower, &self.past, out) }
    }

    pub fn fill(&mut self, follower: NodeId, mark: Mark, fill: (Key, u64, &[u8]), out: &mut Outlet) {
        let Some(subscriber) = self.subscribers.get_mut(&follower) else { return };
        let (key, depth, state) = fill;
        subscriber.tell(follower, &self.past, out);
        subscriber.holdings.insert(mark);
        if self.hot && self.counts.get(&key).is_some_and(|&count| count > 1) {
            subscriber.depth = subscriber.depth.max(depth);
        }
        let fill = StreamEvent::Fill { key, depth, state: page(key, state, depth) };
        send(&self.past, follower, fill, out.links);
    }

    pub fn answer(&mut self, follower: NodeId, answer: StreamEvent, out: &mut Outlet) {
        let patient = self.is_patient();
        let Some(subscriber) = self.subscribers.get_mut(&follower) else { return };
        subscriber.answers.push(answer);
        if patient && subscriber.answers.len() < MAX_HELD_ANSWERS {
            self.pausing = true
        } else {
            subscriber.tell(follower, &self.past, out)
        }
    }

    pub fn restart(&mut self, replica: &Replica, links: &mut Links) {
        self.broadcast(StreamEvent::Closed, links);
        let (applicants, announced) = (std::mem::take(&mut self.applicants), self.announced);
        *self = Stream { applicants, announced, ..Stream::new(replica, self.replay_bytes, self.heat) };
    }

    pub fn announce(&mut self, lead: Option<Lead>, links: &mut Links) {
        if std::mem::replace(&mut self.announced, lead) != lead {
            self.broadcast(StreamEvent::Lead(lead), links);
        }
    }

    /// Returns the items that were hot in the last tick.
    pub fn tick(&mut self, beat: bool, out: &mut Outlet) -> Vec<Key> {
        if beat {
            self.tell_all(out);
        }
        let hot: Vec<_> = self.counts.drain().filter(|item| item.1 > self.heat).map(|item| item.0).collect();
        self.counts.shrink_to(256);
        if std::mem::replace(&mut self.hot, !hot.is_empty()) && hot.is_empty() {
            self.subscribers.values_mut().for_each(|subscriber| subscriber.depth = 0);
        }
        hot
    }

    /// Whether even a follower with a client waiting must wait for the pause to end.
    fn is_patient(&self) -> bool {
        self.hot && self.subscribers.len() > FEW.min(self.heat as usize - 1)
    }

    fn tell_all(&mut self, out: &mut Outlet) {
        for (&follower, subscriber) in &mut self.subscribers {
            subscriber.tell(follower, &self.past, out);
        }
        self.past.trim(self.replay_bytes);
    }

    pub fn broadcast(&self, event: StreamEvent, links: &mut Links) {
        links.broadcast(self.subscribers.keys().copied(), &Message::Stream { shard: self.past.shard, event });
    }
}

impl Subscriber {
    #[inline]
    fn tell(&mut self, follower: NodeId, past: &Past, out: &mut Outlet) {
        let Past { watermark, health, .. } = *past;
        if self.told < watermark.version {
            let changes = past.merged(self.told, &self.holdings, self.depth, out.cache);
            let advance = StreamEvent::Advance { follows: self.told, watermark, changes, health };
            send(past, follower, advance, out.links);
            self.told = watermark.version;
        }
        self.answers.drain(..).for_each(|answer| send(past, follower, answer, out.links));
    }
}

fn send(past: &Past, follower: NodeId, event: StreamEvent, links: &mut Links) {
    links.send(follower, &Message::Stream { shard: past.shard, event });
}
