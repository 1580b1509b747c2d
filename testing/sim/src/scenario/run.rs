//! One seed's run: a few trials, after each of which the cluster must become healthy again.

use std::panic::{AssertUnwindSafe, catch_unwind};

use liana_isolation::Mix;
use liana_model::cluster::{ClusterSpec, Role};
use liana_model::format::Formats;

use super::state::Scenario;
use super::totals::Totals;
use super::traffic::Traffic;
use super::{
    absent_leader, bulk_load, failover, growth, isolation, lasting_faults, partition_after_faults,
    random_faults, reconfiguration, setup, slow_machines, throttling, upgrade, upkeep,
};
use crate::clients::{Expectations, Read};
use crate::cluster::{Cluster, REPLY_TIMEOUT};
use crate::random::Random;
use crate::time::{MS, Micros, SECOND};
use crate::violation::{Checked, Promise, Violation, check, violated};
use crate::world::{Setup, World};

/// Promise 4: this long after the last fault ends, every follower is current.
const CONVERGE_WITHIN: Micros = 5 * SECOND;

/// One seed in this many goes on to a run of [`growth`].
const GROWTH_ONE_IN: u64 = 10;
/// One seed in this many goes on to a run of [`throttling`].
const THROTTLING_ONE_IN: u64 = 20;
/// One seed in this many goes on to a run of [`absent_leader`].
const ABSENT_LEADER_ONE_IN: u64 = 10;
/// One seed in this many goes on to a run of [`bulk_load`].
const BULK_LOAD_ONE_IN: u64 = 20;
/// One seed in this many goes on to a run of [`isolation`].
const ISOLATION_ONE_IN: u64 = 10;
/// One seed in this many goes on to a run of [`upkeep`].
const UPKEEP_ONE_IN: u64 = 50;
/// One of those in this many goes on to a run of [`slow_machines`].
const SLOW_MACHINES_ONE_IN: u64 = 3;

/// Runs one seed of `liana-sim`. The same seed always gives the same run. With `trace`, every message,
/// command and fault is printed.
pub fn simulate(seed: u64, trace: bool) -> Checked<Totals> {
    let mut totals = run_scenario(seed, trace, setup::spec, Scenario::run_trials)?;
    if seed % GROWTH_ONE_IN == GROWTH_ONE_IN - 1 {
        totals.add(Totals { runs: 0, ..run_scenario(seed, trace, growth::spec, growth::run)? });
    }
    if seed % ABSENT_LEADER_ONE_IN == 1 {
        totals.add(Totals {
            runs: 0,
            ..run_with_setup(seed, trace, absent_leader::setup, absent_leader::run)?
        });
    }
    if seed % BULK_LOAD_ONE_IN == 3 {
        totals.add(Totals { runs: 0, ..run_with_setup(seed, trace, bulk_load::setup, bulk_load::run)? });
    }
    if seed.is_multiple_of(THROTTLING_ONE_IN) {
        totals.add(Totals { runs: 0, ..run_with_setup(seed, trace, throttling::setup, throttling::run)? });
    }
    if seed % ISOLATION_ONE_IN == 7 {
        totals.add(Totals { runs: 0, ..simulate_isolation(seed, trace, Mix::Isolated)? });
    }
    if seed % UPKEEP_ONE_IN == 3 {
        totals.add(Totals { runs: 0, ..simulate_upkeep(seed, trace)? });
    }
    Ok(totals)
}

/// Runs one seed of `liana-sim --isolation`, whose mix is [`Mix::Isolated`].
pub fn simulate_isolation(seed: u64, trace: bool, mix: Mix) -> Checked<Totals> {
    run_with_setup(seed, trace, isolation::setup, |scenario| isolation::run(mix, scenario))
}

/// Runs one seed of `liana-sim --controller`.
pub fn simulate_upkeep(seed: u64, trace: bool) -> Checked<Totals> {
    let mut totals = run_with_setup(seed, trace, upkeep::setup, upkeep::run)?;
    if seed % SLOW_MACHINES_ONE_IN == 2 {
        totals.add(Totals {
            runs: 0,
            ..run_with_setup(seed, trace, slow_machines::setup, slow_machines::run)?
        });
    }
    Ok(totals)
}

/// Runs one seed of `liana-sim --fleet`.
pub fn simulate_fleet(seed: u64, trace: bool) -> Checked<Totals> {
    run_with_setup(seed, trace, |random| lasting_faults::setup(seed, random), lasting_faults::run)
}

/// Draws a cluster and its traffic from the seed, and gives them to `trials`. A panic is reported as a
/// violation.
pub(super) fn run_scenario(
    seed: u64,
    trace: bool,
    spec: fn(&mut Random) -> ClusterSpec,
    trials: fn(&mut Scenario) -> Checked,
) -> Checked<Totals> {
    run_with_setup(seed, trace, |random| setup::draw(random, spec), trials)
}

fn run_with_setup(
    seed: u64,
    trace: bool,
    draw: impl FnOnce(&mut Random) -> Setup,
    trials: impl FnOnce(&mut Scenario) -> Checked,
) -> Checked<Totals> {
    let mut random = Random::new(seed);
    let mut world = World::new(draw(&mut random), random.in_range(..));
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
        rival: None,
        upgrader: None,
        loader: None,
        minority_damage: None,
    };
    let outcome = catch_unwind(AssertUnwindSafe(|| trials(&mut scenario))).unwrap_or_else(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
        violated!(Promise::NoCrash, "panic: {}", message.unwrap_or_default())
    });
    let seconds = scenario.cluster.world.now() as f64 / SECOND as f64;
    match outcome {
        Ok(()) => Ok(scenario.totals.of(&scenario.cluster)),
        Err(Violation { promise, detail }) => violated!(promise, "at {seconds} s, {detail}"),
    }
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
        if self.cluster.world.topology().format() < Formats::KNOWN.newest {
            self.run_without_faults()?;
            upgrade::run(self)?;
        }
        self.run_without_faults()?;
        self.check_final_state()?;
        upgrade::check_feed_rows(&self.cluster)
    }

    /// Runs for up to a second, in which every command must succeed.
    pub(super) fn run_without_faults(&mut self) -> Checked {
        self.cluster.clients.expect(Expectations {
            reads: Some(Promise::Answers),
            converged: true,
            writable: self.cluster.world.topology().shards().collect(),
            lost: Vec::new(),
        });
        let time = self.random.in_range(300 * MS..SECOND);
        self.run_for(time)
    }

    /// Ends every fault, and demands convergence after the five seconds that promise 4 allows.
    pub(super) fn heal_and_check(&mut self) -> Checked {
        self.cluster.world.heal()?;
        self.run_for(CONVERGE_WITHIN)?;
        self.check_convergence()
    }

    /// Demands that every follower shows the latest state of every item, and that the cluster becomes
    /// healthy.
    pub(super) fn check_convergence(&mut self) -> Checked {
        let reads = Some(Promise::Convergence);
        self.cluster.clients.expect(Expectations { reads, converged: true, ..Expectations::default() });
        self.read_everything()?;
        self.cluster.await_healthy()
    }

    /// Reads every item at every follower, and then disconnects every client.
    pub(super) fn read_everything(&mut self) -> Checked {
        let cluster = &mut self.cluster;
        let items: Vec<_> = cluster.model.items.keys().flat_map(|key| Read::whole(key).items).collect();
        for follower in cluster.world.tier(Role::Follower) {
            let client = cluster.connect(follower);
            for items in items.chunks(100) {
                cluster.send_read(client, Read { items: items.to_vec(), options: Default::default() });
            }
        }
        cluster.run_until(REPLY_TIMEOUT, |cluster| cluster.clients.is_idle())?;
        cluster.clients.disconnect_all(&mut cluster.world);
        Ok(())
    }

    /// With the traffic stopped, demands that purges finish, that inverses agree, that logs are short, and that every disk
    /// matches the model.
    pub(super) fn check_final_state(&mut self) -> Checked {
        let cluster = &mut self.cluster;
        // A purge has no deadline, but it must not extend the five seconds that other writes have.
        let mut deadline = cluster.world.now() + 5 * SECOND;
        let delivered = cluster.run_until(5 * SECOND, |cluster| {
            cluster.clients.is_idle() && cluster.model.client_writes_are_delivered()
        })?;
        check!(delivered, Promise::Inverses, "some write never reached its other shards");
        let expiring = cluster.model.expiring_objects();
        // No TTL is longer than two seconds, and an expiry may be five late.
        let expired = cluster.run_until(7 * SECOND, |cluster| cluster.model.expiring_objects() == 0)?;
        check!(expired, Promise::Purges, "some object never expired");
        if expiring > 0 || cluster.model.doomed_links() > 0 {
            cluster.await_purges()?;
            deadline = cluster.world.now() + 5 * SECOND;
        }
        let time_left = deadline.saturating_sub(cluster.world.now());
        let agreed = cluster.run_until(time_left, |cluster| cluster.model.outboxes_are_empty())?;
        check!(agreed, Promise::Inverses, "some link never reached its inverse list");
        // A log may grow to ten times its limit for a replica that is catching up, and is truncated only
        // periodically.
        let longest = 10 * cluster.world.setup().leader.store.log_entries + 100;
        for store in cluster.world.nodes().into_iter().filter_map(|node| cluster.world.store(node)) {
            let length = store.replicas().map(|replica| replica.log_span().count()).max().unwrap_or(0);
            check!(length <= longest, Promise::BoundedLogs, "a log holds {length} entries");
        }
        cluster.audit()
    }
}
