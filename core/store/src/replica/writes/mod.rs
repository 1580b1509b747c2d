//! The path of a command through a replica, from its proposal to its result.
//!
//! 1. The primary accepts the command, and queues it with the others of this event-loop iteration ([`proposals`]).
//! 2. The next flush puts the queued commands into one log entry ([`propose`]), which Raft replicates.
//! 3. While the entry is replicated and synced, other threads read the rows that it will need ([`prefetch`]).
//! 4. When the entry is committed, every replica applies it ([`apply`]). The replica that proposed it also reports each
//!    command's result, as an [`Event::Decided`](crate::Event::Decided). [`feed_ends`] notes when the feed grew.
//!
//! A command gets at most one result. It is a refusal only if the command can never
//! take effect, so that the sender may safely retry. If the replica cannot know, the result says that the outcome is
//! unknown.

mod apply;
pub(super) mod feed_ends;
pub(super) mod id_pace;
mod prefetch;
pub mod proposals;
mod propose;
