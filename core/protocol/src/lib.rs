//! Liana's two protocols, as conversions between bytes and values. This crate opens no sockets.
//!
//! ```text
//!  application <--- resp ---> follower <--- peer ---> leader <--- peer ---> leader
//! ```
//!
//! - [`resp`] is the Redis protocol, which clients speak to followers. It holds the grammar of every command, and
//!   writes replies straight from cached states. It is on the path of every cache hit, so it avoids copying.
//! - [`peer`] is the binary protocol between nodes: streams, misses, proposals, Raft and gossip. It also holds the
//!   buffers through which the leader's and the follower's logic send, so that neither needs I/O.
//!
//! All input is untrusted. Malformed bytes give an error, and never a panic or an unbounded allocation.

pub mod buffer;
pub mod input_age;
pub mod peer;
pub mod resp;
pub mod send_times;
