//! Random writes and random damage to random files, checked against an in-memory model.
//!
//! `LIANA_DAMAGE_SEEDS=0..5000` runs more seeds than the default.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;
use crate::disk::synced_position::FILES;

const ROUNDS: usize = 3;

/// One seed's run: rounds of random writes, each followed by random damage and a restart.
struct Trial {
    disk: TestDisk,
    random: StdRng,
    ingests: bool,
    /// What the store held after each batch since the start of the round.
    history: Vec<Rows>,
}

impl Trial {
    fn random_batch(&mut self) -> Batch {
        let random = &mut self.random;
        let mut batch = Batch::default();
        let version = random.random();
        for space in Space::ALL {
            let shard = random.random_range(0..SHARDS);
            let first = random.random_range(0..ROWS);
            if random.random_ratio(1, 5) {
                batch.cleared.push((space, key(shard, first / 2)..key(shard, first)));
            }
            for key in (first..ROWS).step_by(random.random_range(1..4)).map(|row| key(shard, row)) {
                let value = random.random_ratio(9, 10).then(|| value(space, &key, version));
                batch.values.insert((space, key), value);
            }
        }
        batch
    }

    fn ingest(&mut self, rocks: &RocksEngine) {
        let shard = self.random.random_range(0..SHARDS);
        let first = self.random.random_range(0..ROWS);
        self.disk.ingest(rocks, shard, first..ROWS, self.random.random());
    }

    fn write_and_sync(&mut self, rocks: &RocksEngine) {
        self.history = vec![self.disk.expected.clone()];
        for _ in 0..self.random.random_range(1..30) {
            if self.ingests && self.random.random_ratio(1, 3) {
                self.ingest(rocks);
            } else {
                let batch = self.random_batch();
                self.disk.write(rocks, batch);
            }
            self.history.push(self.disk.expected.clone());
            let instance = &rocks.view().instance;
            match self.random.random_range(0..30) {
                0 => compact(rocks),
                1 => keep_indexes_whole(rocks),
                chance @ 2..8 => _ = instance.db.flush_cf(instance.family(Space::ALL[chance % 3])),
                _ => {}
            }
        }
        rocks.sync().unwrap();
    }

    fn damage_a_file(&mut self, files: &[PathBuf]) {
        // A compaction may delete a table at any moment, so the file is opened only once.
        let Some(path) = files.choose(&mut self.random) else { return };
        let Ok(file) = File::options().read(true).write(true).open(path) else { return };
        let size = file.metadata().unwrap().len();
        let how = self.random.random_range(0..8);
        // The end of a file is where its metadata and its last records are.
        let window = if self.random.random() { size } else { size.min(2000) };
        let offset = size - self.random.random_range(window.min(1)..=window);
        println!("damage of kind {how} to {} at {offset} of {size}", path.display());
        match how {
            0 => _ = fs::remove_file(path),
            1 => file.set_len(offset).unwrap(),
            2 => file.write_all_at(&[0; 4096], offset).unwrap(),
            _ if size > 0 => flip_bit_in(&file, offset, self.random.random_range(0..8)),
            _ => {}
        }
    }

    /// Checks that the store has the right rows, or has reported in what way it does not.
    fn check_after_start(&mut self, rocks: &RocksEngine) {
        scrub(rocks);
        match reported_damage(rocks) {
            None => {}
            Some(StoreDamage::RolledBack) => {
                let earlier = self.history.iter().rfind(|rows| has_rows(rocks, rows));
                self.disk.expected =
                    earlier.expect("a rollback must end at the state after some batch").clone();
            }
            Some(StoreDamage::Salvaged) => {
                let cleared = Space::ALL.map(|space| (space, all_store_keys()));
                self.disk.write(rocks, Batch { cleared: cleared.into(), ..Batch::default() });
            }
        }
        self.disk.assert_right_or_refused(rocks);
        let rows = [StoreDamage::RolledBack, StoreDamage::Salvaged].map(|damage| (damage.row(), None));
        let cleared = if self.random.random() { rocks.unreadable() } else { Vec::new() };
        self.disk.write(rocks, Batch { cleared, values: rows.into_iter().collect() });
        rocks.flush();
    }

    fn run(&mut self) {
        let mut rocks = self.disk.open();
        for _ in 0..ROUNDS {
            self.write_and_sync(&rocks);
            if self.random.random_ratio(1, 3) {
                self.damage_a_file(&self.disk.files(".sst"));
                self.disk.assert_right_or_refused(&rocks);
            }
            drop(rocks);
            let mut files = self.disk.files("");
            files.extend(FILES.map(|name| self.disk.path(name)));
            for _ in 0..self.random.random_range(0..4) {
                self.damage_a_file(&files);
            }
            rocks = self.disk.open();
            self.check_after_start(&rocks);
        }
    }
}

/// Returns whether every readable row is as it is in `rows`.
fn has_rows(rocks: &RocksEngine, rows: &Rows) -> bool {
    let keys = (0..SHARDS).flat_map(|shard| (0..ROWS).map(move |row| key(shard, row)));
    keys.flat_map(|key| Space::ALL.map(|space| (space, key.clone())))
        .all(|row| rocks.get(row.0, &row.1).map_or(true, |found| found.as_ref() == rows.get(&row)))
}

#[test]
fn whatever_is_damaged_every_row_is_right_or_refused_or_the_loss_is_reported() {
    run_trials(false);
}

#[test]
fn whatever_is_damaged_after_ingestions_every_row_is_right_or_refused_or_the_loss_is_reported() {
    run_trials(true);
}

fn run_trials(ingests: bool) {
    let seeds = std::env::var("LIANA_DAMAGE_SEEDS").unwrap_or("0..40".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        Trial { disk: TestDisk::new(), random: StdRng::seed_from_u64(seed), ingests, history: Vec::new() }
            .run();
    }
}
