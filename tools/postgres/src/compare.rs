//! Compares PostgreSQL with Liana, while both may be changing.
//!
//! One pass reads every row and looks it up in Liana. A second pass scans Liana and looks each item up in PostgreSQL.
//! A mismatch is only a *suspect*, since the row may have changed a moment ago. Each suspect is examined again: read the
//! row, wait until Liana has caught up, read the item, and read the row once more. An item that matches neither reading
//! may still show a value that its row had in between. So it is last compared with a new slot's snapshot, and with every
//! change in that slot's stream until the item was read. It is wrong only if it matches none of them.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{BufReader, BufWriter, Seek};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use liana_client::Id;
use liana_data::sql::HashedKey;

use crate::changes::{Change, Decoder, Lsn};
use crate::follow::Migration;
use crate::left_out::LeftOut;
use crate::projection::{Key, KnownKeys, Projection, Value};
use crate::source::{ChangeStream, Event, Postgres};
use crate::target::{Freshness, Target};

/// Suspects are examined or set aside whenever there are this many, which bounds the memory. Each examination waits out the lag
/// once, so they should be rare.
const MAX_SUSPECTS: usize = 100_000;
/// How many suspects have their values in memory at once.
const SUSPECTS_PER_READ: usize = 1000;
/// How often a quiet stream is asked for its position.
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(100);
const MAX_PRINTED: u64 = 100;
const MAX_PRINTED_CHARACTERS: usize = 200;
const CANNOT_SET_ASIDE: &str = "cannot keep the rows that seem to differ in a temporary file";

/// Suspects, and the texts of their hashed ids.
type Batch = (Vec<Key>, Vec<(Id, String)>);

struct Comparison<'c> {
    migration: &'c Migration,
    target: &'c Target<'c>,
    /// A connection outside the snapshot, which sees the rows as they are now.
    postgres: Postgres,
    suspects: HashSet<Key>,
    /// What the suspects' hashed ids stand for.
    known: KnownKeys,
    /// A temporary file with batches of further suspects.
    set_aside: Option<BufWriter<File>>,
    /// All examinations share it, so that their hashes can be compared.
    hasher: RandomState,
    /// Becomes false once a wait has shown that nothing applies the stream.
    is_following: bool,
    differences: u64,
    /// The suspects whose rows had a change, while they were examined, that the stream shows only in part.
    undecided: u64,
}

/// An item that differs from its row in a snapshot.
struct Mismatch {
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
            set_aside: None,
            hasher: RandomState::new(),
            is_following: true,
            differences: 0,
            undecided: 0,
        };
        let mut rows = 0;
        for projection in &schema.projections {
            snapshot.begin_snapshot()?;
            snapshot.lock_tables(&schema)?;
            let mut scan = snapshot.scan(projection)?;
            let mut hashed = Vec::new();
            while let Some(items) = scan.next_page(&mut hashed)? {
                rows += items.len() as u64;
                comparison.check_rows(items, &hashed.drain(..).map(|key| (key.id, key)).collect()).await?;
                if comparison.suspects.len() >= MAX_SUSPECTS {
                    // An examination could wait for ever behind an `ALTER TABLE` that waits for this scan.
                    comparison.set_suspects_aside().context(CANNOT_SET_ASIDE)?;
                }
            }
            snapshot.end_snapshot()?;
        }
        comparison.examine_suspects_set_aside().await?;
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
        // An id leads back to its own key alone, so the comparison cannot see that another key's rows are missing.
        self.read_checkpoint().await?.map_or(Ok(()), |progress| progress.left_out.ensure_none())?;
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
                self.add_suspect(key, known);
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
            self.add_suspect(key, &known);
        }
        if self.suspects.len() >= MAX_SUSPECTS {
            self.examine_suspects().await?;
        }
        Ok(())
    }

    fn add_suspect(&mut self, key: Key, known: &KnownKeys) {
        let ids = [key.id1].into_iter().chain(key.id2);
        self.known.extend(ids.filter_map(|id| Some((id, known.get(&id)?.clone()))));
        self.suspects.insert(key);
    }

    fn set_suspects_aside(&mut self) -> Result<()> {
        let file = match &mut self.set_aside {
            Some(file) => file,
            empty => empty.insert(BufWriter::new(tempfile::tempfile()?)),
        };
        let known = self.known.drain().map(|(id, key)| (id, key.text.to_string()));
        let batch: Batch = (self.suspects.drain().collect(), known.collect());
        Ok(serde_json::to_writer(file, &batch)?)
    }

    async fn examine_suspects_set_aside(&mut self) -> Result<()> {
        let Some(mut file) = self.set_aside.take() else { return Ok(()) };
        file.rewind().context(CANNOT_SET_ASIDE)?;
        for batch in serde_json::Deserializer::from_reader(BufReader::new(file.get_ref())).into_iter() {
            let (suspects, known): Batch = batch?;
            self.suspects.extend(suspects);
            self.known.extend(known.into_iter().map(|(id, text)| (id, HashedKey { id, text: text.into() })));
            self.examine_suspects().await?;
        }
        Ok(())
    }

    async fn examine_suspects(&mut self) -> Result<()> {
        let mut suspects: Vec<Key> = self.suspects.drain().collect();
        suspects.sort_by_key(|key| (key.projection, key.id1, key.id2));
        let suspects = self.examine(&suspects).await?;
        if !suspects.is_empty() {
            let mut mismatches = self.confirm(&suspects).await?;
            for (key, mismatch) in suspects.iter().filter_map(|key| mismatches.remove_entry(key)) {
                self.report(key, mismatch);
            }
        }
        self.known.clear();
        Ok(())
    }

    /// Returns the suspects whose items match neither reading of their rows.
    async fn examine(&mut self, suspects: &[Key]) -> Result<Vec<Key>> {
        if suspects.is_empty() {
            return Ok(Vec::new());
        }
        let hasher = self.hasher.clone();
        let mut hashes_before = HashMap::new();
        for keys in suspects.chunks(SUSPECTS_PER_READ) {
            let rows = read_rows(&mut self.postgres, self.target, keys, &self.known)?;
            hashes_before.extend(keys.iter().map(|key| (key, hasher.hash_one(rows.get(key)))));
        }
        self.await_catch_up().await?;
        let mut mismatches = Vec::new();
        for keys in suspects.chunks(SUSPECTS_PER_READ) {
            let items = self.read_items(keys).await?;
            let rows = read_rows(&mut self.postgres, self.target, keys, &self.known)?;
            for (&key, item) in keys.iter().zip(&items) {
                if item.as_ref() != rows.get(&key) && hasher.hash_one(item.as_ref()) != hashes_before[&key] {
                    mismatches.push(key);
                }
            }
        }
        Ok(mismatches)
    }

    /// Returns the suspects whose items have a value that their rows have not had since a snapshot.
    async fn confirm(&mut self, suspects: &[Key]) -> Result<HashMap<Key, Mismatch>> {
        let mut snapshot = Postgres::connect_for_replication(&self.migration.server)?;
        let (slot, mut start) = (format!("liana_compare_{:x}", rand::random::<u64>()), None);
        if self.is_following {
            let created = snapshot.create_slot_and_begin_snapshot(&slot);
            start = Some(
                created.context("some rows seem to differ, and it takes a replication slot to be sure")?,
            );
        } else {
            snapshot.begin_snapshot()?;
        }
        self.await_catch_up().await?;
        snapshot.lock_tables(self.target.schema)?;
        let mut mismatches = HashMap::new();
        for keys in suspects.chunks(SUSPECTS_PER_READ) {
            let items = self.read_items(keys).await?;
            let rows = read_rows(&mut snapshot, self.target, keys, &self.known)?;
            for (&key, item) in keys.iter().zip(&items) {
                let (row, item) = (rows.get(&key), item.as_ref());
                if row != item {
                    let description =
                        format!("PostgreSQL has {}, and Liana has {}", show(key, row), show(key, item));
                    mismatches.insert(key, Mismatch { item_hash: self.hasher.hash_one(item), description });
                }
            }
        }
        snapshot.end_snapshot()?;
        if let Some(start) = start {
            let stream = snapshot.start_stream(&slot, &self.migration.mapping.name, start)?;
            self.excuse_later_values(stream, start, &mut mismatches).await?;
        }
        Ok(mismatches)
    }

    async fn excuse_later_values(
        &mut self,
        mut stream: ChangeStream,
        start: Lsn,
        mismatches: &mut HashMap<Key, Mismatch>,
    ) -> Result<()> {
        let (schema, end) = (self.target.schema, self.postgres.mark_log()?);
        let (mut decoder, mut reached) = (Decoder::new(schema, LeftOut::default()), start);
        let mut timer = tokio::time::interval(KEEPALIVE_INTERVAL);
        while reached < end {
            let changes = tokio::select! {
                event = stream.next() => match event? {
                    Event::Message(message) => decoder.decode(&message)?,
                    Event::Keepalive(lsn) => Vec::from_iter(decoder.keepalive(lsn)),
                },
                _ = timer.tick() => stream.confirm(start, true).await.map(|()| Vec::new())?,
            };
            for (position, change) in changes {
                reached = position.lsn;
                let (key, value) = match change {
                    Change::Delete(key) => (key, Ok(None)),
                    Change::Put(key, value) => {
                        (key, schema.projections[key.projection].complete(&value, &HashMap::new()).map(Some))
                    }
                    // The locks show that no `TRUNCATE` came before the items were read.
                    _ => continue,
                };
                let Some(mismatch) = mismatches.get(&key) else { continue };
                self.undecided += u64::from(value.is_err());
                if value.ok().is_none_or(|value| self.hasher.hash_one(value.as_ref()) == mismatch.item_hash) {
                    mismatches.remove(&key);
                }
            }
        }
        Ok(())
    }

    async fn read_items(&mut self, keys: &[Key]) -> Result<Vec<Option<Value>>> {
        let items = self.target.read(keys, Freshness::Latest).await?;
        // A purged key that the table lacked may have returned since.
        self.known.extend(self.target.known_keys(keys).await?);
        Ok(items)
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

    fn report(&mut self, key: Key, mismatch: Mismatch) {
        self.differences += 1;
        if self.differences <= MAX_PRINTED {
            println!("For {}, {}", self.target.schema.describe(key), mismatch.description);
        }
    }
}

fn read_rows(
    postgres: &mut Postgres,
    target: &Target,
    keys: &[Key],
    known: &KnownKeys,
) -> Result<HashMap<Key, Value>> {
    let mut rows = HashMap::new();
    for keys in keys.chunk_by(|a, b| a.projection == b.projection) {
        rows.extend(postgres.look_up(&target.schema.projections[keys[0].projection], keys, known)?);
    }
    Ok(rows)
}

fn show(key: Key, value: Option<&Value>) -> String {
    let Some(value) = value else { return "nothing".to_owned() };
    let data = format!("{:.MAX_PRINTED_CHARACTERS$}", String::from_utf8_lossy(&value.data));
    if key.id2.is_some() { format!("the time {} and the data '{data}'", value.time) } else { data }
}
