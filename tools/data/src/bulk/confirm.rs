//! Asks every node whether it has heard that the shards are closed.
//!
//! A node that has not goes on answering from before the load. A Redis Cluster client has a connection to each follower, so
//! it would join those answers with loaded ones. The node cannot know that it should refuse, so the load does.

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use liana_admin::ConnectArgs;
use liana_client::Id;
use liana_model::slot::{shard_of_slot, slot_of};
use serde::Deserialize;

use crate::cluster::{Cluster, Node, Shard};

/// Outlasts a failover or a restart. Clients are refused meanwhile.
const PATIENCE: Duration = Duration::from_secs(15);
const SOCKET_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const CONCURRENT_NODES: usize = 256;
const PIPELINED_READS: usize = 256;

/// The flag that skips the confirmation.
#[derive(Clone, Copy, clap::Args)]
pub struct ConfirmArgs {
    /// Load in bulk even if some nodes are down, cut off, or out of this command's reach. They may go on answering from before
    /// the load, so a Redis Cluster client can see a part of it until they are back
    #[arg(long)]
    ignore_absent: bool,
}

/// The parts of a leader's health report that show the close.
#[derive(Deserialize)]
struct Report {
    node: String,
    replicas: Vec<Replica>,
}

#[derive(Deserialize)]
struct Replica {
    shard: Shard,
    may_answer: bool,
    is_leaving: bool,
    #[serde(default)]
    is_closed_for_load: bool,
}

impl ConfirmArgs {
    /// Fails unless every follower refuses every shard because of the close, and every replica has applied it.
    pub async fn confirm_close(self, cluster: &Cluster, connect: &ConnectArgs) -> Result<()> {
        if self.ignore_absent {
            return Ok(());
        }
        let mut pending = cluster.nodes().await?;
        // A lone follower has no other to differ from. If it is a standalone server, its listed addresses may not work here.
        if pending.iter().filter(|node| node.client.is_some()).count() == 1 {
            return Ok(());
        }
        let (credentials, shards) = (connect.settings()?.1, cluster.shards.end);
        let ids = an_id_of_each_shard(shards);
        let ask = Arc::new(move |node: &Node| match &node.client {
            Some(address) => confirm_follower(credentials.wrap_and_log_in(dial(address)?)?, &ids),
            None => confirm_leader(&credentials.get(dial(&node.http)?, "/v1/report")?, &node.name, shards),
        });
        let began = Instant::now();
        loop {
            let answers = stream::iter(pending).map(|node| {
                let ask = ask.clone();
                tokio::task::spawn_blocking(move || ask(&node).err().map(|why| (node, why)))
            });
            let answers: Vec<_> = answers.buffer_unordered(CONCURRENT_NODES).try_collect().await?;
            let absent: Vec<_> = answers.into_iter().flatten().collect();
            if absent.is_empty() {
                return Ok(());
            }
            if began.elapsed() > PATIENCE {
                let mut lines: Vec<_> =
                    absent.iter().map(|(node, why)| format!("\n! {}: {why}", node.name)).collect();
                lines.sort();
                bail!(
                    "these nodes have not confirmed that the cluster is closed, so a Redis Cluster client could see a part of \
                     the load. Bring them back, remove them with `liana reconfigure`, or accept that with --ignore-absent{}",
                    lines.concat()
                );
            }
            pending = absent.into_iter().map(|(node, _)| node).collect();
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }
}

/// This refusal comes on the shard's stream, so the follower has by then dropped what it had cached of the shard.
fn confirm_follower(socket: impl std::io::Read + Write, ids: &[Id]) -> Result<()> {
    let mut socket = BufReader::new(socket);
    for ids in ids.chunks(PIPELINED_READS) {
        let mut reads = redis::pipe();
        for id in ids {
            reads.cmd("OBJ.GET").arg(id);
        }
        socket.get_mut().write_all(&reads.get_packed_pipeline())?;
        for _ in ids {
            let mut reply = Vec::new();
            socket.read_until(b'\n', &mut reply).ok().filter(|&bytes| bytes > 0).context("no answer")?;
            let reply = String::from_utf8_lossy(&reply);
            let refusal = reply.trim_end().strip_prefix('-').context("it still answers reads")?;
            ensure!(refusal.contains("is closed for a bulk load"), "{refusal}");
        }
    }
    Ok(())
}

fn confirm_leader(reports: &str, name: &str, shards: Shard) -> Result<()> {
    let reports: Vec<Report> = serde_json::from_str(reports)?;
    let report = reports.iter().find(|report| report.node == name).context("it is starting")?;
    // The catalog stays open, and a replica that has moved away never catches up.
    for replica in report.replicas.iter().filter(|it| it.shard < shards && (it.may_answer || !it.is_leaving))
    {
        ensure!(replica.is_closed_for_load, "its replica of shard {} is behind", replica.shard);
    }
    Ok(())
}

fn dial(address: &str) -> Result<TcpStream> {
    let socket =
        address.to_socket_addrs()?.find_map(|it| TcpStream::connect_timeout(&it, SOCKET_TIMEOUT).ok());
    let socket = socket.with_context(|| format!("cannot connect to {address}"))?;
    socket.set_read_timeout(Some(SOCKET_TIMEOUT))?;
    socket.set_write_timeout(Some(SOCKET_TIMEOUT))?;
    Ok(socket)
}

fn an_id_of_each_shard(shards: Shard) -> Vec<Id> {
    let mut seen = std::collections::HashSet::new();
    (1..Id::MAX).filter(|&id| seen.insert(shard_of_slot(slot_of(id), shards))).take(shards.into()).collect()
}
