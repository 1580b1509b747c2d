//! The boundary with raft-rs. Only [`liana_log`], which is the library's `Storage`, also names that crate.
//!
//! raft-rs is Raft without I/O. Messages and ticks go in, and a [`Ready`] comes out, which lists the entries to save,
//! the messages to send and the committed entries to apply. Liana adds rules that the library has no hook for, such as
//! election timeouts by rank and [recovering voters](crate::recovery::quorum). Those rules need to read, and
//! sometimes to set, the library's internal fields. Every such access is a method of [`RaftNode`], so an upgrade of
//! raft-rs has to be checked against this folder alone.
//!
//! The library's words differ from ours: its *leader* is our primary, and its *follower* is our secondary.
//!
//! - [`node`]: the role, the term, elections, the log's indexes, and `Ready`.
//! - [`progress`]: what a primary knows about each peer's log.
//! - [`messages`]: converts between the library's messages and the ones that nodes send.
//! - [`conf_change`]: describes our membership changes in the library's terms.

mod conf_change;
mod messages;
mod node;
mod progress;

pub use raft::Ready;

pub use self::messages::{MAX_COUNTER, Outbound, SenderState, outbound};
pub use self::node::{MAX_APPENDS_IN_FLIGHT, RaftNode, Role};
pub use self::progress::PeerProgress;
