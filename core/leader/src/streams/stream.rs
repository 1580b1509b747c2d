//! One shard's stream: who may join it, and when its [audience](super::audience) is told.

use std::collections::BTreeMap;

use liana_model::change::Change;
use liana_model::history::{Relation, ShardPosition};
use liana_model::subscriptions::{Subscription, Subscriptions};
use liana_model::{Key, Map, Millis, NodeId, Now, Version, Watermark};
use liana_protocol::peer::{Connections, Health, Message, Primary, StreamEvent};
use liana_store::Replica;

use super::Outlet;
use super::audience::Audience;
use super::past::{Past, page};
use super::replays::Replays;

/// Between tellings, while an item is hot.
const PAUSE: Millis = 20;
/// With so few subscribers a pause saves little, so none that has a client waiting is kept waiting.
const FEW: usize = 4;
/// The past is trimmed on each beat, or when it is this far over its limit.
const SLACK: usize = 1 << 20;
const MAX_HELD_ANSWERS: usize = 1024;

pub struct Applicant {
    /// The stream's number, the follower's position, and the lowest watermark that it accepts.
    pub number: u64,
    pub from: ShardPosition,
    pub at_least: Version,
    pub subscriptions: Subscriptions,
}

pub struct Stream {
    past: Past,
    pub replay_bytes: usize,
    audience: Audience,
    /// Followers wait here until the replica may answer, and has reached the watermark that they ask for.
    applicants: BTreeMap<NodeId, Applicant>,
    announced: Option<Primary>,
    /// Each item's changes in this tick, and how many make it hot.
    counts: Map<Key, u64>,
    heat: u64,
    hot: bool,
    were_hot: Vec<Key>,
    /// When those who were due were last told.
    offered_at: Millis,
    pausing: bool,
}

impl Stream {
    pub fn new(replica: &Replica, replay_bytes: usize, heat: u64) -> Stream {
        Stream {
            past: Past::new(replica, heat),
            replay_bytes,
            audience: Audience::default(),
            applicants: BTreeMap::new(),
            announced: None,
            counts: Map::default(),
            heat,
            hot: false,
            were_hot: Vec::new(),
            offered_at: 0,
            pausing: false,
        }
    }

    pub fn has(&self, follower: NodeId) -> bool {
        self.audience.has(follower)
    }

    pub fn has_applicants(&self) -> bool {
        !self.applicants.is_empty()
    }

    pub fn is_pausing(&self) -> bool {
        self.pausing
    }

    pub fn apply(&mut self, follower: NodeId, applicant: Applicant) {
        self.audience.remove(follower);
        self.applicants.insert(follower, applicant);
    }

    pub fn remove(&mut self, follower: NodeId) {
        self.audience.remove(follower);
        self.applicants.remove(&follower);
    }

    pub fn admit(
        &mut self,
        replica: &Replica,
        lead: Option<Primary>,
        replays: &mut Replays,
        out: &mut Outlet,
        now: Now,
    ) {
        let (past, watermark, health) = (&self.past, self.past.watermark, replica.health(now));
        // A replica that has just been replaced has a stream of the old copy until the next flush.
        if !replica.may_answer(now) || past.applied.history != replica.history() {
            return;
        }
        for (follower, applicant) in std::mem::take(&mut self.applicants) {
            // A later history supersedes whatever the follower has seen.
            let is_behind =
                (replica.history(), watermark.version) < (applicant.from.history, applicant.at_least.max(1));
            if is_behind || replays.must_wait(follower) {
                self.applicants.insert(follower, applicant);
                continue;
            }
            let Applicant { number, from, mut subscriptions, .. } = applicant;
            let resumes = past.reaches(from.version) && replica.relation(&from) == Relation::Reached;
            let missed = resumes.then(|| past.merged(from.version, &subscriptions, 0, out.cache));
            let missed = missed.filter(|changes| replays.admit(follower, changes));
            if missed.is_none() {
                subscriptions.clear();
            }
            let opened =
                StreamEvent::Opened { stream: number, watermark, applied: past.applied, missed, health };
            past.send(follower, opened, out.links);
            past.send(follower, StreamEvent::Primary(lead), out.links);
            self.audience.add(follower, watermark.version, subscriptions);
        }
    }

    pub fn advance(&mut self, replica: &Replica, changes: Vec<Change>, out: &mut Outlet, now: Now) {
        let (after, mut last) = (self.past.watermark.version, None);
        (self.past.watermark, self.past.health) = (replica.watermark(), replica.health(now));
        self.past.applied = replica.position();
        for change in changes {
            let count = self.counts.entry(change.key).or_default();
            *count += 1;
            self.hot |= *count > self.heat;
            if last.replace(change.key) != Some(change.key) {
                self.audience.concern(change.key, after);
            }
            self.past.push(change);
        }
        self.pausing = true;
        if self.past.bytes() > self.replay_bytes + SLACK {
            self.tell_all(out);
        }
        if self.resume(out, now) && !self.is_patient() {
            self.audience.tell_waiting(&self.past, out);
        }
    }

    pub fn confirm(&mut self, watermark: Watermark, health: Health) {
        if watermark.version == self.past.watermark.version {
            (self.past.watermark, self.past.health) = (watermark, health);
            self.audience.note_confirmed();
        }
    }

    /// Tells those who have a reason to be told, unless it is too soon. Returns whether it was.
    pub fn resume(&mut self, out: &mut Outlet, now: Now) -> bool {
        if self.hot && now.since(self.offered_at) < PAUSE {
            return self.pausing;
        }
        self.audience.tell_due(&self.past, out);
        (self.offered_at, self.pausing) = (now.steady, false);
        false
    }

    pub fn awaits(&mut self, follower: NodeId, version: Version, out: &mut Outlet) {
        let patient = self.is_patient();
        let Some(subscriber) = self.audience.stir(follower).filter(|it| it.told < version) else { return };
        subscriber.awaits = subscriber.awaits.max(version);
        if patient { self.pausing = true } else { subscriber.tell(follower, &self.past, out) }
    }

    pub fn fill(&mut self, follower: NodeId, (key, depth, state): (Key, u64, &[u8]), out: &mut Outlet) {
        let is_hot = self.hot && self.counts.get(&key).is_some_and(|&count| count > 1);
        let Some(subscriber) = self.audience.hold(follower, key, &self.past, out) else { return };
        if is_hot {
            subscriber.depth = subscriber.depth.max(depth);
        }
        self.past.send(follower, StreamEvent::Fill { key, depth, state: page(key, state, depth) }, out.links);
    }

    pub fn release(&mut self, follower: NodeId, subscription: Subscription, out: &mut Outlet) {
        self.audience.release(follower, subscription, &self.past, out);
    }

    pub fn answer(&mut self, follower: NodeId, key: Key, answer: StreamEvent, out: &mut Outlet) {
        // A hot item's neighbours are seldom asked about, and need not suffer for it.
        let patient = self.is_patient() && (self.counts.contains_key(&key) || self.were_hot.contains(&key));
        let Some(subscriber) = self.audience.stir(follower) else { return };
        subscriber.answers.push(answer);
        if patient && subscriber.answers.len() < MAX_HELD_ANSWERS {
            self.pausing = true
        } else {
            subscriber.tell(follower, &self.past, out)
        }
    }

    pub fn restart(&mut self, replica: &Replica, links: &mut Connections) {
        self.broadcast(StreamEvent::Closed, links);
        let (applicants, announced) = (std::mem::take(&mut self.applicants), self.announced);
        *self = Stream { applicants, announced, ..Stream::new(replica, self.replay_bytes, self.heat) };
    }

    pub fn announce(&mut self, lead: Option<Primary>, links: &mut Connections) {
        if std::mem::replace(&mut self.announced, lead) != lead {
            self.broadcast(StreamEvent::Primary(lead), links);
        }
    }

    /// Returns the items that were hot in the last tick, and that some follower holds.
    pub fn tick(&mut self, beat: bool, out: &mut Outlet) -> Vec<Key> {
        if beat {
            self.tell_all(out);
        }
        self.were_hot = self.counts.drain().filter(|item| item.1 > self.heat).map(|item| item.0).collect();
        self.counts.shrink_to(256);
        if std::mem::replace(&mut self.hot, !self.were_hot.is_empty()) && !self.hot {
            self.audience.cool();
        }
        self.were_hot.iter().copied().filter(|&key| self.audience.holds(key)).collect()
    }

    /// Whether even a follower with a client waiting must wait for the pause to end.
    fn is_patient(&self) -> bool {
        self.hot && self.audience.len() > FEW.min(self.heat as usize - 1)
    }

    fn tell_all(&mut self, out: &mut Outlet) {
        self.audience.tell_all(&self.past, out);
        self.past.trim(self.replay_bytes);
    }

    pub fn broadcast(&self, event: StreamEvent, links: &mut Connections) {
        links.broadcast(self.audience.followers(), &Message::Stream { shard: self.past.shard, event });
    }
}
