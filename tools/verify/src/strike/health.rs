//! Asks a node's HTTP address whether it has caught up, which the client protocol does not tell.

use std::io;
use std::time::Duration;

use anyhow::ensure;
use liana_security::Credentials;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep, timeout};

use crate::history::Node;

const PATIENCE: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(250);
const READY: &[u8; 12] = b"HTTP/1.1 200";

/// An error means that nothing listens there.
pub async fn is_ready(address: &str) -> io::Result<bool> {
    // A paused node takes the connection, and then stalls the handshake.
    let Ok(stream) = timeout(PATIENCE, Credentials::from_environment()?.dial(address)).await else {
        return Ok(false);
    };
    let mut stream = stream?;
    let mut status = [0; READY.len()];
    let exchange = async {
        stream.write_all(b"GET /ready HTTP/1.1\r\nHost: liana\r\nConnection: close\r\n\r\n").await?;
        stream.read_exact(&mut status).await
    };
    Ok(matches!(timeout(PATIENCE, exchange).await, Ok(Ok(_))) && status == *READY)
}

pub async fn await_ready(node: &Node) -> anyhow::Result<()> {
    let deadline = Instant::now() + PATIENCE;
    while !is_ready(&node.http_address).await.unwrap_or(false) {
        ensure!(Instant::now() < deadline, "{} has not caught up in {PATIENCE:?} more of calm", node.name);
        sleep(POLL).await;
    }
    Ok(())
}
