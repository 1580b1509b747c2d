//! Keeps gaps between a level's tables, where ingested tables are about to arrive.
//!
//! RocksDB puts an ingested table into the last level only if it fits between the tables there. A table that a compaction
//! has written usually spans several shards, so the new one would go to level 0 and be rewritten at every level below.
//! Tables are ingested in the order of their keys. So for a while after an ingestion, compactions end a table after the keys
//! that share the ingested one's first four bytes. `gaps.cc` asks for those places.
#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, Once};
use std::time::{Duration, Instant};

use rocksdb::{Error, Options};

/// Gaps make small tables, which later compactions join again.
const GAP_LIFETIME: Duration = Duration::from_secs(60);

unsafe extern "C" {
    safe fn liana_register_gaps();
}

/// When each gap was last asked for, by the prefix that it follows.
fn gaps() -> MutexGuard<'static, BTreeMap<u32, Instant>> {
    static GAPS: Mutex<BTreeMap<u32, Instant>> = Mutex::new(BTreeMap::new());
    GAPS.lock().expect("a panic ends the process")
}

/// Returns the options of a column family, changed so that its compactions heed [`keep_gap_after`].
pub fn options_with_gaps(mut options: Options) -> Result<Options, Error> {
    static REGISTERED: Once = Once::new();
    REGISTERED.call_once(|| liana_register_gaps());
    options.get_options_from_string("sst_partitioner_factory=LianaGaps")
}

/// Says that a table which ends with this key is being ingested, and that more may follow it.
pub fn keep_gap_after(key: &[u8]) {
    if let Some(prefix) = key.first_chunk() {
        gaps().insert(u32::from_be_bytes(*prefix), Instant::now());
    }
}

#[unsafe(no_mangle)]
extern "C" fn liana_has_gaps() -> bool {
    let mut gaps = gaps();
    gaps.retain(|_, since| since.elapsed() < GAP_LIFETIME);
    !gaps.is_empty()
}

#[unsafe(no_mangle)]
extern "C" fn liana_has_gap_between(prefix: u32, later_prefix: u32) -> bool {
    gaps().range(prefix..later_prefix).next().is_some()
}

#[cfg(test)]
mod tests {
    use rocksdb::{DB, SstFileWriter};

    use super::*;

    #[test]
    fn a_table_that_continues_another_goes_to_the_last_level_after_a_compaction() {
        let folder = tempfile::tempdir().unwrap();
        let mut options = options_with_gaps(Options::default()).unwrap();
        options.create_if_missing(true);
        let db = DB::open(&options, folder.path().join("db")).unwrap();
        let ingest = |key: &str| {
            let (mut writer, path) = (SstFileWriter::create(&options), folder.path().join(key));
            writer.open(&path).unwrap();
            writer.put(key, "").unwrap();
            writer.finish().unwrap();
            keep_gap_after(key.as_bytes());
            db.ingest_external_file(vec![path]).unwrap();
        };
        ["aaaa1", "cccc1", "dddd1"].into_iter().try_for_each(|key| db.put(key, "")).unwrap();
        db.flush().unwrap();
        ingest("bbbb1");
        db.compact_range::<&str, &str>(None, None);
        ingest("bbbb2");

        let levels: Vec<_> = db.live_files().unwrap().iter().map(|table| table.level).collect();
        assert_eq!(levels, [6, 6, 6]);
    }
}
