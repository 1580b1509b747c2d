//! Asks every node whether it has heard that the shards are closed.
//!
//! A node that has not goes on answering from before the load. A Redis Cluster client has a connection to each follower, so
//! it would join those answers with loaded ones. The node cannot know that it should refuse, so the load does.
//!
//! A vacant seat, a removed node, or a process at a node's former address may be running, cut off, so it is asked too. Nothing
//! in the cluster can tell that from its having stopped. The operator must say so,
//! unless its address is this machine's own, and nothing listens there.

use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use liana_admin::ConnectArgs;
use liana_client::Id;
use liana_model::cluster::{NodeSpec, Role, Topology};
use liana_model::slot::{shard_of_slot, slot_of};
use serde::Deserialize;

use crate::cluster::{Cluster, Shard};

/// Outlasts a failover or a restart. After the close, clients are refused meanwhile.
const PATIENCE: Duration = Duration::from_secs(15);
const SOCKET_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const CONCURRENT_NODES: usize = 256;
const PIPELINED_READS: usize = 256;
const OTHER_CLUSTER: &str = "another cluster answers at its address";

/// The operator's part in the confirmation.
#[derive(Clone, clap::Args)]
pub struct ConfirmArgs {
    /// Vacant seats and removed nodes that you know not to be running, and nodes that no longer run at their former addresses.
    /// A bulk load waits for every other node
    #[arg(long, value_name = "NODE,...", value_delimiter = ',')]
    stopped: Vec<String>,
}

/// Why a node that has answered has not confirmed. No operator can excuse it.
#[derive(Debug)]
struct Running(String);

impl std::fmt::Display for Running {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

struct Node {
    spec: NodeSpec,
    /// It is neither removed nor a vacant seat, and `spec` has its present address.
    is_member: bool,
    is_said_to_be_stopped: bool,
}

/// The parts of a leader's health report that show the close.
#[derive(Deserialize)]
struct Report {
    node: String,
    cluster: Option<String>,
    replicas: Vec<Replica>,
}

#[derive(Deserialize)]
struct Replica {
    shard: Shard,
    may_answer: bool,
    is_leaving: bool,
    #[serde(default)]
    is_closed_for_load: bool,
    load: Option<u64>,
}

impl ConfirmArgs {
    /// Fails, before the cluster is closed for nothing, if the load would have to wait for a node that is silent or cut off.
    pub async fn check_nodes(&self, cluster: &Cluster, connect: &ConnectArgs) -> Result<()> {
        let config = cluster.config().await?;
        for name in &self.stopped {
            ensure!(
                config.find_node(name).is_some(),
                "--stopped: the cluster has never had a node named '{name}'"
            );
        }
        let former =
            self.nodes(&config).filter(|node| !node.is_member && !node.is_said_to_be_stopped).collect();
        ask_all(former, Duration::ZERO, |node| dial(node.asked_address()).map(drop)).await?;
        let (credentials, catalog) = (connect.settings()?.1, cluster.shards.end);
        let ask = move |node: &NodeSpec| {
            let socket = dial(node.asked_address())?;
            match node.role {
                Role::Leader => credentials.get(socket, "/v1/report").map(drop).context("no answer"),
                Role::Follower => reaches_catalog(credentials.wrap_and_log_in(socket)?, catalog),
            }
        };
        ask_all(self.nodes(&config).filter(|node| node.is_member).collect(), PATIENCE, ask).await
    }

    /// Fails unless every replica has applied the close of this load, and every follower refuses every shard because of it.
    ///
    /// The leaders go first. Otherwise a follower could confirm, and then fill its cache from a replica that is behind.
    pub async fn confirm_close(&self, load: u64, cluster: &Cluster, connect: &ConnectArgs) -> Result<()> {
        let shards = cluster.shards.end;
        for role in [Role::Leader, Role::Follower] {
            let nodes = self.nodes(&cluster.config().await?).filter(|node| node.spec.role == role).collect();
            let (credentials, ids) = (connect.settings()?.1, an_id_of_each_shard(shards));
            let cluster_id = cluster.id.clone();
            let ask = move |node: &NodeSpec| {
                let socket = dial(node.asked_address())?;
                match role {
                    Role::Leader => confirm_leader(
                        &credentials.get(socket, "/v1/report")?,
                        &cluster_id,
                        &node.name,
                        shards,
                        load,
                    ),
                    Role::Follower => {
                        confirm_follower(credentials.wrap_and_log_in(socket)?, &cluster_id, &ids)
                    }
                }
            };
            ask_all(nodes, PATIENCE, ask).await?;
        }
        Ok(())
    }

    /// The nodes that must be asked.
    fn nodes(&self, config: &Topology) -> impl Iterator<Item = Node> {
        let listed = (0..)
            .zip(config.nodes())
            .map(|(id, spec)| (spec.clone(), !config.is_removed(id), config.is_vacant(id)));
        let moved = config.changes().former_addresses.iter().map(|(id, address)| {
            (NodeSpec { client: None, http: address.clone(), ..config.node(*id).clone() }, false, false)
        });
        let all = Vec::from_iter(listed.chain(moved));
        // A lone follower has no other to differ from. If it is a standalone server, its listed addresses may not work here.
        let is_standalone =
            matches!(config.nodes(), [leader, follower] if leader.shares_process_with(follower));
        let has_several_followers =
            !is_standalone && all.iter().filter(|(spec, ..)| spec.role == Role::Follower).count() > 1;
        let has_successor = |spec: &NodeSpec| {
            config.present_nodes().any(|other| other.asked_address() == spec.asked_address())
        };
        all.into_iter()
            .filter(move |(spec, is_present, _)| {
                has_several_followers && (*is_present || !has_successor(spec))
            })
            .map(|(spec, is_present, is_vacant)| Node {
                is_member: is_present && !is_vacant,
                is_said_to_be_stopped: self.stopped.contains(&spec.name),
                spec,
            })
    }
}

impl Node {
    fn has_stopped(&self, failure: &anyhow::Error) -> bool {
        !self.is_member
            && !failure.is::<Running>()
            && (self.is_said_to_be_stopped || is_unused_on_this_machine(self.spec.asked_address()))
    }
}

async fn ask_all(
    mut pending: Vec<Node>,
    patience: Duration,
    ask: impl Fn(&NodeSpec) -> Result<()> + Send + Sync + 'static,
) -> Result<()> {
    let (ask, began) = (Arc::new(ask), Instant::now());
    loop {
        let answers = stream::iter(pending).map(|node| {
            let ask = ask.clone();
            tokio::task::spawn_blocking(move || {
                ask(&node.spec).err().filter(|why| !node.has_stopped(why)).map(|why| (node, why))
            })
        });
        let answers: Vec<_> = answers.buffer_unordered(CONCURRENT_NODES).try_collect().await?;
        let mut absent: Vec<_> = answers.into_iter().flatten().collect();
        if absent.is_empty() {
            return Ok(());
        }
        if began.elapsed() >= patience {
            absent.sort_by(|(a, _), (b, _)| a.spec.name.cmp(&b.spec.name));
            bail!(explain(&absent));
        }
        pending = absent.into_iter().map(|(node, _)| node).collect();
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}

fn explain(absent: &[(Node, anyhow::Error)]) -> String {
    let lines = absent.iter().map(|(node, why)| {
        format!(
            "\n! {}{}: {why}",
            node.spec.name,
            if node.is_member { "" } else { " (vacant, removed, or at a former address)" }
        )
    });
    format!(
        "these nodes cannot confirm that the cluster is closed, so a Redis Cluster client could see a part of the load. \
         Bring them back, or stop them and remove them with `liana reconfigure`. Name a vacant seat, a removed node or \
         one that has moved with --stopped, once you know that it is not running there{}",
        String::from_iter(lines)
    )
}

/// Sends an empty write, which a follower that is cut off cannot have answered.
fn reaches_catalog(mut socket: impl std::io::Read + Write, catalog: Shard) -> Result<()> {
    socket.write_all(&redis::cmd("SHARD.RESERVE").arg(catalog).arg(0).get_packed_command())?;
    Ok(redis::Parser::new().parse_value(&mut socket).context("no answer")?.extract_error().map(drop)?)
}

/// This refusal comes on the shard's stream, so the follower has by then dropped what it had cached of the shard.
fn confirm_follower(mut socket: impl std::io::Read + Write, cluster_id: &str, ids: &[Id]) -> Result<()> {
    socket.write_all(&redis::cmd("INFO").get_packed_command())?;
    let info = redis::Parser::new().parse_value(&mut socket).context("no answer")?;
    let its_cluster: Option<String> =
        redis::from_redis_value::<redis::InfoDict>(info).ok().and_then(|info| info.get("cluster_id"));
    ensure!(its_cluster.is_none_or(|its| its == cluster_id), OTHER_CLUSTER);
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
            let why = reply.trim_end().strip_prefix('-').unwrap_or("it still answers reads");
            ensure!(why.contains("is closed for a bulk load"), Running(why.into()));
        }
    }
    Ok(())
}

fn confirm_leader(reports: &str, cluster_id: &str, name: &str, shards: Shard, load: u64) -> Result<()> {
    let reports: Vec<Report> = serde_json::from_str(reports)?;
    ensure!(reports.iter().flat_map(|report| &report.cluster).all(|its| its == cluster_id), OTHER_CLUSTER);
    let report = reports.iter().find(|report| report.node == name).context("it is starting")?;
    // The catalog stays open, and a replica that has moved away never catches up.
    for replica in report.replicas.iter().filter(|it| it.shard < shards && (it.may_answer || !it.is_leaving))
    {
        let is_closed = replica.is_closed_for_load && replica.load == Some(load);
        ensure!(is_closed, Running(format!("its replica of shard {} is behind", replica.shard)));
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

/// Another machine's refusal may be that of a firewall, which the node's clients are not behind.
fn is_unused_on_this_machine(address: &str) -> bool {
    let is_refused = |at| {
        TcpStream::connect_timeout(at, SOCKET_TIMEOUT)
            .is_err_and(|it| it.kind() == ErrorKind::ConnectionRefused)
    };
    let addresses = address.to_socket_addrs().map(Vec::from_iter).unwrap_or_default();
    !addresses.is_empty() && addresses.iter().all(|at| at.ip().is_loopback() && is_refused(at))
}

fn an_id_of_each_shard(shards: Shard) -> Vec<Id> {
    let mut seen = std::collections::HashSet::new();
    (1..Id::MAX).filter(|&id| seen.insert(shard_of_slot(slot_of(id), shards))).take(shards.into()).collect()
}
