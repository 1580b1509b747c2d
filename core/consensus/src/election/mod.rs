//! Decides which voter is the primary.
//!
//! The cluster config lists a shard's voters in order of preference, with those in the shard's home region first. A
//! voter's place in that list is its *rank*, and rank 0 is the best.
//!
//! - [`campaign`]: when the primary is gone, the voters campaign one after another, in order of rank.
//! - [`handover`]: a working primary passes its role to a preferred voter, or away from a node that is stopping.
//! - `expected_primary`: meanwhile, commands already go to the successor.
//! - [`quorum_check`]: a primary that cannot hear a majority falls silent, so that it is replaced sooner.
//! - [`slow_disk`]: a primary whose disk hangs passes its role to a voter whose disk works.

pub mod ballots;
pub mod campaign;
pub mod disk_waits;
mod expected_primary;
pub mod handover;
pub mod quorum_check;
pub mod responses;
pub mod slow_disk;
pub mod succession;
