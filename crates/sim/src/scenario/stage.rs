//! What every trial works with.

use super::operator::Operator;
use super::tally::Tally;
use super::traffic::Traffic;
use crate::cluster::Cluster;
use crate::dice::Dice;
use crate::time::{MS, Micros};
use crate::violation::Checked;

/// How often the operator acts.
const GLANCE: Micros = 9 * MS;

pub struct Stage {
    pub cluster: Cluster,
    pub traffic: Traffic,
    pub dice: Dice,
    pub tally: Tally,
    pub operator: Option<Operator>,
}

impl Stage {
    /// With traffic.
    pub fn run_for(&mut self, time: Micros) -> Checked {
        let end = self.cluster.world.now() + time;
        while let Some(operator) = self.operator.as_mut().filter(|_| self.cluster.world.now() + GLANCE < end)
        {
            operator.act(&mut self.cluster)?;
            self.traffic.run_for(GLANCE, &mut self.cluster)?;
        }
        self.traffic.run_for(end - self.cluster.world.now(), &mut self.cluster)
    }
}
