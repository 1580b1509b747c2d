//! A power trial cuts the power several times. All nodes keep their data on one ext4 volume, so they lose
//! power together.
//!
//! A power cut must not count as damage. Afterwards every node must start by itself, report no damage, refuse
//! no read, and have every acknowledged write. A cut may follow the previous cut before the nodes have
//! finished starting.

mod load;
mod volume;

use std::sync::Mutex;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::{scope, sleep};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;

use self::load::Load;
use self::volume::Volume;
use crate::cluster::{Cluster, Deployment};
use crate::files::has_torn_file;
use crate::ledger::Ledger;
use crate::trial::{FailureKind, Outcomes, Trial, TrialResult};
use crate::workload::{IDS_PER_WRITER, Loader, Writer, define_types};

const CUTS: usize = 3;
const WRITERS: u64 = 8;
/// The most threads that force journal commits during the load.
const MAX_JOURNAL_COMMITTERS: usize = 4;

/// What the nodes are doing when the power is cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    FirstStart,
    Restart,
    SmallWrites,
    LargeWrites,
    Shutdown,
    /// One voter has started with an empty disk, and is ingesting snapshots.
    Rebuild,
}

/// The state of one power trial. `cluster` is declared before `volume`, so that the nodes are killed before
/// the unmount.
struct PowerTrial<'a> {
    cluster: Cluster<'a>,
    volume: Volume,
    rng: SmallRng,
    ledger: Ledger,
    has_served: bool,
}

/// Fails if this machine cannot mount an ext4 image and shut it down.
pub fn check_support() -> anyhow::Result<()> {
    let folder = tempfile::tempdir()?;
    Volume::create(folder.path())?.cut_power()
}

pub fn run(trial: &Trial) -> TrialResult<Outcomes> {
    let mut rng = trial.rng();
    let volume = Volume::create(&trial.path(""))?;
    let deployment = if rng.random_ratio(2, 3) { Deployment::SingleServer } else { Deployment::ThreeVoters };
    let cluster = Cluster::new(trial, deployment, &volume.root)?;
    let mut power_trial = PowerTrial { cluster, volume, rng, ledger: Ledger::default(), has_served: false };
    let mut outcomes = Vec::new();
    let rebuilds: &[_] = match deployment {
        Deployment::SingleServer => &[],
        Deployment::ThreeVoters => &[Phase::LargeWrites, Phase::Rebuild, Phase::Rebuild],
    };
    // The first cuts come at random phases. Three voters then get three more cuts, at fixed phases.
    for fixed in [None; CUTS].into_iter().chain(rebuilds.iter().copied().map(Some)) {
        let phase = fixed.unwrap_or_else(|| power_trial.choose_phase());
        power_trial.cut_at(phase)?;
        outcomes.push(format!(
            "{}: nothing lost or refused after a cut {}",
            deployment.describe(),
            phase.describe()
        ));
        if has_torn_file(&power_trial.volume.root)? {
            outcomes.push("(cuts among the others that left a file ending in zeros)".into());
        }
    }
    power_trial.cluster.start()?;
    power_trial.await_service()?;
    Ok(outcomes)
}

impl Phase {
    fn describe(self) -> &'static str {
        match self {
            Phase::FirstStart => "during the first start",
            Phase::Restart => "during a restart",
            Phase::SmallWrites => "under small writes",
            Phase::LargeWrites => "under large writes and flushes",
            Phase::Shutdown => "during a shutdown",
            Phase::Rebuild => "during a rebuild",
        }
    }
}

impl PowerTrial<'_> {
    fn choose_phase(&mut self) -> Phase {
        use Phase::*;
        let start = if self.has_served { Restart } else { FirstStart };
        let phases = [start, start, SmallWrites, LargeWrites, LargeWrites, LargeWrites, Shutdown];
        *phases.choose(&mut self.rng).expect("there are phases")
    }

    /// Brings the nodes to the given phase, cuts the power, kills the nodes, and restores the power.
    fn cut_at(&mut self, phase: Phase) -> TrialResult {
        self.cluster.start()?;
        let is_starting = matches!(phase, Phase::FirstStart | Phase::Restart);
        if !is_starting {
            self.await_service()?;
        }
        if phase == Phase::Rebuild {
            self.cluster.stop(&[0], Signal::KILL)?;
            std::fs::remove_dir_all(&self.cluster.nodes[0].data).map_err(anyhow::Error::from)?;
            self.cluster.start()?;
        }
        let (large_bytes, delay) = self.draw_load(phase);
        let draw =
            |number| Writer { rng: SmallRng::from_rng(&mut self.rng), first_id: number * IDS_PER_WRITER };
        let writer_count = if is_starting { 0 } else { WRITERS };
        let writers: Vec<_> = (0..writer_count).map(draw).collect();
        let load = &Load { ledger: Mutex::new(&mut self.ledger), large_bytes, is_cut: false.into() };
        let cluster = &mut self.cluster;
        let volume = &self.volume;
        let journal_committers = self.rng.random_range(0..=MAX_JOURNAL_COMMITTERS);
        scope(|scope| {
            for mut writer in writers {
                let client = cluster.client();
                scope.spawn(move || load.write(&mut writer, client));
            }
            for number in 0..journal_committers {
                let file = volume.root.join(format!("journal-committer-{number}"));
                scope.spawn(move || load.commit_the_journal(&file));
            }
            if phase == Phase::Shutdown {
                sleep(Duration::from_millis(200));
                cluster.signal(&cluster.all(), Signal::TERM);
            }
            sleep(delay);
            load.is_cut.store(true, SeqCst);
            let cut = volume.cut_power();
            cluster.trial.note(format!("cut the power {}, after {delay:?}", phase.describe()));
            cluster.stop(&cluster.all(), Signal::KILL).and(cut.map_err(Into::into))
        })?;
        Ok(self.volume.restore_power()?)
    }

    /// Draws the size of the large writes, and the delay until the cut. A start takes between milliseconds
    /// and a second, so the delay during a start is drawn on a logarithmic scale.
    fn draw_load(&mut self, phase: Phase) -> (usize, Duration) {
        let (large_bytes, milliseconds) = match phase {
            Phase::FirstStart => (0, 2_f64.powf(self.rng.random_range(2.0..9.0))),
            Phase::Restart => (0, 2_f64.powf(self.rng.random_range(3.0..10.0))),
            Phase::SmallWrites => (0, self.rng.random_range(20.0..600.0)),
            Phase::LargeWrites => (200_000, self.rng.random_range(100.0..1200.0)),
            Phase::Rebuild => (0, self.rng.random_range(100.0..2500.0)),
            Phase::Shutdown => (20_000, self.rng.random_range(0.0..1000.0)),
        };
        (large_bytes, Duration::from_secs_f64(milliseconds / 1000.0))
    }

    /// Waits until the nodes are healthy and have answered every read correctly.
    fn await_service(&mut self) -> TrialResult {
        let trial = self.cluster.trial;
        let cluster = &mut self.cluster;
        let mut last_seen = String::new();
        if !self.has_served {
            cluster.bootstrap()?;
        }
        let poll = || {
            if let Some(message) = cluster.exit_message()? {
                return Err(FailureKind::NotStarted.because(message));
            }
            let audit = self.ledger.audit(&mut cluster.client(), true).require_correct()?;
            let status = cluster.status()?;
            // Peers would rebuild a replica that was wrongly found damaged, which would hide the mistake from
            // the audit.
            if status.damage.found > 0 {
                return Err(FailureKind::FalseDamage.because(format!("{} replicas", status.damage.found)));
            }
            last_seen = format!("{}; the status says {:?}", audit.describe_refusals(), status.problems);
            Ok(audit.refused.is_empty() && status.is_healthy)
        };
        if !trial.wait_until(poll)? {
            return Err(FailureKind::NotHealed.because(last_seen));
        }
        if !std::mem::replace(&mut self.has_served, true) && trial.is_deep {
            let mut loader = Loader::new(&self.cluster, SmallRng::from_rng(&mut self.rng))?;
            loader.deepen(&self.cluster)?;
            self.ledger = loader.ledger;
        }
        define_types(&self.cluster)
    }
}
