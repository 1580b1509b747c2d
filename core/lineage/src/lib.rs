//! The record of a shard's history, and the evidence that a part of it has been lost.

#![expect(missing_docs, reason = "only the store uses this crate, and many names say all")]

mod evidence;

pub use self::evidence::{CursorAhead, LossEvidence};
