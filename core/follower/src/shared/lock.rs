//! A big-reader lock for each of several values, whose readers never wait.
//!
//! Each reading thread has its own slot for each value. A slot is a mutex, on its own cache line, that holds
//! an `Arc` of the value. So no two readers write to the same memory.
//!
//! To change a value, its one owner sets a flag and takes the `Arc` out of every slot, which leaves the owner
//! with the only reference. Readers check the flags between batches. They release any value that is wanted,
//! and do without it until it is published again. The owner therefore waits for one batch at most, and for
//! all readers in parallel.
//!
//! An ordinary reader-writer lock would make the readers wait. A reader needs every value, and with sixteen
//! owners some value is nearly always being changed, so the readers would do little else.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use smallvec::SmallVec;

/// An owner spins for about as long as a reader's batch takes, because sleeping and being woken would take
/// longer.
const SPINS: usize = 500;

#[repr(align(64))]
struct Slot<T>(Mutex<Option<Arc<T>>>);

type Guard<'a, T> = MutexGuard<'a, Option<Arc<T>>>;

/// The locks of all values, for all readers.
pub struct BigReaderLocks<T> {
    /// Indexed by value. A flag only tells readers when to release: the mutexes alone make the access
    /// exclusive.
    is_withdrawn: Box<[AtomicBool]>,
    /// Indexed by reader, and then by value.
    slots: Box<[Box<[Slot<T>]>]>,
}

/// The values that one reader holds. A thread must drop this before it withdraws a value, or it would
/// deadlock.
pub struct ReadGuards<'a, T> {
    is_withdrawn: &'a [AtomicBool],
    slots: &'a [Slot<T>],
    guards: SmallVec<[Option<Guard<'a, T>>; 16]>,
}

impl<T> BigReaderLocks<T> {
    /// Every value starts out withdrawn.
    pub fn new(values: usize, readers: usize) -> BigReaderLocks<T> {
        let slots = |_| (0..values).map(|_| Slot(Mutex::new(None))).collect();
        BigReaderLocks {
            is_withdrawn: (0..values).map(|_| AtomicBool::new(true)).collect(),
            slots: (0..readers).map(slots).collect(),
        }
    }

    /// Locks every value that is published. Each thread must use its own `reader` number.
    pub fn read(&self, reader: usize) -> ReadGuards<'_, T> {
        let slots = &self.slots[reader];
        let mut held = ReadGuards {
            is_withdrawn: &self.is_withdrawn,
            slots,
            guards: slots.iter().map(|_| None).collect(),
        };
        held.renew();
        held
    }

    /// Returns once no reader has a reference to the value.
    pub fn withdraw(&self, number: usize) {
        self.is_withdrawn[number].store(true, Ordering::Relaxed);
        for slots in &self.slots {
            *slots[number].lock() = None;
        }
    }

    /// Makes the value available to the readers again.
    pub fn publish(&self, number: usize, value: &Arc<T>) {
        for slots in &self.slots {
            *slots[number].lock() = Some(value.clone());
        }
        self.is_withdrawn[number].store(false, Ordering::Relaxed);
    }
}

impl<T> Slot<T> {
    fn lock(&self) -> Guard<'_, T> {
        for _ in 0..SPINS {
            if let Ok(guard) = self.0.try_lock() {
                return guard;
            }
            std::hint::spin_loop();
        }
        self.0.lock().expect("a panic ends the process")
    }
}

impl<T> ReadGuards<'_, T> {
    /// Releases the values that their owners want, and locks those that have been published again.
    #[inline]
    pub fn renew(&mut self) {
        for ((guard, slot), is_withdrawn) in self.guards.iter_mut().zip(self.slots).zip(self.is_withdrawn) {
            if is_withdrawn.load(Ordering::Relaxed) {
                *guard = None;
            } else if guard.is_none() {
                *guard = slot.0.try_lock().ok().filter(|value| value.is_some());
            }
        }
    }

    /// Returns `None` while the value is withdrawn.
    #[inline]
    pub fn get(&self, number: usize) -> Option<&T> {
        self.guards[number].as_ref()?.as_deref()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_does_without_a_withdrawn_value_and_keeps_the_others() {
        let locks = BigReaderLocks::new(2, 1);
        let values = [Arc::new("first"), Arc::new("second")];
        for (number, value) in values.iter().enumerate() {
            locks.publish(number, value);
        }
        locks.withdraw(0);
        let mut held = locks.read(0);
        assert_eq!((held.get(0), held.get(1)), (None, Some(&"second")));

        locks.publish(0, &values[0]);
        held.renew();
        assert_eq!(held.get(0), Some(&"first"));
    }

    #[test]
    fn an_owner_gets_sole_access_though_its_readers_never_stop() {
        let locks = BigReaderLocks::new(1, 3);
        let is_done = AtomicBool::new(false);
        std::thread::scope(|scope| {
            for reader in 0..3 {
                let mut last = 0;
                let locks = &locks;
                let is_done = &is_done;
                scope.spawn(move || {
                    let mut held = locks.read(reader);
                    while !is_done.load(Ordering::Relaxed) {
                        held.renew();
                        let count = held.get(0).copied().unwrap_or(last);
                        assert!(count >= std::mem::replace(&mut last, count));
                        std::thread::yield_now();
                    }
                });
            }
            let mut value = Arc::new(0);
            let was_alone = (0..200).all(|_| {
                locks.withdraw(0);
                let was_alone = Arc::get_mut(&mut value).map(|count| *count += 1).is_some();
                locks.publish(0, &value);
                std::thread::yield_now();
                was_alone
            });
            is_done.store(true, Ordering::Relaxed);
            assert!(was_alone);
        });
    }
}
