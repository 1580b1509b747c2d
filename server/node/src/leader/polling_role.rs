//! Decides which of a leader's two [polling](super::polling) threads is the network thread. The other is the standby.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::{Condvar, Mutex};

#[derive(Default)]
pub struct PollingRole {
    state: Mutex<State>,
    released: Condvar,
}

#[derive(Default)]
struct State {
    is_taken: bool,
    /// How many threads wait for the role.
    standbys: usize,
}

/// One thread's hold on the role, which ends when it is released or dropped. Unlike a mutex's guard, it can be released
/// through a shared reference, from a callback deep inside a read.
pub struct Claim {
    role: Arc<PollingRole>,
    is_held: AtomicBool,
}

impl PollingRole {
    /// Waits until the role is free, and takes it.
    pub fn claim(self: &Arc<Self>) -> Claim {
        let mut state = self.state.lock();
        state.standbys += 1;
        self.released.wait_while(&mut state, |state| state.is_taken);
        state.standbys -= 1;
        state.is_taken = true;
        Claim { role: self.clone(), is_held: AtomicBool::new(true) }
    }

    /// Returns whether another thread is waiting to take the role. None is while the other thread finishes a slow
    /// read.
    pub fn has_standby(&self) -> bool {
        self.state.lock().standbys > 0
    }
}

impl Claim {
    pub fn is_held(&self) -> bool {
        self.is_held.load(Relaxed)
    }

    /// Gives up the role. Later calls do nothing, because by then the role may belong to another thread.
    pub fn release(&self) {
        if self.is_held.swap(false, Relaxed) {
            self.role.state.lock().is_taken = false;
            self.role.released.notify_one();
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.release();
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn the_standby_takes_over_and_keeps_the_role_when_the_old_claim_is_dropped() {
        let role = Arc::<PollingRole>::default();
        let first = role.claim();
        assert!(!role.has_standby());
        let second = thread::scope(|scope| {
            let standby = scope.spawn(|| role.claim());
            while !role.has_standby() {
                thread::yield_now();
            }
            first.release();
            standby.join().unwrap()
        });
        assert!(!first.is_held() && second.is_held() && !role.has_standby());
        drop(first);
        assert!(role.state.lock().is_taken);
    }
}
