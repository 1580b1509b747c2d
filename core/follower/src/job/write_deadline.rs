//! When a write times out. That depends on whether a later command of its connection is waiting for it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use liana_model::Millis;

use crate::timeouts::{WRITE_GRACE, WRITE_TIMEOUT};

/// When the oldest command arrived that waits for a session's writes. The session shares this with those writes.
#[derive(Clone)]
pub(crate) struct WaitingSince(Arc<AtomicU64>);

impl WaitingSince {
    #[inline]
    pub fn set(&self, arrived_at: Option<Millis>) {
        self.0.store(arrived_at.unwrap_or(Millis::MAX), Ordering::Relaxed);
    }
}

impl Default for WaitingSince {
    fn default() -> WaitingSince {
        WaitingSince(Arc::new(AtomicU64::new(Millis::MAX)))
    }
}

#[derive(Default)]
pub(crate) struct WriteDeadline {
    pub arrived_at: Millis,
    pub waiting_since: WaitingSince,
}

impl WriteDeadline {
    /// The write has until then, whatever waits for it.
    pub fn earliest(&self) -> Millis {
        self.arrived_at + WRITE_TIMEOUT
    }

    /// The deadline as things stand. It leaves a waiting command as much time as if that had arrived with the write.
    pub fn current(&self) -> Millis {
        let head_start = self.waiting_since.0.load(Ordering::Relaxed).saturating_sub(self.arrived_at);
        self.earliest() + head_start.min(WRITE_GRACE)
    }
}
