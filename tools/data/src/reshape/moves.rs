//! Takes a cluster from shape to shape. It keeps nothing that the cluster does not, so it can be stopped at any time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use liana_client::Error;
use liana_model::cluster::{LogPosition, Topology};
use redis::{Value, cmd};
use tokio::time::sleep;

use crate::cluster::{Cluster, Shard};

const GLANCE: Duration = Duration::from_millis(200);
/// Time for followers to go over to a new replica, before the old one is deleted.
const CHANGEOVER: Duration = Duration::from_millis(600);
const LINE_EVERY: Duration = Duration::from_secs(10);
/// A shape reaches the follower within this many glances of being committed.
const PATIENCE: usize = 100;

pub struct Shapes<'a> {
    cluster: &'a Cluster,
    /// The cluster is known to have reached this epoch.
    epoch: u64,
}

impl<'a> Shapes<'a> {
    pub fn new(cluster: &'a Cluster) -> Shapes<'a> {
        Shapes { cluster, epoch: 0 }
    }

    pub async fn fetch(&self) -> Result<Topology> {
        let mut glances = 0;
        loop {
            let shape = Topology::decode(&self.cluster.client.call::<Vec<u8>>(&cmd("SHAPE.GET")).await?)?;
            if shape.epoch() >= self.epoch {
                return Ok(shape);
            }
            glances += 1;
            ensure!(glances < PATIENCE, "the follower has not heard of the shape of epoch {}", self.epoch);
            sleep(GLANCE).await;
        }
    }

    /// Afterwards the cluster has a shape of that epoch: this one, or else someone else's.
    pub async fn offer(&mut self, next: &Topology) -> Result<()> {
        match self.cluster.client.call::<Value>(cmd("SHAPE.SET").arg(next.encode())).await {
            Ok(_) | Err(Error::Conflict(_)) => self.epoch = next.epoch(),
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    /// Returns where the shard's log stands, if it has arrived. It is a write, so it also proves a majority.
    pub async fn probe(&self, shard: Shard, shape: &Topology) -> Result<Option<LogPosition>> {
        let reply = self.cluster.client.call(cmd("SHARD.ARRIVED").arg(shard).arg(shape.epoch())).await;
        let (index, term, _): (u64, u64, Value) = reply.with_context(|| {
            format!("shard {shard} cannot be changed without a working majority; see liana status")
        })?;
        Ok((index > 0).then_some(LogPosition { term, index }))
    }

    /// Returns once every shard is where it should be.
    pub async fn settle(&mut self, at_once: usize) -> Result<()> {
        let (began, mut moved, mut spoke_at) = (Instant::now(), 0, Instant::now());
        loop {
            let shape = self.fetch().await?;
            let arrivals = self.arrivals(&shape).await?;
            if let Some(next) = shape.next_step(&arrivals, at_once) {
                sleep(if arrivals.is_empty() { Duration::ZERO } else { CHANGEOVER }).await;
                self.offer(&next).await?;
                (moved, spoke_at) = (moved + arrivals.len(), Instant::now());
                println!(
                    "{moved} moved, {} moving, {} to go",
                    next.moving().count(),
                    next.wanted_moves().len()
                );
            } else if shape.moving().count() == 0 {
                println!(
                    "Done in {:.1} s. The shape's epoch is {}.",
                    began.elapsed().as_secs_f64(),
                    shape.epoch()
                );
                return Ok(());
            } else if spoke_at.elapsed() > LINE_EVERY {
                println!("{}", awaited(&shape));
                spoke_at = Instant::now();
            }
            sleep(GLANCE).await;
        }
    }

    async fn arrivals(&self, shape: &Topology) -> Result<BTreeMap<Shard, LogPosition>> {
        let positions = try_join_all(shape.moving().map(|shard| self.probe(shard, shape))).await?;
        Ok(shape.moving().zip(positions).filter_map(|(shard, position)| Some((shard, position?))).collect())
    }
}

fn awaited(shape: &Topology) -> String {
    let shards: Vec<_> = shape.moving().map(|shard| shard.to_string()).collect();
    let joining =
        |shard| shape.group(shard).replicas().filter(move |node| !shape.placement(shard).from.contains(node));
    let nodes: BTreeSet<_> = shape.moving().flat_map(joining).map(|node| &*shape.node(node).name).collect();
    match Vec::from_iter(nodes).join(", ") {
        nodes if nodes.is_empty() => {
            format!("Shards {} wait for their new voters to keep up.", shards.join(", "))
        }
        nodes => format!("Shards {} wait for {nodes} to run and catch up.", shards.join(", ")),
    }
}
