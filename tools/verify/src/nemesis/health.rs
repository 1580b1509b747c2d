//! Asks a node's `/ready` endpoint whether the node has caught up, which the client protocol does not reveal.

use std::io;
use std::time::Duration;

use anyhow::ensure;
use liana_security::Credentials;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep, timeout};

use crate::history::Node;

const READY_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const READY: &[u8; 12] = b"HTTP/1.1 200";

/// Whether the node reports that it is ready. An error means that nothing listens at the address.
pub async fn is_ready(address: &str) -> io::Result<bool> {
    // A paused node accepts the connection and then stalls the TLS handshake, so a timeout is not an error.
    let Ok(stream) = timeout(READY_TIMEOUT, Credentials::from_environment()?.dial(address)).await else {
        return Ok(false);
    };
    let mut stream = stream?;
    let mut status = [0; READY.len()];
    let exchange = async {
        stream.write_all(b"GET /ready HTTP/1.1\r\nHost: liana\r\nConnection: close\r\n\r\n").await?;
        stream.read_exact(&mut status).await
    };
    Ok(matches!(timeout(READY_TIMEOUT, exchange).await, Ok(Ok(_))) && status == *READY)
}

pub async fn await_ready(node: &Node) -> anyhow::Result<()> {
    let deadline = Instant::now() + READY_TIMEOUT;
    while !is_ready(&node.http_address).await.unwrap_or(false) {
        ensure!(
            Instant::now() < deadline,
            "{} has not caught up after another {READY_TIMEOUT:?} without faults",
            node.name
        );
        sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
