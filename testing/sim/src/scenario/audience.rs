//! The clients of an [audience](liana_isolation::Audience), which check promise 11 beside a contest.

use liana_follower::ClientId;
use liana_isolation::{AUDIENCE_IDS, AUTHORS, Audience, Cue};
use liana_model::cluster::Role;
use liana_model::{Id, RegionId};

use super::contenders::take_replies;
use crate::clients::CommandId;
use crate::cluster::Cluster;
use crate::random::Random;
use crate::time::{MS, Micros};
use crate::violation::{Checked, Promise, violated};

const READERS: usize = 3;

pub struct AudienceClients {
    pub audience: Audience,
    /// A recovery may lose a part of a block.
    pub is_checked: bool,
    clients: Vec<Client>,
    /// The longest pause of an author. After a long one, the ledgers have forgotten its blocks.
    longest_pause: Micros,
    random: Random,
}

struct Client {
    region: RegionId,
    waiting: Option<(Cue, ClientId, Vec<CommandId>)>,
    next_at: Micros,
}

impl AudienceClients {
    pub fn new(first_id: Id, mut random: Random, cluster: &Cluster) -> AudienceClients {
        let ids =
            Vec::from_iter((0..AUDIENCE_IDS as Id).map(|n| first_id + 100 * n + random.in_range(..100)));
        let followers = cluster.world.tier(Role::Follower);
        let client = |_| Client {
            region: cluster.world.topology().region_of(random.pick(&followers)),
            waiting: None,
            next_at: 0,
        };
        let clients = (0..AUTHORS + READERS).map(client).collect();
        let (audience, longest_pause) =
            (Audience::new(random.in_range(..), &ids), random.pick(&[100 * MS, 1000 * MS, 4000 * MS]));
        AudienceClients { audience, is_checked: true, clients, longest_pause, random }
    }

    pub fn poll(&mut self, cluster: &mut Cluster) -> Checked {
        for (number, client) in self.clients.iter_mut().enumerate() {
            if let Some((_, connection, commands)) = &client.waiting
                && let Some(replies) = take_replies(*connection, commands, cluster)
            {
                let (cue, connection, _) = client.waiting.take().expect("the client has been waiting");
                let is_refused = replies.iter().flatten().any(liana_isolation::Reply::is_refusal);
                self.audience.record(cue, replies.as_deref());
                cluster.clients.disconnect(connection, &mut cluster.world);
                let pause = self.random.skewed(if number < AUTHORS { self.longest_pause } else { 300 * MS });
                client.next_at = cluster.world.now() + pause + if is_refused { 100 * MS } else { 0 };
            }
            let world = &cluster.world;
            if client.waiting.is_some() || world.now() < client.next_at {
                continue;
            }
            let mut followers = world.tier(Role::Follower);
            followers.retain(|&it| world.topology().region_of(it) == client.region && world.is_running(it));
            if let Some(cue) = (!followers.is_empty()).then(|| self.audience.next(number)).flatten() {
                let connection = cluster.connect(self.random.pick(&followers));
                let commands =
                    cue.commands.iter().map(|words| cluster.send_words(connection, words)).collect();
                client.waiting = Some((cue, connection, commands));
            }
        }
        match self.audience.findings.violations.first().filter(|_| self.is_checked) {
            Some(violation) => violated!(Promise::WholeBlocks, "{violation}"),
            None => Ok(()),
        }
    }
}
