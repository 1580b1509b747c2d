//! Counts one follower's reads for the hedging monitor, and passes the monitor's advice back to those reads.

use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Instant;

use tokio::sync::Notify;

use super::timeouts::SHEDDING_LASTS;
use crate::hedging::Progress;

/// The counters of one follower's reads, which all callers share.
#[derive(Default)]
pub struct Activity {
    sent: AtomicU64,
    replied: AtomicU64,
    overloaded: AtomicU64,
    last_refusal: Mutex<Option<Instant>>,
    awaited: AtomicUsize,
    is_avoided: AtomicBool,
    /// Notified when the reads that wait for this follower should be hedged.
    pub hedge_due: Notify,
}

/// Counts one command as awaited, from before it is sent until its caller has the answer or has given up.
pub struct Tracked<'a> {
    activity: &'a Activity,
    has_reply: bool,
}

impl Activity {
    pub fn track(&self) -> Tracked<'_> {
        self.sent.fetch_add(1, Relaxed);
        self.awaited.fetch_add(1, Relaxed);
        Tracked { activity: self, has_reply: false }
    }

    pub fn note_overloaded(&self) {
        self.overloaded.fetch_add(1, Relaxed);
        *self.last_refusal.lock().expect("nothing panics while holding it") = Some(Instant::now());
    }

    pub fn is_shedding(&self) -> bool {
        let last_refusal = self.last_refusal.lock().expect("nothing panics while holding it");
        last_refusal.is_some_and(|at| at.elapsed() < SHEDDING_LASTS)
    }

    pub fn is_avoided(&self) -> bool {
        self.is_avoided.load(Relaxed)
    }

    pub fn set_avoided(&self, is_avoided: bool) {
        self.is_avoided.store(is_avoided, Relaxed);
    }

    pub fn progress(&self) -> Progress {
        Progress {
            sent: self.sent.load(Relaxed),
            replied: self.replied.load(Relaxed),
            overloaded: self.overloaded.load(Relaxed),
            is_awaited: self.awaited.load(Relaxed) > 0,
        }
    }
}

impl Tracked<'_> {
    pub fn note_reply(&mut self) {
        if !self.has_reply {
            self.has_reply = true;
            self.activity.replied.fetch_add(1, Relaxed);
        }
    }
}

impl Drop for Tracked<'_> {
    fn drop(&mut self) {
        self.note_reply();
        self.activity.awaited.fetch_sub(1, Relaxed);
    }
}
