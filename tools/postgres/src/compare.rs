//! Compares PostgreSQL with Liana, while both may be changing.
//!
//! One pass reads every row and looks it up in Liana. A second pass scans Liana and looks each item up in PostgreSQL.
//! A mismatch is only a *suspect*, since the row may have changed a moment ago. Each suspect is examined again: read the
//! row, wait until Liana has caught up, read the item, and read the row once more. The item is wrong if it matches
//! neither reading of a row that did not change.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};

use anyhow::{Result, ensure};
use indicatif::HumanCount;

use crate::follow::Migration;
use crate::projection::{Key, KnownKeys, Projection, Value};
use crate::source::Postgres;
use crate::target::{Freshness, Target};

/// Suspects are examined whenever there are this many, which bounds the memory. Each examination waits out the lag
/// once, so they should be rare.
const MAX_SUSPECTS: usize = 100_000;
/// How many suspects have their values in memory at once.
const SUSPECTS_PER_READ: usize = 1000;
/// A row may change and change back between two readings, so a suspect must fail this many examinations, with the
/// same item in each. An item that changes meanwhile is following its row.
const EXAMINATIONS: usize = 3;
const MAX_PRINTED: u64 = 100;
const MAX_PRINTED_CHARACTERS: usize = 200;

struct Comparison<'c> {
    migration: &'c Migration,
    target: &'c Target<'c>,
    /// A connection outside the snapshot, which sees the rows as they are now.
    postgres: Postgres,
    suspects: HashSet<Key>,
    /// What the suspects' hashed ids stand for.
    known: KnownKeys,
    /// All examinations share it, so that their hashes can be compared.
    hasher: RandomState,
    /// Becomes false once a wait has shown that nothing applies the stream.
    is_following: bool,
    differences: u64,
    /// The suspects whose rows changed during an examination, and whose items had a value in between.
    undecided: u64,
}

/// A suspect that failed an examination.
struct Mismatch {
    key: Key,
    item_hash: u64,
    description: String,
}

impl Migration {
    /// Prints the differences, and fails if there are any.
    pub async fn compare(&self) -> Result<()> {
        let mut snapshot = Postgres::connect(&self.server)?;
        let schema = snapshot.read_schema(&self.mapping)?;
        let target = &Target::new(&self.client, &schema, self.max_in_flight).await?;
        let mut comparison = Comparison {
            migration: self,
            target,
            postgres: Postgres::connect(&self.server)?,
            suspects: HashSet::new(),
            known: KnownKeys::new(),
            hasher: RandomState::new(),
            is_following: true,
            differences: 0,
            undecided: 0,
        };
        let mut rows = 0;
        snapshot.begin_snapshot()?;
        snapshot.lock_tables(&schema)?;
        for projection in &schema.projections {
            let mut scan = snapshot.scan(projection)?;
            let mut hashed = Vec::new();
            while let Some(items) = scan.next_page(&mut hashed)? {
                rows += items.len() as u64;
                comparison.check_rows(items, &hashed.drain(..).map(|key| (key.id, key)).collect()).await?;
            }
        }
        snapshot.end_snapshot()?;
        target
            .scan_keys(async |projection, keys, known| comparison.check_items(projection, keys, known).await)
            .await?;
        comparison.examine_suspects().await?;

        println!(
            "Compared {} objects and links: {} differ",
            HumanCount(rows),
            HumanCount(comparison.differences)
        );
        if comparison.undecided > 0 {
            println!("{} changed too often to be compared", HumanCount(comparison.undecided));
        }
        ensure!(comparison.differences == 0, "Liana differs from PostgreSQL; `--copy-again` repairs that");
        Ok(())
    }
}

impl Comparison<'_> {
    async fn check_rows(&mut self, rows: Vec<(Key, Value)>, known: &KnownKeys) -> Result<()> {
        let keys: Vec<Key> = rows.iter().map(|row| row.0).collect();
        for ((key, expected), found) in
            rows.into_iter().zip(self.target.read(&keys, Freshness::Recent).await?)
        {
            if found != Some(expected) {
                self.add_suspect(key, known).await?;
            }
        }
        Ok(())
    }

    async fn check_items(
        &mut self,
        projection: &Projection,
        keys: Vec<Key>,
        known: Option<KnownKeys>,
    ) -> Result<()> {
        let known = match known {
            Some(known) => known,
            None => {
                self.postgres.begin_snapshot()?;
                let known = self.postgres.find_keys(projection, &keys)?;
                self.postgres.end_snapshot()?;
                known
            }
        };
        let rows = self.postgres.look_up(projection, &keys, &known)?;
        for key in keys.into_iter().filter(|key| !rows.contains_key(key)) {
            self.add_suspect(key, &known).await?;
        }
        Ok(())
    }

    async fn add_suspect(&mut self, key: Key, known: &KnownKeys) -> Result<()> {
        let ids = [key.id1].into_iter().chain(key.id2);
        self.known.extend(ids.filter_map(|id| Some((id, known.get(&id)?.clone()))));
        self.suspects.insert(key);
        if self.suspects.len() >= MAX_SUSPECTS {
            self.examine_suspects().await?;
        }
        Ok(())
    }

    async fn examine_suspects(&mut self) -> Result<()> {
        let mut suspects: Vec<Key> = self.suspects.drain().collect();
        suspects.sort_by_key(|key| (key.projection, key.id1, key.id2));
        let mut mismatches = self.examine(&suspects).await?;
        let first_seen: HashSet<_> = mismatches.iter().map(|it| (it.key, it.item_hash)).collect();
        for _ in 1..EXAMINATIONS {
            suspects = mismatches.iter().map(|mismatch| mismatch.key).collect();
            mismatches = self.examine(&suspects).await?;
            let changed = mismatches.extract_if(.., |it| !first_seen.contains(&(it.key, it.item_hash)));
            self.undecided += changed.count() as u64;
        }
        mismatches.into_iter().for_each(|mismatch| self.report(mismatch));
        self.known.clear();
        Ok(())
    }

    async fn examine(&mut self, suspects: &[Key]) -> Result<Vec<Mismatch>> {
        if suspects.is_empty() {
            return Ok(Vec::new());
        }
        let hasher = self.hasher.clone();
        let mut hashes_before = HashMap::new();
        for keys in suspects.chunks(SUSPECTS_PER_READ) {
            let rows = self.read_rows(keys)?;
            hashes_before.extend(keys.iter().map(|key| (key, hasher.hash_one(rows.get(key)))));
        }
        self.await_catch_up().await?;
        let mut mismatches = Vec::new();
        for keys in suspects.chunks(SUSPECTS_PER_READ) {
            let items = self.target.read(keys, Freshness::Latest).await?;
            // A purged key that the table lacked may have returned since.
            self.known.extend(self.target.known_keys(keys).await?);
            let rows = self.read_rows(keys)?;
            for (&key, item) in keys.iter().zip(&items) {
                let item = item.as_ref();
                let row = rows.get(&key);
                if item == row || hasher.hash_one(item) == hashes_before[&key] {
                    continue;
                }
                if hasher.hash_one(row) != hashes_before[&key] {
                    self.undecided += 1;
                    continue;
                }
                let description =
                    format!("PostgreSQL has {}, and Liana has {}", show(key, row), show(key, item));
                mismatches.push(Mismatch { key, item_hash: hasher.hash_one(item), description });
            }
        }
        Ok(mismatches)
    }

    async fn await_catch_up(&mut self) -> Result<()> {
        if self.is_following {
            let mark = self.postgres.mark_log()?;
            self.is_following = self.migration.await_saved(&mut self.postgres, mark).await?.is_some();
            if !self.is_following {
                println!("`liana follow` is not running, so recent changes count as differences");
            }
        }
        Ok(())
    }

    fn read_rows(&mut self, keys: &[Key]) -> Result<HashMap<Key, Value>> {
        let mut rows = HashMap::new();
        for keys in keys.chunk_by(|a, b| a.projection == b.projection) {
            rows.extend(self.postgres.look_up(
                &self.target.schema.projections[keys[0].projection],
                keys,
                &self.known,
            )?);
        }
        Ok(rows)
    }

    fn report(&mut self, mismatch: Mismatch) {
        self.differences += 1;
        if self.differences <= MAX_PRINTED {
            println!("For {}, {}", self.target.schema.describe(mismatch.key), mismatch.description);
        }
    }
}

fn show(key: Key, value: Option<&Value>) -> String {
    let Some(value) = value else { return "nothing".to_owned() };
    let data = format!("{:.MAX_PRINTED_CHARACTERS$}", String::from_utf8_lossy(&value.data));
    if key.id2.is_some() { format!("the time {} and the data '{data}'", value.time) } else { data }
}
