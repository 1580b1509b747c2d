//! One member of a Raft group. It knows nothing of the graph.

#![expect(missing_docs, reason = "only the store uses this crate, and many names say all")]

pub mod raft;
pub mod recovery;
pub mod timeouts;
