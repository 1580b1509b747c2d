//! One trial's folder and settings, and the ways in which a trial can fail.

use std::fmt::{self, Display};
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tempfile::TempDir;

/// The lines of the summary under which a trial that passed is counted.
pub type Outcomes = Vec<String>;
/// The result of a step of a trial. Any error fails the trial.
pub type TrialResult<T = ()> = Result<T, Failure>;

pub struct Trial {
    pub seed: u64,
    pub program: PathBuf,
    /// The first of the trial's ports.
    pub port: u16,
    /// How long any one wait may take.
    pub timeout: Duration,
    /// Whether the stores are scale models of large ones.
    pub is_deep: bool,
    folder: TempDir,
    log: File,
    started_at: Instant,
}

#[derive(Debug)]
pub struct Failure {
    pub kind: FailureKind,
    detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FailureKind {
    WrongAnswer,
    HealthyWhileRefusing,
    NotHealed,
    ShardLost,
    LossNotReported,
    NotRecovered,
    LostMoreThanAnnounced,
    FalseDamage,
    NotStarted,
    Crashed,
    Setup,
}

impl Trial {
    pub fn new(seed: u64, program: PathBuf, port: u16, timeout: Duration, is_deep: bool) -> Result<Trial> {
        let folder = TempDir::with_prefix(format!("liana-trial-{seed}-"))?;
        let log = File::create(folder.path().join("trial.log"))?;
        Ok(Trial { seed, program, port, timeout, is_deep, folder, log, started_at: Instant::now() })
    }

    pub fn rng(&self) -> SmallRng {
        SmallRng::seed_from_u64(self.seed)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// Adds a line to `trial.log`, which is kept if the trial fails.
    pub fn note(&self, line: impl Display) {
        _ = writeln!(&self.log, "{:7.2} s  {line}", self.started_at.elapsed().as_secs_f64());
    }

    pub fn keep(self) -> PathBuf {
        self.folder.keep()
    }

    /// Repeats the test until it is true. Returns false if the trial's timeout ends first.
    pub fn wait_until(&self, mut test: impl FnMut() -> TrialResult<bool>) -> TrialResult<bool> {
        let attempt = || if test()? { Ok(Some(())) } else { Ok(None) };
        Ok(self.wait_for(attempt)?.is_some())
    }

    /// Repeats the attempt, with backoff, until it returns a value. Returns `None` if the trial's timeout
    /// ends first.
    pub fn wait_for<T>(&self, mut attempt: impl FnMut() -> TrialResult<Option<T>>) -> TrialResult<Option<T>> {
        let deadline = Instant::now() + self.timeout;
        let mut pause = Duration::from_millis(10);
        loop {
            let value = attempt()?;
            if value.is_some() || Instant::now() > deadline {
                return Ok(value);
            }
            std::thread::sleep(pause);
            pause = (pause * 2).min(Duration::from_millis(300));
        }
    }
}

impl FailureKind {
    pub fn because(self, detail: impl Display) -> Failure {
        Failure { kind: self, detail: detail.to_string() }
    }

    pub fn describe(self) -> &'static str {
        match self {
            FailureKind::WrongAnswer => "an acknowledged write was silently lost, or read back wrong",
            FailureKind::HealthyWhileRefusing => "the status was healthy while reads were refused",
            FailureKind::NotHealed => "the nodes did not heal by themselves",
            FailureKind::ShardLost => "a shard was lost although a majority of its voters had no damage",
            FailureKind::LossNotReported => "the nodes neither healed nor reported what was lost",
            FailureKind::NotRecovered => "`liana recover` did not bring the shards back",
            FailureKind::LostMoreThanAnnounced => "`liana recover` lost more than it had announced",
            FailureKind::FalseDamage => "a power cut was mistaken for damage",
            FailureKind::NotStarted => "a node that should run would not start, or stopped",
            FailureKind::Crashed => "a node crashed",
            FailureKind::Setup => "the trial could not be set up",
        }
    }
}

impl Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}: {}", self.kind.describe(), self.detail)
    }
}

impl<E: Into<anyhow::Error>> From<E> for Failure {
    fn from(error: E) -> Failure {
        FailureKind::Setup.because(format!("{:#}", error.into()))
    }
}
