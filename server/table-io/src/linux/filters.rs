//! The boundary with `filters.cc`.
#![allow(unsafe_code)]

use std::sync::Once;

use rocksdb::{Error, Options};

unsafe extern "C" {
    safe fn liana_register_filters();
}

/// Gives the tables above the last level more exact Bloom filters. The options of the tables must have been set already.
pub fn with_exact_upper_filters(mut options: Options) -> Result<Options, Error> {
    static REGISTERED: Once = Once::new();
    REGISTERED.call_once(|| liana_register_filters());
    options.get_options_from_string("block_based_table_factory={filter_policy=LianaFilters}")
}

#[cfg(test)]
mod tests {
    use rocksdb::properties::AGGREGATED_TABLE_PROPERTIES;
    use rocksdb::{BlockBasedOptions, DB};

    use super::*;

    const KEYS: u32 = 20_000;

    fn property(db: &DB, name: &str) -> u32 {
        let all = db.property_value(AGGREGATED_TABLE_PROPERTIES).unwrap().unwrap();
        all.split("; ").find_map(|it| it.strip_prefix(name)?.strip_prefix('=')?.parse().ok()).unwrap()
    }

    #[test]
    fn only_the_last_level_has_ten_bits_for_a_key_and_the_other_options_stay() {
        let (mut options, mut table) = (Options::default(), BlockBasedOptions::default());
        table.set_block_size(256);
        options.set_block_based_table_factory(&table);
        options.create_if_missing(true);
        let folder = tempfile::tempdir().unwrap();
        let db = DB::open(&with_exact_upper_filters(options).unwrap(), folder.path()).unwrap();
        for _ in 0..2 {
            (0..KEYS).for_each(|key| db.put(key.to_be_bytes(), [0; 32]).unwrap());
            db.flush().unwrap();
        }
        assert_eq!(property(&db, "filter block size") * 8 / (2 * KEYS), 24);
        db.compact_range::<&[u8], &[u8]>(None, None);
        assert_eq!(property(&db, "filter block size") * 8 / KEYS, 10);
        assert!(property(&db, "# data blocks") > KEYS / 10);
    }
}
