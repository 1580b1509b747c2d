//! Notices the followers that are late, that have failed, that are back, and that have joined or left the region.
//!
//! Silence is counted in rounds of upkeep and not read from the clock, so a proxy that was itself stalled blames nobody.

use std::sync::Arc;
use std::time::Duration;

use liana_client::Directory;
use liana_client::hedging::Progress;
use liana_client::timeouts::{ANSWER_WITHIN, PROBE_EVERY, READ_TIMEOUT};
use liana_model::Millis;

use super::followers::Health;
use super::link::Probed;
use super::{Followers, Lane, Link, LinkId, Upstream, Waiter};
use crate::connection::ConnectionId;
use crate::relay::UPKEEP_EVERY;

/// A shared link is closed after this long without a command, well before a follower would close it.
const CLOSE_UNUSED_AFTER: Millis = 600_000;
/// If the whole region is cut off, its other followers say so too within this time, and no link needs to move.
const LEAVE_CUT_OFF_AFTER: Millis = 1000;
/// The index in a link whose follower is no longer in the directory.
const GONE: usize = usize::MAX;

impl Upstream {
    pub(super) fn suspect(&mut self, follower: usize, reason: &str) {
        if let Some(health) = self.followers.health.get_mut(follower)
            && !std::mem::replace(&mut health.is_suspect, true)
        {
            health.max_request = None;
            tracing::warn!("avoiding {}: {reason}", self.followers.directory.followers[follower].name);
        }
    }

    pub(super) fn trust(&mut self, follower: usize) {
        if std::mem::take(&mut self.followers.health[follower].is_suspect) {
            tracing::info!("{} answers again", self.followers.directory.followers[follower].name);
        }
    }

    /// Ticks the hedging monitor. Returns the reads to hedge, each with the follower for which it waits.
    pub fn find_late_reads(&mut self) -> Vec<(Waiter, usize)> {
        let Followers { monitor, health, .. } = &mut self.followers;
        for health in health.iter_mut() {
            health.progress =
                Progress { replied: health.progress.sent, is_awaited: false, ..health.progress };
        }
        let links = self.shared_links.values().map(|&id| &self.links[id]);
        for link in links.filter(|link| link.lane == Lane::Reads) {
            health[link.follower].progress.replied -= link.unreplied() as u64;
            health[link.follower].progress.is_awaited |= link.is_awaited();
        }
        monitor.tick(|follower| health[follower].progress);
        self.is_monitoring = !monitor.is_idle();
        let mut late = Vec::new();
        for (&(_, follower, lane), &id) in &self.shared_links {
            let (link, advice) = (&mut self.links[id], monitor.advice(follower));
            if lane == Lane::Reads && advice.hedge {
                late.extend(link.waiters().into_iter().map(|(waiter, _)| (waiter, follower)));
            }
            if lane == Lane::Reads && advice.ping {
                health[follower].progress.sent += 1;
                link.ping();
            }
        }
        late
    }

    /// Returns the links to give up. A write or a blocking read may rightly take seconds, so it is the link for reads
    /// that shows whether a follower lives: the follower replies there at once, if only with a ticket.
    pub fn find_silent_links(&mut self) -> Vec<LinkId> {
        let exceeds = |time: Millis, limit: Duration| Duration::from_millis(time) >= limit;
        let (mut alive, mut stalled, mut unused) = (Vec::new(), Vec::new(), Vec::new());
        for (id, link) in &mut self.links {
            link.shrink();
            link.silent_for = if link.is_awaited() { link.silent_for + UPKEEP_EVERY } else { 0 };
            link.unused_for += UPKEEP_EVERY;
            if let Some(Probed { is_cut_off, took }) = link.probed.take() {
                let Health { cut_off_since: since, round_trip, .. } =
                    &mut self.followers.health[link.follower];
                *since = is_cut_off.then(|| since.unwrap_or(self.now));
                *round_trip = Some(round_trip.map_or(took, |least| least.min(took)));
                alive.push(link.follower);
            } else if link.lane == Lane::Reads
                && link.unreplied() > 0
                && exceeds(link.silent_for, READ_TIMEOUT)
            {
                stalled.push(link.follower);
            } else if link.lane.is_shared() && link.unused_for > CLOSE_UNUSED_AFTER && !link.is_awaited() {
                unused.push(id);
            }
        }
        unused.into_iter().for_each(|id| _ = self.close(id));
        alive.into_iter().for_each(|follower| self.trust(follower));
        stalled.iter().for_each(|&follower| self.suspect(follower, "it has stopped answering"));
        (0..self.followers.health.len()).for_each(|follower| self.probe(follower));
        if self.followers.health.iter().all(|health| health.is_suspect) {
            stalled.clear();
        }
        let links = self.links.iter();
        let silent =
            links.filter(|(_, it)| stalled.contains(&it.follower) || exceeds(it.silent_for, ANSWER_WITHIN));
        silent.map(|(id, _)| id).collect()
    }

    /// Returns the private links whose follower is cut off from the leaders, if another is not. A connection that
    /// `can_move_freely` does not wait to see whether the others are cut off too.
    pub fn find_cut_off_links(&self, can_move_freely: impl Fn(ConnectionId) -> bool) -> Vec<LinkId> {
        let health = &self.followers.health;
        let has_choice = health.iter().any(Health::reaches_leaders);
        let must_leave = |link: &Link| match (link.lane, health[link.follower].cut_off_since) {
            (Lane::Private(owner), Some(at)) => {
                self.now >= at + LEAVE_CUT_OFF_AFTER || can_move_freely(owner)
            }
            _ => false,
        };
        self.links.iter().filter(|(_, link)| has_choice && must_leave(link)).map(|(id, _)| id).collect()
    }

    pub(super) fn probe(&mut self, follower: usize) {
        let health = &mut self.followers.health[follower];
        if self.now >= health.next_probe {
            health.next_probe = self.now + PROBE_EVERY.as_millis() as Millis;
            health.progress.sent += 1;
            let id = self.shared_link(follower, &self.own_account.clone(), Lane::Reads);
            self.links[id].probe();
        }
    }

    /// Takes the latest directory. Returns the links to followers that it lacks, which the caller must fail at once.
    pub fn follow(&mut self, directory: Arc<Directory>) -> Vec<LinkId> {
        if directory == self.followers.directory {
            self.followers.directory = directory;
            return Vec::new();
        }
        let old = std::mem::replace(&mut self.followers, Followers::new(directory.clone()));
        // Slots move while machines are slow, which is when the penalties matter.
        if directory.followers == old.directory.followers {
            self.followers.monitor = old.monitor;
        }
        let index_of = |follower| directory.followers.iter().position(|it| it == follower).unwrap_or(GONE);
        let indexes = Vec::from_iter(old.directory.followers.iter().map(index_of));
        for (health, &index) in old.health.into_iter().zip(&indexes).filter(|&(_, &index)| index != GONE) {
            self.followers.health[index] = health;
        }
        self.links.values_mut().for_each(|link| link.follower = indexes[link.follower]);
        let shared = self.links.iter().filter(|(_, link)| link.lane.is_shared());
        self.shared_links =
            shared.map(|(id, link)| ((link.account.digest, link.follower, link.lane), id)).collect();
        self.links.iter().filter(|(_, link)| link.follower == GONE).map(|(id, _)| id).collect()
    }
}
