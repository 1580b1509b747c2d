//! How the program's own commands get into a cluster.

use std::io::{self, BufRead, Read, Write};
use std::path::Path;
use std::sync::{Arc, OnceLock};

use anyhow::Result;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection, StreamOwned};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_util::either::Either;

use crate::trust::{ANY_NODE, roots, trusting};

const MAX_REPLY: u64 = 1024;
const MAX_PAGE: u64 = 64 << 20;

/// The default is for a cluster without keys.
#[derive(Clone, Default)]
pub struct Credentials {
    pub tls: Option<Arc<ClientConfig>>,
    pub password: Option<String>,
}

/// A connection that is encrypted if the cluster's are.
pub enum Stream<S: Read + Write> {
    Plain(S),
    Secure(Box<StreamOwned<ClientConnection, S>>),
}

pub type AsyncStream = Either<TcpStream, TlsStream<TcpStream>>;

impl Credentials {
    /// `authority` is the cluster's `ca.pem`.
    pub fn new(authority: Option<&Path>, password: Option<String>) -> Result<Credentials> {
        let config = |authority| anyhow::Ok(Arc::new(trusting(roots(authority)?)?.with_no_client_auth()));
        Ok(Credentials { tls: authority.map(config).transpose()?, password })
    }

    /// From `LIANA_CA` and `LIANA_PASSWORD`. A flag would show the password to everyone on the machine.
    pub fn from_environment() -> io::Result<&'static Credentials> {
        static PASS: OnceLock<Result<Credentials>> = OnceLock::new();
        let variable = |name| std::env::var(name).ok().filter(|value| !value.is_empty());
        let read =
            || Credentials::new(variable("LIANA_CA").as_deref().map(Path::new), variable("LIANA_PASSWORD"));
        PASS.get_or_init(read).as_ref().map_err(|error| io::Error::other(format!("LIANA_CA: {error:#}")))
    }

    /// The handshake takes place with the first read or write.
    pub fn wrap<S: Read + Write>(&self, socket: S) -> io::Result<Stream<S>> {
        let Some(config) = self.tls.clone() else { return Ok(Stream::Plain(socket)) };
        let connection = ClientConnection::new(config, any_node()).map_err(io::Error::other)?;
        Ok(Stream::Secure(Box::new(StreamOwned::new(connection, socket))))
    }

    /// Wraps a blocking socket that leads to a follower, and logs in.
    pub fn wrap_and_log_in<S: Read + Write>(&self, socket: S) -> io::Result<Stream<S>> {
        let mut stream = self.wrap(socket)?;
        if let Some(login) = self.auth_command() {
            stream.write_all(&login)?;
            let mut reply = String::new();
            io::BufReader::new(&mut stream).take(MAX_REPLY).read_line(&mut reply)?;
            check(&reply)?;
        }
        Ok(stream)
    }

    /// Connects to any port of a node.
    pub async fn dial(&self, address: &str) -> io::Result<AsyncStream> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let Some(config) = self.tls.clone() else { return Ok(Either::Left(socket)) };
        Ok(Either::Right(TlsConnector::from(config).connect(any_node(), socket).await?))
    }

    /// Connects to a follower, and logs in.
    pub async fn connect(&self, address: &str) -> io::Result<AsyncStream> {
        let mut stream = self.dial(address).await?;
        if let Some(login) = self.auth_command() {
            stream.write_all(&login).await?;
            let mut reply = String::new();
            tokio::io::BufReader::new(&mut stream).take(MAX_REPLY).read_line(&mut reply).await?;
            check(&reply)?;
        }
        Ok(stream)
    }

    /// The `AUTH` command, if there is a password.
    pub fn auth_command(&self) -> Option<Vec<u8>> {
        let command =
            |password: &String| format!("*2\r\n$4\r\nAUTH\r\n${}\r\n{password}\r\n", password.len());
        self.password.as_ref().map(|password| command(password).into())
    }

    /// Fetches a page of a node's HTTP address, over a blocking socket.
    pub fn get(&self, socket: impl Read + Write, path: &str) -> io::Result<String> {
        let (mut stream, mut response) = (self.wrap(socket)?, String::new());
        let authorization = self.bearer().map_or(String::new(), |it| format!("Authorization: {it}\r\n"));
        stream.write_all(format!("GET {path} HTTP/1.0\r\n{authorization}\r\n").as_bytes())?;
        stream.take(MAX_PAGE).read_to_string(&mut response)?;
        match response.split_once("\r\n\r\n") {
            Some((head, page)) if head.split(' ').nth(1) == Some("200") => Ok(page.into()),
            _ => Err(io::Error::other(response.lines().next().unwrap_or("there was no answer"))),
        }
    }

    /// The value of HTTP's `Authorization` header, if there is a password.
    pub fn bearer(&self) -> Option<String> {
        self.password.as_ref().map(|password| format!("Bearer {password}"))
    }
}

fn any_node() -> ServerName<'static> {
    ANY_NODE.try_into().expect("it is a DNS name")
}

fn check(reply: &str) -> io::Result<()> {
    let refusal = || io::Error::new(io::ErrorKind::PermissionDenied, reply.trim_matches(['-', '\r', '\n']));
    if reply == "+OK\r\n" { Ok(()) } else { Err(refusal()) }
}

impl<S: Read + Write> Stream<S> {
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
