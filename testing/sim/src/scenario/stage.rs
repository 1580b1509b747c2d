//! What every trial works with.

use super::damage::decay::Decay;
use super::operator::Operator;
use super::tally::Tally;
use super::traffic::Traffic;
use crate::cluster::Cluster;
use crate::dice::Dice;
use crate::time::{MS, Micros};
use crate::violation::Checked;

/// How often the operator acts, and damage may strike.
const GLANCE: Micros = 9 * MS;

pub struct Stage {
    pub cluster: Cluster,
    pub traffic: Traffic,
    pub dice: Dice,
    pub tally: Tally,
    pub operator: Option<Operator>,
    pub decay: Option<Decay>,
}

impl Stage {
    /// With traffic.
    pub fn run_for(&mut self, time: Micros) -> Checked {
        let end = self.cluster.world.now() + time;
        while (self.operator.is_some() || self.decay.is_some()) && self.cluster.world.now() + GLANCE < end {
            if let Some(operator) = &mut self.operator {
                operator.act(&mut self.cluster)?;
            }
            if let Some(decay) = &mut self.decay {
                decay.act(&mut self.cluster, &mut self.tally)?;
            }
            self.traffic.run_for(GLANCE, &mut self.cluster)?;
        }
        self.traffic.run_for(end - self.cluster.world.now(), &mut self.cluster)
    }
}
