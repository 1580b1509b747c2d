//! Bootstraps a new cluster, and waits for the nodes to be ready.

use std::io;
use std::time::Duration;

use anyhow::{Context, Result};
use liana_admin::{Nodes, bootstrap};
use liana_model::cluster::ClusterSpec;
use liana_security::Credentials;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep, timeout};

use super::folder::DevFolder;
use super::notice::print_notice;
use crate::relay::NodeSet;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const NOTICE_INTERVAL: Duration = Duration::from_secs(15);

/// Returns once every node of `started` reports that it is ready. During a long wait, it prints which node it is
/// waiting for, and which shards are lost.
pub async fn bring_up(
    cluster: &ClusterSpec,
    started: &NodeSet,
    folder: &DevFolder,
    credentials: &Credentials,
) -> Result<()> {
    let nodes = Nodes::of_cluster(cluster, credentials.clone())?;
    if folder.awaits_bootstrap() {
        print_notice("the folder held no cluster, so a new one is being bootstrapped");
        bootstrap::first_start(&nodes).await.context("cannot bootstrap the cluster")?;
        folder.finish_bootstrap()?;
    }
    let mut last_notice = Instant::now();
    for node in started.iter().map(|&node| &cluster.nodes[node]) {
        while !matches!(timeout(ANSWER_TIMEOUT, is_ready(&node.http, credentials)).await, Ok(Ok(true))) {
            if last_notice.elapsed() > NOTICE_INTERVAL {
                print_notice(&format!("still waiting for {}", node.name));
                nodes.status().await.losses().iter().for_each(|loss| print_notice(loss));
                last_notice = Instant::now();
            }
            sleep(POLL_INTERVAL).await;
        }
    }
    Ok(())
}

async fn is_ready(address: &str, credentials: &Credentials) -> io::Result<bool> {
    let mut node = credentials.dial(address).await?;
    node.write_all(format!("GET /ready HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n\r\n").as_bytes())
        .await?;
    let mut status = [0; "HTTP/1.1 200".len()];
    node.read_exact(&mut status).await?;
    Ok(status.ends_with(b" 200"))
}
