//! What every trial works with.

use super::tally::Tally;
use super::traffic::Traffic;
use crate::dice::Dice;
use crate::{Checked, Cluster, Micros};

pub struct Stage {
    pub cluster: Cluster,
    pub traffic: Traffic,
    pub dice: Dice,
    pub tally: Tally,
}

impl Stage {
    /// With traffic.
    pub fn run_for(&mut self, time: Micros) -> Checked {
        self.traffic.run_for(time, &mut self.cluster)
    }
}
