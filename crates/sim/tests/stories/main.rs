//! Stories on a simulated cluster. Besides what each one asserts, every reply and every replica is held
//! against the true history all along.

mod caches;
mod cast;
mod disks;
mod elections;
mod fallback;
mod holdings;
mod logs;
mod moves;
mod prefetch;
mod regrouping;
mod replay;
mod restarts;
mod shapes;
mod writes;
