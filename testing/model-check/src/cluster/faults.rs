//! Restarts, which lose nothing that was synced, and faults, which lose synced data.

use super::{Action, Cluster, Milestone, ShardModel};
use crate::Rule;
use crate::bounds::Fault;
use crate::node_set::{Node, NodeSet};
use crate::replica::{Body, Disk, History, Index, Log, Membership, Nonce, Replica, Role};

impl ShardModel {
    pub(super) fn fault_actions(&self, cluster: &Cluster, node: Node, actions: &mut Vec<Action>) {
        let Replica { disk, role, announced, .. } = cluster.replica(node);
        if self.bounds.proofs && self.leaves_proof(cluster.replica(node)) {
            actions.push(Action::Resume(node));
        }
        if cluster.is_earlier_process(node) {
            return;
        }
        if self.bounds.restarts.is_none_or(|limit| cluster.restarts_so_far < limit) {
            actions.push(Action::Restart(node));
            let synced = disk.commit.max(announced[node.index()]);
            if *role == Role::Primary && disk.last().0 == disk.term && synced < disk.last_index() {
                actions.push(Action::PowerCut(node));
            }
        }
        if self.bounds.total_faults.is_some_and(|limit| cluster.faults_so_far == limit) {
            return;
        }
        if cluster.old_disk.is_none() && self.bounds.faults.iter().any(|fault| fault.needs_old_disk()) {
            actions.push(Action::CopyDisk(node));
        }
        if cluster.faulty.with(node).len() <= self.bounds.faulty_at_once {
            let has_old_disk = cluster.old_disk.is_some_and(|(owner, _)| owner == node);
            let faults = self.bounds.faults.iter().filter(|fault| has_old_disk || !fault.needs_old_disk());
            // The model has only one current nonce for each node, so the earlier process must need none.
            let faults =
                faults.filter(|&&fault| fault != Fault::Replacement || !cluster.replica(node).recovering);
            actions.extend(faults.map(|&fault| Action::Fail(node, fault)));
        }
    }

    pub(super) fn fail(&self, cluster: &mut Cluster, node: Node, fault: Fault) {
        // A node that has quarantined a damaged copy declines to bootstrap. The server does not keep an empty
        // copy, so for a replica with no entries the model assumes this. See journal/model-checking.md.
        if fault == Fault::Damage {
            cluster.bootstrap_requests.set(node, false);
        }
        match fault {
            Fault::OldDisk | Fault::Rollback => {
                let (_, disk) = cluster.old_disk.take().expect("the disk was copied");
                self.restart(cluster, node, disk);
                if fault == Fault::Rollback {
                    cluster.replicas[node.index()].disk.rebuilding = true;
                }
            }
            Fault::OldDiskInSameBoot => {
                let (_, disk) = cluster.old_disk.take().expect("the disk was copied");
                self.restart_with_proof(cluster, node, disk);
            }
            Fault::Wipe if self.rules.has(Rule::ExplicitBootstrap) => {
                self.restart(cluster, node, Disk::empty(History::None))
            }
            Fault::Wipe => self.restart(cluster, node, Disk::bootstrapped()),
            Fault::Replacement => {
                cluster.set_aside(node);
                self.restart(cluster, node, Disk::empty(History::None))
            }
            Fault::Damage => self.reset(cluster, node, Disk::empty(cluster.replica(node).disk.history)),
        }
        cluster.ghost.reach(Milestone::DataLost);
        // Faults are counted only if a bound limits them, because a count multiplies the number of states.
        if self.bounds.faulty_at_once < self.bounds.voters {
            cluster.faulty.set(node, true);
        }
        if let Some(limit) = self.bounds.total_faults {
            cluster.faults_so_far += 1;
            if cluster.faults_so_far == limit {
                cluster.old_disk = None;
                cluster.faulty = NodeSet::default();
            }
        }
    }

    pub(super) fn restart_without_fault(&self, cluster: &mut Cluster, node: Node, unsynced_entries: Index) {
        let mut disk = cluster.replica(node).disk;
        disk.log = disk.prefix(disk.last_index() - unsynced_entries);
        if self.bounds.restarts.is_some() {
            cluster.restarts_so_far += 1;
        }
        self.restart(cluster, node, disk);
    }

    fn leaves_proof(&self, replica: &Replica) -> bool {
        let has_caught_up = !replica.recovering || !self.rules.has(Rule::ProofOnlyWhenCaughtUp);
        has_caught_up && replica.disk.membership == Membership::Voter
    }

    /// The proof is a copy of what the last process had synced. If the disk has all of that, the replica does not recover.
    pub(super) fn restart_with_proof(&self, cluster: &mut Cluster, node: Node, disk: Disk) {
        let proof = cluster.replica(node).disk;
        let has_vote = disk.term > proof.term
            || (disk.term == proof.term && proof.vote.is_none_or(|it| disk.vote == Some(it)));
        let has_log = disk.last_index() >= proof.last_index()
            && Disk { log: disk.prefix(proof.last_index()), ..disk }.last() == proof.last();
        let resumes = self.leaves_proof(cluster.replica(node))
            && (disk.history, disk.membership, disk.rebuilding) == (proof.history, proof.membership, false)
            && (has_vote || !self.rules.has(Rule::ProofOfVote))
            && (has_log || !self.rules.has(Rule::ProofOfLog));
        if !resumes {
            return self.restart(cluster, node, disk);
        }
        cluster.replicas[node.index()] = Replica { recovering: false, ..Replica::start(disk) };
        cluster.break_connections(node);
        if cluster.is_earlier_process(node) && !self.rules.has(Rule::ResumeKeepsIncarnation) {
            cluster.replacement.iter_mut().for_each(|it| it.fenced_by = NodeSet::default());
        }
    }

    fn restart(&self, cluster: &mut Cluster, node: Node, mut disk: Disk) {
        if !self.rules.has(Rule::DurableRebuildingFlag) && disk.history != History::None {
            disk.rebuilding = false;
        }
        // The disk may date from before the other voters were restored, and a sole voter would then elect
        // itself.
        if disk.membership == Membership::SoleVoter && self.rules.has(Rule::RecoveryEndsAtRestart) {
            disk.rebuilding = true;
        }
        cluster.replicas[node.index()] = Replica::start(disk);
        cluster.outdate_nonce(node);
        cluster.break_connections(node);
        cluster.ghost.note_restart(node);
        if self.rules.has(Rule::BootstrapRequestExpiresAtRestart) {
            cluster.bootstrap_requests.set(node, false);
        }
    }

    /// Replaces a replica while its node keeps running.
    pub(super) fn reset(&self, cluster: &mut Cluster, node: Node, disk: Disk) {
        cluster.replicas[node.index()] = Replica::start(disk);
        if self.rules.has(Rule::NewNonceAfterReset) {
            cluster.outdate_nonce(node);
        }
    }
}

impl Cluster {
    /// Gives the node a new boot nonce, by marking every existing copy of its nonce as outdated.
    pub(super) fn outdate_nonce(&mut self, node: Node) {
        let outdate_log = |log: &mut Log| log.iter_mut().for_each(|entry| entry.nonces.set(node, false));
        let outdate = |nonce: &mut Option<Nonce>| {
            if nonce.is_some() {
                *nonce = Some(Nonce::Outdated);
            }
        };
        for replica in self.replicas.iter_mut().chain(self.replacement.as_mut().map(|it| &mut it.other)) {
            outdate_log(&mut replica.disk.log);
            outdate(&mut replica.progress[node.index()].recovering);
        }
        for message in &mut self.delayed {
            if let Body::Append { entries, .. } = &mut message.body {
                outdate_log(entries);
            }
            if message.from == node {
                outdate(&mut message.recovering);
            }
        }
        if let Some((_, disk)) = &mut self.old_disk {
            outdate_log(&mut disk.log);
        }
    }
}
