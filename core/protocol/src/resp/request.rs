//! Tells the kinds of command apart.

use liana_model::catalog::Catalog;
use liana_model::cluster::Topology;
use liana_model::command::Operation;
use liana_model::{Id, ShardId};

use super::access::{Access, Login};
use super::arguments::{Arguments, Keyword, Parsed, unexpected};
use super::cluster::{self, ClusterRequest, CommandRequest};
use super::error::{Code, ParseError, invalid, quoted};
use super::read::{Form, ReadRequest};
use super::reply::Protocol;
use super::shard::{self, ScanRequest};
use super::write::{self, WriteRequest};

#[derive(Debug)]
pub enum Request<'w> {
    /// Its items are in the [`ReadRequest`] that the caller lent.
    Read,
    Write(Box<WriteRequest>),
    Scan(Box<ScanRequest>),
    Control(Control<'w>),
}

/// Commands that a follower answers by itself.
#[derive(Debug, PartialEq, Eq)]
pub enum Control<'w> {
    Ping,
    Echo(&'w [u8]),
    Hello(Option<Protocol>, Option<Login<'w>>),
    Auth(Login<'w>),
    /// Something that stock clients send, and that needs no more than `OK`.
    NoOp,
    /// From now on, whatever must wait is answered with a ticket.
    Tickets,
    Command(CommandRequest),
    Info,
    Quit,
    Multi,
    Exec,
    Discard,
    /// Stands for any command inside a `MULTI` block. The parser never gives it.
    Queued,
    LinkTypes,
    Topology,
    Cluster(ClusterRequest),
    Locate(Id),
    Replicas(ShardId),
    ClusterConfig,
}

impl<'w> Request<'w> {
    /// A read is parsed into `read`, whose memory serves one command after another.
    #[inline]
    pub fn parse(
        words: &[&'w [u8]],
        catalog: &Catalog,
        topology: &Topology,
        read: &mut ReadRequest,
    ) -> Result<Request<'w>, ParseError> {
        let mut arguments = Arguments { words, catalog, topology };
        let name = arguments.word("the command")?;
        let keyword = Keyword::new(name);
        if let Some(form) = Form::of_command(keyword.as_bytes()) {
            return read.parse(form, &mut arguments).map(|()| Request::Read);
        }
        if let Some(write) = write::parse(keyword.as_bytes(), &mut arguments)? {
            return Ok(Request::Write(Box::new(write)));
        }
        if keyword.as_bytes() == b"SHARD.SCAN" {
            return shard::scan(&mut arguments).map(|scan| Request::Scan(Box::new(scan)));
        }
        let control = control(keyword.as_bytes(), &mut arguments)?;
        let control = control.ok_or_else(|| invalid(format!("unknown command {}", quoted(name))))?;
        arguments.end().map(|()| Request::Control(control))
    }

    /// The least role that may make it. Whatever is not listed here is for admins alone.
    #[inline]
    pub fn access(&self) -> Access {
        use Control::*;
        use Operation::{Add, Link, Object};
        match self {
            Request::Read
            | Request::Control(Tickets | LinkTypes | Topology | Cluster(_) | Locate(_) | Info) => {
                Access::Read
            }
            Request::Control(Ping | Echo(_) | Hello(..) | Auth(_) | NoOp | Command(_) | Quit) => Access::Read,
            Request::Control(Multi | Exec | Discard | Queued) => Access::Read,
            Request::Write(write) if matches!(write.operation, Add { .. } | Object { .. } | Link { .. }) => {
                Access::Write
            }
            _ => Access::Admin,
        }
    }
}

fn control<'w>(name: &[u8], arguments: &mut Arguments<'_, 'w>) -> Parsed<Option<Control<'w>>> {
    Ok(Some(match name {
        b"PING" => arguments.next().map_or(Control::Ping, Control::Echo),
        b"ECHO" => Control::Echo(arguments.word("the message")?),
        b"HELLO" => hello(arguments)?,
        b"AUTH" => {
            let user = if arguments.words.len() > 1 { arguments.next() } else { None };
            Control::Auth(Login { user, password: arguments.word("the password")? })
        }
        b"CLIENT" => client(arguments)?,
        b"SELECT" if arguments.number("the database")? == 0 => Control::NoOp,
        b"SELECT" => return Err(invalid("there is only database 0")),
        b"COMMAND" => Control::Command(cluster::command_request(arguments)?),
        b"READONLY" | b"READWRITE" => Control::NoOp,
        b"INFO" => {
            arguments.words = &[];
            Control::Info
        }
        b"QUIT" => Control::Quit,
        b"MULTI" => Control::Multi,
        b"EXEC" => Control::Exec,
        b"DISCARD" => Control::Discard,
        b"WATCH" => return Err(invalid("there is no WATCH; give the write an IFVERSION instead")),
        b"LINK.TYPES" => Control::LinkTypes,
        b"TOPOLOGY" => Control::Topology,
        b"CLUSTER" => Control::Cluster(cluster::cluster(arguments)?),
        b"CONFIG.GET" => Control::ClusterConfig,
        b"LOCATE" => Control::Locate(arguments.number("the id")?),
        b"SHARD.REPLICAS" => Control::Replicas(shard::shard(arguments)?),
        _ => return Ok(None),
    }))
}

fn hello<'w>(arguments: &mut Arguments<'_, 'w>) -> Parsed<Control<'w>> {
    let protocol = match arguments.next() {
        None => None,
        Some(b"2") => Some(Protocol::Resp2),
        Some(b"3") => Some(Protocol::Resp3),
        Some(_) => {
            return Err(ParseError::Invalid(Code::NoProto.because("the protocol version must be 2 or 3")));
        }
    };
    let mut login = None;
    while let Some(word) = arguments.next() {
        match Keyword::new(word).as_bytes() {
            b"AUTH" => {
                login = Some(Login {
                    user: Some(arguments.word("the user")?),
                    password: arguments.word("the password")?,
                })
            }
            b"SETNAME" => _ = arguments.word("the name")?,
            _ => return Err(unexpected(word)),
        }
    }
    Ok(Control::Hello(protocol, login))
}

fn client<'w>(arguments: &mut Arguments<'_, 'w>) -> Parsed<Control<'w>> {
    let word = arguments.word("the subcommand")?;
    match Keyword::new(word).as_bytes() {
        b"TICKETS" => return Ok(Control::Tickets),
        b"SETNAME" => arguments.word("the name")?,
        b"SETINFO" => arguments.word("the attribute").and_then(|_| arguments.word("the value"))?,
        _ => return Err(invalid(format!("unknown subcommand {} of CLIENT", quoted(word)))),
    };
    Ok(Control::NoOp)
}
