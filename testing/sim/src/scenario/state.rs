//! What every trial works with.

use super::damage::minority_damage::MinorityDamage;
use super::operator::Operator;
use super::totals::Totals;
use super::traffic::Traffic;
use crate::cluster::Cluster;
use crate::random::Random;
use crate::time::{MS, Micros};
use crate::violation::Checked;

/// How often the operator acts, and damage may strike.
const POLL_INTERVAL: Micros = 9 * MS;

pub struct Scenario {
    pub cluster: Cluster,
    pub traffic: Traffic,
    pub random: Random,
    pub totals: Totals,
    pub operator: Option<Operator>,
    pub minority_damage: Option<MinorityDamage>,
}

impl Scenario {
    /// With traffic.
    pub fn run_for(&mut self, time: Micros) -> Checked {
        let end = self.cluster.world.now() + time;
        while (self.operator.is_some() || self.minority_damage.is_some())
            && self.cluster.world.now() + POLL_INTERVAL < end
        {
            if let Some(operator) = &mut self.operator {
                operator.act(&mut self.cluster)?;
            }
            if let Some(minority_damage) = &mut self.minority_damage {
                minority_damage.act(&mut self.cluster, &mut self.totals)?;
            }
            self.traffic.run_for(POLL_INTERVAL, &mut self.cluster)?;
        }
        self.traffic.run_for(end - self.cluster.world.now(), &mut self.cluster)
    }
}
