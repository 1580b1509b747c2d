//! The grammar of the commands that read the change feed: `XREAD`, `XRANGE` and `XINFO`.

use liana_model::feed::{FeedId, StampedId};
use liana_model::{Millis, ShardId};

use super::arguments::{Arguments, Keyword, Parsed, set_once, unexpected};
use super::error::{ParseError, invalid, quoted};

const STREAM_PREFIX: &str = "changes:";
/// Every command must be answered within five seconds, so a longer `BLOCK`, or `BLOCK 0`, waits only this long.
pub const MAX_BLOCK: Millis = 4000;

/// A parsed read of one or more shards' feeds.
#[derive(Debug, PartialEq, Eq)]
pub struct FeedRequest {
    /// Which command was sent, with the arguments that only that command has.
    pub command: FeedCommand,
    /// Each stream's shard, and where to start in it. There is at least one, and only `XREAD` can have more.
    pub streams: Vec<(ShardId, FeedStart)>,
    /// If `XREAD` has the option `STAMPED`, the [stamp](StampedId) that came with each stream's position.
    pub stamps: Option<Vec<Option<u32>>>,
    /// The most entries to return from each stream.
    pub count: u64,
}

/// The commands that read the feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FeedCommand {
    /// `XREAD`, which fails if it would skip trimmed entries.
    Read {
        /// How long to wait for an entry. It is 0 if the command must not wait.
        block: Millis,
    },
    /// `XRANGE`, which returns whichever entries of its range are still kept.
    Range {
        /// The highest id to return.
        through: FeedId,
    },
    /// `XINFO STREAM`.
    Info,
    /// `XINFO POSITION`, which gives a position its stamp, or says what `$` stands for.
    Position,
}

/// Where a read starts in one stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FeedStart {
    /// With the first entry whose id is higher than this.
    After(FeedId),
    /// With the next change to be made, which a client writes as `$`.
    Now,
}

/// The name by which clients know a shard's feed.
pub fn stream_name(shard: ShardId) -> String {
    format!("{STREAM_PREFIX}{shard}")
}

/// Returns `None` if `name` is not a command of the feed.
pub(super) fn parse(name: &[u8], arguments: &mut Arguments) -> Parsed<Option<FeedRequest>> {
    let request = match name {
        b"XREAD" => read(arguments)?,
        b"XRANGE" => range(arguments)?,
        b"XINFO" => info(arguments)?,
        _ => return Ok(None),
    };
    arguments.end().map(|()| Some(request))
}

fn read(arguments: &mut Arguments) -> Parsed<FeedRequest> {
    let mut count = None;
    let mut block = None;
    let mut stamped = None;
    loop {
        let word = arguments.word("STREAMS")?;
        match Keyword::new(word).as_bytes() {
            b"COUNT" => set_once(&mut count, arguments.number("the count")?, word)?,
            b"BLOCK" => set_once(&mut block, arguments.number("the time to block")?, word)?,
            b"STAMPED" => set_once(&mut stamped, (), word)?,
            b"STREAMS" => break,
            _ => return Err(unexpected(word)),
        }
    }
    // As in Redis, 0 means no limit for both options.
    let count = match count {
        None | Some(0) => u64::MAX,
        Some(count) => count,
    };
    let block = match block {
        None => 0,
        Some(0) => MAX_BLOCK,
        Some(block) => block.min(MAX_BLOCK),
    };
    let mut stamps = stamped.map(|()| Vec::new());
    let streams = streams(arguments, stamps.as_mut())?;
    Ok(FeedRequest { command: FeedCommand::Read { block }, streams, stamps, count })
}

/// Parses the rest of an `XREAD`: all the names, and then all the ids. They may have stamps only if there is a list for those.
fn streams(
    arguments: &mut Arguments,
    mut stamps: Option<&mut Vec<Option<u32>>>,
) -> Parsed<Vec<(ShardId, FeedStart)>> {
    let words = std::mem::take(&mut arguments.words);
    if words.is_empty() || !words.len().is_multiple_of(2) {
        return Err(invalid("STREAMS takes the streams' names, and then one id or '$' for each"));
    }
    let (names, ids) = words.split_at(words.len() / 2);
    let mut is_named = vec![false; arguments.topology.catalog_shard().into()];
    let mut streams = Vec::new();
    for (&name, &id) in names.iter().zip(ids) {
        let shard = shard_of_stream(name, arguments)?;
        if std::mem::replace(&mut is_named[usize::from(shard)], true) {
            return Err(invalid(format!("the stream {} is named twice", quoted(name))));
        }
        let (start, stamp) = match StampedId::parse(id) {
            Some(StampedId { id, stamp }) if stamps.is_some() => (FeedStart::After(id), stamp),
            _ if id == b"$" => (FeedStart::Now, None),
            _ => (FeedStart::After(entry_id(id, 0)?), None),
        };
        stamps.iter_mut().for_each(|stamps| stamps.push(stamp));
        streams.push((shard, start));
    }
    Ok(streams)
}

/// Both bounds are inclusive, unless they begin with `(`. A bound without a sequence number covers its whole version.
fn range(arguments: &mut Arguments) -> Parsed<FeedRequest> {
    let shard = shard_of_stream(arguments.word("the stream")?, arguments)?;
    let after = match arguments.word("the start")? {
        [b'(', id @ ..] => entry_id(id, 0)?,
        bound => inclusive_bound(bound, 0)?.previous(),
    };
    let through = match arguments.word("the end")? {
        [b'(', id @ ..] => entry_id(id, u64::MAX)?.previous(),
        bound => inclusive_bound(bound, u64::MAX)?,
    };
    let count = match arguments.next() {
        None => u64::MAX,
        Some(word) if word.eq_ignore_ascii_case(b"COUNT") => arguments.number("the count")?,
        Some(word) => return Err(unexpected(word)),
    };
    let streams = vec![(shard, FeedStart::After(after))];
    Ok(FeedRequest { command: FeedCommand::Range { through }, streams, stamps: None, count })
}

fn info(arguments: &mut Arguments) -> Parsed<FeedRequest> {
    let word = arguments.word("the subcommand")?;
    let (command, count) = match Keyword::new(word).as_bytes() {
        b"STREAM" => (FeedCommand::Info, u64::MAX),
        b"POSITION" => (FeedCommand::Position, 0),
        _ => {
            let word = quoted(word);
            return Err(invalid(format!(
                "unknown subcommand {word} of XINFO; there are STREAM and POSITION"
            )));
        }
    };
    let shard = shard_of_stream(arguments.word("the stream")?, arguments)?;
    let start = match command {
        FeedCommand::Position => match arguments.word("the id")? {
            b"$" => FeedStart::Now,
            id => FeedStart::After(entry_id(id, 0)?),
        },
        _ => FeedStart::After(FeedId::START),
    };
    Ok(FeedRequest { command, streams: vec![(shard, start)], stamps: None, count })
}

fn shard_of_stream(name: &[u8], arguments: &Arguments) -> Parsed<ShardId> {
    let shards = arguments.topology.catalog_shard();
    let number = name.strip_prefix(STREAM_PREFIX.as_bytes()).and_then(|digits| str::from_utf8(digits).ok());
    match number.and_then(|digits| digits.parse().ok()) {
        // A reply names the stream, so another spelling of the number would not be recognized.
        Some(shard) if shard < shards && stream_name(shard).as_bytes() == name => Ok(shard),
        _ => Err(no_such_stream(name, shards)),
    }
}

fn no_such_stream(name: &[u8], shards: ShardId) -> ParseError {
    invalid(format!("no such key {}; the streams are changes:0 to {}", quoted(name), stream_name(shards - 1)))
}

fn inclusive_bound(word: &[u8], default_sequence: u64) -> Parsed<FeedId> {
    match word {
        b"-" => Ok(FeedId::START),
        b"+" => Ok(FeedId::END),
        _ => entry_id(word, default_sequence),
    }
}

fn entry_id(word: &[u8], default_sequence: u64) -> Parsed<FeedId> {
    FeedId::parse(word, default_sequence)
        .ok_or_else(|| invalid(format!("a stream id must be VERSION-SEQ or VERSION, not {}", quoted(word))))
}

#[cfg(test)]
mod tests {
    use liana_model::catalog::Catalog;
    use liana_model::cluster::{ClusterSpec, Survive, Topology};

    use super::*;

    fn parsed(command: &str) -> Option<FeedRequest> {
        let topology = Topology::new(ClusterSpec::uniform(3, 1, 1, Survive::Region)).unwrap();
        let words: Vec<_> = command.split(' ').map(str::as_bytes).collect();
        let mut arguments = Arguments {
            words: &words[1..],
            catalog: &Catalog::default(),
            topology: &topology,
            token_keys: &Default::default(),
            unchecked_types: None,
        };
        parse(words[0], &mut arguments).ok().flatten()
    }

    fn after(version: u64, sequence: u64) -> FeedStart {
        FeedStart::After(FeedId { version, sequence })
    }

    #[test]
    fn a_read_pairs_its_names_with_its_ids_and_never_blocks_for_ever() {
        let request = parsed("XREAD block 0 count 5 streams changes:2 changes:0 7 $").unwrap();
        assert_eq!(request.streams, [(2, after(7, 0)), (0, FeedStart::Now)]);
        assert_eq!((request.command, request.count), (FeedCommand::Read { block: MAX_BLOCK }, 5));
    }

    #[test]
    fn only_a_stamped_read_takes_stamps() {
        let request = parsed("XREAD STAMPED STREAMS changes:2 changes:0 changes:1 7-1-9 7-1 $").unwrap();
        assert_eq!(request.streams, [(2, after(7, 1)), (0, after(7, 1)), (1, FeedStart::Now)]);
        assert_eq!(request.stamps, Some(vec![Some(9), None, None]));
        assert_eq!(parsed("XREAD STREAMS changes:2 7-1-9"), None);
        assert_eq!(parsed("XREAD STAMPED STREAMS changes:2 7-1-9-9"), None);
    }

    #[test]
    fn the_bounds_of_a_range_are_inclusive_unless_they_are_marked() {
        let bounds = |command| parsed(command).map(|request| (request.streams[0].1, request.command));
        let range = |version, sequence| FeedCommand::Range { through: FeedId { version, sequence } };
        assert_eq!(bounds("XRANGE changes:0 5 9"), Some((after(4, u64::MAX), range(9, u64::MAX))));
        assert_eq!(bounds("XRANGE changes:0 (5-1 (9-1"), Some((after(5, 1), range(9, 0))));
        assert_eq!(bounds("XRANGE changes:0 - +"), Some((after(0, 0), range(u64::MAX, u64::MAX))));
    }

    #[test]
    fn a_malformed_command_is_refused() {
        for command in [
            "XREAD STREAMS",
            "XREAD STREAMS changes:0",
            "XREAD STREAMS changes:3 0",
            "XREAD STREAMS changes:01 0",
            "XREAD STREAMS changes:0 changes:0 0 0",
            "XREAD STREAMS changes:0 >",
            "XREAD COUNT -1 STREAMS changes:0 0",
            "XRANGE changes:0 (- +",
            "XRANGE changes:0 - + COUNT 1 2",
            "XINFO GROUPS changes:0",
            "XINFO STREAM changes:0 FULL",
        ] {
            assert_eq!(parsed(command), None, "{command}");
        }
    }
}
