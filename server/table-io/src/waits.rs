//! Tells a thread pool when one of its threads blocks, so that the pool can run another thread meanwhile.

use std::cell::Cell;
use std::sync::Arc;

/// Is notified around each wait of the threads on which it has been [installed](observe_waits).
pub trait WaitObserver {
    /// Called on the thread that is about to block.
    fn begins_waiting(&self);
    /// Called on the same thread when it can run again.
    fn ends_waiting(&self);
}

thread_local! {
    static OBSERVER: Cell<Option<Arc<dyn WaitObserver>>> = const { Cell::new(None) };
}

/// Installs an observer on this thread. From now on, it is notified of each wait for the disk, and of each call of
/// [`waiting`].
pub fn observe_waits(observer: Arc<dyn WaitObserver>) {
    OBSERVER.set(Some(observer));
}

/// Runs something that may block, and notifies this thread's observer before and after.
pub fn waiting<T>(wait: impl FnOnce() -> T) -> T {
    // The observer is removed meanwhile, so that nested waits count as one.
    let Some(observer) = OBSERVER.take() else { return wait() };
    observer.begins_waiting();
    let result = wait();
    observer.ends_waiting();
    OBSERVER.set(Some(observer));
    result
}
