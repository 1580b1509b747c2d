//! A blocking call, for the few commands that set a run up.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use anyhow::{Context, bail};
use liana_protocol::resp::{CommandWriter, Parsed, ReplyReader, Unreadable};

/// Sends one command on a new connection, and waits for the reply.
pub fn call<T>(
    address: SocketAddr,
    words: &[&str],
    parse: impl Fn(&mut ReplyReader) -> Parsed<T>,
) -> anyhow::Result<T> {
    const TIMEOUT: Duration = Duration::from_secs(10);
    let describe_failure = || format!("cannot ask {address} for {}", words[0]);
    let socket = TcpStream::connect_timeout(&address, TIMEOUT).with_context(describe_failure)?;
    socket.set_read_timeout(Some(TIMEOUT))?;
    let credentials = liana_security::Credentials::from_environment()?;
    let mut stream = credentials
        .signed_for(words)
        .as_ref()
        .unwrap_or(credentials)
        .wrap_and_log_in(socket)
        .with_context(describe_failure)?;
    let mut request = Vec::new();
    words.iter().fold(&mut CommandWriter::new(&mut request, words.len()), CommandWriter::word);
    stream.write_all(&request).with_context(describe_failure)?;
    let (mut reply, mut chunk) = (Vec::new(), [0; 16 << 10]);
    loop {
        let length = stream.read(&mut chunk).with_context(describe_failure)?;
        reply.extend_from_slice(&chunk[..length]);
        let mut reader = ReplyReader::new(&reply);
        let outcome = match reader.error() {
            Ok(Some(error)) => bail!("{}: {}", describe_failure(), error.escape_ascii()),
            Ok(None) => parse(&mut reader),
            Err(unreadable) => Err(unreadable),
        };
        match outcome {
            Ok(value) => return Ok(value),
            Err(Unreadable::Incomplete) if length > 0 => {}
            Err(_) => bail!("{}: the reply is malformed", describe_failure()),
        }
    }
}
