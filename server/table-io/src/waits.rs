//! Tells a pool when one of its threads waits, so that the pool can run another meanwhile.

use std::cell::Cell;
use std::sync::Arc;

pub trait WaitObserver {
    fn begins_waiting(&self);
    fn ends_waiting(&self);
}

thread_local! {
    static OBSERVER: Cell<Option<Arc<dyn WaitObserver>>> = const { Cell::new(None) };
}

/// From now on, the observer hears of each of this thread's waits for the disk, and of each call of [`waiting`].
pub fn observe_waits(observer: Arc<dyn WaitObserver>) {
    OBSERVER.set(Some(observer));
}

/// The same as [`observe_waits`], but only during `work`.
pub fn observing_waits<T>(observer: Arc<dyn WaitObserver>, work: impl FnOnce() -> T) -> T {
    let outer = OBSERVER.replace(Some(observer));
    let result = work();
    OBSERVER.set(outer);
    result
}

/// Runs something that may block.
pub fn waiting<T>(wait: impl FnOnce() -> T) -> T {
    // The observer is taken out meanwhile, so that a wait within a wait counts once.
    let Some(observer) = OBSERVER.take() else { return wait() };
    observer.begins_waiting();
    let result = wait();
    observer.ends_waiting();
    OBSERVER.set(Some(observer));
    result
}
