//! Does what `liana reconfigure` does, through any follower, and starts again whenever anything fails. It may be
//! careless where the command is careful: it edits while shards are moving, and lets old replicas go at once.

use std::collections::BTreeMap;
use std::sync::Arc;

use liana_follower::ClientId;
use liana_model::cluster::{Edit, LogPosition, NodeSpec, Role, Topology};
use liana_model::{NodeId, RegionId, ShardId};

use crate::clients::{CommandId, Reply};
use crate::cluster::Cluster;
use crate::random::Random;
use crate::time::{MS, Micros, SECOND};
use crate::violation::Checked;

pub struct Operator {
    /// Edits to make first, and how many more to draw at random.
    pub edits: Vec<Edit>,
    pub random_edits: u64,
    random: Random,
    max_concurrent_moves: usize,
    next_check_at: Micros,
    arrival_check: Option<ArrivalCheck>,
    /// The nodes from this one on have not been started yet.
    next_to_start: NodeId,
}

/// Which of a shape's moving shards have arrived.
struct ArrivalCheck {
    client: ClientId,
    config: Arc<Topology>,
    command_ids: Vec<(ShardId, CommandId)>,
}

impl Operator {
    pub fn new(seed: u64, cluster: &Cluster) -> Operator {
        let mut random = Random::new(seed);
        let (max_concurrent_moves, next_to_start) =
            (random.pick(&[1, 2, 99]), cluster.world.topology().nodes().len() as NodeId);
        Operator {
            edits: Vec::new(),
            random_edits: 0,
            random,
            max_concurrent_moves,
            next_check_at: 0,
            arrival_check: None,
            next_to_start,
        }
    }

    pub fn is_done(&self, config: &Topology) -> bool {
        let has_made_edits = config.edited(&self.edits).is_ok_and(|next| next.is_none());
        has_made_edits
            && self.random_edits == 0
            && config.moving().count() == 0
            && config.next_step(&BTreeMap::new(), 1).is_none()
    }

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
        let (client, epoch) = (cluster.connect(follower), config.epoch().to_string());
        let ask = |shard: ShardId| {
            let number = shard.to_string();
            let words = [b"SHARD.ARRIVED", number.as_bytes(), epoch.as_bytes()];
            let command_id = cluster.clients.admin_command(client, &words, &mut cluster.world);
            (shard, cluster.keep_reply(command_id))
        };
        let command_ids = config.moving().map(ask).collect();
        self.arrival_check = Some(ArrivalCheck { client, config, command_ids });
    }

    fn finish_arrival_check(&mut self, arrival_check: ArrivalCheck, cluster: &mut Cluster) {
        let mut arrivals = BTreeMap::new();
        for (shard, command_id) in &arrival_check.command_ids {
            match cluster.clients.kept_replies[command_id].as_ref().map(Reply::parts) {
                None => return self.arrival_check = Some(arrival_check),
                Some(&[Reply::Integer(index @ 1..), Reply::Integer(term), _]) => {
                    _ = arrivals.insert(*shard, LogPosition { term, index })
                }
                Some(_) => {}
            }
        }
        let config = &arrival_check.config;
        let random_edit = (self.random_edits > 0 && self.random.one_in(3)).then(|| self.random_edit(config));
        let edited = config.edited(random_edit.as_ref().unwrap_or(&self.edits)).ok().flatten();
        self.random_edits -= u64::from(random_edit.is_some() && edited.is_some());
        if let Some(next) = edited.or_else(|| config.next_step(&arrivals, self.max_concurrent_moves)) {
            cluster.clients.admin_command(
                arrival_check.client,
                &[b"CONFIG.SET", &next.encode()],
                &mut cluster.world,
            );
        }
    }

    /// It need not be one that the shape allows.
    fn random_edit(&mut self, config: &Topology) -> Vec<Edit> {
        let node = self.random.in_range(..config.nodes().len() as u64) as NodeId;
        let (region, is_leader) = (config.region_of(node), config.node(node).role == Role::Leader);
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

pub fn add_node(config: &Topology, region: RegionId, role: Role) -> Edit {
    let name = format!("new-{}", config.nodes().len());
    let (service, http) = (format!("{name}:1"), format!("{name}:2"));
    Edit::Add(NodeSpec::new(name, role, &config.regions()[usize::from(region)], service, http))
}
