//! One seed's run: a few trials, each followed by a full recovery.

use std::panic::{AssertUnwindSafe, catch_unwind};

use liana_model::cluster::Role;

use super::stage::Stage;
use super::tally::Tally;
use super::traffic::Traffic;
use super::{loss, relapse, reshaping, shape, storm};
use crate::clients::{Expectations, Read};
use crate::cluster::Cluster;
use crate::dice::Dice;
use crate::time::{MS, Micros, SECOND};
use crate::violation::{Checked, Promise, Violation, broken, demand};
use crate::world::World;

const CONVERGE_WITHIN: Micros = 5 * SECOND;

/// The same seed always gives the same run. With `trace`, all that happens in it is printed.
pub fn simulate(seed: u64, trace: bool) -> Checked<Tally> {
    run_scenario(seed, trace, Stage::play)
}

/// Draws a cluster and its traffic from the seed, and gives them to `play`.
pub(super) fn run_scenario(seed: u64, trace: bool, play: fn(&mut Stage) -> Checked) -> Checked<Tally> {
    let mut dice = Dice::new(seed);
    let mut world = World::new(shape::draw(&mut dice), dice.roll(..));
    if trace {
        println!("{:?}", world.plan());
        world.start_tracing();
    }
    let cluster = Cluster::new(world);
    let mut stage = Stage {
        traffic: Traffic::new(dice.fork(), &cluster),
        cluster,
        dice,
        tally: Tally::default(),
        operator: None,
        decay: None,
    };
    let outcome = catch_unwind(AssertUnwindSafe(|| play(&mut stage))).unwrap_or_else(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
        broken!(Promise::NoCrash, "panic: {}", message.unwrap_or_default())
    });
    let seconds = stage.cluster.world.now() as f64 / SECOND as f64;
    outcome.map(|()| stage.tally.of(&stage.cluster)).map_err(|Violation { promise, detail }| Violation {
        promise,
        detail: format!("at {seconds} s, {detail}"),
    })
}

impl Stage {
    fn play(&mut self) -> Checked {
        self.cluster.boot()?;
        self.traffic.load(&mut self.cluster);
        for _ in 0..self.dice.pick(&[1, 1, 1, 2]) {
            self.be_calm()?;
            match self.dice.roll(..8) {
                0 => loss::suffer(self),
                1 => loss::suffer_twice(self),
                _ => storm::rage(self),
            }?;
            self.recover()?;
        }
        if self.dice.one_in(4) {
            self.be_calm()?;
            reshaping::reshape(self)?;
        }
        if self.dice.one_in(4) {
            self.be_calm()?;
            relapse::suffer(self)?;
            self.recover()?;
        }
        self.be_calm()?;
        self.come_to_rest()
    }

    /// With nothing wrong, nothing may fail.
    pub(super) fn be_calm(&mut self) -> Checked {
        let (reads, writable) = (Some(Promise::Answers), self.cluster.world.topology().shards().collect());
        self.cluster.clients.expect(Expectations { reads, converged: true, writable, lost: Vec::new() });
        let time = self.dice.roll(300 * MS..SECOND);
        self.run_for(time)
    }

    pub(super) fn recover(&mut self) -> Checked {
        self.cluster.world.heal()?;
        self.run_for(CONVERGE_WITHIN)?;
        self.check_convergence()
    }

    pub(super) fn check_convergence(&mut self) -> Checked {
        let reads = Some(Promise::Convergence);
        self.cluster.clients.expect(Expectations { reads, converged: true, ..Expectations::default() });
        self.read_everything()?;
        self.cluster.await_well()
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
        cluster.clients.hang_up_all(&mut cluster.world);
        Ok(())
    }

    pub(super) fn come_to_rest(&mut self) -> Checked {
        let cluster = &mut self.cluster;
        let agreed = cluster
            .run_until(5 * SECOND, |cluster| cluster.clients.is_idle() && cluster.model.owes_nothing())?;
        demand!(agreed, Promise::Inverses, "some link never reached its inverse list");
        // A log may run to ten times its length for a peer that is catching up, and is cut only at a beat.
        let longest = 10 * cluster.world.plan().leader.store.log_entries + 100;
        for store in cluster.world.nodes().into_iter().filter_map(|node| cluster.world.store(node)) {
            let length = store.replicas().map(|replica| replica.log_span().count()).max().unwrap_or(0);
            demand!(length <= longest, Promise::BoundedLogs, "a log holds {length} entries");
        }
        cluster.audit()
    }
}
