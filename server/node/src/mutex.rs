//! Locks a mutex without a check for poisoning at every call.

use std::sync::{Mutex, MutexGuard};

/// Locks a mutex. No mutex can be poisoned, because a panic ends the process.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}
