//! What damage has done to a leader's replicas.

use liana_leader::Stats;
use prometheus::{IntCounter, IntGauge, Registry};

use super::add;

pub struct Damage {
    lost: IntGauge,
    rebuilding: IntGauge,
    set_aside: IntGauge,
    pub found: IntCounter,
    pub repaired: IntCounter,
}

impl Damage {
    pub fn new(registry: &Registry) -> Damage {
        let counter = |name: &str, help: &str| add(registry, IntCounter::new(name, help));
        let gauge = |name: &str, help: &str| add(registry, IntGauge::new(name, help));
        Damage {
            lost: gauge("liana_replicas_lost", "Replicas that refuse to serve, because their shard is lost"),
            rebuilding: gauge(
                "liana_replicas_rebuilding",
                "Replicas that were empty, damaged or rolled back, and are not yet rebuilt",
            ),
            set_aside: gauge(
                "liana_copies_quarantined",
                "Damaged or superseded copies that this leader keeps",
            ),
            found: counter("liana_damage_found_total", "Replicas in which damage was found"),
            repaired: counter("liana_damage_repaired_total", "Damaged replicas that were rebuilt"),
        }
    }

    /// `before` is what the last call was given, or the default if the store has been opened since.
    pub fn update(&self, stats: &Stats, before: &Stats) {
        self.lost.set(stats.replicas_lost as i64);
        self.rebuilding.set(stats.replicas_rebuilding as i64);
        self.set_aside.set(stats.copies_quarantined as i64);
        self.found.inc_by(stats.damage_found - before.damage_found);
        self.repaired.inc_by(stats.damage_repaired - before.damage_repaired);
    }
}
