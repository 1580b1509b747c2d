//! Everything that a node keeps on disk, and the queues through which a leader reaches it.
//!
//! ```text
//! DATA/
//!   identity.toml, identity-copy.toml   the folder's node, cluster and format           identity
//!   shape.toml                          the newest cluster config that the node knows   data_folder
//!   synced-1, synced-2                  how far the store has been synced               synced_position
//!   token-keys-1, token-keys-2          the secret keys that sign session tokens        token_keys
//!   reserve                             empty space, given up when the disk is full     space
//!   compacted                           when the last full compaction began             erased_through
//!   feed-allowances                     the room that other leaders have for feeds      allowance_file
//!   evidence                            a read-only leader's evidence of a loss         evidence_file
//!   store/                              RocksDB, with all of a leader's replicas        rocks
//!   store.next/                         a repaired store, just before it is swapped in  rocks::recovery
//!   damaged-TIME/                       the originals of damaged files, for an operator rocks::recovery
//!   scratch-RANDOM/                     work in progress, deleted at the next start     scratch
//! DATA.member                           a former standalone server needs --cluster      member_mark
//! ```
//!
//! A follower has only the identity and the cluster config, and leaves its [`CacheFiles`] elsewhere. A leader's workers must not wait for the disk:
//! they write through a [`WriteQueue`], and their reads run in the [`ReaderPool`].

mod allowance_file;
mod bad_sectors;
mod cache_files;
mod config_record;
mod data_folder;
mod erased_through;
mod evidence_file;
mod identity;
mod log_tail;
mod member_mark;
mod private_folder;
mod proof_file;
mod reader_count;
mod reader_pool;
mod rocks;
mod scratch;
mod space;
pub mod spare_copies;
mod spill_file;
mod synced_position;
mod token_keys;
mod write_queue;

pub use allowance_file::AllowanceFile;
pub use cache_files::CacheFiles;
pub use config_record::{ConfigRecord, read_cluster_file};
pub use data_folder::DataFolder;
pub use evidence_file::EvidenceFile;
pub use member_mark::MemberMark;
pub use proof_file::ProofFile;
pub use reader_count::reader_count;
pub use reader_pool::ReaderPool;
pub use rocks::{FullCompaction, RocksEngine, Scrub};
pub use space::{DiskUsage, SpaceMonitor};
pub use token_keys::TokenKeyFiles;
pub use write_queue::WriteQueue;
