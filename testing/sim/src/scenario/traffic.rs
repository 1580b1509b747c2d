//! The clients' workload: bursts of pipelined commands at every follower, whatever the replies are.

use liana_follower::ClientId;
use liana_model::cluster::Role;
use liana_model::command::Operation;
use liana_model::{Key, NodeId, RegionId};

use super::commands::CommandGenerator;
use super::contenders::Contenders;
use super::feed_traffic::FeedTraffic;
use crate::clients::USERS;
use crate::cluster::Cluster;
use crate::history::WriteId;
use crate::random::Random;
use crate::shrinking;
use crate::time::{MS, Micros, SECOND};
use crate::violation::Checked;

const CONNECTIONS_PER_FOLLOWER: usize = 3;
/// Replaces [`Traffic::gap`] during a surge.
const SURGE_GAP: Micros = 10 * MS;
/// How long after its first attempt a write may be sent again with its `ONCE` key.
const RETRY_WITHIN: Micros = 300 * SECOND;

/// Decides when, and on which connection, the next commands are sent.
pub struct Traffic {
    pub commands: CommandGenerator,
    feed: FeedTraffic,
    random: Random,
    /// Scales the time between bursts, which is at most four times this.
    gap: Micros,
    next_burst: Micros,
    /// Most runs have no purges, so that their lists stay long. With shrunk limits, a short replacement passes them.
    has_purges: bool,
    /// In half of the runs, one read in three is a plan.
    has_plans: bool,
    /// Until this time, bursts come in quick succession, and mostly on the connection with the index
    /// `surge_connection`.
    surge_until: Micros,
    surge_connection: usize,
    /// Each connection with its follower. A connection that has closed is replaced when it is next chosen.
    connections: Vec<(NodeId, ClientId)>,
    /// The writes that have a `ONCE` key, with the time and the region of each one's first attempt.
    retryable: Vec<(WriteId, Micros, RegionId)>,
    /// While this is set, no write is retried, since the model does not know which `ONCE` keys a fork has.
    pub retries_paused: bool,
    /// Whether new link types are defined now and then.
    pub defines_types: bool,
    /// If there are any, they are the only clients.
    pub contenders: Option<Contenders>,
}

impl Traffic {
    pub fn new(mut random: Random, cluster: &Cluster) -> Traffic {
        let followers = cluster.world.tier(Role::Follower).repeat(CONNECTIONS_PER_FOLLOWER);
        let connections = followers.into_iter().map(|follower| (follower, 0)).collect();
        let commands = CommandGenerator::new(random.fork());
        let gap = random.pick(&[60 * MS, 200 * MS, 200 * MS]);
        Traffic {
            has_purges: random.clone().fork().one_in(3) || shrinking::is_on(),
            has_plans: random.clone().fork().fork().one_in(2),
            commands,
            feed: FeedTraffic::new(random.clone().fork(), cluster),
            random,
            gap,
            next_burst: 0,
            surge_until: 0,
            surge_connection: 0,
            connections,
            retryable: Vec::new(),
            retries_paused: false,
            defines_types: false,
            contenders: None,
        }
    }

    /// Sends all further commands to these followers, on new connections.
    pub fn use_followers(&mut self, followers: &[NodeId]) {
        let followers_repeated = followers.repeat(CONNECTIONS_PER_FOLLOWER);
        self.connections = followers_repeated.into_iter().map(|follower| (follower, 0)).collect();
        self.surge_connection = 0;
        self.feed.use_followers(followers);
    }

    /// Sends the writes that create the long list.
    pub fn load(&mut self, cluster: &mut Cluster) {
        let client = cluster.connect(self.connections[0].0);
        for id2 in 1..=self.commands.length {
            let write = cluster.model.registry.register(self.commands.lengthen_list(id2), false);
            cluster.send_write(client, write.expect("the write is new"), None);
        }
    }

    /// Lets time pass, and sends each burst when it is due.
    pub fn run_for(&mut self, time: Micros, cluster: &mut Cluster) -> Checked {
        if let Some(contenders) = &mut self.contenders {
            return contenders.run_for(time, cluster);
        }
        let end = cluster.world.now() + time;
        while self.next_burst < end {
            cluster.run_for(self.next_burst.saturating_sub(cluster.world.now()))?;
            self.burst(cluster);
            self.feed.sometimes_read(cluster);
            let gap = if cluster.world.now() < self.surge_until { SURGE_GAP } else { self.gap };
            self.next_burst = cluster.world.now() + self.random.skewed(4 * gap);
        }
        cluster.run_for(end - cluster.world.now())
    }

    /// Sometimes starts a surge, so that many writes are in flight when the next fault is injected.
    pub fn surge(&mut self, cluster: &Cluster) {
        if self.random.one_in(8) {
            self.next_burst = cluster.world.now();
            self.surge_until = self.next_burst + self.random.skewed(2 * SECOND);
            self.surge_connection = self.draw_connection();
        }
    }

    /// Pipelines many writes to a few objects and links, with some blocks, purges and retries among them.
    pub fn send_deep_pipeline(&mut self, follower: NodeId, client: ClientId, cluster: &mut Cluster) {
        let region = cluster.world.topology().region_of(follower);
        let mut last = self.commands.write(&cluster.model);
        for _ in 0..200 {
            last = match self.random.in_range(..40) {
                0 => self.commands.write(&cluster.model),
                1 => self.commands.block(Some(last), &cluster.model),
                2 if self.has_purges => self.commands.purge(),
                3 => {
                    self.retry(client, region, cluster);
                    continue;
                }
                _ => self.commands.write_like(&last, &cluster.model),
            };
            self.send_new(last.clone(), client, region, cluster);
        }
    }

    fn draw_connection(&mut self) -> usize {
        self.random.in_range(..self.connections.len() as u64) as usize
    }

    /// Pipelines a few commands on one connection.
    fn burst(&mut self, cluster: &mut Cluster) {
        let index = if cluster.world.now() < self.surge_until && !self.random.one_in(4) {
            self.surge_connection
        } else {
            self.draw_connection()
        };
        let (follower, client) = &mut self.connections[index];
        if !cluster.world.is_running(*follower) {
            return;
        }
        if !cluster.clients.is_open(*client, &cluster.world) || self.random.one_in(50) {
            cluster.clients.disconnect(*client, &mut cluster.world);
            *client = cluster.connect(*follower);
            if client.is_multiple_of(2) {
                cluster.clients.date_absences(*client, &mut cluster.world);
            }
            // A third of the connections take tickets.
            if client.is_multiple_of(3) {
                cluster.clients.enable_tickets(*client, &mut cluster.world);
            }
        }
        let client = *client;
        let region = cluster.world.topology().region_of(*follower);
        // Reads wait behind their connection's writes, so a third of the connections only read.
        let may_write = index >= self.connections.len() / CONNECTIONS_PER_FOLLOWER;
        let mut last = None;
        for _ in 0..self.random.pick(&[1, 1, 2, 3, 6]) {
            match self.random.in_range(..16) {
                0 if may_write => self.retry(client, region, cluster),
                1..=7 if may_write => last = self.write(client, region, last, cluster),
                8 if may_write => {
                    let block = self.commands.block(last, &cluster.model);
                    last = self.send_new(block, client, region, cluster);
                }
                9 if may_write && self.has_purges => {
                    let purge = self.commands.purge();
                    last = self.send_new(purge, client, region, cluster);
                }
                10 if may_write && self.defines_types && self.random.one_in(8) => {
                    define_type(client, cluster)
                }
                _ => self.read(client, last.as_ref(), cluster),
            }
        }
    }

    fn read(&mut self, client: ClientId, last: Option<&Operation>, cluster: &mut Cluster) {
        let recent = match last {
            Some(&Operation::Object { id, .. }) => vec![Key::object(id)],
            Some(&Operation::Link { id1, kind, .. }) => vec![Key::list(id1, kind.id)],
            _ => cluster.clients.observations.latest.iter().map(|item| item.0).collect(),
        };
        if self.has_plans && self.random.one_in(3) {
            cluster.send_plan(client, self.commands.plan(&recent, &cluster.model));
        } else {
            cluster.send_read(client, self.commands.read(&recent, &cluster.model));
        }
    }

    /// Sends a new write. Half the time it names the same object or link as `last`, the burst's previous
    /// write.
    fn write(
        &mut self,
        client: ClientId,
        region: RegionId,
        last: Option<Operation>,
        cluster: &mut Cluster,
    ) -> Option<Operation> {
        let operation = match last {
            Some(last) if self.random.one_in(2) => self.commands.write_like(&last, &cluster.model),
            _ => self.commands.write(&cluster.model),
        };
        self.send_new(operation, client, region, cluster)
    }

    /// Returns `None`, and sends nothing, if the same operation has been sent before.
    fn send_new(
        &mut self,
        operation: Operation,
        client: ClientId,
        region: RegionId,
        cluster: &mut Cluster,
    ) -> Option<Operation> {
        let once = self.random.one_in(3);
        let write = cluster.model.registry.register(operation.clone(), once)?;
        if once {
            self.retryable.push((write, cluster.world.now(), region));
        }
        cluster.send_write(client, write, self.user());
        Some(operation)
    }

    /// Sends a write again, whether its first attempt was acknowledged, failed, or is still on its way.
    fn retry(&mut self, client: ClientId, region: RegionId, cluster: &mut Cluster) {
        if self.retries_paused {
            return;
        }
        let is_key_known = |write: WriteId| !cluster.model.registry.writes[write].may_have_lost_key;
        self.retryable
            .retain(|&(write, first, _)| cluster.world.now() - first < RETRY_WITHIN && is_key_known(write));
        let here: Vec<_> =
            self.retryable.iter().rev().filter(|(.., first_region)| *first_region == region).collect();
        if let Some(&&(write, ..)) = here.get(self.random.skewed(here.len() as u64) as usize) {
            cluster.send_write(client, write, self.user());
        }
    }

    fn user(&mut self) -> Option<usize> {
        if self.random.one_in(2) { Some(self.random.in_range(..USERS as u64) as usize) } else { None }
    }
}

fn define_type(client: ClientId, cluster: &mut Cluster) {
    let name = format!("type{}", cluster.model.registry.writes.len());
    let write = cluster.model.registry.register(Operation::Define { name, inverse: None }, false);
    cluster.send_write(client, write.expect("the name is new"), None);
}
