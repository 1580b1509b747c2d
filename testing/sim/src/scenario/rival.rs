//! A second controller, such as a deposed primary of the catalog might run if it never noticed.
//!
//! It is the real [`Controller`], with a poor view. It overhears the answers to the other's surveys, late and out of order,
//! and may be deaf to one leader, which it then takes for dead. It reads and proposes configs through any follower.

use liana_controller::{Controller, Inputs};
use liana_follower::ClientId;
use liana_model::cluster::Role;
use liana_model::{Millis, NodeId, Now};
use liana_protocol::peer::{Message, SurveyAnswer};

use crate::cluster::Cluster;
use crate::random::Random;
use crate::time::{EPOCH, MS, Micros, SECOND};

pub struct Rival {
    controller: Controller,
    random: Random,
    suspect: Option<NodeId>,
    /// The answers that it has yet to hear, each with the time at which it will.
    delayed: Vec<(Micros, SurveyAnswer)>,
    /// The stamp of its last survey, which every answer seems to echo.
    stamp: Millis,
    next_round_at: Micros,
    client: Option<ClientId>,
}

impl Rival {
    pub fn new(mut random: Random, cluster: &Cluster) -> Rival {
        let suspect = random.pick(&cluster.world.tier(Role::Leader));
        Rival {
            controller: Controller::new(suspect, cluster.world.topology().clone(), now(cluster)),
            suspect: random.one_in(2).then_some(suspect),
            random,
            delayed: Vec::new(),
            stamp: 0,
            next_round_at: 0,
            client: None,
        }
    }

    /// Runs a round if one is due. This lets no time pass.
    pub fn act(&mut self, cluster: &mut Cluster) {
        let time = cluster.world.now();
        for (_, _, message) in cluster.world.take_captured() {
            if let Message::SurveyAnswer(mut answer) = message
                && Some(answer.leader) != self.suspect
            {
                answer
                    .neighbours
                    .iter_mut()
                    .for_each(|(leader, is_heard)| *is_heard &= Some(*leader) != self.suspect);
                self.delayed.push((time + self.random.skewed(4 * SECOND), *answer));
            }
        }
        if time < self.next_round_at {
            return;
        }
        self.next_round_at = time + 100 * MS + self.random.skewed(SECOND);
        let follower = self.random.pick(&cluster.world.tier(Role::Follower));
        let Some(config) = cluster.world.config_at(follower).cloned() else { return };
        let heard = self.delayed.extract_if(.., |(at, _)| *at <= time);
        let answers = heard.map(|(_, answer)| SurveyAnswer { stamp: self.stamp, ..answer }).collect();
        let orders = self.controller.round(Inputs {
            config,
            answers,
            excused: [].into(),
            is_config_lost: false,
            has_heard_leaders: false,
            now: now(cluster),
        });
        self.stamp = orders.surveys[0].1.stamp;
        if let Some(config) = orders.config {
            let client = cluster.connect(follower);
            cluster.clients.admin_command(client, &[b"CONFIG.SET", &config], &mut cluster.world);
            if let Some(earlier) =
                self.client.replace(client).filter(|&it| cluster.clients.is_open(it, &cluster.world))
            {
                cluster.clients.disconnect(earlier, &mut cluster.world);
            }
        }
    }
}

fn now(cluster: &Cluster) -> Now {
    Now { steady: cluster.world.now() / MS, wall_us: EPOCH + cluster.world.now() }
}
