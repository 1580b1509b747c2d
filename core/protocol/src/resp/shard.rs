//! The grammar of the `SHARD` commands, with which tools copy, check and reshape a cluster.

use liana_model::cluster::Topology;
use liana_model::command::{AdminCommand, Operation};
use liana_model::scan::{Cursor, Scan};
use liana_model::{NodeId, ShardId};

use super::arguments::{Arguments, Keyword, Parsed, set_once, unexpected};
use super::error::{Code, ParseError, invalid, quoted};

#[derive(Clone, Copy, Debug)]
pub struct ScanRequest {
    pub scan: Scan,
    /// If none is named, the one that the follower streams from.
    pub replica: Option<NodeId>,
}

/// The catalog's shard counts too.
pub(super) fn shard(arguments: &mut Arguments) -> Parsed<ShardId> {
    let (number, last) = (arguments.number("the shard")?, arguments.topology.catalog_shard());
    let shard = ShardId::try_from(number).ok().filter(|&shard| shard <= last);
    shard.ok_or_else(|| invalid(format!("the shard must be from 0 to {last}")))
}

pub(super) fn admin_command(name: &[u8], arguments: &mut Arguments) -> Parsed<Operation> {
    let this = shard(arguments)?;
    let admin_command = match name {
        b"SHARD.READVIEW" => AdminCommand::OpenReadView,
        b"OUTBOX.DRAIN" => AdminCommand::DrainOutbox(shard(arguments)?),
        b"SHARD.ARRIVED" => AdminCommand::CheckArrived(arguments.number("the epoch")?),
        _ => AdminCommand::ReserveIds(arguments.number("the id")?),
    };
    arguments.end().map(|()| Operation::AdminCommand { shard: this, admin_command })
}

pub(super) fn reshape(arguments: &mut Arguments) -> Parsed<Operation> {
    let (shape, present) = (arguments.word("the shape")?, arguments.topology);
    let next = Topology::decode(shape).map_err(|error| invalid(error.to_string()))?;
    if next.epoch() != present.epoch() + 1 {
        return Err(ParseError::Invalid(Code::Conflict.because(format!("the epoch is {}", present.epoch()))));
    }
    present.check_successor(&next).map_err(|error| invalid(error.to_string()))?;
    arguments.end().map(|()| Operation::Reconfigure { config: shape.to_vec().into() })
}

pub(super) fn scan(arguments: &mut Arguments) -> Parsed<ScanRequest> {
    let (shard, pin) = (shard(arguments)?, arguments.number("the pin")?);
    let cursor = Cursor::parse(arguments.word("the cursor")?);
    let cursor = cursor.ok_or_else(|| invalid("the cursor must be 0, or the one that the last page gave"))?;
    let (mut replica, mut digest) = (None, None);
    while let Some(word) = arguments.next() {
        match Keyword::new(word).as_bytes() {
            b"REPLICA" => set_once(&mut replica, replica_of(shard, arguments)?, word)?,
            b"DIGEST" => set_once(&mut digest, (), word)?,
            _ => return Err(unexpected(word)),
        }
    }
    Ok(ScanRequest { scan: Scan { shard, read_view: pin, cursor, digest: digest.is_some() }, replica })
}

fn replica_of(shard: ShardId, arguments: &mut Arguments) -> Parsed<NodeId> {
    let (name, topology) = (arguments.word("the node")?, arguments.topology);
    let node = topology.placement(shard).holders().find(|&node| topology.node(node).name.as_bytes() == name);
    node.ok_or_else(|| invalid(format!("{} holds no replica of shard {shard}", quoted(name))))
}
