//! `liana follow`: copies PostgreSQL tables into Liana, and then keeps them in step by logical replication.
//!
//! ```text
//!              snapshot of the slot --> copy ------------------+
//!  PostgreSQL                                                  +--> objects and links    Liana
//!              stream of the slot ----> changes --> batches ---+--> checkpoint
//!                      ^                                                |
//!                      +------------- confirmed position ---------------+
//! ```
//!
//! A mapping file has one *rule* for each object type and link type, which says how a table's row becomes an object
//! or a link. The command creates a publication of those tables and a replication slot, copies the snapshot that
//! comes with the slot, and then applies the slot's stream, which begins exactly where the snapshot ends.
//!
//! # Surviving a crash
//!
//! The command keeps no local state. Its *checkpoint* is an object in Liana, and it applies one batch at a time:
//!
//! 1. It collects the changes from the saved position A to some position B, and keeps the last change of each item.
//! 2. It writes the checkpoint "saved up to A, writing up to B", and then confirms A to PostgreSQL.
//! 3. It sends all of the batch's writes at once, and waits until each is acknowledged. Meanwhile it collects the next batch.
//!
//! After a crash, it repeats exactly the batch from A to B. That matters for two reasons:
//!
//! - **No item goes back.** Liana may already hold an item's value as of B. Replaying change by change, or with an
//!   earlier end, would replace that value with an older one for a while.
//! - **No late write overtakes a newer one.** The dead process's writes may still be on their way. The repeated batch
//!   consists of the same commands with the same `ONCE` key, so each takes effect once, before the next batch begins.
//!
//! A key lasts only minutes, and a new copy has other commands. So each write also carries a *fencing token*, which
//! rises with the checkpoint's version, and a shard refuses a write whose token is lower than one that it has seen.
//!
//! Every temporary failure, of either side, is handled as a crash is: the command reconnects and starts from the
//! checkpoint. The checkpoint is written with `IFVERSION`, so a process that another has replaced cannot continue.
//!
//! The stream does not show everything. `continuity` notices a log that has gone back, and `origin` notices the statements
//! that change values or the publication without a message.
//!
//! Those two, `mapping`, `key_type`, `projection`, `changes` and `batch` have no I/O. `source` talks to PostgreSQL and `target` to Liana.
//! `copy`, `replicate` and `compare` join the two sides, and `follow` decides which of them to run.

#![warn(missing_docs)]

mod batch;
mod changes;
mod command;
mod compare;
mod continuity;
mod copy;
mod follow;
mod key_type;
mod lag;
mod left_out;
mod mapping;
mod monitor;
mod origin;
mod projection;
mod replicate;
mod retry;
mod source;
mod status;
mod target;

pub use command::{Args, run};
