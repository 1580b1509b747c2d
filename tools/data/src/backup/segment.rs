//! The files in which a continuous backup saves changes.
//!
//! Each process has a *part* of the shards, and writes a [`Chain`] of numbered segments, one every few seconds. A segment is
//! created only if its number is free, and names the checksum of the one before it. So two writers of one chain merely take
//! turns, and a reader notices a segment that is missing or out of place. Only the loss of the newest segments leaves no hole,
//! so its [`Ends`] are recorded beside it.

use std::collections::BTreeMap;
use std::io::Write;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use flate2::Compression;
use flate2::write::{DeflateDecoder, DeflateEncoder};
use liana_client::Id;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::ends::Ends;
use super::place::{Store, is_outage};
use super::tail::{Bookmark, Position};
use super::time::{Time, Uptime};
use crate::cluster::Shard;

const MAGIC: u64 = u64::from_le_bytes(*b"liana\0\0\x01");
const HEADER_WORDS: usize = 9;
const HEADER_BYTES: usize = 8 * HEADER_WORDS;

/// Which of the processes that share the shards this is. Its text counts from 1, as in `2/4`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    pub index: u16,
    pub count: u16,
}

/// The start of a segment, which has a checksum of its own so that it can be read alone.
#[derive(Clone, Copy, Debug, Default)]
pub struct Header {
    /// Counts from 1.
    pub number: u64,
    /// The chain has every change since the segment with this number. A higher one than before shows a gap.
    pub unbroken_since: u64,
    /// The latest segment that has the catalog and every position, and from which a reader can therefore start.
    pub checkpoint: u64,
    /// Every block that the part's shards decided before this time has been made on all of its shards.
    pub delivered: Time,
    /// The chain has every change of the part's shards that was decided up to this time, except the deletes of purges.
    pub covered: Time,
    /// The checksum of the segment before this one.
    pub previous: u64,
    pub checksum: u64,
}

/// The rest of a segment. It is stored with postcard, and compressed.
#[derive(Default, Serialize, Deserialize)]
pub struct Body {
    /// The highest id that the part's shards have handed out.
    pub last_id: Id,
    /// The catalog's state, if this is a checkpoint or it has changed.
    pub catalog: Option<Bytes>,
    /// Where the next segment continues, for the shards that have changes or a new primary here. A checkpoint has every shard.
    pub positions: Vec<(Shard, Position)>,
    /// Runs of [records](super::records), in the order of each shard's feed.
    pub changes: Vec<(Shard, Bytes)>,
    /// When the shards were settled, if the segment ends a round. It follows the other fields, and older segments lack it.
    #[serde(skip)]
    pub settled_at: Option<Uptime>,
}

/// The segments of one part.
#[derive(Clone)]
pub struct Chain {
    store: Store,
    pub folder: String,
    /// With this in the checksums, a segment of another cluster or part counts as damaged.
    seed: u64,
}

impl Part {
    pub fn all(count: usize) -> impl Iterator<Item = Part> {
        (0..count as u16).map(move |index| Part { index, count: count as u16 })
    }

    /// The catalog's shard is shared out as the others are.
    pub fn shards(self, catalog: Shard) -> Vec<Shard> {
        (self.index..=catalog).step_by(self.count.into()).collect()
    }
}

impl std::str::FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Part, &'static str> {
        match text.split_once('/').map(|(number, count)| (number.parse(), count.parse())) {
            Some((Ok(number @ 1..), Ok(count))) if number <= count => Ok(Part { index: number - 1, count }),
            _ => Err("give this process's number, from 1, and the number of processes, such as 2/4"),
        }
    }
}

impl Chain {
    pub const FOLDER: &str = "changes";

    pub fn new(store: &Store, cluster: &str, part: Part) -> Chain {
        let folder = format!("{}/{}-of-{}", Chain::FOLDER, part.index + 1, part.count);
        Chain { store: store.clone(), seed: xxh3_64(format!("{cluster}/{folder}").as_bytes()), folder }
    }

    /// Every chain that has a segment in the place.
    pub async fn all(store: &Store, cluster: &str) -> Result<Vec<Chain>> {
        let names = store.folders(Chain::FOLDER).await?;
        let parts = names.iter().filter_map(|name| name.replace("-of-", "/").parse().ok());
        Ok(parts.map(|part| Chain::new(store, cluster, part)).collect())
    }

    pub fn name(&self, number: u64) -> String {
        format!("{}/{number:012}", self.folder)
    }

    /// The number of the segment with this name, if it is one of the chain's.
    pub fn number(&self, name: &str) -> Option<u64> {
        name.rsplit('/').next()?.parse().ok().filter(|&number| self.name(number) == name)
    }

    /// The numbers of the segments from `first` on, in order, each with whether its file is long enough to be one.
    pub async fn list(&self, first: u64) -> Result<Vec<(u64, bool)>> {
        let files = self.store.files(&self.folder, &self.name(first.saturating_sub(1))).await?;
        let segments = files
            .iter()
            .filter_map(|it| Some((self.number(it.location.as_ref())?, it.size > HEADER_BYTES as u64)));
        let mut segments: Vec<_> = segments.collect();
        segments.sort_unstable();
        Ok(segments)
    }

    /// The number of the newest segment. Only those from `known` on are listed.
    pub async fn last_number(&self, known: u64) -> Result<Option<u64>> {
        Ok(self.list(known).await?.pop().map(|(number, _)| number))
    }

    pub async fn has(&self, number: u64) -> Result<bool> {
        self.store.exists(&self.name(number)).await
    }

    pub fn ends(&self) -> Ends {
        Ends::new(&self.store, &self.folder, self.seed)
    }

    /// Returns `None` if there is no such segment.
    pub async fn header(&self, number: u64) -> Result<Option<Header>> {
        let start = self.store.read_start(&self.name(number), HEADER_BYTES).await?;
        start.map(|start| self.decode_header(number, &start).map(|(header, _)| header)).transpose()
    }

    /// The inner result fails if the segment is missing or damaged, and the outer one if the store does not answer.
    pub async fn read(&self, number: u64) -> Result<Result<(Header, Body)>> {
        Ok(self.store.read_unless_damaged(&self.name(number)).await?.and_then(|file| {
            let file = file.with_context(|| format!("{} is missing", self.name(number)))?;
            let (header, body_checksum) = self.decode_header(number, &file)?;
            let zipped = &file[HEADER_BYTES..];
            ensure!(xxh3_64(zipped) == body_checksum, "{} does not match its checksum", self.name(number));
            let mut body = DeflateDecoder::new(Vec::new());
            body.write_all(zipped)?;
            let bytes = body.finish()?;
            let (body, rest) = postcard::take_from_bytes(&bytes)?;
            let settled_at = if rest.is_empty() { None } else { postcard::from_bytes(rest)? };
            Ok((header, Body { settled_at, ..body }))
        }))
    }

    /// The header of a segment, and where the next must continue. The results are as for [`Chain::read`].
    pub async fn bookmark_after(&self, number: u64) -> Result<Result<(Header, Bookmark)>> {
        let (mut positions, mut catalog) = (BTreeMap::new(), None);
        let (mut head, mut next) = (None, number);
        loop {
            let (header, body) = match self.read(next).await? {
                Ok(segment) => segment,
                Err(damage) => return Ok(Err(damage)),
            };
            body.positions
                .into_iter()
                .for_each(|(shard, position)| _ = positions.entry(shard).or_insert(position));
            catalog = catalog.or(body.catalog);
            let head = *head.get_or_insert(header);
            if next <= head.checkpoint {
                return Ok(Ok((head, Bookmark { positions, catalog: catalog.unwrap_or_default() })));
            }
            next -= 1;
        }
    }

    /// Saves the segment, and fills in its checksum. Returns its size, or `None` if its number is taken.
    pub async fn append(&self, header: &mut Header, body: &Body) -> Result<Option<usize>> {
        let mut zipper = DeflateEncoder::new(vec![0; HEADER_BYTES], Compression::new(2));
        zipper.write_all(&postcard::to_stdvec(&(body, body.settled_at))?)?;
        let mut file = zipper.finish()?;
        let Header { number, unbroken_since, checkpoint, delivered, covered, previous, .. } = *header;
        let body = xxh3_64(&file[HEADER_BYTES..]);
        let words = [MAGIC, number, unbroken_since, checkpoint, delivered.0, covered.0, previous, body];
        let checked = words.map(u64::to_le_bytes).concat();
        header.checksum = xxh3_64_with_seed(&checked, self.seed);
        file[..HEADER_BYTES].copy_from_slice(&[&checked[..], &header.checksum.to_le_bytes()].concat());
        let size = file.len();
        Ok(self.store.create(&self.name(number), file).await?.then_some(size))
    }

    /// Also returns the body's checksum.
    fn decode_header(&self, expected: u64, file: &[u8]) -> Result<(Header, u64)> {
        let name = self.name(expected);
        let words = file
            .as_chunks()
            .0
            .first_chunk::<HEADER_WORDS>()
            .with_context(|| format!("{name} is too short"))?;
        let [magic, number, unbroken_since, checkpoint, delivered, covered, previous, body, checksum] =
            words.map(u64::from_le_bytes);
        let is_intact =
            xxh3_64_with_seed(&file[..HEADER_BYTES - 8], self.seed) == checksum && number == expected;
        ensure!(is_intact, "{name} does not match its checksum");
        ensure!(magic == MAGIC, "{name} is in a format that this program does not read");
        let (delivered, covered) = (Time(delivered), Time(covered));
        Ok((Header { number, unbroken_since, checkpoint, delivered, covered, previous, checksum }, body))
    }
}

/// Follows a chain that another process or thread writes.
pub struct Watcher {
    pub chain: Chain,
    /// The chain has had a segment with this number.
    pub known: u64,
    head: Option<Header>,
    idle_looks: u32,
}

impl Watcher {
    /// A listing is costly. But the next segment may be damaged or lost, or deleted as too old if this process was paused.
    const LOOKS_PER_LISTING: u32 = 5;

    pub fn new(chain: Chain, known: u64) -> Watcher {
        Watcher { chain, known, head: None, idle_looks: 0 }
    }

    pub async fn look(&mut self) -> Result<Option<Header>> {
        self.idle_looks += 1;
        if (self.head.is_none() || self.idle_looks.is_multiple_of(Watcher::LOOKS_PER_LISTING))
            && let Some(last) = self.chain.last_number(self.known).await?
        {
            self.head = self.intact_header(last).await?.or(self.head);
        }
        while let Some(head) = self.head {
            self.known = head.number;
            let Some(next) = self.intact_header(head.number + 1).await? else { break };
            (self.head, self.idle_looks) = (Some(next), 0);
        }
        Ok(self.head)
    }

    async fn intact_header(&self, number: u64) -> Result<Option<Header>> {
        self.chain.header(number).await.or_else(|error| if is_outage(&error) { Err(error) } else { Ok(None) })
    }
}
