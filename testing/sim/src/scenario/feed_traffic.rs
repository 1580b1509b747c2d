//! Reads of the change feed, from random positions at random followers.

use liana_follower::ClientId;
use liana_model::cluster::Role;
use liana_model::feed::FeedId;
use liana_model::{NodeId, ShardId};

use crate::clients::FeedRead;
use crate::cluster::Cluster;
use crate::random::Random;

/// The reads have connections of their own, so that a blocked one delays no other command.
pub struct FeedTraffic {
    random: Random,
    connections: Vec<(NodeId, ClientId)>,
}

impl FeedTraffic {
    pub fn new(random: Random, cluster: &Cluster) -> FeedTraffic {
        let connections =
            cluster.world.tier(Role::Follower).into_iter().map(|follower| (follower, 0)).collect();
        FeedTraffic { random, connections }
    }

    pub fn use_followers(&mut self, followers: &[NodeId]) {
        self.connections = followers.iter().map(|&follower| (follower, 0)).collect();
    }

    /// Sends a read at random, in only some of its calls.
    pub fn sometimes_read(&mut self, cluster: &mut Cluster) {
        if !self.random.one_in(4) {
            return;
        }
        Self::sometimes_change_allowance(&mut self.random.clone().fork(), cluster);
        let Some(client) = self.draw_connection(cluster) else { return };
        let shards = cluster.world.topology().catalog_shard();
        let streams: Vec<ShardId> = if self.random.one_in(2) {
            (0..shards).collect()
        } else {
            vec![self.random.in_range(..u64::from(shards)) as ShardId]
        };
        let block_ms = self.random.pick(&[None, None, Some(200), Some(2000), Some(0)]);
        let reach = self.random.pick(&[0, 3, 30, 1000]);
        let positions =
            streams.into_iter().map(|shard| (shard, self.draw_position(shard, reach, cluster))).collect();
        let count = self.random.pick(&[None, None, Some(1), Some(7)]);
        cluster.send_feed_read(client, FeedRead { positions, count, block_ms });
    }

    /// The disks' free space changes, and with it the feeds' retention.
    fn sometimes_change_allowance(random: &mut Random, cluster: &mut Cluster) {
        if random.one_in(8) {
            let leader = random.pick(&cluster.world.tier(Role::Leader));
            cluster
                .world
                .set_feed_allowance(leader, random.pick(&[0, 8 << 10, 64 << 10, u64::MAX, u64::MAX]));
        }
    }

    /// A position that is at most `reach` entries before the end. It is seldom one of a former history.
    fn draw_position(&mut self, shard: ShardId, reach: u64, cluster: &Cluster) -> FeedId {
        if self.random.one_in(30) {
            return FeedId::START;
        }
        let feed = cluster.model.feed(shard);
        let behind = self.random.in_range(..=reach) as usize;
        feed.entries.iter().rev().nth(behind).map_or(feed.start, |it| it.entry.id)
    }

    fn draw_connection(&mut self, cluster: &mut Cluster) -> Option<ClientId> {
        let index = self.random.in_range(..self.connections.len() as u64) as usize;
        let (follower, client) = &mut self.connections[index];
        if !cluster.world.is_running(*follower) {
            return None;
        }
        if !cluster.clients.is_open(*client, &cluster.world) {
            cluster.clients.disconnect(*client, &mut cluster.world);
            *client = cluster.connect(*follower);
            if self.random.one_in(2) {
                cluster.clients.enable_tickets(*client, &mut cluster.world);
            }
        }
        Some(*client)
    }
}
