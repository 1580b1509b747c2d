//! Limits what the leaders send to a follower.
//!
//! Everything that a follower subscribes to costs CPU time on both ends, whether or not a client reads it.
//! That cost is limited at two levels:
//!
//! - The [`StreamPolicy`] decides which shards have a stream at all.
//! - Within a stream, the [`Unsubscriber`] drops the slots and items that keep changing and are no longer
//!   read.
//!
//! A subscription needs no message to begin, because every fill implies one. See
//! [`liana_model::subscriptions`].

mod stream_policy;
mod unsubscribe_policy;
mod unsubscriber;

pub(crate) use stream_policy::ActiveShards;
pub use stream_policy::StreamPolicy;
pub use unsubscribe_policy::UnsubscribePolicy;
pub(crate) use unsubscriber::Unsubscriber;
