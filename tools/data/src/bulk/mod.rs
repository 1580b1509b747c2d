//! Bulk loads, for `liana import --bulk` and `liana restore`. [`liana_model::load`] has the protocol.
//!
//! 1. A [`Sorter`] takes all the rows, adds each link's inverse, and writes sorted [`runs`] to temporary files. The cluster is
//!    not touched before it has seen the whole input.
//! 2. [`staging`] merges the runs shard by shard, and sends the chunks.
//! 3. [`coordinator`] has the shards check and ingest those, or abandon them. It goes on only if all nodes [`confirm`] the close.

mod confirm;
mod coordinator;
mod keys;
mod lists;
mod presence;
mod room;
mod runs;
mod sorter;
mod staging;
mod status;

use std::path::PathBuf;

pub use self::confirm::ConfirmArgs;
pub use self::coordinator::{
    HANDLES_SIGNALS, check_cluster, check_link_types, end_interrupted, finish_interrupted, load,
};
pub use self::keys::KeySorter;
pub use self::lists::replace_lists;
pub use self::sorter::{Sorted, Sorter};
pub use self::status::Statuses;

/// The flags of a bulk load.
#[derive(Clone, clap::Args)]
pub struct BulkArgs {
    /// Where a bulk load sorts its rows. It needs up to twice their size. [default: $TMPDIR, or /tmp]
    #[arg(long, value_name = "DIR")]
    pub(crate) sort_dir: Option<PathBuf>,
    /// The memory in which a bulk load sorts its rows, in MiB
    #[arg(long, value_name = "MIB", default_value_t = 512, value_parser = clap::value_parser!(u32).range(1..=8192))]
    pub(crate) sort_memory: u32,
}
