//! A simulated operator, who does what `liana reconfigure` does.
//!
//! The operator works in rounds, each through a random follower. It asks which of the moving shards have
//! arrived on their new voters, and then submits the next cluster config. It never waits to see whether that config
//! was accepted, because the next round will show that.
//!
//! The operator is deliberately less careful than the real command: it makes edits while shards are moving,
//! and it removes old replicas as soon as their shard has arrived.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use liana_follower::ClientId;
use liana_model::cluster::{Arrival, Edit, LogPosition, NodeSpec, Role, Topology};
use liana_model::{NodeId, RegionId, ShardId, Version};

use super::stages::Stage;
use crate::clients::{CommandId, Reply};
use crate::cluster::Cluster;
use crate::random::Random;
use crate::time::{MS, Micros, SECOND};
use crate::violation::Checked;

/// Changes the cluster config step by step, whenever [`Operator::act`] is called.
pub struct Operator {
    /// The edits that must be made.
    pub edits: Vec<Edit>,
    /// The stages of growth that are still to come, in order. Each is begun as soon as the config accepts it.
    pub stages: VecDeque<Stage>,
    /// How many further edits are to be drawn at random.
    pub random_edits: u64,
    random: Random,
    max_concurrent_moves: usize,
    next_check_at: Micros,
    /// The round that is waiting for replies.
    arrival_check: Option<ArrivalCheck>,
    /// The nodes from this id on are new, and have not been started yet.
    next_to_start: NodeId,
}

/// The `SHARD.ARRIVED` commands that were sent for the moving shards of one config.
struct ArrivalCheck {
    client: ClientId,
    config: Arc<Topology>,
    command_ids: Vec<(ShardId, CommandId)>,
}

impl Operator {
    /// Creates an operator with nothing to do.
    pub fn new(seed: u64, cluster: &Cluster) -> Operator {
        let mut random = Random::new(seed);
        Operator {
            edits: Vec::new(),
            stages: VecDeque::new(),
            random_edits: 0,
            max_concurrent_moves: random.pick(&[1, 2, 99]),
            random,
            next_check_at: 0,
            arrival_check: None,
            next_to_start: cluster.world.topology().nodes().len() as NodeId,
        }
    }

    /// Whether the config has every edit, no shard is moving or has yet to move, and no leader has yet to be removed.
    pub fn is_done(&self, config: &Topology) -> bool {
        let has_made_edits = config.edited(&self.edits).is_ok_and(|next| next.is_none());
        has_made_edits
            && self.stages.is_empty()
            && self.random_edits == 0
            && config.moving().count() == 0
            && config.changes().leaving.is_empty()
            && config.next_step(&BTreeMap::new(), 1).is_none()
    }

    /// Starts any new nodes, and takes the next step if one is due. This lets no time pass.
    pub fn act(&mut self, cluster: &mut Cluster) -> Checked {
        while usize::from(self.next_to_start) < cluster.world.topology().nodes().len() {
            cluster.world.start(self.next_to_start)?;
            self.next_to_start += 1;
        }
        match self.arrival_check.take() {
            Some(arrival_check) if !cluster.clients.is_open(arrival_check.client, &cluster.world) => {}
            Some(arrival_check) => self.finish_arrival_check(arrival_check, cluster),
            None if cluster.world.now() >= self.next_check_at => self.start_arrival_check(cluster),
            None => {}
        }
        Ok(())
    }

    fn start_arrival_check(&mut self, cluster: &mut Cluster) {
        self.next_check_at = cluster.world.now() + 100 * MS + self.random.skewed(SECOND);
        let follower = self.random.pick(&cluster.world.tier(Role::Follower));
        let Some(config) = cluster.world.config_at(follower).cloned() else { return };
        let client = cluster.connect(follower);
        let epoch = config.epoch().to_string();
        let ask = |shard: ShardId| {
            let number = shard.to_string();
            let words = [b"SHARD.ARRIVED", number.as_bytes(), epoch.as_bytes()];
            let command_id = cluster.clients.admin_command(client, &words, &mut cluster.world);
            (shard, cluster.keep_reply(command_id))
        };
        let command_ids = config.moving().map(ask).collect();
        self.arrival_check = Some(ArrivalCheck { client, config, command_ids });
    }

    /// Offers the next config, once every reply has come.
    fn finish_arrival_check(&mut self, arrival_check: ArrivalCheck, cluster: &mut Cluster) {
        let mut arrivals = BTreeMap::new();
        for (shard, command_id) in &arrival_check.command_ids {
            match cluster.clients.kept_replies[command_id].as_ref().map(Reply::parts) {
                None => {
                    self.arrival_check = Some(arrival_check);
                    return;
                }
                Some(&[Reply::Integer(index @ 1..), Reply::Integer(term), _]) => {
                    let entry = LogPosition { term, index };
                    if let Some(version) = version_since(entry, *shard, cluster) {
                        arrivals.insert(*shard, Arrival { entry, version });
                    }
                }
                Some(_) => {}
            }
        }
        let config = &arrival_check.config;
        let random_edit = if self.random_edits > 0 && self.random.one_in(3) {
            Some(self.random_edit(config))
        } else {
            None
        };
        let edited = config.edited(random_edit.as_ref().unwrap_or(&self.edits)).ok().flatten();
        if random_edit.is_some() && edited.is_some() {
            self.random_edits -= 1;
        }
        let edited = edited.or_else(|| self.next_stage(config));
        if let Some(next) = edited.or_else(|| config.next_step(&arrivals, self.max_concurrent_moves)) {
            cluster.clients.admin_command(
                arrival_check.client,
                &[b"CONFIG.SET", &next.encode()],
                &mut cluster.world,
            );
        }
    }

    /// Returns the config that begins the next stage. It usually waits for the last stage's moves first.
    fn next_stage(&mut self, config: &Topology) -> Option<Topology> {
        let stage = self.stages.front()?;
        if stage.has_begun(config) {
            self.stages.pop_front();
            return None;
        }
        let is_settled = config.moving().count() == 0 && config.next_step(&BTreeMap::new(), 1).is_none();
        if !is_settled && !self.random.one_in(8) {
            return None;
        }
        config.edited(&stage.edits(config)).ok().flatten()
    }

    /// Draws an edit, which the config may well refuse.
    fn random_edit(&mut self, config: &Topology) -> Vec<Edit> {
        let node = self.random.in_range(..config.nodes().len() as u64) as NodeId;
        let region = config.region_of(node);
        let is_leader = config.node(node).role == Role::Leader;
        let shard = self.random.in_range(..config.shards().len() as u64) as ShardId;
        match self.random.in_range(..8) {
            0 => vec![add_node(config, region, config.node(node).role)],
            1..=2 if is_leader => vec![add_node(config, region, Role::Leader), Edit::Remove(node)],
            3 if is_leader => vec![Edit::Remove(node)],
            4..=5 if config.changes().drained.contains(&region) => vec![Edit::Undrain(region)],
            4 => vec![Edit::Drain(region)],
            5 => vec![add_node(config, region, Role::Leader)],
            _ => vec![Edit::Home(shard, region)],
        }
    }
}

/// The real command asks the shard for this, so it knows of no version that only a lost branch has.
fn version_since(entry: LogPosition, shard: ShardId, cluster: &Cluster) -> Option<Version> {
    let position_at = |node| Some(cluster.world.store(node)?.replica(shard)?.position());
    let positions = cluster.world.tier(Role::Leader).into_iter().filter_map(position_at);
    positions.filter(|position| position.entry >= entry).map(|position| position.version).max()
}

/// An edit that adds a node to the region, under a name that is not yet in use.
pub fn add_node(config: &Topology, region: RegionId, role: Role) -> Edit {
    let name = format!("new-{}", config.nodes().len());
    let service = format!("{name}:1");
    let http = format!("{name}:2");
    Edit::Add(NodeSpec::new(name, role, &config.regions()[usize::from(region)], service, http))
}
