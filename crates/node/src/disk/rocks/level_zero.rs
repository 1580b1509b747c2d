//! Keeps level 0 of the graph short while misses are being read, by merging its tables with each other.
//!
//! A compaction of level 0 rewrites the whole next level, so it is put off until level 0 is large. But every get checks
//! the Bloom filter of each table there, and every scan reads a block of each. So the newest tables are merged as in
//! size-tiered compaction, which rewrites a byte once or twice and leaves about five tables instead of up to 24. A bulk
//! load that nobody reads is spared those rewrites.

use super::instance::{Instance, name};
use liana_store::disk::Space;

const FEWEST_MERGED: usize = 4;
/// A merge holds up the other upkeep of the store, and this much takes a second or two.
const MOST_MERGED_BYTES: usize = 256 << 20;

impl Instance {
    pub fn merge_newest_tables(&self) {
        // RocksDB lists level 0 from its newest table.
        let mut tables = self.db.live_files().unwrap_or_default();
        tables.retain(|table| table.level == 0 && table.column_family_name == name(Space::Graph));
        let count = count_to_merge(tables.iter().map(|table| table.size));
        if count > 0 {
            liana_table_io::merge_within_level_0(&self.db, tables[..count].iter().map(|table| &*table.name));
        }
    }
}

/// How many of the newest tables to merge. An older table joins unless it is far larger than all those before it.
fn count_to_merge(sizes: impl Iterator<Item = usize>) -> usize {
    let (mut count, mut total) = (0, 0);
    for size in sizes {
        if (count > 0 && size > total + total / 2) || total + size > MOST_MERGED_BYTES {
            break;
        }
        (count, total) = (count + 1, total + size);
    }
    if count >= FEWEST_MERGED { count } else { 0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn merged(mebibytes: &[usize]) -> usize {
        count_to_merge(mebibytes.iter().map(|size| size << 20))
    }

    #[test]
    fn new_tables_are_merged_with_older_ones_of_about_their_total_size() {
        assert_eq!(merged(&[4, 4, 4]), 0);
        assert_eq!(merged(&[4, 4, 40, 100]), 0);
        assert_eq!(merged(&[4, 4, 4, 4, 40]), 4);
        assert_eq!(merged(&[4, 4, 4, 14, 30, 100]), 5);
    }

    #[test]
    fn large_tables_are_left_to_the_ordinary_compaction() {
        assert_eq!(merged(&[100, 100, 100, 100]), 0);
    }
}
