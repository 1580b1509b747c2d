//! Reads that a session could not answer at once. Each passes a [`Gate`], where it waits until the
//! shard's watermark is fresh enough for it, and then goes to [`Misses`] if the cache still lacks it.

mod gate;
mod hedges;
mod leader_health;
mod misses;
mod replies;

pub(crate) use gate::Gate;
pub(crate) use misses::Misses;
pub(crate) use replies::State;
