//! Runs the hedging [`Monitor`] over the region's followers, for as long as reads are waiting.

use std::sync::{Arc, Weak};

use tokio::sync::Notify;
use tokio::time::sleep;

use super::Pool;
use super::follower::Follower;
use crate::hedging::{Monitor, TICK};

/// Runs until the pool is dropped. Each read notifies `read_began`, and so does dropping the pool.
pub async fn watch(pool: Weak<Pool>, read_began: Arc<Notify>) {
    let mut watched = Vec::<Arc<Follower>>::new();
    let mut monitor = Monitor::new(0);
    loop {
        if monitor.is_idle() {
            read_began.notified().await;
        } else {
            sleep(TICK).await;
        }
        let Some(region) = pool.upgrade().map(|pool| pool.region()) else { return };
        if !watched.iter().map(Arc::as_ptr).eq(region.followers.iter().map(Arc::as_ptr)) {
            watched = region.followers.clone();
            monitor = Monitor::new(watched.len());
        }
        monitor.tick(|at| watched[at].activity.progress());
        for (at, follower) in watched.iter().enumerate() {
            let advice = monitor.advice(at);
            follower.activity.set_avoided(advice.avoid);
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
