//! Runs the hedging [`Monitor`] over the region's followers, for as long as reads are waiting.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Weak};

use tokio::sync::Notify;
use tokio::time::sleep;

use super::Pool;
use super::follower::Follower;
use crate::hedging::{Monitor, Progress, TICK};

/// What a follower's reads tell the monitor, and what it tells them.
#[derive(Default)]
pub struct Activity {
    sent: AtomicU64,
    replied: AtomicU64,
    overloaded: AtomicU64,
    awaited: AtomicUsize,
    is_avoided: AtomicBool,
    pub hedge_due: Notify,
}

/// One command, from before it is sent until its caller has the answer or has given up.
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
    }

    pub fn is_avoided(&self) -> bool {
        self.is_avoided.load(Relaxed)
    }

    fn progress(&self) -> Progress {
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
        if !std::mem::replace(&mut self.has_reply, true) {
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

/// Ends once the pool is dropped. `read_began` is notified by each read, and by that drop.
pub async fn watch(pool: Weak<Pool>, read_began: Arc<Notify>) {
    let (mut watched, mut monitor) = (Vec::<Arc<Follower>>::new(), Monitor::new(0));
    loop {
        if monitor.is_idle() {
            read_began.notified().await;
        } else {
            sleep(TICK).await;
        }
        let Some(region) = pool.upgrade().map(|pool| pool.region()) else { return };
        if !watched.iter().map(Arc::as_ptr).eq(region.followers.iter().map(Arc::as_ptr)) {
            (watched, monitor) = (region.followers.clone(), Monitor::new(region.followers.len()));
        }
        monitor.tick(|at| watched[at].activity.progress());
        for (at, follower) in watched.iter().enumerate() {
            let advice = monitor.advice(at);
            follower.activity.is_avoided.store(advice.avoid, Relaxed);
            if advice.hedge {
                follower.activity.hedge_due.notify_waiters();
            }
            if advice.ping {
                let follower = follower.clone();
                tokio::spawn(async move { follower.probe().await });
            }
        }
    }
}
