//! The operator of the [upgrade trial](super::upgrade), who installs releases and finalises the new format.

use liana_model::NodeId;
use liana_model::cluster::Role;
use liana_model::format::{Format, Formats};

use crate::cluster::Cluster;
use crate::random::Random;
use crate::time::{Micros, SECOND};
use crate::violation::Checked;

pub const NEW_FORMAT: Format = Formats::KNOWN.newest;
/// Takes the next step of an upgrade, whenever [`Upgrader::act`] is called.
pub struct Upgrader {
    random: Random,
    next_step_at: Micros,
    /// How many more nodes are to change their release at random, before the upgrade proper.
    random_installs: u64,
    /// How many more nodes are to be rolled back once a finalisation has been sent.
    late_rollbacks: u64,
    has_sent_finalisation: bool,
}

impl Upgrader {
    pub fn new(mut random: Random) -> Upgrader {
        Upgrader {
            next_step_at: 0,
            random_installs: random.in_range(..12),
            late_rollbacks: random.pick(&[0, 1, 3]),
            has_sent_finalisation: false,
            random,
        }
    }

    /// Takes a step if one is due. This lets no time pass.
    pub fn act(&mut self, cluster: &mut Cluster) -> Checked {
        let world = &mut cluster.world;
        if world.now() < self.next_step_at {
            return Ok(());
        }
        self.next_step_at = world.now() + self.random.skewed(SECOND);
        let node = self.random.pick(&world.nodes());
        let old = world.nodes().into_iter().find(|&node| world.release(node) != Formats::KNOWN);
        if self.random_installs > 0 {
            self.random_installs -= 1;
            let is_new = world.release(node) == Formats::KNOWN;
            world.install(node, if is_new { Formats::PREVIOUS } else { Formats::KNOWN })
        } else if self.has_sent_finalisation && self.late_rollbacks > 0 {
            self.late_rollbacks -= 1;
            world.install(node, Formats::PREVIOUS)
        } else if let Some(old) = old.filter(|_| !self.random.one_in(4)) {
            world.install(old, Formats::KNOWN)
        } else {
            self.finalise(self.random.clone().pick(&world.tier(Role::Follower)), cluster);
            Ok(())
        }
    }

    /// Sends the next config through the follower, if every node says that it knows the format.
    fn finalise(&mut self, follower: NodeId, cluster: &mut Cluster) {
        let world = &mut cluster.world;
        let Some(config) = world.config_at(follower).filter(|config| config.format() < NEW_FORMAT) else {
            return;
        };
        if !world.status(&world.nodes()).upgrade.obstacles(NEW_FORMAT).is_empty() {
            return;
        }
        let next = config.finalized(NEW_FORMAT).expect("a format may rise");
        world.allow_format(NEW_FORMAT);
        let client = cluster.connect(follower);
        cluster.clients.admin_command(client, &[b"CONFIG.SET", &next.encode()], &mut cluster.world);
        self.has_sent_finalisation = true;
    }
}
