//! Does what `liana reconfigure` does, through any follower, and starts again whenever anything fails. It may be
//! careless where the command is careful: it edits while shards are moving, and lets old replicas go at once.

use std::collections::BTreeMap;
use std::sync::Arc;

use liana_follower::ClientId;
use liana_model::cluster::{Edit, LogPosition, NodeSpec, Role, Topology};
use liana_model::{NodeId, RegionId, ShardId};

use crate::clients::{Receipt, Reply};
use crate::cluster::Cluster;
use crate::dice::Dice;
use crate::time::{MS, Micros, SECOND};
use crate::violation::Checked;

pub struct Operator {
    /// Edits to make first, and how many more to draw at random.
    pub orders: Vec<Edit>,
    pub whims: u64,
    dice: Dice,
    at_once: usize,
    rests_until: Micros,
    inquiry: Option<Inquiry>,
    /// The nodes from this one on have not been started yet.
    started: NodeId,
}

/// Which of a shape's moving shards have arrived.
struct Inquiry {
    client: ClientId,
    shape: Arc<Topology>,
    receipts: Vec<(ShardId, Receipt)>,
}

impl Operator {
    pub fn new(seed: u64, cluster: &Cluster) -> Operator {
        let mut dice = Dice::new(seed);
        let (at_once, started) = (dice.pick(&[1, 2, 99]), cluster.world.topology().nodes().len() as NodeId);
        Operator { orders: Vec::new(), whims: 0, dice, at_once, rests_until: 0, inquiry: None, started }
    }

    pub fn is_done(&self, shape: &Topology) -> bool {
        let obeyed = shape.edited(&self.orders).is_ok_and(|next| next.is_none());
        obeyed
            && self.whims == 0
            && shape.moving().count() == 0
            && shape.next_step(&BTreeMap::new(), 1).is_none()
    }

    pub fn act(&mut self, cluster: &mut Cluster) -> Checked {
        while usize::from(self.started) < cluster.world.topology().nodes().len() {
            cluster.world.start(self.started)?;
            self.started += 1;
        }
        match self.inquiry.take() {
            Some(inquiry) if !cluster.clients.is_open(inquiry.client, &cluster.world) => {}
            Some(inquiry) => self.conclude(inquiry, cluster),
            None if cluster.world.now() >= self.rests_until => self.inquire(cluster),
            None => {}
        }
        Ok(())
    }

    fn inquire(&mut self, cluster: &mut Cluster) {
        self.rests_until = cluster.world.now() + 100 * MS + self.dice.skewed(SECOND);
        let follower = self.dice.pick(&cluster.world.tier(Role::Follower));
        let Some(shape) = cluster.world.shape_at(follower).cloned() else { return };
        let (client, epoch) = (cluster.connect(follower), shape.epoch().to_string());
        let ask = |shard: ShardId| {
            let number = shard.to_string();
            let words = [b"SHARD.ARRIVED", number.as_bytes(), epoch.as_bytes()];
            let receipt = cluster.clients.admin_command(client, &words, &mut cluster.world);
            (shard, cluster.keep(receipt))
        };
        let receipts = shape.moving().map(ask).collect();
        self.inquiry = Some(Inquiry { client, shape, receipts });
    }

    fn conclude(&mut self, inquiry: Inquiry, cluster: &mut Cluster) {
        let mut arrivals = BTreeMap::new();
        for (shard, receipt) in &inquiry.receipts {
            match cluster.clients.kept[receipt].as_ref().map(Reply::parts) {
                None => return self.inquiry = Some(inquiry),
                Some(&[Reply::Integer(index @ 1..), Reply::Integer(term), _]) => {
                    _ = arrivals.insert(*shard, LogPosition { term, index })
                }
                Some(_) => {}
            }
        }
        let shape = &inquiry.shape;
        let whim = (self.whims > 0 && self.dice.one_in(3)).then(|| self.whim(shape));
        let edited = shape.edited(whim.as_ref().unwrap_or(&self.orders)).ok().flatten();
        self.whims -= u64::from(whim.is_some() && edited.is_some());
        if let Some(next) = edited.or_else(|| shape.next_step(&arrivals, self.at_once)) {
            cluster.clients.admin_command(
                inquiry.client,
                &[b"CONFIG.SET", &next.encode()],
                &mut cluster.world,
            );
        }
    }

    /// It need not be one that the shape allows.
    fn whim(&mut self, shape: &Topology) -> Vec<Edit> {
        let node = self.dice.roll(..shape.nodes().len() as u64) as NodeId;
        let (region, leads) = (shape.region_of(node), shape.node(node).role == Role::Leader);
        let shard = self.dice.roll(..shape.shards().len() as u64) as ShardId;
        match self.dice.roll(..8) {
            0 => vec![newcomer(shape, region, shape.node(node).role)],
            1..=2 if leads => vec![newcomer(shape, region, Role::Leader), Edit::Remove(node)],
            3 if leads => vec![Edit::Remove(node)],
            4..=5 if shape.changes().drained.contains(&region) => vec![Edit::Undrain(region)],
            4 => vec![Edit::Drain(region)],
            5 => vec![newcomer(shape, region, Role::Leader)],
            _ => vec![Edit::Home(shard, region)],
        }
    }
}

pub fn newcomer(shape: &Topology, region: RegionId, role: Role) -> Edit {
    let name = format!("new-{}", shape.nodes().len());
    let (service, http) = (format!("{name}:1"), format!("{name}:2"));
    Edit::Add(NodeSpec::new(name, role, &shape.regions()[usize::from(region)], service, http))
}
