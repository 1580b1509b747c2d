//! Measures in virtual time how elections go when every voter's disk is slow.
//!
//! All voters lose power at once, so the winner needs every vote. Each sync takes between a quarter of the time given and
//! all of it, and most wait for an earlier one too.

use liana_model::cluster::{Role, Survive};
use liana_sim::world::{Latencies, Setup, World};
use liana_sim::{Checked, Cluster, MS, Micros, SECOND};

const RUNS: u64 = 20;
const WATCHED_FOR: Micros = 60 * SECOND;
const STEP: Micros = 100 * MS;

#[derive(Default)]
struct Run {
    elected_after: Option<Micros>,
    /// How long the first shard had a primary.
    with_primary: Micros,
    /// How long every replica of every shard was current.
    all_current: Micros,
}

fn main() {
    println!("voters  longest sync  elected after, median and worst  has a primary  all are current");
    for voters in [3, 5] {
        for sync in [2 * MS, 500 * MS, SECOND, 1500 * MS, 2 * SECOND, 4 * SECOND] {
            let runs = (0..RUNS).map(|seed| measure(voters, sync, seed).expect("no promise is broken"));
            let mut runs: Vec<_> = runs.collect();
            runs.sort_by_key(|run| run.elected_after.unwrap_or(Micros::MAX));
            let elected =
                |run: &Run| run.elected_after.map_or("never".into(), |at| format!("{} ms", at / MS));
            let percent =
                |time: fn(&Run) -> Micros| 100 * runs.iter().map(time).sum::<u64>() / (RUNS * WATCHED_FOR);
            let median = elected(&runs[runs.len() / 2]);
            let worst = elected(&runs[runs.len() - 1]);
            let with_primary = percent(|run| run.with_primary);
            let current = percent(|run| run.all_current);
            println!("{voters:6}{:11} ms{median:>22}{worst:>11}{with_primary:14}%{current:16}%", sync / MS);
        }
    }
}

fn measure(voters: usize, sync: Micros, seed: u64) -> Checked<Run> {
    let mut cluster = Cluster::new(World::new(Setup::standard(voters, Survive::Region), seed));
    cluster.boot()?;
    for node in cluster.world.tier(Role::Leader) {
        cluster.world.set_latencies(node, Latencies { sync, ..cluster.world.setup().latencies });
        cluster.world.cut_power(node);
        cluster.world.start(node)?;
    }
    let mut run = Run::default();
    for step in 1..=WATCHED_FOR / STEP {
        cluster.run_for(STEP)?;
        if cluster.world.primary_of(0).is_some() {
            run.elected_after.get_or_insert(step * STEP);
            run.with_primary += STEP;
        }
        if cluster.claims_to_be_caught_up() {
            run.all_current += STEP;
        }
    }
    Ok(run)
}
