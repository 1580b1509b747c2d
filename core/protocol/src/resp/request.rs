//! Parses a command's words, and says which role may send it.

use liana_model::catalog::Catalog;
use liana_model::cluster::Topology;
use liana_model::token::Token;
use liana_model::token_keys::TokenKeys;
use liana_model::{Id, ShardId, Version};

use super::access::{Access, Login};
use super::admin::{self, ScanRequest};
use super::arguments::{Arguments, Keyword, Parsed, unexpected};
use super::cluster::{self, ClusterRequest, CommandRequest};
use super::diagnostics::{self, ClientRequest, SlowLogRequest};
use super::error::{Code, ParseError, invalid};
use super::feed::{self, FeedRequest};
use super::read::{ReadKind, ReadRequest};
use super::reply::Protocol;
use super::type_scan::{self, TypeScanRequest};
use super::write::{self, WriteRequest};

/// The reason for refusing a client that would cache replies.
pub const NO_CLIENT_CACHING: &str =
    "Liana sends no invalidations, so turn off this client's client-side caching";

/// A parsed command.
#[derive(Debug)]
pub enum Request<'w> {
    /// A read, whose contents are in the [`ReadRequest`] that was passed to [`Request::parse`].
    Read,
    /// `PLAN`, whose other words are for its interpreter to parse.
    Plan,
    /// A command that goes through a shard's log.
    Write(Box<WriteRequest>),
    /// `SHARD.SCAN` or `SHARD.CHANGES`, which a leader answers.
    Scan(Box<ScanRequest>),
    /// `OBJ.SCAN` or `LINK.SCAN`, which leaders answer.
    TypeScan(Box<TypeScanRequest>),
    /// A read of the change feed, which leaders answer.
    Feed(Box<FeedRequest>),
    /// Any other command.
    Control(Control<'w>),
}

/// Commands that a follower answers by itself.
#[derive(Debug, PartialEq, Eq)]
pub enum Control<'w> {
    /// `PING` without a message.
    Ping,
    /// `ECHO`, or `PING` with a message.
    Echo(&'w [u8]),
    /// `HELLO`, which may switch the protocol, log in, and name the connection.
    Hello(Option<Protocol>, Option<Login<'w>>, Option<&'w [u8]>),
    /// `AUTH`, which logs in.
    Auth(Login<'w>),
    /// A command that stock clients send, such as `SELECT 0`, and that needs only the reply `OK`.
    NoOp,
    /// `CLIENT TICKETS`: from now on, a command that must wait is answered with a ticket.
    Tickets,
    /// `CLIENT ABSENCES`: from now on, an absent object's reply has a version at which it was absent.
    Absences,
    /// `CLIENT UNORDERED`: from now on, writes that are unanswered together may take effect in any order.
    Unordered,
    /// `CLIENT ORDER`: from now on, writes keep their order only with those that were sent under the same number.
    OrderGroup(u64),
    /// `CLIENT SLACK`: from now on, a busy follower may leave commands unread for this many microseconds.
    Slack(u64),
    /// `CLIENT LOAD`: from now on, this is the `LOAD` option of each read that has none.
    PinLoad(u64),
    /// `CLIENT WROTE`: from now on, this shard's feed and scans must have the writes up to this version, as if they were the connection's.
    Wrote(ShardId, Version),
    /// The other subcommands of `CLIENT`.
    Client(ClientRequest<'w>),
    /// `SLOWLOG`: the follower's recent slow commands.
    SlowLog(SlowLogRequest),
    /// `COMMAND`, which describes the commands.
    Command(CommandRequest),
    /// `INFO`, whose arguments are ignored.
    Info,
    /// `QUIT`, which closes the connection after the earlier replies.
    Quit,
    /// `CLIENT CACHING`, by which a client says that it will cache the next reply. Liana would never invalidate that, and
    /// clients ignore an error here. So it gets [`NO_CLIENT_CACHING`], and closes the connection as `QUIT` does.
    Caching,
    /// `MULTI`, which begins a block.
    Multi,
    /// `EXEC`, which runs the block.
    Exec,
    /// `DISCARD`, which drops the block.
    Discard,
    /// `LINK.TYPES`: the catalog.
    LinkTypes,
    /// `TOPOLOGY`: the nodes and their addresses.
    Topology,
    /// `CLUSTER`, by which Redis Cluster clients discover the followers.
    Cluster(ClusterRequest),
    /// `LOCATE id`: the id's shard, home and primary.
    Locate(Id),
    /// `SESSION.MERGE token ...`: one short token that covers all of these, which have been merged already.
    MergeTokens(Box<Token>),
    /// `SHARD.REPLICAS shard`: the nodes that hold the shard.
    Replicas(ShardId),
    /// `CONFIG.GET`: the cluster config, as JSON.
    ClusterConfig,
}

impl<'w> Request<'w> {
    /// Parses one command. A read is parsed into `read`, so that its memory can be reused.
    #[inline]
    pub fn parse(
        words: &[&'w [u8]],
        catalog: &Catalog,
        topology: &Topology,
        token_keys: &TokenKeys,
        read: &mut ReadRequest,
    ) -> Result<Request<'w>, ParseError> {
        Request::from_arguments(
            Arguments { words, catalog, topology, token_keys, unchecked_types: None },
            read,
        )
    }

    #[inline(always)]
    pub(super) fn from_arguments(
        mut arguments: Arguments<'_, 'w>,
        read: &mut ReadRequest,
    ) -> Parsed<Request<'w>> {
        let name = arguments.word("the command")?;
        let keyword = Keyword::new(name);
        if let Some(kind) = ReadKind::of_command(keyword.as_bytes()) {
            return read.parse(kind, &mut arguments).map(|()| Request::Read);
        }
        if keyword.as_bytes() == b"PLAN" {
            return arguments.word("the first step").map(|_| Request::Plan);
        }
        if let Some(write) = write::parse(keyword.as_bytes(), &mut arguments)? {
            return Ok(Request::Write(Box::new(write)));
        }
        if keyword.as_bytes() == b"SHARD.SCAN" {
            return admin::scan(&mut arguments).map(|scan| Request::Scan(Box::new(scan)));
        }
        if keyword.as_bytes() == b"SHARD.CHANGES" {
            return admin::changes(&mut arguments).map(|scan| Request::Scan(Box::new(scan)));
        }
        if let Some(request) = type_scan::parse(keyword.as_bytes(), &mut arguments)? {
            return Ok(Request::TypeScan(Box::new(request)));
        }
        if let Some(request) = feed::parse(keyword.as_bytes(), &mut arguments)? {
            return Ok(Request::Feed(Box::new(request)));
        }
        let control = control(keyword.as_bytes(), &mut arguments)?;
        let control = control.ok_or_else(|| super::hints::unknown_command(name, keyword.as_bytes()))?;
        arguments.end().map(|()| Request::Control(control))
    }

    /// Whether the command may be in a block of reads.
    pub fn may_be_in_block_of_reads(&self, has_tickets: bool) -> bool {
        use Control::{
            Client, Cluster, Command, Echo, Info, LinkTypes, Locate, NoOp, Ping, SlowLog, Topology,
        };
        match self {
            Request::Read | Request::Plan => true,
            Request::Control(
                Ping | Echo(_) | NoOp | Command(_) | Info | Topology | Cluster(_) | Locate(_),
            ) => true,
            Request::Control(Client(_) | SlowLog(_)) => true,
            // These commands may have to pause, for the catalog or for the connection's earlier writes.
            Request::Control(LinkTypes) | Request::Feed(_) | Request::TypeScan(_) => !has_tickets,
            _ => false,
        }
    }

    /// The least role that may send the command. Any command that is not listed here is for admins only.
    #[inline]
    pub fn access(&self) -> Access {
        use Control::*;
        match self {
            Request::Read
            | Request::Plan
            | Request::Feed(_)
            | Request::TypeScan(_)
            | Request::Control(
                Tickets | Absences | Unordered | OrderGroup(_) | Slack(_) | PinLoad(_) | LinkTypes | Topology
                | Cluster(_) | Locate(_) | Info,
            ) => Access::Read,
            Request::Control(Ping | Echo(_) | Hello(..) | Auth(_) | NoOp | Command(_) | Quit) => Access::Read,
            Request::Control(Multi | Exec | Discard | MergeTokens(_) | Caching | Wrote(..)) => Access::Read,
            Request::Control(Client(request)) if !matches!(request, ClientRequest::List(_)) => Access::Read,
            Request::Write(write) if !write.operation.access().needs_admin() => Access::Write,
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
        b"SLOWLOG" => Control::SlowLog(diagnostics::slow_log(arguments)?),
        b"SELECT" if arguments.number("the database")? == 0 => Control::NoOp,
        b"SELECT" => return Err(invalid("there is only database 0")),
        b"COMMAND" => Control::Command(cluster::command_request(arguments)?),
        b"READONLY" | b"READWRITE" | b"UNWATCH" => Control::NoOp,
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
        b"SESSION.MERGE" => Control::MergeTokens(Box::new(merged_tokens(arguments)?)),
        b"SHARD.REPLICAS" => Control::Replicas(admin::shard(arguments)?),
        _ => return Ok(None),
    }))
}

fn merged_tokens(arguments: &mut Arguments) -> Parsed<Token> {
    let mut merged = arguments.token()?;
    while !arguments.words.is_empty() {
        merged.merge(&arguments.token()?);
    }
    Ok(merged)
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
    let mut name = None;
    while let Some(word) = arguments.next() {
        match Keyword::new(word).as_bytes() {
            b"AUTH" => {
                login = Some(Login {
                    user: Some(arguments.word("the user")?),
                    password: arguments.word("the password")?,
                })
            }
            b"SETNAME" => name = Some(arguments.word("the name")?),
            _ => return Err(unexpected(word)),
        }
    }
    Ok(Control::Hello(protocol, login, name))
}

fn client<'w>(arguments: &mut Arguments<'_, 'w>) -> Parsed<Control<'w>> {
    let word = arguments.word("the subcommand")?;
    match Keyword::new(word).as_bytes() {
        b"TICKETS" => Ok(Control::Tickets),
        b"ABSENCES" => Ok(Control::Absences),
        b"UNORDERED" => Ok(Control::Unordered),
        b"ORDER" => arguments.number("the number of the group").map(Control::OrderGroup),
        b"SLACK" => arguments.number("the number of microseconds").map(Control::Slack),
        b"LOAD" => arguments.number("the number of the load").map(Control::PinLoad),
        b"WROTE" => {
            let shard =
                arguments.number("the shard")?.try_into().map_err(|_| invalid("there is no such shard"))?;
            Ok(Control::Wrote(shard, arguments.number("the version")?))
        }
        b"TRACKING" => tracking(std::mem::take(&mut arguments.words)),
        b"CACHING" => arguments.word("YES or NO").map(|_| Control::Caching),
        _ => diagnostics::client(word, arguments).map(Control::Client),
    }
}

/// With `OPTIN`, which rueidis and valkey-go send by default, a client caches nothing until it sends `CLIENT CACHING`.
fn tracking<'w>(words: &[&[u8]]) -> Parsed<Control<'w>> {
    match words {
        [mode] if mode.eq_ignore_ascii_case(b"OFF") => Ok(Control::NoOp),
        [mode, option] if mode.eq_ignore_ascii_case(b"ON") && option.eq_ignore_ascii_case(b"OPTIN") => {
            Ok(Control::NoOp)
        }
        _ => Err(invalid(NO_CLIENT_CACHING)),
    }
}
