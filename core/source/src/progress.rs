//! How far a shard's streams have brought the follower, and what that says of the age of its cache.

use liana_model::Version;
use liana_model::history::ShardPosition;

use crate::replica::reaches;

#[derive(Default)]
pub struct Progress {
    standing: Standing,
    /// The position up to which the follower has applied the stream.
    position: ShardPosition,
    /// The furthest that `position` has ever been. It is ahead of `position` after a fallback.
    furthest: ShardPosition,
    /// Every local replica has reached this version, so the follower never falls back below it.
    stable: Version,
}

/// ```text
///                     a stream opens                 it is current, or keeps pace
///  AwaitsFirstStream ----------------> OfUnknownAge ------------------------------> HasBeenCurrent
///                                                   <------------------------------
///                                                             a fallback
/// ```
///
/// A shard that is activated starts again from the left.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Standing {
    #[default]
    AwaitsFirstStream,
    OfUnknownAge,
    HasBeenCurrent,
}

impl Progress {
    #[inline]
    pub fn standing(&self) -> Standing {
        self.standing
    }

    #[inline]
    pub fn position(&self) -> ShardPosition {
        self.position
    }

    #[inline]
    pub fn furthest(&self) -> ShardPosition {
        self.furthest
    }

    #[inline]
    pub fn stable(&self) -> Version {
        self.stable
    }

    /// Whether the follower is at least as far as that.
    pub fn reaches(&self, other: &ShardPosition) -> bool {
        reaches(&self.position, other)
    }

    pub fn note_activated(&mut self) {
        self.standing = Standing::AwaitsFirstStream;
    }

    pub fn note_opened(&mut self) {
        if self.standing == Standing::AwaitsFirstStream {
            self.standing = Standing::OfUnknownAge;
        }
    }

    pub fn note_current(&mut self) {
        debug_assert_ne!(self.standing, Standing::AwaitsFirstStream, "only a stream can be current");
        self.standing = Standing::HasBeenCurrent;
    }

    /// Returns whether the furthest position has come to another version.
    pub fn advance(&mut self, position: ShardPosition) -> bool {
        if !reaches(&position, &self.position) {
            self.note_fallback();
        }
        self.position = position;
        reaches(&position, &self.furthest)
            && std::mem::replace(&mut self.furthest, position).version != position.version
    }

    /// That the follower was lately up to date no longer counts.
    fn note_fallback(&mut self) {
        fail::fail_point!("fallback-passes-for-recent", |_| ());
        self.standing = Standing::OfUnknownAge;
    }

    /// `local` has the version that each local replica has reached.
    pub fn raise_stable(&mut self, local: impl Iterator<Item = Version>) {
        self.stable = self.stable.max(local.fold(self.position.version, Ord::min));
    }
}
