//! The hit path.

use liana_model::token::Token;
use liana_model::{Key, Now, ShardId, Version};
use liana_protocol::resp::{Code, Error, Freshness, ReadRequest};
use smallvec::{SmallVec, smallvec};

use super::batch::{Sighted, Sightings};
use super::state::{Desk, Session};
use crate::job::{Job, Need, Read, Work};
use crate::partitions::NodeView;
use crate::record::Seen;
use crate::view::ShardView;

/// About as many fetches from memory as a processor can have under way.
const BATCH_ITEMS: usize = 24;
/// Items this large gain nothing from a batch, and a batch of them is made whether or not the client reads.
const LARGE_ITEM: usize = 64 << 10;

/// The items of one command that must go to their partitions.
type Deferred = SmallVec<[Read; 4]>;

impl Session {
    pub(super) fn answer_batch(&mut self, view: &mut NodeView, desk: &mut Desk) {
        view.renew();
        let Desk { now, jobs, tally, sampler, batch, overload, refusals, .. } = desk;
        let (items, before) = (batch.items(), self.output.bytes());
        let mut sightings = Sightings::new();
        for read in batch.take(view, &mut sightings) {
            if read.is_shed() {
                self.reply().error(&too_busy());
                continue;
            }
            sampler.see(read.request);
            let (request, mut deferred) = (read.request, Deferred::new());
            let parked = self.read(read, &mut deferred, view, *now);
            if deferred.is_empty() {
                tally.hits += request.items.len() as u64;
            } else if overload.refuses_miss(request.priority, &self.load, *now) {
                self.output.rewind();
                self.reply().error(&too_busy());
                refusals.read(request.items.len(), 0, Some(Code::Overloaded));
            } else {
                let missed: usize = deferred.iter().map(|read| read.parts.len()).sum();
                tally.hits += (request.items.len() - missed) as u64;
                self.pass_on(deferred, parked, jobs);
            }
        }
        if items > 0 {
            let bytes = self.output.bytes() - before;
            self.batch_items = if bytes < items * LARGE_ITEM { BATCH_ITEMS } else { 1 };
            if self.batch_items == 1 {
                self.note_reply_size(bytes / items);
            }
        }
    }

    #[inline]
    pub(super) fn note_reply_size(&mut self, bytes: usize) {
        self.most_holes = match bytes < LARGE_ITEM {
            true => self.most_holes.saturating_mul(2),
            false => (self.sizes.replies / 3 / bytes).max(1),
        };
    }

    /// Returns whether the items that it has deferred must wait for the connection's own writes.
    #[inline]
    fn read(&mut self, read: Sighted, deferred: &mut Deferred, view: &NodeView, now: Now) -> bool {
        let request = read.request;
        self.output.begin();
        let parked = request.freshness.session.is_none() && !self.own_writes.is_empty();
        while !self.answer_items(read, parked, deferred, view, now) {
            self.output.rewind();
            *deferred =
                repeated_items(request).map(|key| self.defer(key, &request.freshness, view, now)).collect();
        }
        parked
    }

    fn pass_on(&mut self, deferred: Deferred, parked: bool, jobs: &mut Vec<Job>) {
        let reads = deferred.into_iter().filter(|read| !read.parts.is_empty());
        if parked {
            self.parked.extend(reads);
        } else {
            jobs.extend(reads.map(|read| self.job_for(read)));
        }
    }

    /// Writes each item's answer, or a hole for it. Items of one object or list must be of one version, so if one of them
    /// has been answered and another cannot be, it stops and returns false.
    #[inline]
    fn answer_items(
        &mut self,
        read: Sighted,
        parked: bool,
        deferred: &mut Deferred,
        view: &NodeView,
        now: Now,
    ) -> bool {
        let request = read.request;
        if request.as_array {
            self.reply().array(request.items.len());
        }
        for (position, &(key, ref query)) in request.items.iter().enumerate() {
            if let Some(earlier) = deferred.iter_mut().find(|earlier| earlier.key == key) {
                earlier.parts.push((self.output.hole(), query.clone()));
            } else if parked || !self.answer_item(read, position, view, now) {
                if !parked && request.items[..position].iter().any(|item| item.0 == key) {
                    return false;
                }
                let parts = smallvec![(self.output.hole(), query.clone())];
                deferred.push(Read { parts, ..self.defer(key, &request.freshness, view, now) });
            }
        }
        true
    }

    #[inline]
    fn answer_item(&mut self, read: Sighted, position: usize, view: &NodeView, now: Now) -> bool {
        let (key, query) = &read.request.items[position];
        let Some((shard, shard_view)) = read.shard(position) else { return false };
        let ShardView { watermark, stable, has_fallen_back, reads_held } = shard_view;
        if !need(&read.request.freshness, shard, view, now).is_met(watermark)
            || self.output.text_bytes() > self.hits_end_at
            || reads_held.contains(&now.steady)
            || (*has_fallen_back && self.may_go_back(shard, *key, watermark.version))
        {
            return false;
        }
        let Some(state) = read.state(position) else { return false };
        let hit = self.reply().answer(query, state);
        if hit && watermark.version > *stable {
            self.record_hit(*key, Seen::in_state(shard, *key, state, watermark.version), *stable);
        }
        hit
    }

    #[inline]
    fn record_hit(&mut self, key: Key, seen: Seen, stable: Version) {
        fail::fail_point!("hit-not-recorded", |_| ());
        if seen.version > stable {
            self.record.note(key, seen);
        }
    }

    /// If so, its partition must judge the read.
    #[cold]
    fn may_go_back(&self, shard: ShardId, key: Key, watermark: Version) -> bool {
        fail::fail_point!("hit-ignores-seen-versions", |_| false);
        self.terms.sees_all_writes || self.record.get(shard, key).version > watermark
    }

    /// The writes that the read must see have been answered.
    pub(super) fn job_for(&self, read: Read) -> Job {
        Job(Work::Read(Read { seen: self.last_seen(&read), ..read }))
    }

    #[inline]
    fn last_seen(&self, read: &Read) -> Seen {
        fail::fail_point!("miss-ignores-seen-versions", |_| read.seen);
        self.record.get(read.shard, read.key)
    }

    fn defer(&self, key: Key, freshness: &Freshness, view: &NodeView, now: Now) -> Read {
        let shard = view.topology().shard_of(key.id);
        Read {
            need: need(freshness, shard, view, now),
            sees_all_writes: self.terms.sees_all_writes,
            ..Read::new(self.client, self.protocol, shard, key, self.arrived_at)
        }
    }
}

/// With all of these deferred, a second attempt cannot fail. One at a time, there could be 500 attempts.
fn repeated_items(request: &ReadRequest) -> impl Iterator<Item = Key> {
    let earlier = |position, key| request.items[..position].iter().filter(|item| item.0 == key).count();
    let keys = request.items.iter().map(|item| item.0).enumerate();
    keys.filter(move |&(position, key)| earlier(position, key) == 1).map(|(_, key)| key)
}

#[inline]
fn need(freshness: &Freshness, shard: ShardId, view: &NodeView, now: Now) -> Need {
    let mut need = Need::default();
    if let Some(token) = &freshness.session {
        need.version = version_named_by(token, shard);
        need.floor = token.floor(view.topology().first_home(shard));
    }
    if let Some(age) = freshness.max_age {
        need.wall_us = now.wall_us.saturating_sub(age.saturating_mul(1000));
    }
    if freshness.fresh {
        need.floor = Need::FRESH;
    }
    need
}

#[inline]
fn version_named_by(token: &Token, shard: ShardId) -> Version {
    fail::fail_point!("ignored-token", |_| 0);
    token.exact(shard)
}

pub(super) fn too_busy() -> Error {
    Code::Overloaded.because("this follower is too busy; try again later")
}

pub(super) fn not_reading() -> Error {
    Code::Overloaded
        .because("this connection has too many replies unread; read them, or ask for less at a time")
}
