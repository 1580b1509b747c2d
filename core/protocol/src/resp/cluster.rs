//! The grammar of the commands with which a Redis Cluster client discovers the nodes: `CLUSTER` and `COMMAND`.

use liana_model::RegionId;
use liana_model::slot::{Slot, slot_of_key};

use super::arguments::{Arguments, Keyword, Parsed};
use super::error::{invalid, quoted};
use super::write;

/// The subcommands of `CLUSTER`. A follower presents its region's followers as the nodes of a Redis Cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClusterRequest {
    /// `CLUSTER SLOTS`: the ranges of slots, each with the working follower that owns it.
    Slots,
    /// `CLUSTER SLOTS region`, which is Liana's own, for clients that watch the followers' health themselves.
    SlotsOfRegion(RegionId),
    /// `CLUSTER CELLS region`, for the same clients: the followers of each cell.
    Cells(RegionId),
    /// `CLUSTER SHARDS`: the same ranges, grouped by follower.
    Shards,
    /// `CLUSTER NODES`: the same again, as Redis's lines of text.
    Nodes,
    /// `CLUSTER INFO`: a summary of the cluster's state.
    Info,
    /// `CLUSTER MYID`: this follower's id in the other replies.
    MyId,
    /// `CLUSTER KEYSLOT key`, with the key's slot already computed.
    KeySlot(Slot),
}

/// The subcommands of `COMMAND`, from which a cluster client learns where each command has its key.
#[derive(Debug, PartialEq, Eq)]
pub enum CommandRequest {
    /// `COMMAND` or `COMMAND INFO`, with `None` for each name that is not a command.
    Info(Vec<Option<&'static CommandInfo>>),
    /// `COMMAND COUNT`.
    Count,
    /// `COMMAND DOCS`, which `redis-cli` sends when it starts.
    Docs,
}

/// What `COMMAND` says of one command.
#[derive(Debug, PartialEq, Eq)]
pub struct CommandInfo {
    /// The command's name, in lower case.
    pub name: &'static str,
    /// The fewest words that the command takes, counting its name.
    pub least_words: u64,
    /// Redis's flags, such as `readonly` and `write`.
    pub flags: &'static [&'static str],
    /// The position of the word by which a client should route the command, or 0 if there is none.
    pub key: u64,
}

const fn command(name: &'static str, least_words: u64, flags: &'static [&str], key: u64) -> CommandInfo {
    CommandInfo { name, least_words, flags, key }
}

const READ: &[&str] = &["readonly"];
const WRITE: &[&str] = &["write"];
const ADMIN: &[&str] = &["admin"];
const OTHER: &[&str] = &["fast"];

/// Every command. `OBJ.ADD` and `LINK.DEFINE` name no id, but are listed with a key, because some clients refuse a
/// write that has none. The reads must stay first, and in this order, for [`CommandId`](super::CommandId).
pub static COMMANDS: &[CommandInfo] = &[
    command("read", 3, READ, 2),
    command("obj.get", 2, READ, 1),
    command("link.count", 3, READ, 1),
    command("link.range", 5, READ, 1),
    command("link.timerange", 6, READ, 1),
    command("link.page", 6, READ, 1),
    command("link.get", 4, READ, 1),
    command("link.revrange", 5, READ, 1),
    command("link.revpage", 6, READ, 1),
    command("link.since", 5, READ, 1),
    command("plan", 3, READ, 2),
    command("obj.add", 3, WRITE, 1),
    command("obj.newid", 1, WRITE, 0),
    command("obj.put", 4, WRITE, 1),
    command("obj.update", 3, WRITE, 1),
    command("obj.merge", 3, WRITE, 1),
    command("obj.check", 3, WRITE, 1),
    command("obj.del", 2, WRITE, 1),
    command("obj.purge", 2, WRITE, 1),
    command("link.add", 4, WRITE, 1),
    command("link.del", 4, WRITE, 1),
    command("link.retype", 5, WRITE, 1),
    command("link.incr", 5, WRITE, 1),
    command("link.check", 5, WRITE, 1),
    command("link.clear", 3, WRITE, 1),
    command("link.replace", 4, WRITE, 1),
    command("link.define", 2, WRITE, 1),
    command("link.types", 1, READ, 0),
    command("obj.scan", 3, READ, 1),
    command("link.scan", 3, READ, 1),
    command("locate", 2, READ, 1),
    command("session.merge", 2, READ, 0),
    command("xread", 4, READ, 0),
    command("xrange", 4, READ, 1),
    command("xinfo", 3, READ, 2),
    command("topology", 1, READ, 0),
    command("config.get", 1, ADMIN, 0),
    command("config.set", 2, ADMIN, 0),
    command("shard.arrived", 3, ADMIN, 0),
    command("shard.history", 2, ADMIN, 0),
    command("shard.load", 4, ADMIN, 0),
    command("shard.opencut", 3, ADMIN, 0),
    command("shard.pause", 3, ADMIN, 0),
    command("shard.readcut", 4, ADMIN, 0),
    command("outbox.drain", 3, ADMIN, 0),
    command("shard.readview", 2, ADMIN, 0),
    command("shard.replicas", 2, ADMIN, 0),
    command("shard.reserve", 3, ADMIN, 0),
    command("shard.scan", 4, ADMIN, 0),
    command("slowlog", 2, ADMIN, 0),
    command("auth", 2, OTHER, 0),
    command("client", 2, OTHER, 0),
    command("cluster", 2, OTHER, 0),
    command("command", 1, OTHER, 0),
    command("discard", 1, OTHER, 0),
    command("echo", 2, OTHER, 0),
    command("exec", 1, OTHER, 0),
    command("hello", 1, OTHER, 0),
    command("info", 1, OTHER, 0),
    command("multi", 1, OTHER, 0),
    command("ping", 1, OTHER, 0),
    command("quit", 1, OTHER, 0),
    command("readonly", 1, OTHER, 0),
    command("readwrite", 1, OTHER, 0),
    command("select", 2, OTHER, 0),
    command("unwatch", 1, OTHER, 0),
];

/// Keeps the reply to `COMMAND INFO` small, whatever is asked.
const MAX_NAMES: usize = 1000;

pub(super) fn cluster(arguments: &mut Arguments) -> Parsed<ClusterRequest> {
    let word = arguments.word("the subcommand")?;
    Ok(match Keyword::new(word).as_bytes() {
        b"SLOTS" if arguments.words.is_empty() => ClusterRequest::Slots,
        b"SLOTS" => ClusterRequest::SlotsOfRegion(write::region(arguments)?),
        b"CELLS" => ClusterRequest::Cells(write::region(arguments)?),
        b"SHARDS" => ClusterRequest::Shards,
        b"NODES" => ClusterRequest::Nodes,
        b"INFO" => ClusterRequest::Info,
        b"MYID" => ClusterRequest::MyId,
        b"KEYSLOT" => ClusterRequest::KeySlot(slot_of_key(arguments.word("the key")?)),
        _ => return Err(invalid(format!("unknown subcommand {} of CLUSTER", quoted(word)))),
    })
}

pub(super) fn command_request(arguments: &mut Arguments) -> Parsed<CommandRequest> {
    let word = arguments.next().unwrap_or(b"INFO");
    let find =
        |name: &&[u8]| COMMANDS.iter().find(|command| name.eq_ignore_ascii_case(command.name.as_bytes()));
    Ok(match (Keyword::new(word).as_bytes(), std::mem::take(&mut arguments.words)) {
        (b"INFO", []) => CommandRequest::Info(COMMANDS.iter().map(Some).collect()),
        (b"INFO", names) if names.len() <= MAX_NAMES => {
            CommandRequest::Info(names.iter().map(find).collect())
        }
        (b"INFO", _) => return Err(invalid(format!("COMMAND INFO takes at most {MAX_NAMES} names"))),
        (b"COUNT", []) => CommandRequest::Count,
        (b"DOCS", _) => CommandRequest::Docs,
        _ => return Err(invalid("COMMAND takes INFO [name ...], COUNT, DOCS or nothing")),
    })
}

#[cfg(test)]
mod tests {
    use liana_model::catalog::Catalog;
    use liana_model::cluster::{ClusterSpec, Survive, Topology};

    use super::*;
    use crate::resp::{ParseError, ReadRequest, Request};

    #[test]
    fn the_parser_knows_every_listed_command_and_needs_arguments_exactly_where_the_list_says_so() {
        let topology = Topology::new(ClusterSpec::uniform(1, 1, 1, Survive::Nothing)).unwrap();
        for CommandInfo { name, least_words, .. } in COMMANDS {
            match Request::parse(
                &[name.as_bytes()],
                &Catalog::default(),
                &topology,
                &Default::default(),
                &mut ReadRequest::default(),
            ) {
                Err(ParseError::Invalid(error)) => {
                    assert!(*least_words > 1 && !error.message.contains("unknown command"), "{name}")
                }
                _ => assert_eq!(*least_words, 1, "{name}"),
            }
        }
    }
}
