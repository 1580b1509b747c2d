//! Stories on a simulated cluster. Besides what each one asserts, every reply and every replica is held
//! against the true history all along.

mod caches;
mod cast;
mod detours;
mod disks;
mod elections;
mod holdings;
mod logs;
mod moves;
mod regrouping;
mod replay;
mod shapes;
mod suspense;
mod writes;
