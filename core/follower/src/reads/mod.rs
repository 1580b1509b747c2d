//! Reads that a session could not answer at once. Each passes a [`Gate`], where it waits until the
//! shard's watermark is fresh enough for it, then waits in [`Admission`] if its connection already has its part
//! of the leader, and then goes to [`Misses`] if the cache still lacks it.

mod admission;
mod gate;
mod hedges;
mod large_hits;
mod leader_health;
mod misses;
mod pages;
mod replies;

pub(crate) use admission::Admission;
pub(crate) use gate::Gate;
pub(crate) use large_hits::{LARGE_ANSWER, LargeHits};
pub(crate) use misses::Misses;
pub(crate) use replies::State;
