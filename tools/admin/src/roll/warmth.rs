//! Judges whether a region reads as well as it did before the roll.
//!
//! Traffic changes, so it may never do so again. The roll therefore waits only for as long as the region is getting nearer.

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, Instant};

use liana_health::Member;

use super::View;

/// The region is warm if its share of misses is at most this much above the usual one.
const MORE_MISSES: f64 = 0.01;
/// With fewer reads a second, misses cost the leaders nothing, and their share is mostly chance.
const FEW_READS: f64 = 100.0;
/// Clients are back at a follower once it has this part of its usual share of the reads.
const SHARE_BACK: f64 = 0.5;
/// This is several of the controller's steps, each of which returns a quarter of a follower's slots.
const PATIENCE: Duration = Duration::from_secs(20);
/// A tenth of a point of misses.
const PROGRESS: f64 = 0.1;

/// How a region's followers have read in the last few seconds.
#[derive(Clone, Default)]
pub struct Reading {
    /// Each follower's reads a second.
    reads: BTreeMap<String, f64>,
    misses: f64,
    /// The parts of their slots that followers have lent, other than for being slow.
    lent: usize,
    remote_streams: usize,
}

/// By how much a region is worse than usual.
#[derive(Debug, PartialEq)]
pub struct Lack {
    points_of_misses: f64,
    unused_followers: usize,
    lent: usize,
    remote_streams: usize,
}

impl Reading {
    pub fn of(view: &View, region: &str) -> Reading {
        let (mut reading, upkeep) = (Reading::default(), view.config.upkeep());
        for (member, report) in view.reports().filter(|(member, _)| member.region == region) {
            let Some(follower) = &report.follower else { continue };
            reading.reads.insert(member.name.clone(), report.traffic.hits + report.traffic.misses);
            reading.misses += report.traffic.misses;
            reading.remote_streams += follower.remote;
            let node = view.config.find_node(&member.name).filter(|&node| !upkeep.is_slow(node));
            reading.lent += node.map_or(0, |node| usize::from(upkeep.lent_by(node)));
        }
        reading
    }

    /// Returns `None` if the region is warm, and its clients are back at the wave's followers.
    pub fn lack(&self, usual: &Reading, wave: &[Member]) -> Option<Lack> {
        let is_busy = self.all_reads().min(usual.all_reads()) >= FEW_READS;
        let more_misses =
            if is_busy { self.misses / self.all_reads() - usual.misses / usual.all_reads() } else { 0.0 };
        let is_unused = |it: &&Member| is_busy && self.share_of(it) < SHARE_BACK * usual.share_of(it);
        let lack = Lack {
            points_of_misses: if more_misses > MORE_MISSES { 100.0 * more_misses } else { 0.0 },
            unused_followers: wave.iter().filter(is_unused).count(),
            lent: self.lent.saturating_sub(usual.lent),
            remote_streams: self.remote_streams.saturating_sub(usual.remote_streams),
        };
        (lack.size() > 0.0).then_some(lack)
    }

    fn all_reads(&self) -> f64 {
        self.reads.values().sum()
    }

    fn share_of(&self, member: &Member) -> f64 {
        self.reads.get(&member.name).map_or(0.0, |reads| reads / self.all_reads())
    }
}

impl Lack {
    fn size(&self) -> f64 {
        self.points_of_misses + (self.unused_followers + self.lent + self.remote_streams) as f64
    }
}

impl fmt::Display for Lack {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let parts = [
            (self.points_of_misses > 0.0)
                .then(|| format!("hits are down by {:.1} points", self.points_of_misses)),
            (self.unused_followers > 0).then(|| "clients have not returned to a restarted follower".into()),
            (self.lent > 0).then(|| "slots are lent".into()),
            (self.remote_streams > 0).then(|| "streams come from other regions".into()),
        ];
        out.write_str(&Vec::from_iter(parts.into_iter().flatten()).join(" and "))
    }
}

/// Follows a region's recovery from one wave.
pub struct Warming {
    least: f64,
    improved_at: Instant,
}

impl Warming {
    pub fn new(now: Instant) -> Warming {
        Warming { least: f64::INFINITY, improved_at: now }
    }

    /// Whether the lack has lately become smaller.
    pub fn goes_on(&mut self, lack: &Lack, now: Instant) -> bool {
        if lack.size() + PROGRESS <= self.least {
            *self = Warming { least: lack.size(), improved_at: now };
        }
        now - self.improved_at < PATIENCE
    }
}
