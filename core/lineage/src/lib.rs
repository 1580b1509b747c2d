//! The record of a shard's history, and the evidence that a part of it has been lost.
//!
//! A [`TermTable`] tells whether the history passes through a position that someone has seen. [`LossEvidence`] keeps the
//! positions that cannot be judged yet, until they are reached or prove a loss.

#![expect(missing_docs, reason = "only the store uses this crate, and many names say all")]

mod evidence;
mod superseded;
mod terms;

pub use self::evidence::{CursorAhead, LossEvidence};
pub use self::superseded::{read_superseded, save_superseded};
pub use self::terms::{EndedTerm, ProposedEntry, TermTable, ended_nonce_at};
