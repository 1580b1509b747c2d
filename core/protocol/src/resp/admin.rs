//! The grammar of the commands with which an operator's tools copy, check and reconfigure a cluster.

use liana_model::cluster::Topology;
use liana_model::command::{AdminCommand, Fence, Operation};
use liana_model::feed::FeedId;
use liana_model::format::{Format, Formats};
use liana_model::history::HistoryId;
use liana_model::load::{Load, LoadCommand, chunk};
use liana_model::scan::{Cursor, Scan};
use liana_model::{Key, NodeId, ShardId};

use super::arguments::{Arguments, Keyword, Parsed, set_once, unexpected};
use super::error::{Code, ParseError, invalid, quoted};

/// A request for one page from a replica.
#[derive(Clone, Copy, Debug)]
pub enum ScanRequest {
    /// `SHARD.SCAN`, and the node to read from. If none is named, it is the follower's source for the shard.
    View(Scan, Option<NodeId>),
    /// `SHARD.CHANGES`, which reads the feed's rows after a position.
    Changes(ShardId, FeedId),
}

impl ScanRequest {
    /// The shard to read.
    pub fn shard(self) -> ShardId {
        match self {
            ScanRequest::View(scan, _) => scan.shard,
            ScanRequest::Changes(shard, _) => shard,
        }
    }
}

/// Parses a shard's number, which may be the catalog's.
pub(super) fn shard(arguments: &mut Arguments) -> Parsed<ShardId> {
    let last = arguments.topology.catalog_shard();
    match ShardId::try_from(arguments.number("the shard")?) {
        Ok(shard) if shard <= last => Ok(shard),
        _ => Err(invalid(format!("the shard must be from 0 to {last}"))),
    }
}

pub(super) fn admin_command(name: &[u8], arguments: &mut Arguments) -> Parsed<Operation> {
    let target = shard(arguments)?;
    let admin_command = match name {
        b"SHARD.READVIEW" => AdminCommand::OpenReadView,
        b"OUTBOX.DRAIN" => AdminCommand::DrainOutbox(shard(arguments)?),
        b"SHARD.ARRIVED" => AdminCommand::CheckArrived(arguments.number("the epoch")?),
        b"SHARD.PAUSE" => AdminCommand::Pause(arguments.number("the milliseconds")?),
        b"SHARD.FENCE" => AdminCommand::RaiseFence(fence(arguments)?),
        b"SHARD.WATCH" => {
            let id = arguments.number("the id")?;
            if arguments.words.is_empty() {
                AdminCommand::WatchLink(Key::object(id), 0)
            } else {
                AdminCommand::WatchLink(Key::list(id, arguments.link_type()?.id), arguments.number("id2")?)
            }
        }
        b"SHARD.OPENCUT" => AdminCommand::OpenCut(arguments.number("the cut's number")?),
        b"SHARD.HISTORY" => match arguments.next() {
            None => AdminCommand::History,
            Some(word) if Keyword::new(word).as_bytes() == b"BESIDE" => {
                let other = shard(arguments)?;
                let history = (!arguments.words.is_empty()).then(|| arguments.number("the history"));
                AdminCommand::ReadSurvivor(other, history.transpose()?.map(HistoryId))
            }
            Some(word) if Keyword::new(word).as_bytes() == b"LINK" => {
                let list = Key::list(arguments.number("id1")?, arguments.link_type()?.id);
                AdminCommand::ReadLinkVersion(list, arguments.number("id2")?)
            }
            Some(word) => return Err(unexpected(word)),
        },
        b"SHARD.SETTLE" => check_reader_of_rows(arguments).map(|()| AdminCommand::Settle)?,
        b"SHARD.READCUT" => AdminCommand::ReadCut {
            view: arguments.number("the read view")?,
            page: arguments.number("the page")?,
        },
        _ => AdminCommand::ReserveIds(arguments.number("the id")?),
    };
    arguments.end().map(|()| Operation::AdminCommand { shard: target, admin_command })
}

/// A backup names the newest format whose rows it can read. That of format 11 names none, and would try those of a later format
/// for ever. The refusal of `SHARD.SETTLE` is the one that ends it.
fn check_reader_of_rows(arguments: &mut Arguments) -> Parsed<()> {
    let known = match arguments.next() {
        None => Format::FLEET.0.into(),
        Some(word) if Keyword::new(word).as_bytes() == b"FORMAT" => arguments.number("the format")?,
        Some(word) => return Err(unexpected(word)),
    };
    let format = arguments.topology.format();
    if known < format.0.into() {
        return Err(invalid(format!(
            "the cluster is in format {format}, whose changes a program of format {known} cannot save; run the cluster's release"
        )));
    }
    Ok(())
}

pub(super) fn load(arguments: &mut Arguments) -> Parsed<Operation> {
    let (shard, number) = (shard(arguments)?, arguments.number("the load's number")?);
    let word = arguments.word("the subcommand")?;
    let command = match Keyword::new(word).as_bytes() {
        b"STATUS" => LoadCommand::Status,
        b"BEGIN" => LoadCommand::Begin(arguments.number("the fingerprint")?),
        b"STAGE" => {
            LoadCommand::Stage(arguments.number("the index")?, arguments.data("the chunk", chunk::MAX_BYTES)?)
        }
        b"CLOSE" => {
            let (chunks, mut types) = (arguments.number("the number of chunks")?, Vec::new());
            while arguments.peek().is_some() {
                types.push(arguments.link_type()?);
            }
            LoadCommand::Close { chunks, types }
        }
        b"ADVANCE" => LoadCommand::Advance(arguments.number("the number of bytes")?),
        b"COMMIT" => LoadCommand::Commit,
        b"OPEN" => LoadCommand::Open,
        b"ABANDON" => LoadCommand::Abandon,
        _ => return Err(unexpected(word)),
    };
    if !command.is_valid() {
        return Err(invalid("a number is out of range, or a link type is given twice"));
    }
    arguments.end().map(|()| Operation::Load(Load { shard, number, command }))
}

pub(super) fn fence(arguments: &mut Arguments) -> Parsed<Fence> {
    Ok(Fence { name: arguments.number("the fence's name")?, number: arguments.number("the fence's number")? })
}

pub(super) fn reconfigure(arguments: &mut Arguments) -> Parsed<Operation> {
    let config = arguments.word("the cluster config")?;
    let present = arguments.topology;
    let next = Topology::decode(config).map_err(|error| invalid(error.to_string()))?;
    if next.epoch() != present.epoch() + 1 {
        return Err(ParseError::Invalid(Code::Conflict.because(format!("the epoch is {}", present.epoch()))));
    }
    present.check_successor(&next).map_err(|error| invalid(error.to_string()))?;
    Formats::KNOWN
        .check(next.format())
        .map_err(|unknown| invalid(format!("the cluster config {unknown}")))?;
    arguments.end().map(|()| Operation::Reconfigure { config: config.to_vec().into() })
}

pub(super) fn scan(arguments: &mut Arguments) -> Parsed<ScanRequest> {
    let shard = shard(arguments)?;
    let read_view = arguments.number("the read view")?;
    let cursor = Cursor::parse(arguments.word("the cursor")?);
    let cursor = cursor.ok_or_else(|| invalid("the cursor must be 0, or the one that the last page gave"))?;
    let mut replica = None;
    let mut digest = None;
    let mut purged = None;
    while let Some(word) = arguments.next() {
        match Keyword::new(word).as_bytes() {
            b"REPLICA" => set_once(&mut replica, replica_of(shard, arguments)?, word)?,
            b"DIGEST" => set_once(&mut digest, (), word)?,
            b"PURGED" => set_once(&mut purged, (), word)?,
            _ => return Err(unexpected(word)),
        }
    }
    let scan = Scan { shard, read_view, cursor, digest: digest.is_some(), purged: purged.is_some() };
    Ok(ScanRequest::View(scan, replica))
}

pub(super) fn changes(arguments: &mut Arguments) -> Parsed<ScanRequest> {
    let shard = shard(arguments)?;
    let after = FeedId::parse(arguments.word("the position")?, u64::MAX);
    let after = after.ok_or_else(|| invalid("the position must be VERSION or VERSION-SEQUENCE"))?;
    arguments.end().map(|()| ScanRequest::Changes(shard, after))
}

fn replica_of(shard: ShardId, arguments: &mut Arguments) -> Parsed<NodeId> {
    let name = arguments.word("the node")?;
    let topology = arguments.topology;
    let node = topology.placement(shard).holders().find(|&node| topology.node(node).name.as_bytes() == name);
    node.ok_or_else(|| invalid(format!("{} holds no replica of shard {shard}", quoted(name))))
}
