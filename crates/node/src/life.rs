//! What the tiers and the main thread tell each other about the node's place in the cluster, and its leaving.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use liana_graph::NodeId;
use liana_graph::cluster::Topology;
use tokio::sync::watch;

use crate::disk::DataFolder;
use crate::metrics::Metrics;

/// Every command is answered within this.
const GRACE: Duration = Duration::from_secs(5);
/// For the answers to the writes that a leader has passed on, which may have to cross the world twice.
const LINGER: Duration = Duration::from_secs(1);
const GLANCE: Duration = Duration::from_millis(20);

pub struct Life {
    shape: watch::Sender<Arc<Topology>>,
    leaving: AtomicBool,
    has_lead_to_pass: AtomicBool,
}

impl Life {
    pub fn new(shape: Arc<Topology>) -> Life {
        Life { shape: watch::Sender::new(shape), leaving: false.into(), has_lead_to_pass: false.into() }
    }

    pub fn note_shape(&self, shape: &Arc<Topology>) {
        if shape.epoch() > self.shape.borrow().epoch() {
            self.shape.send_replace(shape.clone());
        }
    }

    pub fn note_lead_to_pass(&self, has_one: bool) {
        self.has_lead_to_pass.store(has_one, Relaxed);
    }

    pub fn is_leaving(&self) -> bool {
        self.leaving.load(Relaxed)
    }

    /// Saves each new shape, so that the node's cluster file may grow old. Returns once one has removed the node.
    pub async fn follow_shapes(&self, me: NodeId, folder: &DataFolder) {
        let mut shapes = self.shape.subscribe();
        while shapes.changed().await.is_ok() {
            let shape = shapes.borrow_and_update().clone();
            tracing::info!(epoch = shape.epoch(), "the cluster has a new shape");
            if let Err(error) = folder.save_shape(&shape) {
                tracing::warn!("cannot save the shape: {error:#}");
            }
            if shape.is_removed(me) {
                return tracing::info!("this node has been removed from the cluster");
            }
        }
    }

    /// Returns once the leader has handed over and the follower has answered its clients, or the time is up.
    pub async fn leave(&self, lingers: bool, metrics: &Metrics) {
        self.leaving.store(true, Relaxed);
        let (began, mut busy_at) = (Instant::now(), Instant::now());
        while began.elapsed() < GRACE {
            tokio::time::sleep(GLANCE).await;
            if self.has_lead_to_pass.load(Relaxed) || metrics.connections.get() > 0 {
                busy_at = Instant::now();
            } else if !lingers || busy_at.elapsed() >= LINGER {
                return;
            }
        }
    }
}
