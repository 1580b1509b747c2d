//! Keeps gaps between a level's tables, where ingested tables are about to arrive.
//!
//! RocksDB puts an ingested table into the last level only if it fits between the tables there. A table that a compaction
//! has written usually spans several shards, so the new one would go to level 0 and be rewritten at every level below.
//! Tables are ingested in the order of their keys. So for a while after an ingestion, compactions end a table after the keys
//! that share the ingested one's first four bytes. `gaps.cc` asks for those places.
#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, Once};
use std::time::{Duration, Instant};

use rocksdb::{Error, Options};

/// Gaps make small tables, which later compactions join again.
const GAP_LIFETIME: Duration = Duration::from_secs(60);

unsafe extern "C" {
    safe fn liana_register_gaps();
}

/// When each gap was last asked for, by its store and the prefix that it follows.
fn gaps() -> MutexGuard<'static, BTreeMap<(u64, u32), Instant>> {
    static GAPS: Mutex<BTreeMap<(u64, u32), Instant>> = Mutex::new(BTreeMap::new());
    GAPS.lock().expect("a panic ends the process")
}

/// The gaps of one store. They do not affect other stores in the process.
pub struct Gaps {
    store: u64,
}

impl Default for Gaps {
    fn default() -> Gaps {
        static STORES: AtomicU64 = AtomicU64::new(0);
        Gaps { store: STORES.fetch_add(1, Relaxed) }
    }
}

impl Gaps {
    /// Returns the options of a column family, changed so that its compactions leave these gaps.
    pub fn add_to(&self, mut options: Options) -> Result<Options, Error> {
        static REGISTERED: Once = Once::new();
        REGISTERED.call_once(|| liana_register_gaps());
        options.get_options_from_string(format!("sst_partitioner_factory=LianaGaps.{}", self.store))
    }

    /// Says that a table which ends with this key is being ingested, and that more may follow it.
    pub fn keep_after(&self, key: &[u8]) {
        if let Some(prefix) = key.first_chunk() {
            gaps().insert((self.store, u32::from_be_bytes(*prefix)), Instant::now());
        }
    }
}

#[unsafe(no_mangle)]
extern "C" fn liana_has_gaps(store: u64) -> bool {
    let mut gaps = gaps();
    gaps.retain(|_, since| since.elapsed() < GAP_LIFETIME);
    gaps.range((store, 0)..(store + 1, 0)).next().is_some()
}

#[unsafe(no_mangle)]
extern "C" fn liana_has_gap_between(store: u64, prefix: u32, later_prefix: u32) -> bool {
    gaps().range((store, prefix)..(store, later_prefix)).next().is_some()
}

#[cfg(test)]
mod tests {
    use rocksdb::{DB, SstFileWriter};

    use super::*;

    #[test]
    fn a_table_that_continues_another_goes_to_the_last_level_after_a_compaction() {
        let folder = tempfile::tempdir().unwrap();
        let gaps = Gaps::default();
        let mut options = gaps.add_to(Options::default()).unwrap();
        options.create_if_missing(true);
        let db = DB::open(&options, folder.path().join("db")).unwrap();
        let ingest = |key: &str| {
            let (mut writer, path) = (SstFileWriter::create(&options), folder.path().join(key));
            writer.open(&path).unwrap();
            writer.put(key, "").unwrap();
            writer.finish().unwrap();
            gaps.keep_after(key.as_bytes());
            db.ingest_external_file(vec![path]).unwrap();
        };
        ["aaaa1", "cccc1", "dddd1"].into_iter().try_for_each(|key| db.put(key, "")).unwrap();
        db.flush().unwrap();
        ingest("bbbb1");
        // Another store's gap must not split the last table.
        Gaps::default().keep_after(b"cccc1");
        db.compact_range::<&str, &str>(None, None);
        ingest("bbbb2");

        let levels: Vec<_> = db.live_files().unwrap().iter().map(|table| table.level).collect();
        assert_eq!(levels, [6, 6, 6]);
    }
}
