//! What the tiers and the main thread tell each other about the node's place in the cluster, and its leaving.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use liana_model::NodeId;
use liana_model::cluster::Topology;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::watch;

use crate::disk::DataFolder;
use crate::metrics::Metrics;

/// Every command is answered within this.
const GRACE: Duration = Duration::from_secs(5);
const GLANCE: Duration = Duration::from_millis(20);

pub struct Lifecycle {
    shape: watch::Sender<Arc<Topology>>,
    leaving: AtomicBool,
    /// The node has a leader, which is not ready to stop.
    leader_is_busy: AtomicBool,
}

impl Lifecycle {
    pub fn new(shape: Arc<Topology>) -> Lifecycle {
        Lifecycle { shape: watch::Sender::new(shape), leaving: false.into(), leader_is_busy: false.into() }
    }

    pub fn observe_config(&self, shape: &Arc<Topology>) {
        if shape.epoch() > self.shape.borrow().epoch() {
            self.shape.send_replace(shape.clone());
        }
    }

    pub fn note_leader(&self, has_parted: bool) {
        self.leader_is_busy.store(!has_parted, Relaxed);
    }

    pub fn is_leaving(&self) -> bool {
        self.leaving.load(Relaxed)
    }

    /// Saves each new shape, so that the node's cluster file may grow old. Returns once one has removed the node.
    pub async fn follow_shapes(&self, me: NodeId, folder: &DataFolder) {
        let mut shapes = self.shape.subscribe();
        let started_as = shapes.borrow().node(me).clone();
        while shapes.changed().await.is_ok() {
            let shape = shapes.borrow_and_update().clone();
            tracing::info!(epoch = shape.epoch(), "the cluster has a new shape");
            if let Err(error) = folder.save_shape(&shape) {
                tracing::warn!("cannot save the shape: {error:#}");
            }
            if *shape.node(me) != started_as {
                tracing::warn!(
                    "this node has new addresses, and will not listen on them until it is restarted"
                );
            }
            if shape.is_removed(me) {
                return tracing::info!("this node has been removed from the cluster");
            }
        }
    }

    /// Returns once the leader has handed over and the follower has answered its clients, or the time is up.
    pub async fn leave(&self, metrics: &Metrics) {
        self.leaving.store(true, Relaxed);
        let began = Instant::now();
        while began.elapsed() < GRACE {
            tokio::time::sleep(GLANCE).await;
            if !self.leader_is_busy.load(Relaxed) && metrics.client_connections.get() == 0 {
                return;
            }
        }
    }
}

/// SIGINT and SIGTERM, which mean the same.
pub struct StopSignals {
    interrupt: Signal,
    terminate: Signal,
}

impl StopSignals {
    pub fn listen() -> std::io::Result<StopSignals> {
        Ok(StopSignals {
            interrupt: signal(SignalKind::interrupt())?,
            terminate: signal(SignalKind::terminate())?,
        })
    }

    pub async fn next(&mut self) {
        tokio::select! {
            _ = self.interrupt.recv() => {}
            _ = self.terminate.recv() => {}
        }
    }
}
