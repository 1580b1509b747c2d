//! What a reader demands of one item, through its command's options and through what its connection has seen.

use std::borrow::Cow;

use liana_model::cluster::Topology;
use liana_model::token::{Entry, Token};
use liana_model::{Millis, Now, ShardId, Version, Watermark};
use liana_protocol::resp::Freshness;

use super::facts::Facts;
use crate::fallback::SeenVersion;
use crate::timeouts::SILENT_AFTER;

/// The default accepts any state.
#[derive(Clone, Default)]
pub struct Demand<'a> {
    pub required: RequiredFreshness,
    /// The token's exact entries for the shard, none of which may have been lost.
    pub token_entries: Cow<'a, [Entry]>,
    /// The token's [floor](super::lost_floors) for the shard, or 0.
    pub token_floor: Version,
    /// The newest version of the item that the connection has seen. The answer must not be older.
    pub seen: SeenVersion,
    /// The same for the last bulk load, on any shard.
    pub shown_load: u64,
    /// The answer must also include every write that this follower has acknowledged, on any connection.
    pub sees_all_writes: bool,
    /// The connection has sent `CLIENT ABSENCES`, so an absent object comes with a version at which it was absent.
    pub dates_absences: bool,
    /// When the follower took the read, unless that is now.
    pub taken_at: Option<Millis>,
}

impl<'a> Demand<'a> {
    /// Translates a read's options into what they demand of one shard. The follower `is_removed` if it has left the cluster.
    #[inline(always)]
    pub fn add_options(
        &mut self,
        options: &'a Freshness,
        shard: ShardId,
        topology: &Topology,
        is_removed: bool,
        now: Now,
    ) {
        // `LOAD` concerns the command as a whole.
        let Freshness { session, max_age, fresh, up_to, load: _ } = options;
        let entries = session.as_ref().map_or(&[][..], |token| entries_of(token, shard));
        let token_floor = session.as_ref().map_or(0, |token| token.floor(topology.first_home(shard)));
        // No leader streams to a removed follower, so its cache only grows older while it stops.
        let max_age =
            if is_removed { Some(max_age.unwrap_or(SILENT_AFTER).min(SILENT_AFTER)) } else { *max_age };
        self.required = RequiredFreshness {
            version: entries.iter().map(|entry| entry.version).max().unwrap_or(0),
            floor: if *fresh { RequiredFreshness::FRESH } else { token_floor.max(floor_named_by(*up_to)) },
            wall_us: max_age.map_or(0, |age| now.wall_us.saturating_sub(age.saturating_mul(1000))),
        };
        (self.token_entries, self.token_floor) = (entries.into(), token_floor);
    }

    /// The same demand, for a job that outlives its command.
    #[inline]
    pub fn into_owned(self) -> Demand<'static> {
        Demand { token_entries: self.token_entries.into_owned().into(), ..self }
    }

    /// The lowest watermark at which the item may be shown to this reader, whatever its state.
    pub fn min_version(&self, facts: &Facts) -> Version {
        let must_see = |seen: SeenVersion| if seen.is_absent { 0 } else { seen.version };
        facts.version_at(must_see(self.seen).max(must_see(self.written(facts))))
    }

    /// The newest version that this reader must see, and whether that is a deletion.
    pub fn newest_seen(&self, facts: &Facts) -> SeenVersion {
        self.seen.and(self.written(facts))
    }

    /// The item's writes through this follower, if this reader must see them all.
    #[inline]
    pub(super) fn written(&self, facts: &Facts) -> SeenVersion {
        let fallbacks = facts.fallbacks.filter(|_| self.sees_all_writes);
        fallbacks.map_or(SeenVersion::default(), |fallbacks| fallbacks.written.get(facts.shard, facts.key))
    }
}

#[inline]
fn entries_of(token: &Token, shard: ShardId) -> &[Entry] {
    fail::fail_point!("ignored-token", |_| &[]);
    token.entries_of(shard)
}

/// The version of `UPTO` is not signed, so the shard may never have had it.
#[inline]
fn floor_named_by(up_to: Option<Version>) -> Version {
    fail::fail_point!("ignored-upto", |_| 0);
    up_to.unwrap_or(0)
}

/// How far a shard's watermark must have come before a read may be answered.
#[derive(Clone, Copy, Debug, Default)]
pub struct RequiredFreshness {
    /// A version that the shard has committed. The watermark must reach it.
    pub version: Version,
    /// A version that this shard may never commit. Either the watermark reaches it, or a barrier is
    /// committed. A barrier covers every acknowledged write, whatever the clocks say.
    pub floor: Version,
    /// The oldest wall-clock time that the watermark may have, for `MAXAGE`. A barrier meets this too.
    pub wall_us: u64,
}

impl RequiredFreshness {
    /// A floor that no watermark reaches, so that only a barrier meets it.
    pub const FRESH: Version = Version::MAX;

    #[inline]
    pub fn is_met(&self, watermark: &Watermark) -> bool {
        self.version <= watermark.version && !self.wants_barrier(watermark)
    }

    /// Whether the watermark falls short in a way that waiting alone may never fix.
    #[inline]
    pub fn wants_barrier(&self, watermark: &Watermark) -> bool {
        self.floor > watermark.version || self.wall_us > watermark.wall_us
    }

    /// A barrier that was sent after the read arrived has been committed at or before `version`. It meets any requirement.
    pub fn note_barrier(&mut self, version: Version, watermark: &Watermark) {
        if self.wants_barrier(watermark) || self.version > version {
            *self = RequiredFreshness { version, ..RequiredFreshness::default() };
        }
    }
}
