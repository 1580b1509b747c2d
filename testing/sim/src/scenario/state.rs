//! The state that every trial of a run shares.

use super::damage::minority_damage::MinorityDamage;
use super::loader::Loader;
use super::operator::Operator;
use super::rival::Rival;
use super::totals::Totals;
use super::traffic::Traffic;
use super::upgrader::Upgrader;
use crate::cluster::Cluster;
use crate::random::Random;
use crate::time::{MS, Micros};
use crate::violation::Checked;

/// How often the operator and the background damage get a chance to act.
const POLL_INTERVAL: Micros = 9 * MS;

/// A cluster, with the traffic and the other background activity that go on while time passes.
pub struct Scenario {
    pub cluster: Cluster,
    pub traffic: Traffic,
    pub random: Random,
    pub totals: Totals,
    /// Present while the cluster config is being changed.
    pub operator: Option<Operator>,
    /// Present while a second controller runs.
    pub rival: Option<Rival>,
    /// Present while the nodes are being upgraded.
    pub upgrader: Option<Upgrader>,
    /// Present while a bulk load goes on.
    pub loader: Option<Loader>,
    /// Present while disks are being damaged at random times.
    pub minority_damage: Option<MinorityDamage>,
}

impl Scenario {
    /// Lets time pass, with traffic and any other background activity.
    pub fn run_for(&mut self, time: Micros) -> Checked {
        let end = self.cluster.world.now() + time;
        while (self.operator.is_some()
            || self.loader.is_some()
            || self.rival.is_some()
            || self.upgrader.is_some()
            || self.minority_damage.is_some())
            && self.cluster.world.now() + POLL_INTERVAL < end
        {
            if let Some(operator) = &mut self.operator {
                operator.act(&mut self.cluster)?;
            }
            if let Some(loader) = &mut self.loader {
                loader.act(&mut self.cluster);
            }
            if let Some(rival) = &mut self.rival {
                rival.act(&mut self.cluster);
            }
            if let Some(upgrader) = &mut self.upgrader {
                upgrader.act(&mut self.cluster)?;
            }
            if let Some(minority_damage) = &mut self.minority_damage {
                minority_damage.act(&mut self.cluster, &mut self.totals)?;
            }
            self.traffic.run_for(POLL_INTERVAL, &mut self.cluster)?;
        }
        self.traffic.run_for(end - self.cluster.world.now(), &mut self.cluster)
    }
}
