//! Every kind of read of a store whose blocks come from the disk, against the engine that the simulator uses.

use liana_model::mix64;
use liana_store::engine::MemoryEngine;

use super::*;

/// Deletes a row, or gives it a value that does not compress. A few values are too large for a batch of reads.
fn edit(row: u32, round: u64) -> ((Space, RawKey), Option<Bytes>) {
    let random = mix64(round << 32 | u64::from(row));
    let words = if random.is_multiple_of(97) { 12_000 } else { [0, 2, 50, 1000, 1000][random as usize % 5] };
    let value = (0..words).flat_map(|word| mix64(random ^ word).to_le_bytes()).collect();
    ((Space::Graph, key(0, row)), (!random.is_multiple_of(7)).then_some(value))
}

/// Leaves rows in three tables and in the memtable, so that a batch of gets finds some at once and defers others.
fn fill(rocks: &RocksEngine) -> MemoryEngine {
    let model = MemoryEngine::default();
    for round in 1..=4 {
        let rows = (0..ROWS).filter(|&row| mix64(u64::from(row) + 1000 * round).is_multiple_of(round));
        let values = rows.map(|row| edit(row, round)).collect();
        let cleared = Vec::from_iter((round == 3).then(|| (Space::Graph, key(0, 100)..key(0, 150))));
        let batch = Arc::new(Batch { values, cleared });
        model.write(batch.clone()).unwrap();
        rocks.write(batch).unwrap();
        if round < 4 {
            rocks.flush();
        }
    }
    model
}

/// The first rows of a range, from either end.
fn rows_of(view: &dyn Read, range: Range<u32>, limit: usize, is_reversed: bool) -> Vec<(RawKey, Vec<u8>)> {
    let (start, end, mut rows) = (key(0, range.start), key(0, range.end), Vec::new());
    let mut visit = |key: &[u8], value: &[u8]| {
        rows.push((key.into(), value.to_vec()));
        rows.len() < limit
    };
    match is_reversed {
        true => view.scan_back(Space::Graph, &start[..]..&end[..], &mut visit).unwrap(),
        false => view.scan(Space::Graph, &start[..]..&end[..], &mut visit).unwrap(),
    }
    rows
}

#[test]
fn a_cold_store_answers_every_kind_of_read_as_the_engine_in_memory_does() {
    let disk = TestDisk::new();
    let rocks = disk.open();
    let model = fill(&rocks);
    let mut draws = (0..).map(mix64);
    let mut below = |limit: u32| (draws.next().unwrap() % u64::from(limit)) as u32;
    for trial in 0..400 {
        liana_table_io::bypass_page_cache(trial % 4 > 0);
        rocks.view().instance.getter.set_enabled(trial % 3 > 0);
        let (view, space) = (rocks.snapshot(), Space::Graph);
        let count = [1, 2, 7, 40, 300][below(5) as usize];
        let keys = Vec::from_iter((0..count).map(|_| key(0, below(ROWS + 20))));
        let all = model.get_many(space, &keys).unwrap();
        assert!(view.get(space, &keys[0]).unwrap() == all[0], "trial {trial}");
        assert!(view.get_many(space, &keys).unwrap() == all, "trial {trial}");

        let max_bytes = [0, 500, 20_000, 256 << 10][below(4) as usize];
        let [found, expected] =
            [&*view, &model].map(|it| it.get_many_within(space, &keys, max_bytes).unwrap());
        assert_eq!(found.len(), expected.len(), "trial {trial}, within {max_bytes} bytes");
        assert!(found == expected, "trial {trial}");

        rocks.get_from_memory(&keys, &mut |at, value| {
            assert!(value == all[at].as_deref(), "trial {trial}");
            true
        });

        let (start, limit) = (below(ROWS), 1 + below(60) as usize);
        let range = start..start + 1 + below(100);
        for is_reversed in [false, true] {
            let [found, expected] = [&*view, &model].map(|it| rows_of(it, range.clone(), limit, is_reversed));
            assert!(found == expected, "trial {trial}");
        }
    }
}
