//! The files that a place holds, and which of them are damaged. [Coverage](super::coverage) is worked out from this alone.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};

use super::archive::{self, CONCURRENT_READS, Full};
use super::ends::{End, Ends};
use super::place::{Store, is_outage};
use super::records::Decoder;
use super::segment::{Body, Chain, Header};
use super::time::Time;

const POISON: &str = "nothing panics while holding it";

/// What is wrong with each segment or full backup that has been read back and found damaged, by its name. Clones share it.
#[derive(Clone, Default)]
pub struct Findings(Arc<Mutex<HashMap<String, String>>>);

/// A listing is costly, so it is kept until [`Inventory::forget`]. Files that are added meanwhile are still found.
pub struct Inventory {
    pub store: Store,
    findings: Findings,
    fulls: HashMap<String, Arc<Full>>,
    /// By the chain's folder.
    listings: HashMap<String, Listing>,
    ends: HashMap<String, Ends>,
    read_fulls: HashSet<String>,
    /// For each chain's folder, the segments that have been read back, each with the time that it covers if it is intact.
    read_segments: HashMap<String, BTreeMap<u64, Option<Time>>>,
}

/// The segments of a chain that have no hole and no gap between them.
pub struct Run {
    /// The last of them, or the default if there is none.
    pub end: Header,
    /// The chain has no later segment.
    pub is_current: bool,
    /// What is wrong with the next segment, unless that merely follows a gap.
    pub damage: Option<String>,
}

struct Listing {
    from: u64,
    /// In order.
    numbers: Vec<u64>,
    too_short: Vec<u64>,
    headers: HashMap<u64, Header>,
}

impl Findings {
    fn of(&self, name: &str) -> Option<String> {
        self.0.lock().expect(POISON).get(name).cloned()
    }

    /// Records how reading has ended. A file may have been put back from a copy since it was found damaged.
    fn note(&self, name: String, outcome: Result<()>) -> Result<Option<anyhow::Error>> {
        let mut all = self.0.lock().expect(POISON);
        match &outcome {
            Ok(()) => all.remove(&name),
            Err(error) if is_outage(error) => return outcome.map(|()| None),
            Err(damage) => all.insert(name, format!("{damage:#}")),
        };
        Ok(outcome.err())
    }

    fn first_in(&self, chain: &Chain, numbers: RangeInclusive<u64>) -> Option<(u64, String)> {
        let all = self.0.lock().expect(POISON);
        let of_chain = all.iter().filter_map(|(name, why)| Some((chain.number(name)?, why.clone())));
        of_chain.filter(|(number, _)| numbers.contains(number)).min()
    }
}

impl Inventory {
    pub fn new(store: &Store, findings: Findings) -> Inventory {
        Inventory {
            store: store.clone(),
            findings,
            fulls: HashMap::new(),
            listings: HashMap::new(),
            ends: HashMap::new(),
            read_fulls: HashSet::new(),
            read_segments: HashMap::new(),
        }
    }

    /// Makes the next questions list the place again, and so notice the files that have been lost.
    pub fn forget(&mut self) {
        self.fulls.clear();
        self.listings.clear();
    }

    /// The complete full backups, oldest first, each with its folder. One whose manifest cannot be used has the reason instead.
    pub async fn fulls(&mut self) -> Result<Vec<(String, Result<Arc<Full>, String>)>> {
        let read = async |folder: String| {
            let full = match self.fulls.get(&folder) {
                Some(full) => Some(Ok(full.clone())),
                None => Full::read(&self.store, &folder).await?.map(|full| full.map(Arc::new)),
            };
            anyhow::Ok(full.map(|full| (folder, full.map_err(|error| format!("{error:#}")))))
        };
        let mut folders = archive::full_folders(&self.store).await?;
        if folders.is_empty() {
            // The place itself may be a single backup.
            folders.push(String::new());
        }
        let read: Vec<_> = stream::iter(folders).map(&read).buffered(CONCURRENT_READS).try_collect().await?;
        let fulls: Vec<_> = read.into_iter().flatten().collect();
        self.fulls =
            fulls.iter().filter_map(|(folder, it)| Some((folder.clone(), it.clone().ok()?))).collect();
        Ok(fulls)
    }

    /// As [`Inventory::fulls`], without those whose manifests cannot be used.
    pub async fn readable_fulls(&mut self) -> Result<Vec<Arc<Full>>> {
        Ok(self.fulls().await?.into_iter().filter_map(|(_, full)| full.ok()).collect())
    }

    /// What is known to be wrong with the backup's files of rows.
    pub fn damage_of(&self, full: &Full) -> Option<String> {
        let missing = full.missing_file.as_ref().map(|name| format!("{name} is missing"));
        missing.or_else(|| self.findings.of(&full.folder))
    }

    /// See [`Ends::read`].
    pub async fn end(&mut self, chain: &Chain) -> Result<Result<Option<End>>> {
        self.ends.entry(chain.folder.clone()).or_insert_with(|| chain.ends()).read().await
    }

    /// Follows a chain from the segment `start` as far as it goes.
    pub async fn run(&mut self, chain: &Chain, start: u64) -> Result<Run> {
        let hole = self.first_hole(chain, start).await?;
        let is_lost = hole == start || self.last_number(chain) > hole;
        let lost = is_lost.then(|| (hole, format!("{} is missing", chain.name(hole))));
        let short = self.listings[&chain.folder].too_short.iter().find(|&&number| number >= start);
        let short = short.map(|&number| (number, format!("{} is too short", chain.name(number))));
        let found = self.findings.first_in(chain, start..=hole);
        let (bad, mut damage) = [lost, short, found].into_iter().flatten().min().unzip();
        let (mut next, mut is_current) = (bad.unwrap_or(hole), bad.is_none());
        while next > start {
            match self.header(chain, next - 1).await {
                Ok(end) if end.unbroken_since <= start => return Ok(Run { end, is_current, damage }),
                Ok(header) => (next, damage) = (header.unbroken_since, None),
                Err(error) if is_outage(&error) => return Err(error),
                Err(error) => (next, damage) = (next - 1, Some(format!("{error:#}"))),
            }
            is_current = false;
        }
        Ok(Run { end: Header::default(), is_current: false, damage })
    }

    /// The first number from `start` on that has no file.
    async fn first_hole(&mut self, chain: &Chain, start: u64) -> Result<u64> {
        if self.listings.get(&chain.folder).is_none_or(|listing| listing.from > start) {
            let files = chain.list(start).await?;
            let listing = Listing {
                from: start,
                numbers: files.iter().map(|&(number, _)| number).collect(),
                too_short: files.iter().filter(|(_, is_long)| !is_long).map(|&(number, _)| number).collect(),
                headers: HashMap::new(),
            };
            self.listings.insert(chain.folder.clone(), listing);
        }
        let numbers = &mut self.listings.get_mut(&chain.folder).expect("it has been listed").numbers;
        let (mut index, mut next) = (numbers.partition_point(|&number| number < start), start);
        loop {
            if numbers.get(index) != Some(&next) {
                // A listing lacks the files that came after it, and any of those that came while it ran.
                if !chain.has(next).await? {
                    return Ok(next);
                }
                numbers.insert(index, next);
            }
            (index, next) = (index + 1, next + 1);
        }
    }

    /// The newest segment that has been seen of a chain that has been followed.
    fn last_number(&self, chain: &Chain) -> u64 {
        self.listings[&chain.folder].numbers.last().copied().unwrap_or(0)
    }

    /// The chain must have been followed.
    pub async fn header(&mut self, chain: &Chain, number: u64) -> Result<Header> {
        let headers = &mut self.listings.get_mut(&chain.folder).expect("it has been listed").headers;
        if let Some(&header) = headers.get(&number) {
            return Ok(header);
        }
        let header = chain.header(number).await?;
        let header = header.ok_or_else(|| anyhow::anyhow!("{} is missing", chain.name(number)))?;
        Ok(*headers.entry(number).or_insert(header))
    }

    /// Reads every byte of the backup and of the changes since, except what it has read before. Returns the new damage.
    pub async fn read_back(&mut self, full: &Full) -> Result<Vec<anyhow::Error>> {
        let mut found = Vec::new();
        if !self.read_fulls.contains(&full.folder) {
            let outcome = full.download(|_| Ok(std::io::sink())).await;
            found.extend(self.findings.note(full.folder.clone(), outcome)?);
            self.read_fulls.insert(full.folder.clone());
        }
        for (chain, start) in full.chains() {
            self.first_hole(&chain, start).await?;
            let (mut next, last) = (start, self.last_number(&chain).max(start));
            let read = self.read_segments.entry(chain.folder.clone()).or_default();
            while let Some(first) = (next..=last).find(|number| !read.contains_key(number)) {
                next = read.range(first..=last).next().map_or(last + 1, |(&number, _)| number);
                // The one before it shows whether it follows.
                let numbers = start.max(first - 1)..=next - 1;
                let mut segments =
                    std::pin::pin!(stream::iter(numbers.clone()).zip(archive::segments(&chain, numbers)));
                while let Some((number, segment)) = segments.next().await {
                    if number < first {
                        continue;
                    }
                    let covered = segment
                        .and_then(|(header, body)| decodes(&chain, number, &body).map(|()| header.covered));
                    let time = covered.as_ref().ok().copied();
                    found.extend(self.findings.note(chain.name(number), covered.map(drop))?);
                    read.insert(number, time);
                }
            }
        }
        // Retention withdraws a backup before it deletes any of its files.
        Ok(if !found.is_empty() && full.is_withdrawn().await? { Vec::new() } else { found })
    }

    /// Makes [`Inventory::read_back`] read the backup again, with its changes up to `time`.
    pub fn distrust(&mut self, full: &Full, time: Time) {
        self.read_fulls.retain(|folder| *folder != full.folder && self.fulls.contains_key(folder));
        for (chain, _) in full.chains() {
            self.read_segments
                .entry(chain.folder)
                .or_default()
                .retain(|_, covered| covered.is_none_or(|it| it > time));
        }
    }

    /// The times that the segments from `start` on cover, as far as they have been read back.
    pub fn times_read(&self, chain: &Chain, start: u64) -> impl Iterator<Item = Time> + use<'_> {
        let read = self.read_segments.get(&chain.folder);
        read.into_iter().flat_map(move |read| read.range(start..).filter_map(|(_, &time)| time))
    }
}

fn decodes(chain: &Chain, number: u64, body: &Body) -> Result<()> {
    let decoded = body.changes.iter().try_for_each(|(shard, run)| Decoder::new(*shard).read(run, |_| Ok(())));
    decoded.map_err(|error| error.context(format!("{} cannot be decoded", chain.name(number))))
}
