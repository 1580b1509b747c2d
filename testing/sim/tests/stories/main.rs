//! Stories on a simulated cluster. Besides what each one asserts, every reply and every replica is held
//! against the true history all along.

mod caches;
mod cast;
mod damage;
mod disks;
mod elections;
mod fallback;
mod hedging;
mod idle;
mod injuries;
mod logs;
mod moves;
mod prefetch;
mod recovery;
mod regrouping;
mod replay;
mod restarts;
mod second_copy;
mod shapes;
mod snapshots;
mod subscriptions;
mod writes;
