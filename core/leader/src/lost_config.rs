//! Decides when a leader of a cluster without keys takes a cluster config from a follower.
//!
//! Leaders that lose their disks may go back to the config in their cluster files. If all of them do, only the followers
//! still have the present config. Without it, no recovery could reach the nodes that were added since.
//!
//! With keys, a follower's could be stolen, so an operator must hand that config to a leader. Without keys there is
//! nobody to keep out, and a leader listens to followers while both of these hold:
//!
//! - Its own copy of the catalog has been empty, damaged or rolled back ever since the process started.
//! - Too few of the catalog's other voters are intact to restore it.
//!
//! Every new cluster starts in that state, so `liana bootstrap` checks the leaders' epochs.

use liana_model::Now;
use liana_model::recovery::Loss;
use liana_store::Store;

/// Watches one worker's replica of the catalog. In a worker that has none, it never reports anything.
#[derive(Default)]
pub struct LostConfigDetector {
    /// The catalog has been intact here, or absent, at some time since the start.
    is_ruled_out: bool,
    is_lost: bool,
    /// What the dispatcher was last told.
    reported: bool,
}

impl LostConfigDetector {
    /// Must be called after each flush of the store.
    pub fn update(&mut self, store: &Store, now: Now) {
        fail::fail_point!("lost-config-not-restored", |_| ());
        if self.is_ruled_out {
            return;
        }
        let catalog = store.replica(store.topology().catalog_shard()).filter(|it| it.is_rebuilding());
        self.is_ruled_out = catalog.is_none();
        self.is_lost = catalog.is_some_and(|catalog| catalog.loss(now) == Some(Loss::Majority));
    }

    /// Whether the leaders may have lost the cluster config, if that has changed since the last call.
    pub fn take_change(&mut self) -> Option<bool> {
        (std::mem::replace(&mut self.reported, self.is_lost) != self.is_lost).then_some(self.is_lost)
    }
}
