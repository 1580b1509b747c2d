//! A trial: log entries go to raft-engine, feed rows to a plain file, and the graph skips RocksDB's write-ahead log.
//! A restart loses data, and the feed cannot be read. It only measures the cost.

use std::fs::File;
use std::io::Write;
use std::ops::Range;
use std::path::Path;

use liana_store::engine::{Batch, Space, Visit};
use raft::eraftpb::Entry;
use raft_engine::{Command, Config, Engine, LogBatch, MessageExt, ReadableSize, RecoveryMode};

pub struct SideFiles {
    pub log: Engine,
    feed: File,
}

impl MessageExt for SideFiles {
    type Entry = Entry;

    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

pub fn is_side_key(space: Space, key: &[u8]) -> bool {
    space == Space::Feed || (space == Space::Log && parse(key).is_some())
}

/// An entry's group and index.
fn parse(key: &[u8]) -> Option<(u64, u64)> {
    let [high @ ..255, low, copy, index @ ..] = <[u8; 11]>::try_from(key).ok()? else { return None };
    Some((u32::from_be_bytes([1, high, low, copy]).into(), u64::from_be_bytes(index)))
}

impl SideFiles {
    pub fn open(folder: &Path) -> SideFiles {
        let config = Config {
            dir: folder.join("trial-raft").to_string_lossy().into(),
            recovery_mode: RecoveryMode::AbsoluteConsistency,
            batch_compression_threshold: ReadableSize(0),
            ..Config::default()
        };
        SideFiles {
            log: Engine::open(config).unwrap(),
            feed: File::create(folder.join("trial-feed")).unwrap(),
        }
    }

    pub fn append(&self, batch: &Batch) {
        let (mut log, mut feed) = (LogBatch::default(), Vec::new());
        for (_, range) in batch.cleared.iter().filter(|(space, _)| *space == Space::Log) {
            if let Some((group, index)) = parse(&range.end) {
                log.add_command(group, Command::Compact { index });
            }
        }
        let mut rows =
            Vec::from_iter(batch.values.iter().filter(|((space, key), _)| is_side_key(*space, key)));
        rows.sort_unstable_by_key(|(key, _)| *key);
        for ((_, key), value) in rows {
            let Some(value) = value else { continue };
            if let Some((group, index)) = parse(key) {
                log.add_entries::<Self>(group, &[Entry { index, data: value.clone(), ..Entry::default() }])
                    .unwrap();
            } else {
                feed.extend_from_slice(key);
                feed.extend_from_slice(&(value.len() as u32).to_le_bytes());
                feed.extend_from_slice(value);
            }
        }
        self.log.write(&mut log, false).unwrap();
        if !feed.is_empty() {
            feed.extend(crc32c::crc32c(&feed).to_le_bytes());
            (&self.feed).write_all(&feed).unwrap();
        }
    }

    /// Returns false if the range does not begin with an entry that raft-engine has.
    pub fn scan(&self, range: &Range<&[u8]>, visit: Visit) -> bool {
        let Some(((group, first), (_, end))) = parse(range.start).zip(parse(range.end)) else { return false };
        let mut entries =
            (first..end).map_while(|index| self.log.get_entry::<Self>(group, index).unwrap()).peekable();
        let has_first = entries.peek().is_some();
        entries.all(|entry| visit(&[&range.start[..3], &entry.index.to_be_bytes()].concat(), &entry.data));
        has_first
    }
}
