//! Bootstraps a new cluster, and waits for the nodes to be ready.

use std::io;
use std::time::Duration;

use anyhow::{Context, Result};
use liana_admin::{Nodes, bootstrap};
use liana_model::cluster::ClusterSpec;
use liana_security::Credentials;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep, timeout};

use super::folder::Folder;
use super::{note, present};

const PAUSE: Duration = Duration::from_millis(50);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const NOTE_EVERY: Duration = Duration::from_secs(15);

/// Returns once every node has said that it is ready. A long wait says whom it is for, and which shards are lost.
pub async fn bring_up(cluster: &ClusterSpec, folder: &Folder, pass: &Credentials) -> Result<()> {
    let nodes = Nodes::of_cluster(cluster, pass.clone())?;
    if folder.awaits_bootstrap() {
        note("the folder held no cluster, so a new one is being bootstrapped");
        bootstrap::first_start(&nodes).await.context("cannot bootstrap the cluster")?;
        folder.finish_bootstrap()?;
    }
    let mut noted = Instant::now();
    for node in present(cluster).into_iter().map(|node| &cluster.nodes[node]) {
        while !matches!(timeout(ANSWER_TIMEOUT, is_ready(&node.http, pass)).await, Ok(Ok(true))) {
            if noted.elapsed() > NOTE_EVERY {
                note(&format!("still waiting for {}", node.name));
                nodes.status().await.losses().iter().for_each(|loss| note(loss));
                noted = Instant::now();
            }
            sleep(PAUSE).await;
        }
    }
    Ok(())
}

async fn is_ready(address: &str, pass: &Credentials) -> io::Result<bool> {
    let mut node = pass.dial(address).await?;
    node.write_all(format!("GET /ready HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n\r\n").as_bytes())
        .await?;
    let mut status = [0; "HTTP/1.1 200".len()];
    node.read_exact(&mut status).await?;
    Ok(status.ends_with(b" 200"))
}
