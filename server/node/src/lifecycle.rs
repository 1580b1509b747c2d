//! What the tiers and the main thread tell each other about new cluster configs and about shutting down.
//!
//! A graceful shutdown has two phases. While the node is *leaving*, its leader hands its primaries over and its
//! follower answers the commands that it has received. When both have finished, or the grace period is over, the main
//! thread sets the *stop* flag, and every thread ends. If one cannot, the process [exits without it](exit_soon_after_signal).

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use liana_health::ConfigRecordReport;
use liana_model::NodeId;
use liana_model::cluster::Topology;
use liana_model::format::Formats;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::watch;

use crate::disk::{ConfigRecord, DataFolder};
use crate::metrics::Metrics;

/// A follower answers every command within this time. The process must exit in the rest of its five seconds.
const GRACE_PERIOD: Duration = Duration::from_millis(4800);
/// A leader needs longer to exit, since it closes its store. By this time the writes that it had accepted are timing out.
const LEADER_GRACE_PERIOD: Duration = Duration::from_millis(4200);
/// This long after a signal, the process ends whatever its threads are doing.
const EXIT_DEADLINE: Duration = Duration::from_millis(4900);
/// A follower saves its cache until this long after the signal. It needs the rest to free its memory.
const SAVE_DEADLINE: Duration = Duration::from_millis(4000);
/// How often a leader that lacks a record of the config looks for a new cluster file.
const RECORD_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

pub struct Lifecycle {
    /// The newest cluster config that any tier has adopted, or that has come over HTTP. Every tier adopts it.
    config: watch::Sender<Arc<Topology>>,
    /// The id of another cluster, whose node has dialled this process as one of its own leaders.
    claimant: watch::Sender<Option<String>>,
    fork: watch::Sender<Option<Fork>>,
    leaving: AtomicBool,
    /// It is set only once a node that may start again has left gracefully.
    save_deadline: OnceLock<Instant>,
    /// Whether the process has a leader that is not yet ready to stop.
    leader_is_busy: AtomicBool,
}

/// The process's config does not lead to the cluster's, so it must stop.
#[derive(Clone)]
pub struct Fork {
    /// Why, and what to do.
    pub reason: String,
    /// The config that has shown it, if the other nodes must be told.
    pub rival: Option<Arc<Topology>>,
}

async fn first_value<T: Clone>(sender: &watch::Sender<Option<T>>) -> T {
    let value = sender.subscribe().wait_for(Option::is_some).await.map(|it| it.clone());
    value.ok().flatten().expect("the sender outlives the wait")
}

impl Lifecycle {
    pub fn new(config: Arc<Topology>) -> Lifecycle {
        Lifecycle {
            config: watch::Sender::new(config),
            claimant: watch::Sender::new(None),
            fork: watch::Sender::new(None),
            leaving: false.into(),
            save_deadline: OnceLock::new(),
            leader_is_busy: false.into(),
        }
    }

    /// Passes a config to the main thread, unless the main thread has one that is as late.
    pub fn observe_config(&self, config: &Arc<Topology>) {
        self.config.send_if_modified(|newest| {
            let is_later = config.version().follows(newest.version());
            if is_later {
                *newest = config.clone();
            }
            is_later
        });
    }

    pub fn config(&self) -> Arc<Topology> {
        self.config.borrow().clone()
    }

    pub fn note_claim(&self, cluster: String) {
        self.claimant.send_replace(Some(cluster));
    }

    /// For a standalone server. One that has grown and then lost its disk starts a new cluster, and only its former peers
    /// can show it the mistake. This returns the error with which it must then stop.
    pub async fn claimed_by_another_cluster(&self) -> anyhow::Error {
        let claimant = first_value(&self.claimant).await;
        anyhow!(
            "the cluster {claimant}, whose nodes are dialling this server, takes it for its own leader, but the data folder has \
             another graph. Keep this data folder. If the server has grown into that cluster, start it with a new folder, \
             and with --cluster and a file from `liana reconfigure file`. If not, start it with another --peer-port"
        )
    }

    /// A config that has the leader `witness` has [outgrown](liana_model::cluster::Rivalry) this node's.
    pub fn note_fork(&self, witness: &str, rival: Arc<Topology>) {
        let reason = format!(
            "this node has gone back to before {witness} joined the cluster, and its cluster config has been changed since. \
             Keep this data folder, which may have writes that the cluster lacks. Start the node with a new folder, without \
             its record of the config, and with a file from `liana reconfigure file` on the side of {witness}"
        );
        self.fork.send_replace(Some(Fork { reason, rival: Some(rival) }));
    }

    /// Another node's config has left this one [stranded](liana_model::cluster::Succession::Stranded).
    pub fn note_stranded(&self) {
        let reason = "this node's cluster config has a change that the node cannot take back, and a recovery has lost that. Start it \
             with a new data folder, and with a file from `liana reconfigure file`. If it is a leader, remove its record of \
             the config, and keep the old folder, which may have writes that the cluster lacks";
        self.fork.send_replace(Some(Fork { reason: reason.into(), rival: None }));
    }

    /// Returns once the node's config is known not to lead to the cluster's.
    pub async fn found_on_fork(&self) -> Fork {
        first_value(&self.fork).await
    }

    pub fn set_leader_ready_to_stop(&self, is_ready: bool) {
        self.leader_is_busy.store(!is_ready, Relaxed);
    }

    pub fn is_leaving(&self) -> bool {
        self.leaving.load(Relaxed)
    }

    /// Lets a follower save its cache in what remains of the shutdown that began at that time.
    pub fn allow_saving(&self, began: Instant) {
        _ = self.save_deadline.set(began + SAVE_DEADLINE);
    }

    pub fn save_deadline(&self) -> Option<Instant> {
        self.save_deadline.get().copied()
    }

    /// Saves each new config in the data folder, so that the operator need not update the node's cluster file.
    /// Returns once a config has removed this node, and fails if a config has a format that this program does not know,
    /// or fails `check`.
    pub async fn save_configs_until_removed(
        &self,
        me: NodeId,
        folder: &Arc<DataFolder>,
        check: impl Fn(&Topology) -> Result<()>,
    ) -> Result<()> {
        let mut configs = self.config.subscribe();
        let started_as = configs.borrow().node(me).clone();
        while configs.changed().await.is_ok() {
            let config = configs.borrow_and_update().clone();
            tracing::info!(epoch = config.epoch(), "the cluster config has changed");
            Formats::KNOWN.check(config.format()).map_err(|unknown| anyhow!("the cluster {unknown}"))?;
            // This thread also serves HTTP, which must not wait for the disk.
            let (folder, saved) = (folder.clone(), config.clone());
            if let Err(error) = tokio::task::spawn_blocking(move || folder.save_config(&saved)).await? {
                tracing::warn!("cannot save the config: {error:#}");
            }
            check(&config)?;
            if !config.node(me).addresses().eq(started_as.addresses()) {
                tracing::warn!(
                    "this node has new addresses, and will not listen on a new port or interface until it is restarted"
                );
            }
            if config.is_removed(me) {
                tracing::info!("this node has been removed from the cluster");
                break;
            }
        }
        Ok(())
    }

    /// Keeps a leader's record of the config up to date, and reports how far it goes. A standalone server has none.
    pub async fn keep_record(self: Arc<Self>, record: Option<ConfigRecord>, metrics: Arc<Metrics>) {
        let mut configs = self.config.subscribe();
        let mut has_warned = false;
        loop {
            let config = configs.borrow_and_update().clone();
            let (epoch, record) = (config.epoch(), record.clone());
            let update = tokio::task::spawn_blocking(move || match record {
                Some(record) => record.update(&config),
                None if config.has_moved_shards() => bail!("it has no cluster file outside its data folder"),
                None => Ok(()),
            });
            match update.await {
                Ok(Err(error)) => {
                    if !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!(
                            "shards have moved, and this leader needs a new cluster file: {error:#}"
                        );
                    }
                    metrics.reports.publish_record(ConfigRecordReport { epoch, is_recorded: false });
                    _ = tokio::time::timeout(RECORD_RETRY_INTERVAL, configs.changed()).await;
                }
                Ok(Ok(())) => {
                    has_warned = false;
                    metrics.reports.publish_record(ConfigRecordReport { epoch, is_recorded: true });
                    _ = configs.changed().await;
                }
                Err(_runtime_is_stopping) => return,
            }
        }
    }

    /// Begins a graceful shutdown. Returns once the leader has handed over its primaries and the follower has closed
    /// its connections, or when the grace period is over.
    pub async fn leave(&self, metrics: &Metrics) {
        self.leaving.store(true, Relaxed);
        let began = Instant::now();
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let has_clients = metrics.client_connections.get() != 0;
            if began.elapsed() >= grace_period(self.leader_is_busy.load(Relaxed), has_clients) {
                return;
            }
        }
    }
}

/// For how long after the signal a node with this unfinished work goes on.
fn grace_period(leader_is_busy: bool, has_clients: bool) -> Duration {
    if has_clients {
        GRACE_PERIOD
    } else if leader_is_busy {
        LEADER_GRACE_PERIOD
    } else {
        Duration::ZERO
    }
}

/// Listens for SIGINT and SIGTERM, either of which stops the node.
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

/// Ends the process if it outlives a stop signal by [`EXIT_DEADLINE`]. Any thread, even the main one, can be stuck in a call
/// to the disk. To leave it there is as safe as a crash.
#[allow(unsafe_code)]
pub fn exit_soon_after_signal() -> std::io::Result<()> {
    let mut signals = Signals::new([SIGINT, SIGTERM])?;
    let watch = move || {
        signals.forever().next();
        std::thread::sleep(EXIT_DEADLINE);
        // The log may be on the same disk.
        _ = std::thread::Builder::new()
            .spawn(|| tracing::warn!("a thread has not stopped in time, so the node exits without it"));
        std::thread::sleep(POLL_INTERVAL);
        // SAFETY: the call has no preconditions. Unlike `exit`, it runs no destructors of RocksDB, which wait for its threads.
        unsafe { libc::_exit(0) }
    };
    std::thread::Builder::new().name("exit-deadline".into()).spawn(watch).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_cannot_finish_its_work_leaves_itself_time_to_exit_within_five_seconds() {
        let time_to_exit = |leader_is_busy, has_clients| {
            Duration::from_secs(5).saturating_sub(grace_period(leader_is_busy, has_clients) + POLL_INTERVAL)
        };
        assert!(time_to_exit(true, false) >= Duration::from_millis(700));
        assert!(time_to_exit(false, true) >= Duration::from_millis(150));
        assert!(time_to_exit(true, true) >= Duration::from_millis(150));
    }
}
