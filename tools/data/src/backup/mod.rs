//! `liana backup`, `liana restore` and `liana undo`.
//!
//! A backup is logical: it holds rows instead of a node's files, so it can be restored into a cluster with any number
//! of shards and regions. It includes every write that was acknowledged before it began. Each shard is copied from its
//! own read view, so the backup is consistent within a shard, but is not one point in time across shards. The views are
//! a consistent cut all the same: the backup has all of each block and each purge, or none of it.
//!
//! | Job | Modules |
//! |---|---|
//! | A full backup | [`create`] opens a [`cut`]. [`copy`] reads it from the [`leaders`], and writes it to a [`folder`], or to the [`archive`] in any [`place`], with notes from which to [`resume`]. [`one_sided`] checks that it lacks no link. |
//! | Saving every change | [`continuous`] runs the [`saver`], which reads the feed's [`tail`], and saves its [`records`] in a chain of [`segment`]s. Beside it run the [`monitor`], the [`schedule`] of full backups, the [`scrub`] and [`retention`]. |
//! | What a place can restore | [`coverage`] says so, from an [`inventory`] of its files. [`verify`] prints it. |
//! | Going back | [`history`] fetches what is needed, and [`moment`] replays it up to a [`boundary`]. [`source`] hands that to [`restore`], and [`undo`] writes it to a live cluster. Both refuse [`guesses`]. |

#![allow(rustdoc::private_intra_doc_links, reason = "the documentation is built with the private items")]

mod ages;
mod archive;
mod boundary;
mod bucket;
mod continuous;
mod copy;
mod coverage;
pub mod create;
pub(crate) mod cut;
mod ends;
mod folder;
mod guesses;
pub(crate) mod histories;
mod history;
mod inventory;
mod late_writes;
mod leaders;
mod leaps;
mod metrics;
mod moment;
mod monitor;
mod one_sided;
mod open_purges;
mod place;
pub(crate) mod purged_links;
mod records;
pub mod restore;
mod resume;
mod retention;
mod saver;
mod schedule;
mod scratch;
mod scrub;
mod segment;
mod source;
mod spill;
pub(crate) mod tail;
mod time;
pub mod undo;
mod unsaved_links;
mod verify;

/// For a job that has no connection to a cluster yet.
fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()
}
