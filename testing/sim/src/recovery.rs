//! Does what an operator does about a lost shard, and checks the outcome.

use std::collections::BTreeSet;
use std::sync::Arc;

use liana_health::ShardState;
use liana_model::catalog::Catalog;
use liana_model::cluster::{Repair, Role};
use liana_model::command::Operation;
use liana_model::history::{HistoryId, ShardPosition};
use liana_model::recovery::{
    CopyNumber, CopyReport, Declined, Recovery, Remedies, UnappliedWrite, Unreadable, histories_seen,
};
use liana_model::{Key, NodeId, ShardId};
use liana_store::Replica;
use liana_store::Store;

use crate::clients::{Reply, lost_definitions};
use crate::cluster::Cluster;
use crate::time::SECOND;
use crate::violation::{Checked, Promise, check, violated};

impl Cluster {
    /// The shards that `liana status` names as lost when it can reach only these nodes.
    pub fn lost_shards(&self, nodes: &[NodeId]) -> Vec<ShardId> {
        let shards = self.world.status(nodes).shards.into_iter();
        shards.filter(|shard| shard.state == ShardState::Lost).map(|shard| shard.shard).collect()
    }

    /// Every copy of the shard that these nodes report, paired with its node.
    pub fn list_copies(&self, shard: ShardId, nodes: &[NodeId]) -> Checked<Vec<(NodeId, CopyReport)>> {
        let mut copies = Vec::new();
        for &node in nodes {
            copies.extend(self.world.copies(node, shard)?.into_iter().map(|copy| (node, copy)));
        }
        Ok(copies)
    }

    /// Every copy in the synced part of the node's disk, as the node would list them if it started now.
    pub fn copies_on_disk(&self, node: NodeId) -> Vec<CopyReport> {
        let disk = Arc::new(self.world.back_up(node));
        let config = self.world.topology().clone();
        let settings = self.world.setup().leader.store;
        let store = Store::open(disk, config, (node, liana_store::ShardSet::all()), 0, settings);
        store.and_then(|store| store.copies()).expect("no damage keeps a store from opening")
    }

    /// Does what `liana recover --allow-duplicates` does when it can reach only the nodes in `reachable`, and checks the first
    /// state of the new history. Every client is disconnected, and the clients forget what they saw of the
    /// old history. Returns the writes that the nodes have listed for the operator.
    pub fn recover(
        &mut self,
        shard: ShardId,
        copy: (NodeId, CopyNumber),
        reachable: &[NodeId],
    ) -> Checked<Vec<UnappliedWrite>> {
        Ok(self.try_to_recover(shard, copy, reachable, true)?.expect("the recovery need not wait"))
    }

    /// As [`Cluster::recover`], but returns `None` if the node must first outlive the shard's `ONCE` keys.
    pub fn try_to_recover(
        &mut self,
        shard: ShardId,
        (node, copy): (NodeId, CopyNumber),
        reachable: &[NodeId],
        allows_duplicates: bool,
    ) -> Checked<Option<Vec<UnappliedWrite>>> {
        let mut listed = Vec::new();
        let mut order = self.recovery_order(shard, copy, reachable)?;
        let true_position =
            self.world.disk(node).ignoring_damage(|| self.find_copy(node, shard, copy))?.position;
        // The recovery may find damage that the report did not list. The operator then accepts the new
        // report.
        let logged = self.readable_commands(node, shard, copy);
        let report = loop {
            let report = self.find_copy(node, shard, copy)?;
            order.accepted_damage = Unreadable::digest(&report.unreadable);
            let seen = order.remedies.seen.take();
            order.remedies =
                Remedies { allows_duplicates, seen, ..self.remedies_for(&report, reachable, &mut listed)? };
            match self.world.recover(node, &order, &mut listed)? {
                Ok(()) => break report,
                Err(Declined::MoreDamage) if self.find_copy(node, shard, copy)? != report => {}
                Err(Declined::KeysInUse(_)) => return Ok(None),
                Err(declined) => violated!(Promise::NoSilentLoss, "{node} declines {order:?}: {declined}"),
            }
        };
        self.check_counters(node, &order)?;
        self.check_set_aside(node, (&order, &report), logged, &listed)?;

        let store =
            self.world.store(node).and_then(|it| it.of(shard)).expect("the node has recovered the shard");
        let now = self.world.now();
        self.world.disk(node).ignoring_damage(|| {
            self.replica_checker.begin_history((&report, true_position), store, &mut self.model, now)
        })?;
        if store.replica(shard).is_some_and(|replica| replica.history().is_marked()) {
            self.model.unrepaired.insert(shard);
        }
        self.clients.disconnect_all(&mut self.world);
        self.clients.observations.forget(|key| self.model.shard_of(key) == shard);
        Ok(Some(listed))
    }

    /// An order to start a history above every history, term and version that the reachable nodes know of.
    fn recovery_order(&self, shard: ShardId, copy: CopyNumber, reachable: &[NodeId]) -> Checked<Recovery> {
        let copies: Vec<_> = self.list_copies(shard, reachable)?.into_iter().map(|(_, copy)| copy).collect();
        let seen = reachable.iter().filter_map(|&node| self.world.seen(node, shard));
        let positions: Vec<_> = copies.iter().map(|copy| copy.position).chain(seen).collect();
        let terms = copies.iter().map(|copy| copy.term).chain(positions.iter().map(|it| it.entry.term));
        let stores = reachable.iter().filter_map(|&node| self.world.store(node));
        let cursors = stores.flat_map(|stores| stores.replicas().map(Replica::highest_outbox_cursor).max());
        Ok(Recovery {
            shard,
            copy,
            above_history: HistoryId::covering(positions.iter().map(|it| it.history)),
            above_term: terms.max().unwrap_or(0),
            above_version: positions.iter().map(|it| it.version).max().unwrap_or(0),
            // The catalog must find this out for itself, as it does if the shard with the highest type is out of reach.
            above_type: 0,
            above_cursor: cursors.max().unwrap_or(0),
            accepted_damage: 0,
            remedies: Remedies {
                seen: Some(histories_seen(copies.iter(), positions.iter().copied())),
                ..Remedies::default()
            },
        })
    }

    /// Records a repair of all links, as `liana check --repair` does at its end. No link is repaired, since the model knows
    /// what each side has. Returns whether the cluster config has the record.
    pub fn record_repair(&mut self) -> Checked<bool> {
        let follower = self.world.tier(Role::Follower).into_iter().find(|&it| self.world.is_running(it));
        let Some(follower) = follower else { return Ok(false) };
        let config = self.world.config_at(follower).expect("it runs").clone();
        let history =
            |shard| Some((shard, self.world.store(self.world.primary_of(shard)?)?.replica(shard)?.history()));
        let histories = (0..config.catalog_shard()).map(history).collect::<Option<BTreeSet<_>>>();
        let Some((mut histories, catalog)) = histories.zip(self.catalog()) else { return Ok(false) };
        histories.retain(|(_, history)| history.is_marked());
        let repair = Repair::new(histories, &catalog, config.format());
        self.model.unrepaired.clear();
        let Some(next) = config.after_repair(&config, &repair) else { return Ok(true) };
        let is_recorded = self.admin(follower, &[b"CONFIG.SET", &next.encode()])?.code().is_none();
        self.run_for(SECOND).map(|()| is_recorded)
    }

    /// Sends an operator's command, and waits for the reply.
    pub fn admin(&mut self, follower: NodeId, words: &[&[u8]]) -> Checked<Reply> {
        self.call(follower, |cluster, client| {
            cluster.clients.admin_command(client, words, &mut cluster.world)
        })
    }

    /// Tells the node to delete a copy that it is not using. The node must agree.
    pub fn discard(&mut self, node: NodeId, copy: &CopyReport) -> Checked {
        let order = self.world.discard(node, copy.shard, copy.number)?;
        order.or_else(|declined| {
            violated!(Promise::NoSilentLoss, "{node} does not discard {copy:?}: {declined}")
        })
    }

    /// Does what an application and an operator do after the catalog has lost its link types: the first defines a new
    /// type, and the second gives the lost ones their numbers back, which fails if the new type has taken one.
    ///
    /// Returns false if the catalog is lost again.
    pub fn define_lost_types(&mut self, follower: NodeId) -> Checked<bool> {
        let new = Operation::Define { name: "new".into(), inverse: None };
        for definition in std::iter::once(new).chain(lost_definitions()) {
            self.model.registry.forget(&definition);
            let write = self.model.registry.register(definition, false).expect("it has been forgotten");
            if self
                .call(follower, |cluster, client| cluster.send_write(client, write, None))?
                .code()
                .is_some()
            {
                return Ok(false);
            }
        }
        self.run_for(SECOND).map(|()| true)
    }

    /// The link types that the catalog's primary has, if there is one.
    pub fn catalog(&self) -> Option<Catalog> {
        let shard = self.world.topology().catalog_shard();
        let store = self.world.store(self.world.primary_of(shard)?)?.of(shard)?;
        let reader = store.reader();
        let mut rows = reader.items(std::iter::once((store.replica(shard)?.prefix(), Key::CATALOG))).ok()?;
        Some(Catalog::decode(&rows.pop()?.fill(0).ok()?))
    }

    fn find_copy(&self, node: NodeId, shard: ShardId, number: CopyNumber) -> Checked<CopyReport> {
        let copies = self.world.copies(node, shard)?;
        Ok(copies.into_iter().find(|copy| copy.number == number).expect("the operator chose from the list"))
    }

    /// The new history must start above everything that the operator was told of. If the clocks agree, its
    /// versions and ids must also be above the lost ones, which no node remembers.
    fn check_counters(&self, node: NodeId, order: &Recovery) -> Checked {
        let replica = self.world.store(node).and_then(|store| store.replica(order.shard));
        let replica = replica.expect("the node has recovered the shard");
        let ShardPosition { history, entry, version, .. } = replica.position();
        let last_id = replica.last_id();
        let (old_version, old_id) = self.model.counters(order.shard);
        check!(
            history > order.above_history && entry.term > order.above_term && version > order.above_version,
            Promise::NoSilentLoss,
            "{order:?} starts a history at {:?}",
            replica.position()
        );
        check!(
            self.world.skew() > 0 || (version > old_version && last_id >= old_id),
            Promise::NoSilentLoss,
            "version {old_version} and id {old_id} are followed by {version} and {last_id} after {order:?}"
        );
        Ok(())
    }
}
