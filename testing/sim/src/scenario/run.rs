//! One seed's run: a few trials, each followed by a full recovery.

use std::panic::{AssertUnwindSafe, catch_unwind};

use liana_model::cluster::Role;

use super::state::Scenario;
use super::totals::Totals;
use super::traffic::Traffic;
use super::{failover, partition_after_faults, random_faults, reconfiguration, setup};
use crate::clients::{Expectations, Read};
use crate::cluster::Cluster;
use crate::random::Random;
use crate::time::{MS, Micros, SECOND};
use crate::violation::{Checked, Promise, Violation, check, violated};
use crate::world::World;

const CONVERGE_WITHIN: Micros = 5 * SECOND;

/// The same seed always gives the same run. With `trace`, all that happens in it is printed.
pub fn simulate(seed: u64, trace: bool) -> Checked<Totals> {
    run_scenario(seed, trace, Scenario::run_trials)
}

/// Draws a cluster and its traffic from the seed, and gives them to `run_trials`.
pub(super) fn run_scenario(
    seed: u64,
    trace: bool,
    run_trials: fn(&mut Scenario) -> Checked,
) -> Checked<Totals> {
    let mut random = Random::new(seed);
    let mut world = World::new(setup::draw(&mut random), random.in_range(..));
    if trace {
        println!("{:?}", world.setup());
        world.start_tracing();
    }
    let cluster = Cluster::new(world);
    let mut scenario = Scenario {
        traffic: Traffic::new(random.fork(), &cluster),
        cluster,
        random,
        totals: Totals::default(),
        operator: None,
        minority_damage: None,
    };
    let outcome = catch_unwind(AssertUnwindSafe(|| run_trials(&mut scenario))).unwrap_or_else(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
        violated!(Promise::NoCrash, "panic: {}", message.unwrap_or_default())
    });
    let seconds = scenario.cluster.world.now() as f64 / SECOND as f64;
    outcome.map(|()| scenario.totals.of(&scenario.cluster)).map_err(|Violation { promise, detail }| {
        Violation { promise, detail: format!("at {seconds} s, {detail}") }
    })
}

impl Scenario {
    fn run_trials(&mut self) -> Checked {
        self.cluster.boot()?;
        self.traffic.load(&mut self.cluster);
        for _ in 0..self.random.pick(&[1, 1, 1, 2]) {
            self.run_without_faults()?;
            match self.random.in_range(..8) {
                0 => failover::run(self),
                1 => failover::run_twice(self),
                _ => random_faults::run(self),
            }?;
            self.heal_and_check()?;
        }
        if self.random.one_in(4) {
            self.run_without_faults()?;
            reconfiguration::run(self)?;
        }
        if self.random.one_in(4) {
            self.run_without_faults()?;
            partition_after_faults::run(self)?;
            self.heal_and_check()?;
        }
        self.run_without_faults()?;
        self.check_final_state()
    }

    /// With nothing wrong, nothing may fail.
    pub(super) fn run_without_faults(&mut self) -> Checked {
        let (reads, writable) = (Some(Promise::Answers), self.cluster.world.topology().shards().collect());
        self.cluster.clients.expect(Expectations { reads, converged: true, writable, lost: Vec::new() });
        let time = self.random.in_range(300 * MS..SECOND);
        self.run_for(time)
    }

    pub(super) fn heal_and_check(&mut self) -> Checked {
        self.cluster.world.heal()?;
        self.run_for(CONVERGE_WITHIN)?;
        self.check_convergence()
    }

    pub(super) fn check_convergence(&mut self) -> Checked {
        let reads = Some(Promise::Convergence);
        self.cluster.clients.expect(Expectations { reads, converged: true, ..Expectations::default() });
        self.read_everything()?;
        self.cluster.await_healthy()
    }

    /// At every follower.
    pub(super) fn read_everything(&mut self) -> Checked {
        let cluster = &mut self.cluster;
        let items: Vec<_> = cluster.model.items.keys().flat_map(|key| Read::whole(key).items).collect();
        for follower in cluster.world.tier(Role::Follower) {
            let client = cluster.connect(follower);
            for items in items.chunks(100) {
                cluster.send_read(client, Read { items: items.to_vec(), options: Default::default() });
            }
        }
        cluster.run_until(6 * SECOND, |cluster| cluster.clients.is_idle())?;
        cluster.clients.disconnect_all(&mut cluster.world);
        Ok(())
    }

    pub(super) fn check_final_state(&mut self) -> Checked {
        let cluster = &mut self.cluster;
        let agreed = cluster.run_until(5 * SECOND, |cluster| {
            cluster.clients.is_idle() && cluster.model.outboxes_are_empty()
        })?;
        check!(agreed, Promise::Inverses, "some link never reached its inverse list");
        // A log may run to ten times its length for a peer that is catching up, and is cut only at a beat.
        let longest = 10 * cluster.world.setup().leader.store.log_entries + 100;
        for store in cluster.world.nodes().into_iter().filter_map(|node| cluster.world.store(node)) {
            let length = store.replicas().map(|replica| replica.log_span().count()).max().unwrap_or(0);
            check!(length <= longest, Promise::BoundedLogs, "a log holds {length} entries");
        }
        cluster.audit()
    }
}
