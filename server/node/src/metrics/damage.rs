//! Metrics about a leader's damaged, lost and rebuilding replicas.

use liana_leader::Stats;
use prometheus::{IntCounter, IntGauge, Registry};

use super::registry::register;

pub struct DamageMetrics {
    lost: IntGauge,
    rebuilding: IntGauge,
    quarantined: IntGauge,
    pub found: IntCounter,
    pub repaired: IntCounter,
}

impl DamageMetrics {
    pub fn new(registry: &Registry) -> DamageMetrics {
        let counter = |name: &str, help: &str| register(registry, IntCounter::new(name, help));
        let gauge = |name: &str, help: &str| register(registry, IntGauge::new(name, help));
        DamageMetrics {
            lost: gauge("liana_replicas_lost", "Replicas that refuse to serve, because their shard is lost"),
            rebuilding: gauge(
                "liana_replicas_rebuilding",
                "Replicas that were empty, damaged or rolled back, and are not yet rebuilt",
            ),
            quarantined: gauge(
                "liana_copies_quarantined",
                "Damaged or superseded copies of shards that this leader has quarantined",
            ),
            found: counter("liana_damage_found_total", "Replicas in which damage was found"),
            repaired: counter("liana_damage_repaired_total", "Damaged replicas that were rebuilt"),
        }
    }

    /// Copies the leader's statistics. `before` is the `stats` of the last call, or the default if the store has been
    /// reopened since.
    pub fn update(&self, stats: &Stats, before: &Stats) {
        self.lost.set(stats.replicas_lost as i64);
        self.rebuilding.set(stats.replicas_rebuilding as i64);
        self.quarantined.set(stats.copies_quarantined as i64);
        self.found.inc_by(stats.damage_found - before.damage_found);
        self.repaired.inc_by(stats.damage_repaired - before.damage_repaired);
    }
}
