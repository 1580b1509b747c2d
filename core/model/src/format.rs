//! The version of everything that nodes store and send each other, which is what lets a cluster be upgraded while it
//! serves.
//!
//! One number, the [`Format`], covers the data folder, the log's entries and the messages between nodes. A program
//! knows a range of [`Formats`], and the cluster config names the one that is in use. A new program therefore goes on
//! writing the old format, and can be rolled back, until the operator *finalises* the upgrade:
//!
//! 1. `liana upgrade finalize` checks that every node knows the new format, and commits a config that names it.
//! 2. Each primary that adopts the config marks its next log entry with the format.
//! 3. Every replica changes its behaviour when it applies that entry, so all of them change at the same index.
//!
//! A node records a format in its data folder before it stores anything of that format, so an older program can refuse
//! the folder without opening it. `CONTRIBUTING.md` says how to add a format.
//!
//! No node serves in formats 8 to 12. A cluster of those is stopped, and [migrated](Format::migrated) as it starts again.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::new_ids::IdClock;

/// The version of the data folder, the log's entries and the messages between nodes. It only ever rises in a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Format(pub u8);

impl Format {
    /// The first format that was frozen. No release had a lower one.
    pub const FIRST: Format = Format(8);
    /// The change feed's rows hold versions and times as differences, which makes them shorter.
    pub const COMPACT_FEED: Format = Format(9);
    /// Nodes keep and exchange more evidence of what has happened, and check more of what they are sent.
    pub const SAFEGUARDS: Format = Format(10);
    /// Recoveries guess nothing, and nodes weigh the evidence of a loss before they answer.
    pub const FLEET: Format = Format(11);
    /// Shards record what a restore or an undo would have to guess, and nodes demand more proof before they serve.
    pub const STRICT: Format = Format(12);
    /// Configs, histories and the feed's ids name what they descend from, so that none passes for another.
    pub const EXACT: Format = Format(13);
    /// A write takes bounded work and memory to apply, and a cap deletes the links that await a purge before any other.
    pub const BOUNDED: Format = Format(14);

    /// The clock that ids follow after a recovery or a restore. A node of format 10 would not look above the slow one.
    pub fn id_clock(self) -> IdClock {
        if self >= Format::FLEET { IdClock::FAST } else { IdClock::SLOW }
    }

    /// Whether this is one of formats 8 to 12, whose folders and log entries are still read, but in which no node serves.
    pub fn is_retired(self) -> bool {
        (Format::FIRST..Formats::KNOWN.oldest).contains(&self)
    }

    /// Whether this is format 8 or 9, whose log entries are applied by rules of their own.
    pub fn has_old_rules(self) -> bool {
        (Format::FIRST..Format::SAFEGUARDS).contains(&self)
    }

    /// The format in which a cluster runs if its config or its data names this one.
    ///
    /// This is the whole migration. The logs of a stopped cluster are unequal, so no node can convert its folder alone. But
    /// every node acts as if the oldest format that it serves in had been finalised, so each shard changes at its next
    /// primary's first entry.
    pub fn migrated(self) -> Format {
        if self.is_retired() { Formats::KNOWN.oldest } else { self }
    }
}

/// A cluster file that names no format, and a shard that has applied no entry, have the first.
impl Default for Format {
    fn default() -> Format {
        Format::FIRST
    }
}

/// A range of formats, with both of its ends. Its text is `10-11`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Formats {
    /// The lowest format of the range.
    pub oldest: Format,
    /// The highest format of the range.
    pub newest: Format,
}

impl Formats {
    /// The formats in which this program serves.
    pub const KNOWN: Formats = Formats { oldest: Format::EXACT, newest: Format::BOUNDED };

    /// The formats that the program knew before the newest was added. Upgrades are tested from these.
    pub const PREVIOUS: Formats = Formats { oldest: Format::STRICT, newest: Format::EXACT };

    /// Whether the format lies in the range.
    pub const fn contains(self, format: Format) -> bool {
        self.oldest.0 <= format.0 && format.0 <= self.newest.0
    }

    /// Fails unless a program that knows this range can use the format.
    pub fn check(self, format: Format) -> Result<(), UnknownFormat> {
        if self.contains(format) { Ok(()) } else { Err(UnknownFormat { format, known: self }) }
    }

    /// The part of the range that a node may still speak once its cluster uses `in_use`.
    pub fn since(self, in_use: Format) -> Formats {
        Formats { oldest: self.oldest.max(in_use), ..self }
    }

    /// The newest format that both ranges have.
    pub fn agree(self, other: Formats) -> Option<Format> {
        let newest = self.newest.min(other.newest);
        (self.contains(newest) && other.contains(newest)).then_some(newest)
    }

    /// Parses the range's text.
    pub fn parse(text: &str) -> Option<Formats> {
        let (oldest, newest) = text.split_once('-')?;
        Some(Formats { oldest: Format(oldest.parse().ok()?), newest: Format(newest.parse().ok()?) })
    }

    /// Names the range in a sentence, such as "format 8" or "formats 8 to 9".
    pub fn in_words(self) -> String {
        let Formats { oldest, newest } = self;
        if oldest == newest { format!("format {newest}") } else { format!("formats {oldest} to {newest}") }
    }
}

/// Something is in a format that the program does not know. The message lacks its subject.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("is in format {format}, and this program knows only {}", known.in_words())]
pub struct UnknownFormat {
    format: Format,
    known: Formats,
}

impl fmt::Display for Format {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl fmt::Display for Formats {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}-{}", self.oldest, self.newest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::{ClusterSpec, Edit, NodeSpec, Survive, Topology};
    use crate::history::ShardPosition;

    fn range(text: &str) -> Formats {
        Formats::parse(text).unwrap()
    }

    #[test]
    fn a_migrated_config_can_be_edited_before_it_names_its_new_format() {
        let spec = ClusterSpec { format: Format::FLEET, ..ClusterSpec::uniform(1, 1, 1, Survive::Nothing) };
        let config = Topology::new(spec).unwrap();
        let moved = NodeSpec { http: "elsewhere:1".into(), ..config.node(0).clone() };
        let edited = config.edited(&[Edit::Add(moved)]).unwrap().unwrap();
        assert_eq!((edited.format(), edited.changes().former_addresses.len()), (Format::EXACT, 1));
        let committed = edited.committed_at(ShardPosition { version: 1, ..ShardPosition::default() });
        assert!(committed.unwrap().catalog_position().is_some());
    }

    #[test]
    fn a_vacant_seat_is_not_awaited_once_a_migrated_config_names_its_new_format() {
        let mut spec =
            ClusterSpec { format: Format::STRICT, ..ClusterSpec::uniform(1, 1, 2, Survive::Nothing) };
        let seat = spec.nodes.iter().rposition(|node| node.role == crate::cluster::Role::Follower).unwrap();
        spec.nodes[seat].seat = true;
        let config = Topology::new(spec).unwrap();
        let awaited = |config: &Topology| Vec::from_iter(config.possible_witnesses());
        assert!(!awaited(&config).contains(&(seat as crate::NodeId)));
        assert_eq!(awaited(&config.finalized(config.format()).unwrap()), awaited(&config));
    }

    #[test]
    fn two_nodes_agree_on_the_newest_format_that_both_may_speak() {
        assert_eq!(range("8-9").agree(range("8-8")), Some(Format(8)));
        assert_eq!(range("8-9").agree(range("9-10")), Some(Format(9)));
        assert_eq!(range("8-9").since(Format(9)).agree(range("8-8")), None);
        assert_eq!(range("8-8").since(Format(9)).agree(range("8-9")), None);
    }
}
