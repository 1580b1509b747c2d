//! The network faults in force, and their effect on the delivery of bytes.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;

const PACKET_BYTES: usize = 1460;
/// Linux retransmits a lost packet after one round trip plus this margin, and doubles the wait each time.
const RETRANSMISSION_MARGIN: Duration = Duration::from_millis(200);
const MAX_RETRANSMISSIONS: u32 = 4;

/// A set of nodes, by their indexes in the cluster file.
pub type NodeSet = BTreeSet<usize>;

#[derive(Default)]
pub struct Faults {
    pub isolated: BTreeSet<NodeSet>,
    /// One-way network partitions, each as its senders and its receivers.
    pub cuts: BTreeSet<(NodeSet, NodeSet)>,
    pub degradation: Degradation,
}

#[derive(Clone, Copy, Default)]
pub struct Degradation {
    pub jitter: Duration,
    /// The share of packets lost, from 0 to 1.
    pub loss: f64,
}

impl Faults {
    /// Whether traffic from one node to another is blocked. The nodes inside an isolated region still reach each
    /// other.
    pub fn blocks(&self, from: usize, to: usize) -> bool {
        self.isolated.iter().any(|inside| inside.contains(&from) != inside.contains(&to))
            || self.cuts.iter().any(|(senders, receivers)| senders.contains(&from) && receivers.contains(&to))
    }
}

impl Degradation {
    /// How long `bytes` that are sent together take from one region to another.
    pub fn travel_time(self, round_trip: Duration, bytes: usize, random: &mut impl Rng) -> Duration {
        let mut time = round_trip / 2 + self.jitter.mul_f64(random.random());
        let mut risk = 1.0 - (1.0 - self.loss).powi(bytes.div_ceil(PACKET_BYTES) as i32);
        for attempt in 0..MAX_RETRANSMISSIONS {
            if !random.random_bool(risk) {
                break;
            }
            time += (round_trip + RETRANSMISSION_MARGIN) * (1 << attempt);
            risk = self.loss;
        }
        time
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    #[test]
    fn isolating_a_region_blocks_only_the_traffic_that_crosses_its_border() {
        let faults = Faults { isolated: [NodeSet::from([0, 1])].into(), ..Faults::default() };
        assert!(faults.blocks(0, 2) && faults.blocks(2, 1));
        assert!(!faults.blocks(0, 1) && !faults.blocks(2, 3));
    }

    #[test]
    fn a_loss_of_one_in_ten_holds_up_one_packet_in_ten_by_a_retransmission() {
        let degradation = Degradation { jitter: Duration::from_millis(5), loss: 0.1 };
        let mut random = StdRng::seed_from_u64(1);
        let travel = |_| degradation.travel_time(Duration::from_millis(100), 100, &mut random).as_millis();
        let (prompt, late): (Vec<_>, Vec<_>) = (0..10_000).map(travel).partition(|ms| *ms < 350);
        assert_eq!(BTreeSet::from_iter(prompt), BTreeSet::from_iter(50..55));
        assert!((900..1100).contains(&late.len()), "{} were late", late.len());
    }
}
