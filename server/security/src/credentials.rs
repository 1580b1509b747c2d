//! How the `liana` program's own commands connect to a cluster and log in.

use std::io::{self, BufRead, Read, Write};
use std::path::Path;
use std::sync::{Arc, OnceLock};

use anyhow::Result;
use liana_protocol::resp::{AdminKey, CommandBuilder};
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection, StreamOwned};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, lookup_host};
use tokio::task::JoinSet;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_util::either::Either;

use crate::trust::{ANY_NODE, Trust, tls_name_of};

const MAX_AUTH_REPLY: u64 = 1024;
const MAX_HTTP_RESPONSE: u64 = 64 << 20;

/// The TLS settings and the password with which to connect. The default has neither, which suits a cluster without
/// keys.
#[derive(Clone, Default)]
pub struct Credentials {
    /// `None` means plain TCP.
    pub tls: Option<Arc<ClientConfig>>,
    /// Sent with `AUTH` to a follower, and as a bearer token over HTTP.
    pub password: Option<String>,
    /// Set if an admin's password was given. `password` is then only its command password.
    pub admin_key: Option<AdminKey>,
}

/// A blocking connection, with or without TLS.
pub enum Stream<S: Read + Write> {
    /// Without TLS.
    Plain(S),
    /// With TLS.
    Secure(Box<StreamOwned<ClientConnection, S>>),
}

/// An asynchronous connection, with or without TLS.
pub type AsyncStream = Either<TcpStream, TlsStream<TcpStream>>;

impl Credentials {
    /// Uses TLS if `authority`, the path of the cluster's `ca.pem`, is given. A `ca.crl` beside it is obeyed.
    pub fn new(authority: Option<&Path>, password: Option<String>) -> Result<Credentials> {
        match authority {
            Some(authority) => Credentials::trusting(&Trust::load(authority)?, password),
            None => Ok(Credentials::plain(password)),
        }
    }

    /// Uses TLS, and expects the cluster's authority in the system's store.
    pub fn with_system_authorities(password: Option<String>) -> Result<Credentials> {
        Credentials::trusting(&Trust::of_system()?, password)
    }

    fn trusting(trust: &Trust, password: Option<String>) -> Result<Credentials> {
        Ok(Credentials {
            tls: Some(Arc::new(trust.client_config()?.with_no_client_auth())),
            ..Credentials::plain(password)
        })
    }

    fn plain(password: Option<String>) -> Credentials {
        let admin_key = password.as_ref().and_then(|password| AdminKey::of(password.as_bytes()));
        Credentials {
            tls: None,
            password: admin_key.as_ref().map(AdminKey::command_password).or(password),
            admin_key,
        }
    }

    /// The credentials with which to send this command, if it takes an admin's signature.
    pub fn signed_for(&self, words: &[impl AsRef<[u8]>]) -> Option<Credentials> {
        let password =
            self.admin_key.as_ref()?.sign_command(&Vec::from_iter(words.iter().map(AsRef::as_ref)))?;
        Some(Credentials { password: Some(password), ..self.clone() })
    }

    /// Reads `LIANA_CA` and `LIANA_PASSWORD`. There is no flag for the password, because everyone on the machine can
    /// see a process's arguments.
    pub fn from_environment() -> io::Result<&'static Credentials> {
        static CREDENTIALS: OnceLock<Result<Credentials>> = OnceLock::new();
        let variable = |name| std::env::var(name).ok().filter(|value| !value.is_empty());
        let read =
            || Credentials::new(variable("LIANA_CA").as_deref().map(Path::new), variable("LIANA_PASSWORD"));
        CREDENTIALS
            .get_or_init(read)
            .as_ref()
            .map_err(|error| io::Error::other(format!("LIANA_CA: {error:#}")))
    }

    /// Adds TLS to a blocking socket, if these credentials use it. The handshake takes place with the first read or
    /// write.
    pub fn wrap<S: Read + Write>(&self, socket: S) -> io::Result<Stream<S>> {
        let Some(config) = self.tls.clone() else { return Ok(Stream::Plain(socket)) };
        let connection = ClientConnection::new(config, any_node()).map_err(io::Error::other)?;
        Ok(Stream::Secure(Box::new(StreamOwned::new(connection, socket))))
    }

    /// Adds TLS to a blocking socket that is connected to a follower, and logs in.
    pub fn wrap_and_log_in<S: Read + Write>(&self, socket: S) -> io::Result<Stream<S>> {
        let mut stream = self.wrap(socket)?;
        if let Some(command) = self.auth_command() {
            stream.write_all(&command)?;
            let mut reply = String::new();
            io::BufReader::new(&mut stream).take(MAX_AUTH_REPLY).read_line(&mut reply)?;
            check_auth_reply(&reply)?;
        }
        Ok(stream)
    }

    /// Connects to any port of a node, without logging in.
    pub async fn dial(&self, address: &str) -> io::Result<AsyncStream> {
        self.dial_node(address, None).await
    }

    /// The same, but if a `node` is named, only its own certificate is accepted.
    pub async fn dial_node(&self, address: &str, node: Option<&str>) -> io::Result<AsyncStream> {
        let socket = connect_to_any(address).await?;
        socket.set_nodelay(true)?;
        let Some(config) = self.tls.clone() else { return Ok(Either::Left(socket)) };
        Ok(Either::Right(
            TlsConnector::from(config).connect(node.map_or_else(any_node, tls_name_of), socket).await?,
        ))
    }

    /// Connects to a follower, and logs in.
    pub async fn connect(&self, address: &str) -> io::Result<AsyncStream> {
        let mut stream = self.dial(address).await?;
        if let Some(command) = self.auth_command() {
            stream.write_all(&command).await?;
            let mut reply = String::new();
            tokio::io::BufReader::new(&mut stream).take(MAX_AUTH_REPLY).read_line(&mut reply).await?;
            check_auth_reply(&reply)?;
        }
        Ok(stream)
    }

    /// The `AUTH` command, if there is a password.
    pub fn auth_command(&self) -> Option<Vec<u8>> {
        let password = self.password.as_ref()?;
        Some(CommandBuilder::default().word("AUTH").data(password).encode())
    }

    /// Sends an HTTP `GET` over a blocking socket, and returns the body of a successful response.
    pub fn get(&self, socket: impl Read + Write, path: &str) -> io::Result<String> {
        let mut stream = self.wrap(socket)?;
        let mut response = String::new();
        let authorization = self.bearer().map_or(String::new(), |it| format!("Authorization: {it}\r\n"));
        stream.write_all(format!("GET {path} HTTP/1.0\r\n{authorization}\r\n").as_bytes())?;
        stream.take(MAX_HTTP_RESPONSE).read_to_string(&mut response)?;
        match response.split_once("\r\n\r\n") {
            Some((head, body)) if head.split(' ').nth(1) == Some("200") => Ok(body.into()),
            _ => Err(io::Error::other(response.lines().next().unwrap_or("there was no answer"))),
        }
    }

    /// The value of HTTP's `Authorization` header, if there is a password.
    pub fn bearer(&self) -> Option<String> {
        self.password.as_ref().map(|password| format!("Bearer {password}"))
    }
}

/// Dials all of a name's addresses at once, since one of them may drop packets.
async fn connect_to_any(address: &str) -> io::Result<TcpStream> {
    let mut dials = JoinSet::from_iter(lookup_host(address).await?.map(TcpStream::connect));
    let mut outcome = Err(io::Error::other("the name has no address"));
    while outcome.is_err()
        && let Some(dial) = dials.join_next().await
    {
        outcome = dial?;
    }
    outcome
}

fn any_node() -> ServerName<'static> {
    ANY_NODE.try_into().expect("it is a DNS name")
}

fn check_auth_reply(reply: &str) -> io::Result<()> {
    let refusal = || io::Error::new(io::ErrorKind::PermissionDenied, reply.trim_matches(['-', '\r', '\n']));
    if reply == "+OK\r\n" { Ok(()) } else { Err(refusal()) }
}

impl<S: Read + Write> Stream<S> {
    /// Whether the connection is without TLS.
    pub fn is_plain(&self) -> bool {
        matches!(self, Stream::Plain(_))
    }
}

impl<S: Read + Write> Read for Stream<S> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self {
            Stream::Plain(socket) => socket.read(buffer),
            Stream::Secure(stream) => stream.read(buffer),
        }
    }
}

impl<S: Read + Write> Write for Stream<S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self {
            Stream::Plain(socket) => socket.write(bytes),
            Stream::Secure(stream) => stream.write(bytes),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        match self {
            Stream::Plain(socket) => socket.flush(),
            Stream::Secure(stream) => stream.flush(),
        }
    }
}
