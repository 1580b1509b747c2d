//! Runs the hedging [`Monitor`] over the region's followers, for as long as reads are waiting.

use std::sync::{Arc, Weak};

use tokio::sync::Notify;
use tokio::time::sleep;

use super::Pool;
use super::follower::Follower;
use crate::hedging::{Monitor, TICK};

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
