//! Decides when a leader may take a cluster config from a follower.
//!
//! It normally may not, because a follower's key could be stolen. But leaders that lose their disks go back to the
//! config in their cluster files, and refuse the nodes that were added since. If all of them do, only the followers can
//! still tell them the present config. Without it, no new node would learn that its shards are lost, and no recovery
//! could reach one.
//!
//! So a leader listens to followers while both of these hold, neither of which a follower can bring about:
//!
//! - Its own copy of the catalog has been empty, damaged or rolled back ever since the process started.
//! - Too few of the catalog's other voters are intact to restore it.
//!
//! A follower can make use of that state once it has arisen, and every new cluster starts in it. So `liana bootstrap`
//! checks the leaders' epochs. `docs/security.md` lists what remains.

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
