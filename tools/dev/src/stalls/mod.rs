//! Faults that stop a node's process for short periods: repeating stalls, a CPU quota, and a recorded trace.
//!
//! Each fault is a schedule that says which nodes are stopped at a given moment, and when that next changes. `liana
//! dev` stops every node that any schedule names with SIGSTOP, and lets the others run. A real host does much the
//! same to a virtual machine, and Linux to a container that has used its quota. Signals need no privileges.

mod quota;
mod rotation;
mod trace;

use std::time::{Duration, Instant};

pub use quota::Quota;
pub use rotation::Rotation;
pub use trace::Trace;

use crate::relay::NodeSet;

pub enum Schedule {
    Rotation(Rotation),
    Quota(Quota),
    Trace(Trace),
}

/// The schedules in force, each with the moment at which it began.
#[derive(Default)]
pub struct Stalls(Vec<(Instant, Schedule)>);

impl Stalls {
    pub fn add(&mut self, schedule: Schedule, now: Instant) {
        self.0.push((now, schedule));
    }

    /// The nodes that must be stopped now, and when to ask again. `cpu_time` says how much CPU a node has used.
    pub fn advance(
        &mut self,
        now: Instant,
        cpu_time: impl Fn(usize) -> Duration,
    ) -> (NodeSet, Option<Instant>) {
        let mut stopped = NodeSet::new();
        let next_changes = self.0.iter_mut().filter_map(|(began, schedule)| {
            let elapsed = now - *began;
            let next_change = match schedule {
                Schedule::Rotation(rotation) => rotation.advance(elapsed, &mut stopped),
                Schedule::Quota(quota) => quota.advance(elapsed, &cpu_time, &mut stopped),
                Schedule::Trace(trace) => trace.advance(elapsed, &mut stopped)?,
            };
            Some(*began + next_change)
        });
        let next_change = next_changes.min();
        (stopped, next_change)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// The nodes that are stopped at each of these milliseconds.
    fn stopped_at<const N: usize>(schedule: Schedule, moments: [u32; N]) -> [Vec<usize>; N] {
        let (mut stalls, began) = (Stalls::default(), Instant::now());
        stalls.add(schedule, began);
        moments.map(|ms| Vec::from_iter(stalls.advance(began + ms * MS, |_| Duration::ZERO).0))
    }

    #[test]
    fn a_rotation_stops_one_node_at_a_time() {
        let rotation = Rotation::new(vec![4, 7], 200 * MS, 2000 * MS).unwrap();
        let stopped = stopped_at(Schedule::Rotation(rotation), [0, 199, 200, 2000, 2200, 4100]);
        assert_eq!(stopped, [vec![4], vec![4], vec![], vec![7], vec![], vec![4]]);
    }

    #[test]
    fn a_trace_stops_the_nodes_that_stand_for_its_machines() {
        let text = "machine,start_ms,length_ms\nfollower-1,50,10\nfollower-2,1020,30\nleader-9,1020,30\nfollower-1,1030,5.5\n";
        let node_of = |machine: &str| machine.strip_prefix("follower-")?.parse().ok();
        let trace = Trace::parse(text.as_bytes(), 1000 * MS, node_of).unwrap();
        let stopped = stopped_at(Schedule::Trace(trace), [0, 25, 31, 36, 55]);
        assert_eq!(stopped, [vec![], vec![2], vec![1, 2], vec![2], vec![]]);
    }

    #[test]
    fn a_trace_with_a_negative_length_is_refused() {
        let text = "machine,start_ms,length_ms\nfollower-1,50,-10\n";
        assert!(Trace::parse(text.as_bytes(), Duration::ZERO, |_| Some(0)).is_err());
    }

    #[test]
    fn a_node_that_wants_a_whole_core_gets_its_quota() {
        let (mut stalls, began, used) = (Stalls::default(), Instant::now(), Cell::new(500 * MS));
        stalls.add(Schedule::Quota(Quota::new(3, 0.125, 100 * MS, used.get())), began);
        for ms in 0..10_000 {
            if stalls.advance(began + ms * MS, |_| used.get()).0.is_empty() {
                used.set(used.get() + MS);
            }
        }
        assert_eq!(used.get(), (500 + 1250) * MS);
    }
}
