//! Every time that a source remembers, in one table. [`timeouts`](crate::timeouts) has the periods that count from them.

use liana_model::{Millis, Now};

/// When something last happened, unless it says otherwise.
#[derive(Clone, Copy)]
pub enum Timer {
    // The stream.
    /// A stream opened.
    Opened,
    /// The stream opened or advanced.
    Advanced,
    /// The furthest position came to its version.
    Furthest,

    // The route of writes.
    /// Writes had a route.
    Routed,
    /// A stream first named the highest term.
    Elected,
    /// Since when the stream has named a primary while no replica was known to be current.
    LagsPrimary,

    // The replicas.
    /// Some replica was allowed to answer reads.
    Answerable,
    /// The shard was known to have a current replica, or was activated.
    Current,
    /// A current local replica, or any remote replica, answered a heartbeat.
    Contact,
    /// The region is known not to have been cut off.
    RemoteReached,
    /// A local replica said how far the replicas in other regions have come.
    PeersReported,
    /// A voter said that it awaits a node which it has not heard.
    NodeAwaited,
    /// Since when voters have kept saying so, while no node was known to be down.
    FirstNodeAwaited,

    // The time that the follower has had to catch up.
    /// The stream was current or [kept pace](crate::keeping_pace), or a network partition healed.
    Behind,
    /// A network partition first healed, since the stream was last current or kept pace.
    FirstHealed,
    /// Reads were held.
    Held,

    // The reasons to hold reads. Each counts for `FALL_BACK_AFTER`.
    /// There was evidence of a current replica that is ahead of the follower.
    NewerSeen,
    /// A current stream arrived late. It is cleared once the backlog is seen to end.
    Backlog,
    /// The follower was behind a position that it had heard of, while a replica waited for a scout's turn.
    BehindHeard,
    /// The region of a [slow voter](crate::Source::review_contacts) was heard.
    SlowVoter,
    /// The follower was in a stall.
    Resumed,

    // Times that lie ahead.
    /// Until then, a local replica that has stayed slow is the least preferred one.
    AvoidUntil,
    /// From then on, the follower may fall back. Every heartbeat from a current replica postpones it.
    FallBack,
}

#[derive(Default)]
pub struct Timers([Option<Millis>; Timer::FallBack as usize + 1]);

impl Timers {
    #[inline]
    pub fn get(&self, timer: Timer) -> Option<Millis> {
        self.0[timer as usize]
    }

    /// What has never happened counts as having happened at time zero.
    #[inline]
    pub fn at(&self, timer: Timer) -> Millis {
        self.get(timer).unwrap_or(0)
    }

    pub fn since(&self, timer: Timer, now: Now) -> Millis {
        now.since(self.at(timer))
    }

    /// Whether it has happened, less than `period` ago.
    pub fn is_within(&self, timer: Timer, period: Millis, now: Now) -> bool {
        self.get(timer).is_some_and(|at| now.since(at) < period)
    }

    #[inline]
    pub fn set(&mut self, timer: Timer, at: Millis) {
        self.0[timer as usize] = Some(at);
    }

    /// Sets the timer, unless it has a later time.
    pub fn raise(&mut self, timer: Timer, at: impl Into<Option<Millis>>) {
        self.0[timer as usize] = self.get(timer).max(at.into());
    }

    pub fn clear(&mut self, timer: Timer) {
        self.0[timer as usize] = None;
    }
}
