//! Opens connections, with the configured TLS settings and password.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use redis::aio::MultiplexedConnection;
use redis::{
    Arg, AsyncConnectionConfig, Cmd, ConnectionAddr, ConnectionInfo, ErrorKind, IntoConnectionInfo, Pipeline,
    ProtocolVersion, RedisError, RedisResult, TlsCertificates, Value,
};
use tokio::sync::Semaphore;

use super::discovery::check_region;
use super::follower::ConnectionKind;
use super::revocations::{Connector, Driver};
use super::tickets::Tickets;
use super::timeouts::CONNECT_WITHIN;
use crate::config::Config;
use crate::error::{Error, Result};

/// How many reads may wait for the socket. They are sent together, and callers wait while the queue is full.
const MAX_QUEUED_READS: usize = 4096;
/// A write that waited for room might follow a renewal of its [lease](super::lease) too early. So their queue has no
/// bound, except that it takes nothing while a renewal is unanswered.
const MAX_QUEUED_WRITES: usize = Semaphore::MAX_PERMITS;
/// Enough for the framing of one word.
const WORD_OVERHEAD: usize = 32;

/// What one attempt sends.
#[derive(Clone, Copy)]
pub enum Command<'a> {
    Single(&'a Cmd),
    /// `MULTI`, the writes and `EXEC`. They are sent as one piece, so no other caller's command comes between them.
    Block(&'a Pipeline),
}

impl Command<'_> {
    /// At least as many bytes as the command takes when it is sent.
    pub fn size(self) -> usize {
        let size_of_word =
            |word| WORD_OVERHEAD + if let Arg::Simple(bytes) = word { <[u8]>::len(bytes) } else { 0 };
        match self {
            Command::Single(command) => command.args_iter().map(size_of_word).sum(),
            Command::Block(commands) => commands.cmd_iter().flat_map(Cmd::args_iter).map(size_of_word).sum(),
        }
    }
}

impl<'a> From<&'a Cmd> for Command<'a> {
    fn from(command: &'a Cmd) -> Command<'a> {
        Command::Single(command)
    }
}

/// A pipelined connection that many callers share.
#[derive(Clone)]
pub struct Connection {
    shared: MultiplexedConnection,
    tickets: Arc<Tickets>,
    /// How long one command took when the connection was new.
    pub round_trip: Duration,
    /// Unless the `redis` crate has opened the socket, and so keeps this itself.
    _driver: Option<Arc<Driver>>,
}

impl Connection {
    /// Sends a command and waits for its whole answer. Calls `on_reply` when the follower first replies, even if that
    /// reply holds only tickets.
    pub async fn call(&mut self, command: Command<'_>, on_reply: impl FnOnce()) -> RedisResult<Value> {
        let (reply, has_items) = match command {
            Command::Single(command) => {
                let has_items = matches!(command.args_iter().next(), Some(Arg::Simple(b"READ")));
                (self.shared.send_packed_command(command).await?, has_items)
            }
            // Boxing keeps the future of every read small.
            Command::Block(commands) => (Box::pin(self.send_block(commands)).await?, false),
        };
        on_reply();
        self.tickets
            .redeem(reply, has_items)
            .await
            .ok_or_else(|| io::Error::from(io::ErrorKind::BrokenPipe).into())
    }

    /// Returns the reply to `EXEC`, or else the error of a bad command, which says more than `EXECABORT` does.
    async fn send_block(&mut self, commands: &Pipeline) -> RedisResult<Value> {
        let mut replies = self.shared.send_packed_commands(commands, 0, commands.len()).await?;
        let is_error = |reply: &Value| matches!(reply, Value::ServerError(_));
        let last = replies.pop().unwrap_or(Value::Nil);
        if !is_error(&last) {
            return Ok(last);
        }
        Ok(replies.into_iter().find(is_error).unwrap_or(last))
    }
}

/// Everything that is needed to connect to one follower.
#[derive(Clone)]
pub struct Dialer {
    info: ConnectionInfo,
    uses_tls: bool,
    authority: Option<Vec<u8>>,
    /// Set if there are revocation lists.
    connector: Option<Connector>,
    name: Option<String>,
    /// The region that the follower must be in, since a name or a load balancer can move to another.
    region: Option<String>,
}

impl Dialer {
    /// Returns a dialer for each seed. If any uses TLS then all do, so that the password never travels without it.
    pub fn for_seeds(config: &Config) -> Result<Vec<Dialer>> {
        let seeds = config.seeds.iter().map(|seed| Dialer::new(seed, config)).collect::<Result<Vec<_>>>()?;
        let uses_tls = seeds.iter().any(|seed| seed.uses_tls);
        seeds.into_iter().map(|seed| Dialer { uses_tls, ..seed.clone() }.at(&seed.address())).collect()
    }

    fn new(seed: &str, config: &Config) -> Result<Dialer> {
        let url = if seed.contains("://") { seed.to_owned() } else { format!("redis://{seed}") };
        // The error does not quote the address, because the address may hold a password.
        let info = url.into_connection_info().map_err(|_| not_an_address())?;
        let mut settings =
            info.redis_settings().clone().set_skip_set_lib_name().set_protocol(ProtocolVersion::RESP3);
        if let Some(user) = &config.user {
            settings = settings.set_username(user);
        }
        if let Some(password) = &config.password {
            settings = settings.set_password(password);
        }
        // The kernel must drop what a closed connection has not delivered. It could otherwise deliver a write after a long
        // partition, when the write's key has expired.
        let tcp = info.tcp_settings().clone().set_nodelay(true).set_linger_time(Duration::ZERO);
        let info = info.set_redis_settings(settings).set_tcp_settings(tcp);
        let uses_tls = config.authority.is_some() || matches!(info.addr(), ConnectionAddr::TcpTls { .. });
        let authority = config.authority.as_deref().unwrap_or_default();
        let connector = Connector::new(authority, config.revocations.as_deref())
            .map_err(|error| Error::Invalid(format!("the revocation lists cannot be used: {error}")))?;
        Ok(Dialer {
            info,
            connector,
            uses_tls,
            authority: config.authority.clone(),
            name: config.name.clone(),
            region: None,
        })
    }

    /// Returns a dialer with the same settings for another `HOST:PORT`.
    pub fn at(&self, address: &str) -> Result<Dialer> {
        let (host, port) = address.rsplit_once(':').ok_or_else(not_an_address)?;
        let host = host.trim_matches(['[', ']']).into();
        let port = port.parse().map_err(|_| not_an_address())?;
        let address = if self.uses_tls {
            // This fails only if the program has already installed a provider, which works just as well.
            let _ = rustls::crypto::aws_lc_rs::default_provider().install_default();
            ConnectionAddr::TcpTls { host, port, insecure: false, tls_params: None }
        } else {
            ConnectionAddr::Tcp(host, port)
        };
        Ok(Dialer { info: self.info.clone().set_addr(address), ..self.clone() })
    }

    pub fn only_in(&self, region: &str) -> Dialer {
        Dialer { region: Some(region.into()), ..self.clone() }
    }

    pub fn address(&self) -> String {
        self.info.addr().to_string()
    }

    pub async fn dial(&self, connection_kind: ConnectionKind) -> Result<Connection> {
        let client = match self.authority.clone() {
            None => redis::Client::open(self.info.clone()),
            root_cert => redis::Client::build_with_tls(
                self.info.clone(),
                TlsCertificates { client_tls: None, root_cert },
            ),
        };
        let client = client.map_err(|error| Error::Invalid(error.to_string()))?;
        let tickets = Arc::new(Tickets::new());
        let push_receiver = tickets.clone();
        let config = AsyncConnectionConfig::new()
            .set_connection_timeout(None)
            .set_response_timeout(None)
            .set_push_sender(move |push| {
                push_receiver.handle_push(push);
                Ok::<_, ()>(())
            })
            .set_pipeline_buffer_size(match connection_kind {
                ConnectionKind::Reads => MAX_QUEUED_READS,
                ConnectionKind::Writes => MAX_QUEUED_WRITES,
            });
        let open = async {
            let (mut shared, _driver) = match &self.connector {
                Some(connector) => {
                    let (shared, driver) = connector.connect(&self.info, config).await?;
                    (shared, Some(Arc::new(driver)))
                }
                None => (client.get_multiplexed_async_connection_with_config(&config).await?, None),
            };
            if let Some(name) = &self.name {
                shared.send_packed_command(redis::cmd("CLIENT").arg("SETNAME").arg(name)).await?;
            }
            // If the follower refuses tickets, its replies simply come in order. If it refuses to date absences, it says nil.
            let mut options = redis::pipe();
            options.cmd("CLIENT").arg("TICKETS").cmd("CLIENT").arg("ABSENCES");
            // The sessions that share the connection must not wait for each other's writes.
            options.cmd("CLIENT").arg("UNORDERED");
            shared.send_packed_commands(&options, 0, 3).await?;
            let asked_at = Instant::now();
            let info: String = redis::cmd("INFO").query_async(&mut shared).await?;
            Ok((Connection { shared, tickets, round_trip: asked_at.elapsed(), _driver }, info))
        };
        let opened = tokio::time::timeout(CONNECT_WITHIN, open).await;
        let (connection, info) = opened
            .unwrap_or_else(|_| Err(io::Error::from(io::ErrorKind::TimedOut).into()))
            .map_err(|error| self.failure(&error))?;
        if let Some(region) = &self.region {
            check_region(&info, region)?;
        }
        Ok(connection)
    }

    fn failure(&self, error: &RedisError) -> Error {
        match (error.kind(), error.code()) {
            (ErrorKind::AuthenticationFailed, _) => {
                Error::WrongPassword(format!("{} refuses the user or the password", self.address()))
            }
            (_, Some(code @ ("NOAUTH" | "WRONGPASS"))) => {
                Error::from_code(code, error.detail().unwrap_or(""))
            }
            _ => Error::Unavailable(format!("cannot connect to {}: {error}", self.address())),
        }
    }
}

fn not_an_address() -> Error {
    Error::Invalid("a follower's address is HOST:PORT, or redis[s]://[USER:PASSWORD@]HOST:PORT".into())
}
