//! Keeps on the disk which process the node takes each leader to be, so that a restart lifts no fence.

use std::collections::BTreeMap;
use std::ops::Range;

use liana_engine::{DiskError, RawKey, Result, Space, decode, keys};
use liana_model::NodeId;
use liana_model::incarnation::{Incarnation, Incarnations, PeerRecord, Sighting};
use liana_model::recovery::Declined;
use liana_protocol::peer::Connections;

use super::Store;
use super::operator::OperatorResult;

impl Store {
    /// What all of the node's workers have saved. If that is damaged, the node's peers tell it again before it stops
    /// recovering, as they would after it had lost its disk.
    pub fn saved_incarnations(&mut self) -> Result<Incarnations> {
        let mut saved = Incarnations::default();
        for row in self.readable_rows(keys::incarnations())? {
            decode::<Incarnations>(&row)?
                .iter()
                .for_each(|(node, incarnation)| _ = saved.raise(node, incarnation));
        }
        Ok(saved)
    }

    /// Writes are kept in order, so the record is durable before any entry that arrives later is acknowledged.
    pub fn save_incarnations(&mut self, incarnations: &Incarnations) -> Result<()> {
        let newly_excused =
            Vec::from_iter(incarnations.excused().filter(|it| !self.node.excused.contains(it)));
        if !newly_excused.is_empty() {
            self.note_excused_voters(&newly_excused);
            self.adopt_excuses(incarnations);
        }
        // The dispatcher hears of an operator's order only after the store has.
        let mut incarnations = incarnations.clone();
        self.excused().for_each(|leader| _ = incarnations.raise(leader, Incarnation::EXCUSED));
        fail::fail_point!("fence-forgotten-at-restart", |_| Ok(()));
        if self.is_writable() {
            self.batch.save(Space::Log, keys::incarnations_of(self.shards.worker() as u16), &incarnations);
            self.sync += 1;
        }
        Ok(())
    }

    pub(super) fn adopt_excuses(&mut self, incarnations: &Incarnations) {
        let mut node = (*self.node).clone();
        node.excused.extend(incarnations.excused());
        self.set_node(node);
    }

    fn note_excused_voters(&mut self, excused: &[NodeId]) {
        if !self.is_writable() {
            return;
        }
        for replica in self.replicas.values_mut() {
            if replica.members().all_voters().any(|voter| excused.contains(&voter)) {
                replica.note_excused_voter();
                replica.inventory().save(&mut self.batch);
            }
        }
    }

    /// Takes an operator's word that a node is [gone for good](liana_consensus::recovery::excused).
    pub fn excuse(&mut self, node: NodeId, connections: &Connections) -> OperatorResult {
        if usize::from(node) >= self.topology().nodes().len() {
            return Ok(Err(Declined::NoSuchLeader));
        } else if self.node.excused.contains(&node) {
            return Ok(Ok(()));
        } else if node == self.node.id || connections.is_up(node) {
            return Ok(Err(Declined::LeaderIsHeard));
        } else if !self.is_writable() {
            return Ok(Err(Declined::ReadOnly));
        }
        let mut known = self.saved_incarnations()?;
        known.raise(node, Incarnation::EXCUSED);
        self.save_incarnations(&known)?;
        self.batch.write().map(Ok)
    }

    /// The nodes that are known to have been excused.
    pub fn excused(&self) -> impl Iterator<Item = NodeId> {
        self.node.excused.iter().copied()
    }

    /// What [`Store::save_peer_records`] and [`Store::save_sighting`] last saved, without what is damaged.
    pub fn saved_peer_records(&mut self) -> Result<BTreeMap<NodeId, PeerRecord>> {
        let row = self.readable_rows(keys::peer_records())?.pop();
        let mut records: BTreeMap<NodeId, PeerRecord> =
            row.map(|row| decode(&row)).transpose()?.unwrap_or_default();
        for row in self.readable_rows(keys::sightings())? {
            let (leader, sighting) = decode(&row)?;
            let record = records.entry(leader).or_default();
            record.own_sighting = record.own_sighting.max(Some(sighting));
        }
        Ok(records)
    }

    /// Writes are kept in order, so a disk that has the effect of the leader's next message has the sighting too.
    pub fn save_sighting(&mut self, leader: NodeId, sighting: Sighting) -> Result<()> {
        fail::fail_point!("sightings-forgotten-at-restart", |_| Ok(()));
        fail::fail_point!("sighting-saved-late", |_| Ok(()));
        if self.is_writable() {
            self.batch.save(
                Space::Log,
                keys::sighting(self.shards.worker() as u16, leader),
                &(leader, sighting),
            );
        }
        Ok(())
    }

    /// The records change twice a second, so they wait for the next sync, which even an idle store makes within two seconds.
    pub fn save_peer_records(&mut self, records: &BTreeMap<NodeId, PeerRecord>) -> Result<()> {
        fail::fail_point!("sightings-forgotten-at-restart", |_| Ok(()));
        if self.is_writable() && !self.engine_is_behind {
            self.batch.save(Space::Log, keys::peer_records().start, records);
        }
        Ok(())
    }

    /// Clears the range if it is damaged.
    fn readable_rows(&mut self, range: Range<RawKey>) -> Result<Vec<Vec<u8>>> {
        let mut rows = Vec::new();
        let scanned = self.batch.engine().scan(Space::Log, keys::borrow(&range), &mut |_, row| {
            rows.push(row.to_vec());
            true
        });
        match scanned {
            Err(DiskError::Damaged(_)) if self.is_writable() => {
                self.batch.clear(Space::Log, range);
                self.batch.write()?;
            }
            Err(DiskError::Damaged(_)) => {}
            scanned => scanned?,
        }
        Ok(rows)
    }
}
