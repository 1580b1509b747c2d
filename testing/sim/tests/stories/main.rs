//! Stories on a simulated cluster. Besides what each one asserts, every reply and every replica is held
//! against the true history all along.

mod caches;
mod damage;
mod damage_fixtures;
mod disks;
mod elections;
mod fallback;
mod fixtures;
mod hedging;
mod idle;
mod logs;
mod membership_changes;
mod moves;
mod prefetch;
mod reconfiguration;
mod recovery;
mod replay;
mod restarts;
mod second_copy;
mod snapshots;
mod subscriptions;
mod writes;
