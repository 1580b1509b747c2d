//! A trial of power cuts. All the nodes keep their data on one ext4 volume, so they all lose power at once.
//!
//! A power cut is no damage. After it every node must start by itself, report no damage, refuse nothing, and have every write that was
//! acknowledged. A cut may follow another before the nodes have finished starting.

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
use crate::cluster::{Cluster, Shape};
use crate::files::has_torn_file;
use crate::ledger::Ledger;
use crate::trial::{FailureKind, Outcomes, Trial, Verdict};
use crate::workload::{IDS_OF_A_WRITER, Writer, define_types};

const CUTS: usize = 3;
const WRITERS: u64 = 8;
const MOST_NEIGHBOURS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Moment {
    FirstStart,
    Restart,
    SmallWrites,
    LargeWrites,
    Shutdown,
    /// One voter has started with an empty disk, and is ingesting snapshots.
    Rebuild,
}

/// The cluster is dropped before its volume.
struct Rig<'a> {
    cluster: Cluster<'a>,
    volume: Volume,
    rng: SmallRng,
    ledger: Ledger,
    has_served: bool,
}

pub fn check_support() -> anyhow::Result<()> {
    let folder = tempfile::tempdir()?;
    Volume::create(folder.path())?.cut_power()
}

pub fn run(trial: &Trial) -> Verdict<Outcomes> {
    let (mut rng, volume) = (trial.rng(), Volume::create(&trial.path(""))?);
    let shape = if rng.random_ratio(2, 3) { Shape::Lone } else { Shape::ThreeVoters };
    let cluster = Cluster::new(trial, shape, &volume.root)?;
    let mut rig = Rig { cluster, volume, rng, ledger: Ledger::default(), has_served: false };
    let mut outcomes = Vec::new();
    let rebuilds: &[_] = match shape {
        Shape::Lone => &[],
        Shape::ThreeVoters => &[Moment::LargeWrites, Moment::Rebuild, Moment::Rebuild],
    };
    for fixed in [None; CUTS].into_iter().chain(rebuilds.iter().copied().map(Some)) {
        let moment = fixed.unwrap_or_else(|| rig.choose_moment());
        rig.cut_at(moment)?;
        outcomes.push(format!(
            "{}: nothing lost or refused after a cut {}",
            shape.describe(),
            moment.describe()
        ));
        if has_torn_file(&rig.volume.root)? {
            outcomes.push("(of all those cuts, the ones that left a file ending in zeros)".into());
        }
    }
    rig.cluster.start()?;
    rig.await_service()?;
    Ok(outcomes)
}

impl Moment {
    fn describe(self) -> &'static str {
        match self {
            Moment::FirstStart => "during the first start",
            Moment::Restart => "during a restart",
            Moment::SmallWrites => "under small writes",
            Moment::LargeWrites => "under large writes and flushes",
            Moment::Shutdown => "during a shutdown",
            Moment::Rebuild => "during a rebuild",
        }
    }
}

impl Rig<'_> {
    fn choose_moment(&mut self) -> Moment {
        use Moment::*;
        let start = if self.has_served { Restart } else { FirstStart };
        let moments = [start, start, SmallWrites, LargeWrites, LargeWrites, LargeWrites, Shutdown];
        *moments.choose(&mut self.rng).expect("there are moments")
    }

    fn cut_at(&mut self, moment: Moment) -> Verdict {
        self.cluster.start()?;
        let is_starting = matches!(moment, Moment::FirstStart | Moment::Restart);
        if !is_starting {
            self.await_service()?;
        }
        if moment == Moment::Rebuild {
            self.cluster.stop(&[0], Signal::KILL)?;
            std::fs::remove_dir_all(&self.cluster.nodes[0].data).map_err(anyhow::Error::from)?;
            self.cluster.start()?;
        }
        let (large_bytes, delay) = self.draw_load(moment);
        let draw =
            |number| Writer { rng: SmallRng::from_rng(&mut self.rng), first_id: number * IDS_OF_A_WRITER };
        let writers: Vec<_> = (0..if is_starting { 0 } else { WRITERS }).map(draw).collect();
        let load = &Load { ledger: Mutex::new(&mut self.ledger), large_bytes, is_cut: false.into() };
        let (cluster, volume, neighbours) =
            (&mut self.cluster, &self.volume, self.rng.random_range(0..=MOST_NEIGHBOURS));
        scope(|scope| {
            for mut writer in writers {
                let client = cluster.client();
                scope.spawn(move || load.write(&mut writer, client));
            }
            for number in 0..neighbours {
                let file = volume.root.join(format!("neighbour-{number}"));
                scope.spawn(move || load.commit_the_journal(&file));
            }
            if moment == Moment::Shutdown {
                sleep(Duration::from_millis(200));
                cluster.signal(&cluster.all(), Signal::TERM);
            }
            sleep(delay);
            load.is_cut.store(true, SeqCst);
            let cut = volume.cut_power();
            cluster.trial.note(format!("cut the power {}, after {delay:?}", moment.describe()));
            cluster.stop(&cluster.all(), Signal::KILL).and(cut.map_err(Into::into))
        })?;
        Ok(self.volume.restore_power()?)
    }

    /// The size of the large writes, and the time until the cut. A start takes from milliseconds to a second, so
    /// its delay is spread over those scales.
    fn draw_load(&mut self, moment: Moment) -> (usize, Duration) {
        let (large_bytes, milliseconds) = match moment {
            Moment::FirstStart => (0, 2_f64.powf(self.rng.random_range(2.0..9.0))),
            Moment::Restart => (0, 2_f64.powf(self.rng.random_range(3.0..10.0))),
            Moment::SmallWrites => (0, self.rng.random_range(20.0..600.0)),
            Moment::LargeWrites => (200_000, self.rng.random_range(100.0..1200.0)),
            Moment::Rebuild => (0, self.rng.random_range(100.0..2500.0)),
            Moment::Shutdown => (20_000, self.rng.random_range(0.0..1000.0)),
        };
        (large_bytes, Duration::from_secs_f64(milliseconds / 1000.0))
    }

    /// Waits until the nodes are healthy and have answered every read rightly.
    fn await_service(&mut self) -> Verdict {
        let (trial, cluster, mut last_seen) = (self.cluster.trial, &mut self.cluster, String::new());
        if !self.has_served {
            cluster.bootstrap()?;
        }
        let look = || {
            if let Some(message) = cluster.exit_message()? {
                return Err(FailureKind::NotStarted.because(message));
            }
            let audit = self.ledger.audit(&mut cluster.client(), true).require_right()?;
            let status = cluster.status()?;
            // Peers would rebuild such a replica, and so hide the mistake from every other check.
            if status.damage.found > 0 {
                return Err(FailureKind::FalseDamage.because(format!("{} replicas", status.damage.found)));
            }
            last_seen = format!("{}; the status says {:?}", audit.describe_refusals(), status.problems);
            Ok((audit.refused.is_empty() && status.is_healthy).then_some(()))
        };
        if trial.wait_for(look)?.is_none() {
            return Err(FailureKind::NotHealed.because(last_seen));
        }
        self.has_served = true;
        define_types(&self.cluster)
    }
}
