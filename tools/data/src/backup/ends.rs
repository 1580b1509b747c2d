//! Records how far a [chain](super::segment) has come, so that the loss of its newest segments shows.
//!
//! A folder has one file for that, which each round replaces. A bucket may keep every version of a key, and limit their number.
//! So there each round adds a *note* under the next number, and the last one counts. The file counts if a place has both, since
//! the writer of a note deletes it.

use anyhow::{Context, Result};
use object_store::ObjectMeta;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::place::Store;
use super::time::Time;

const NOTES_SUFFIX: &str = ".ends";
/// A copy of a running backup's place lists the notes some time before it reads them. This many last for half an hour.
const NOTES_KEPT: usize = 1000;

/// What a writer has noted after its last whole round.
#[derive(Clone, Copy)]
pub struct End {
    /// The chain has had a segment with this number.
    pub number: u64,
    /// By the writer's own clock, plus `lag_us`.
    pub written: Time,
    /// The least by which that clock has ever been behind the cluster's. A clock that is always slow shows no leap.
    lag_us: u64,
}

/// Reads and writes the record of one chain's end.
#[derive(Clone)]
pub struct Ends {
    store: Store,
    chain: String,
    seed: u64,
    /// The newest note that has been seen, from which the next listing starts.
    newest: u64,
}

impl Ends {
    /// Takes the chain's folder, and the seed of its checksums.
    pub fn new(store: &Store, chain: &str, seed: u64) -> Ends {
        Ends { store: store.clone(), chain: chain.into(), seed, newest: 0 }
    }

    /// Both names sort before the segments, so a copy that goes by names has them first.
    fn file(&self) -> String {
        format!("{}.end", self.chain)
    }

    fn notes(&self) -> String {
        format!("{}{NOTES_SUFFIX}", self.chain)
    }

    fn note_name(&self, number: u64) -> String {
        format!("{}/{number:012}", self.notes())
    }

    /// Where a writer keeps the record.
    pub fn name(&self) -> String {
        if self.store.is_folder() { self.file() } else { self.notes() }
    }

    /// `present` is the cluster's time, or [`Time::END`] if that is not known yet.
    pub async fn note(&mut self, number: u64, present: Time) -> Result<()> {
        let now = Time::now();
        let (name, noted) = self.find().await?;
        let before = noted.as_ref().ok().copied().flatten().map_or(u64::MAX, |end| end.lag_us);
        let lag_us = before.min(present.0.saturating_sub(now.0));
        let record = self.encode(End { number, written: Time(now.0 + lag_us), lag_us });
        let mut written = self.file();
        if self.store.is_folder() {
            self.store.write(&written, record).await?;
        } else {
            if name == self.file() {
                self.find_newest_note().await?;
            }
            // The writer that has taken a number may have noted an earlier segment.
            while !self.store.create(&self.note_name(self.newest + 1), record.clone()).await? {
                self.newest += 1;
            }
            self.newest += 1;
            written = self.note_name(self.newest);
            if name == self.file() {
                self.store.delete(vec![name.into()]).await?;
            }
        }
        // If a new file cannot be read either, the store is at fault, and no round counts.
        if noted.is_err() {
            self.store.read(&written).await?;
        }
        Ok(())
    }

    /// Returns `None` if none has been noted. The inner result fails if the record is damaged, and the outer one if the store
    /// does not answer.
    pub async fn read(&mut self) -> Result<Result<Option<End>>> {
        Ok(self.find().await?.1)
    }

    /// Also returns the name that it has read last.
    async fn find(&mut self) -> Result<(String, Result<Option<End>>)> {
        let mut name = self.file();
        let mut read = self.store.read_unless_damaged(&name).await?;
        if matches!(read, Ok(None)) {
            self.find_newest_note().await?;
            name = self.note_name(self.newest);
            read = self.store.read_unless_damaged(&name).await?;
        }
        let decode = |file: &[u8]| {
            let words = file.as_chunks().0.first_chunk().map(|words| words.map(u64::from_le_bytes));
            let end = words.map(|[number, written, lag_us]| End { number, written: Time(written), lag_us });
            end.filter(|&end| self.encode(end) == file)
                .with_context(|| format!("{name} does not match its checksum"))
        };
        let end = read.and_then(|file| file.as_deref().map(decode).transpose());
        Ok((name, end))
    }

    async fn find_newest_note(&mut self) -> Result<()> {
        let files = self.store.files(&self.notes(), &self.note_name(self.newest.saturating_sub(1))).await?;
        self.newest = files.iter().filter_map(|it| it.location.filename()?.parse().ok()).max().unwrap_or(0);
        Ok(())
    }

    fn encode(&self, End { number, written, lag_us }: End) -> Vec<u8> {
        let checked = [number, written.0, lag_us].map(u64::to_le_bytes).concat();
        [&checked[..], &xxh3_64_with_seed(&checked, self.seed).to_le_bytes()].concat()
    }
}

/// Those of the files that are notes which nobody needs any longer.
pub fn old_notes(files: &[ObjectMeta]) -> Vec<object_store::path::Path> {
    let is_note =
        |file: &&ObjectMeta| file.location.parent().is_some_and(|it| it.as_ref().ends_with(NOTES_SUFFIX));
    let mut notes = Vec::from_iter(files.iter().filter(is_note).map(|file| file.location.clone()));
    notes.sort_unstable();
    let chains = notes.chunk_by(|one, other| one.parent() == other.parent());
    chains.flat_map(|notes| &notes[..notes.len().saturating_sub(NOTES_KEPT)]).cloned().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_gets_no_key_twice_and_the_last_writer_counts() -> Result<()> {
        let store = Store::in_memory();
        let new = || Ends::new(&store, "changes/1-of-1", 7);
        let last = async || anyhow::Ok(new().read().await??.map(|end| end.number));
        super::super::runtime()?.block_on(async {
            assert_eq!(last().await?, None);
            let (mut one, mut other) = (new(), new());
            for number in 1..=NOTES_KEPT as u64 + 2 {
                one.note(number, Time::END).await?;
            }
            // An earlier release has continued the chain.
            store.write(&one.file(), one.encode(End { number: 2000, written: Time(0), lag_us: 0 })).await?;
            assert_eq!(last().await?, Some(2000));
            other.note(2001, Time::END).await?;
            assert_eq!(last().await?, Some(2001));
            // The newest segments have been lost, and are saved again.
            one.note(5, Time::END).await?;

            let files = store.files("changes", "").await?;
            assert_eq!((files.len(), old_notes(&files).len()), (NOTES_KEPT + 4, 4));
            store.delete(old_notes(&files)).await?;
            assert_eq!(last().await?, Some(5));
            store.write(&one.note_name(one.newest), b"damaged".into()).await?;
            assert!(last().await.is_err());
            Ok(())
        })
    }
}
