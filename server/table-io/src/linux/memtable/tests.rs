//! Compares the B-trees with RocksDB's own skip list.

use rand::prelude::*;
use rocksdb::{DB, Direction, IteratorMode, Options, Snapshot};
use tempfile::TempDir;

use super::options_for_memtables;

fn open(mut options: Options) -> (DB, TempDir) {
    let folder = TempDir::new().unwrap();
    options.create_if_missing(true);
    (DB::open(&options, folder.path()).unwrap(), folder)
}

/// The keys differ little, and their lengths lie around every limit of the encoding.
fn random_key(random: &mut StdRng) -> Vec<u8> {
    let mut key = vec![0; *[0, 1, 2, 3, 24, 25, 26, 27, 30, 119, 120, 300].choose(random).unwrap()];
    for at in [0, 1, 24, key.len().saturating_sub(1)] {
        if let Some(byte) = key.get_mut(at) {
            *byte = *[0, 1, 255].choose(random).unwrap();
        }
    }
    key
}

#[test]
fn gets_scans_and_flushes_agree_with_a_skip_list_in_every_snapshot() {
    let random = &mut StdRng::seed_from_u64(1);
    let stores = [open(options_for_memtables().unwrap()), open(Options::default())];
    let stores = stores.each_ref().map(|(db, _)| db);
    let mut snapshots = Vec::new();
    for step in 0..4000u32 {
        if step == 0 || step.is_power_of_two() {
            snapshots.push(stores.map(DB::snapshot));
        }
        let (key, other, kind) = (random_key(random), random_key(random), random.random_range(0..200));
        for db in stores {
            let mut batch = rocksdb::WriteBatch::default();
            match kind {
                0 if key < other => batch.delete_range(&key, &other),
                ..40 => batch.delete(&key),
                _ => batch.put(&key, step.to_le_bytes()),
            }
            db.write(batch).unwrap();
        }
    }
    snapshots.push(stores.map(DB::snapshot));
    let scan = |view: &Snapshot, mode: IteratorMode| Vec::from_iter(view.iterator(mode).map(Result::unwrap));
    for _ in 0..2 {
        for [ours, theirs] in &snapshots {
            for mode in [IteratorMode::Start, IteratorMode::End] {
                assert_eq!(scan(ours, mode), scan(theirs, mode));
            }
            for _ in 0..30 {
                let key = random_key(random);
                assert_eq!(ours.get(&key), theirs.get(&key));
                for mode in [Direction::Forward, Direction::Reverse].map(|way| IteratorMode::From(&key, way))
                {
                    assert_eq!(scan(ours, mode), scan(theirs, mode));
                }
            }
        }
        stores[0].flush().unwrap();
    }
}

#[test]
fn threads_that_write_and_scan_together_each_see_their_own_rows_at_once() {
    let (db, _folder) = &open(options_for_memtables().unwrap());
    std::thread::scope(|scope| {
        for thread in 0..4 {
            scope.spawn(move || {
                for [low, high] in (0..3000u16).map(u16::to_le_bytes) {
                    let key = [low, high, thread];
                    db.put(key, key).unwrap();
                    let mut rows = db.iterator(IteratorMode::From(&[low], Direction::Forward));
                    assert!(rows.any(|row| *row.unwrap().1 == key));
                }
            });
        }
    });
    assert_eq!(db.iterator(IteratorMode::Start).count(), 12_000);
}
