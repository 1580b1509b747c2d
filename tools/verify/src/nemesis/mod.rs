//! The nemesis, which injects faults into a running `liana dev` cluster and records when each fault was
//! active.
//!
//! The nemesis runs one [`Scenario`] at a time. Before each scenario it waits until every node is ready,
//! because most promises cover only one failure at a time. A scenario is a short list of planned faults,
//! which the nemesis injects and heals by running `liana fault` as a child process.

mod disk;
mod health;
mod plan;

use std::collections::HashMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::process::Command;
use tokio::time::{Instant, sleep};

use crate::history::{Clock, Fault, FaultKind, Micros, Setup, seconds};
use plan::PlannedFault;
pub use plan::Scenario;

/// The fault-free period before each scenario: five seconds for convergence, and some more in which to
/// observe it.
const RECOVERY_PERIOD: Duration = Duration::from_secs(8);
/// The time between copying a node's data and the scenario that restores the copy.
const AGE_OF_AN_OLD_DISK: Duration = Duration::from_secs(4);

pub struct Nemesis<'a> {
    dir: &'a Path,
    setup: &'a Setup,
    clock: Clock,
    rng: StdRng,
    faults: Vec<Fault>,
}

impl<'a> Nemesis<'a> {
    pub fn new(dir: &'a Path, setup: &'a Setup, clock: Clock) -> Self {
        Self { dir, setup, clock, rng: StdRng::seed_from_u64(setup.seed), faults: Vec::new() }
    }

    pub fn into_faults(self) -> Vec<Fault> {
        self.faults
    }

    /// Runs scenarios until `length` has passed, and leaves the cluster healed. An empty `chosen` selects the
    /// default set.
    pub async fn run(&mut self, chosen: &[Scenario], length: Duration) -> anyhow::Result<()> {
        let end = Instant::now() + length;
        let default_set =
            if chosen.is_empty() { Scenario::default_set(&mut self.rng) } else { chosen.to_vec() };
        for scenario in default_set.into_iter().cycle() {
            sleep(RECOVERY_PERIOD).await;
            self.await_all_ready().await?;
            if Instant::now() >= end {
                break;
            }
            let plan = scenario.plan(self.setup, &mut self.rng);
            for planned in plan.iter().filter(|planned| planned.kind == FaultKind::OldDisk) {
                self.back_up(&planned.targets[0]).await?;
            }
            self.run_plan(&plan).await?;
        }
        Ok(())
    }

    /// Injects and heals each fault at its planned time. It continues after an error, so that every fault is
    /// healed.
    async fn run_plan(&mut self, plan: &[PlannedFault]) -> anyhow::Result<()> {
        let mut moments: Vec<(Micros, usize)> = Vec::new();
        for (index, planned) in plan.iter().enumerate() {
            moments.extend([(planned.during.start, index), (planned.during.end, index)]);
        }
        moments.sort_unstable();
        let mut last = 0;
        let mut active = HashMap::new();
        let mut outcome = Ok(());
        for (moment, index) in moments {
            sleep(Duration::from_micros(moment - last)).await;
            last = moment;
            let planned = &plan[index];
            let now = self.clock.now();
            // Each fault has two moments. The first injects the fault, and the second heals it.
            if let Some((inject_started, injected)) = active.remove(&index) {
                outcome = outcome.and(self.heal(planned).await);
                self.record_fault(planned.kind, &planned.targets, [inject_started, injected, now]);
            } else {
                eprintln!("{:>10}  {:?} of {}", seconds(now), planned.kind, planned.targets.join(", "));
                outcome = outcome.and(self.inject(planned).await);
                active.insert(index, (now, self.clock.now()));
            }
        }
        outcome
    }

    async fn inject(&mut self, PlannedFault { kind, targets, .. }: &PlannedFault) -> anyhow::Result<()> {
        let target = &targets[0];
        match kind {
            FaultKind::Pause => self.run_action(&["pause", target]).await?,
            FaultKind::Isolate => self.run_action(&["isolate", target]).await?,
            FaultKind::Mute => {
                self.run_concurrently(self.others(target).map(|other| vec!["cut", target, other])).await?
            }
            FaultKind::Deafen => {
                self.run_concurrently(self.others(target).map(|other| vec!["cut", other, target])).await?
            }
            FaultKind::Cut => self.run_action(&["cut", target, &targets[1]]).await?,
            FaultKind::Degrade => {
                self.run_action(&["degrade", "--jitter-ms", "80", "--loss", "0.03"]).await?
            }
            _ => self.run_concurrently(targets.iter().map(|target| vec!["kill", target])).await?,
        }
        let data = self.dir.join(target).join("data");
        let backup = self.dir.join(target).join("old-data");
        match kind {
            FaultKind::EmptyDisk => disk::empty(&data),
            FaultKind::OldDisk => {
                std::fs::remove_dir_all(&data).and_then(|()| std::fs::rename(backup, &data))
            }
            FaultKind::CorruptDisk => disk::corrupt(&data, &mut self.rng),
            _ => Ok(()),
        }
        .with_context(|| format!("cannot inject a disk fault into {}", data.display()))
    }

    async fn heal(&self, PlannedFault { kind, targets, .. }: &PlannedFault) -> anyhow::Result<()> {
        match kind {
            FaultKind::Pause => self.run_action(&["resume", &targets[0]]).await,
            _ if kind.stops_process() => {
                self.run_concurrently(targets.iter().map(|target| vec!["start", target])).await
            }
            _ => self.run_action(&["heal"]).await,
        }
    }

    /// Copies a node's data while the node is paused. The copy is what a crash at that moment would have
    /// left.
    async fn back_up(&mut self, node: &String) -> anyhow::Result<()> {
        let inject_started = self.clock.now();
        self.run_action(&["pause", node]).await?;
        let copied = disk::copy(&self.dir.join(node).join("data"), &self.dir.join(node).join("old-data"));
        self.run_action(&["resume", node]).await?;
        self.record_fault(FaultKind::Pause, std::slice::from_ref(node), [inject_started; 3]);
        sleep(AGE_OF_AN_OLD_DISK).await;
        copied.with_context(|| format!("cannot copy the data of {node}"))
    }

    /// Waits until every node is running and has caught up, so that the next fault does not overlap the last
    /// fault. A node that died by itself is restarted and recorded as a crash, which the checkers report as a
    /// violation.
    async fn await_all_ready(&mut self) -> anyhow::Result<()> {
        let last_seen = self.faults.last().map_or(0, |fault| fault.healed);
        for node in &self.setup.nodes {
            if health::is_ready(&node.http_address).await.is_err() {
                let found = self.clock.now();
                self.run_action(&["start", &node.name]).await?;
                self.record_fault(
                    FaultKind::Crash,
                    std::slice::from_ref(&node.name),
                    [last_seen, found, found],
                );
                sleep(RECOVERY_PERIOD).await;
            }
        }
        for node in &self.setup.nodes {
            health::await_ready(node).await?;
        }
        Ok(())
    }

    /// Records a fault that has just finished healing.
    fn record_fault(
        &mut self,
        kind: FaultKind,
        targets: &[String],
        [inject_started, injected, heal_started]: [Micros; 3],
    ) {
        self.faults.push(Fault {
            kind,
            targets: targets.to_vec(),
            inject_started,
            injected,
            heal_started,
            healed: self.clock.now(),
        });
    }

    /// The names of all nodes outside the target node or region.
    fn others(&self, target: &str) -> impl Iterator<Item = &'a str> {
        let others = self.setup.nodes.iter().filter(move |node| node.name != target && node.region != target);
        others.map(|node| node.name.as_str())
    }

    async fn run_action(&self, action: &[&str]) -> anyhow::Result<()> {
        self.run_concurrently([action.to_vec()]).await
    }

    /// Runs several `liana fault` commands concurrently, and waits for them.
    async fn run_concurrently(&self, actions: impl IntoIterator<Item = Vec<&str>>) -> anyhow::Result<()> {
        let mut running = Vec::new();
        for action in actions {
            let mut command = Command::new(std::env::current_exe()?);
            running.push((command.arg("fault").arg("--dir").arg(self.dir).args(&action).output(), action));
        }
        for (output, action) in running {
            let output = output.await?;
            let stderr = String::from_utf8_lossy(&output.stderr);
            ensure!(output.status.success(), "`liana fault {}` failed: {}", action.join(" "), stderr.trim());
        }
        Ok(())
    }
}
