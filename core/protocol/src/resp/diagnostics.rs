//! The grammar of `SLOWLOG` and `CLIENT`, with which an operator finds slow commands and the clients that sent them.

use liana_model::Millis;

use super::arguments::{Arguments, Keyword, Parsed};
use super::error::{invalid, quoted};

/// After `CLIENT LEASE`, a connection's writes are taken for this long. A `ONCE` key has only a minute to spare for the time
/// that an attempt spends on its way, as in a proxy.
pub const CONNECTION_LEASE: Millis = 45_000;
/// How many entries `SLOWLOG GET` returns if it is given no count, as in Redis.
const DEFAULT_ENTRIES: u64 = 10;

/// The subcommands of `SLOWLOG`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SlowLogRequest {
    /// `SLOWLOG GET [count]`: at most this many entries, newest first.
    Get(u64),
    /// `SLOWLOG LEN`.
    Len,
    /// `SLOWLOG RESET`.
    Reset,
}

/// The subcommands of `CLIENT`, apart from `TICKETS`, `ABSENCES`, `UNORDERED`, `ORDER`, `SLACK`, `LOAD`, `WROTE`, `TRACKING` and `CACHING`.
#[derive(Debug, PartialEq, Eq)]
pub enum ClientRequest<'w> {
    /// `CLIENT SETNAME` or `CLIENT SETINFO`.
    Set(ClientAttribute, &'w [u8]),
    /// `CLIENT GETNAME`.
    GetName,
    /// `CLIENT ID`.
    Id,
    /// `CLIENT LEASE`: the client will send nothing more until it has the reply, so its later writes are no older than this.
    Lease,
    /// `CLIENT LIST`, of the connections with these ids, or of all connections.
    List(Option<Box<[u64]>>),
}

/// What a client may say about itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClientAttribute {
    /// The connection's name.
    Name,
    /// The name of the client's library.
    LibraryName,
    /// The version of that library.
    LibraryVersion,
    /// An attribute that a later Redis may define. It is ignored.
    Other,
}

pub(super) fn slow_log(arguments: &mut Arguments) -> Parsed<SlowLogRequest> {
    let word = arguments.word("the subcommand")?;
    Ok(match (Keyword::new(word).as_bytes(), arguments.words) {
        (b"GET", []) => SlowLogRequest::Get(DEFAULT_ENTRIES),
        (b"GET", [b"-1"]) => {
            arguments.next();
            SlowLogRequest::Get(u64::MAX)
        }
        (b"GET", _) => SlowLogRequest::Get(arguments.number("the count")?),
        (b"LEN", _) => SlowLogRequest::Len,
        (b"RESET", _) => SlowLogRequest::Reset,
        _ => return Err(invalid("SLOWLOG takes GET [count], LEN or RESET")),
    })
}

pub(super) fn client<'w>(subcommand: &[u8], arguments: &mut Arguments<'_, 'w>) -> Parsed<ClientRequest<'w>> {
    Ok(match Keyword::new(subcommand).as_bytes() {
        b"SETNAME" => ClientRequest::Set(ClientAttribute::Name, arguments.word("the name")?),
        b"SETINFO" => {
            let attribute = match Keyword::new(arguments.word("the attribute")?).as_bytes() {
                b"LIB-NAME" => ClientAttribute::LibraryName,
                b"LIB-VER" => ClientAttribute::LibraryVersion,
                _ => ClientAttribute::Other,
            };
            ClientRequest::Set(attribute, arguments.word("the value")?)
        }
        b"GETNAME" => ClientRequest::GetName,
        b"ID" => ClientRequest::Id,
        b"LEASE" => ClientRequest::Lease,
        b"LIST" => ClientRequest::List(listed_ids(arguments)?),
        _ => return Err(invalid(format!("unknown subcommand {} of CLIENT", quoted(subcommand)))),
    })
}

/// Every client is of Redis's type `normal`, so the other types have none.
fn listed_ids(arguments: &mut Arguments) -> Parsed<Option<Box<[u64]>>> {
    let Some(filter) = arguments.next() else { return Ok(None) };
    match Keyword::new(filter).as_bytes() {
        b"ID" => {
            let mut ids = vec![arguments.number("the id")?];
            while !arguments.words.is_empty() {
                ids.push(arguments.number("the id")?);
            }
            ids.sort_unstable();
            Ok(Some(ids.into()))
        }
        b"TYPE" => match Keyword::new(arguments.word("the type")?).as_bytes() {
            b"NORMAL" => Ok(None),
            b"MASTER" | b"REPLICA" | b"SLAVE" | b"PUBSUB" => Ok(Some(Box::default())),
            _ => Err(invalid("the type must be normal, master, replica or pubsub")),
        },
        _ => Err(invalid("CLIENT LIST takes TYPE type, ID id [id ...] or nothing")),
    }
}
