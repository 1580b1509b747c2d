//! Lets the replica that has forwarded a follower's write answer it, as soon as it has applied the write itself.
//!
//! The log does not say whose a command is. So the primary sends that replica a [`Forwarded`] notice just before the entry, in the
//! same packet. Every replica computes the same results, and the primary's own outcome still follows, in case this one is behind.

use std::collections::{BTreeMap, VecDeque};

use liana_model::NodeId;
use liana_model::cluster::LogPosition;
use liana_model::command::Command;
use liana_protocol::peer::Connections;
use liana_protocol::peer::raft::{EntryId, Forwarded, ForwardedCommand, GroupMessage};

use super::proposals::ProposalBatch;
use crate::replica::Replica;

/// A replica that is behind by more of its followers' entries than this leaves the oldest to the primary.
const MAX_NOTICES: usize = 1024;

/// The notices whose entries have not been applied, in the order of the log.
#[derive(Default)]
pub struct Notices(VecDeque<Forwarded>);

impl Notices {
    pub fn push(&mut self, notice: Forwarded) {
        // A new primary may replace the entries of the last.
        self.0.truncate(self.0.partition_point(|earlier| earlier.entry.index < notice.entry.index));
        if self.0.len() == MAX_NOTICES {
            self.0.pop_front();
        }
        self.0.push_back(notice);
    }

    /// The commands of the entry that this replica has forwarded, in their order.
    pub fn take(&mut self, position: LogPosition, data: &[u8]) -> Vec<ForwardedCommand> {
        let due = self.0.partition_point(|notice| notice.entry.index <= position.index);
        let notice = self.0.drain(..due).next_back();
        fail::fail_point!("notice-fits-any-entry", |_| notice.clone().map_or(Vec::new(), |it| it.commands));
        let notice = notice.filter(|notice| notice.entry == EntryId::of(position.term, position.index, data));
        notice.map_or(Vec::new(), |notice| notice.commands)
    }
}

impl Replica {
    /// The batch's commands that other replicas may answer, by the node that has forwarded them.
    pub(super) fn forwarded_commands(
        &self,
        batch: &ProposalBatch,
    ) -> BTreeMap<NodeId, Vec<ForwardedCommand>> {
        let mut forwarded = BTreeMap::<_, Vec<_>>::new();
        let topology = &self.node.topology;
        // Only the primary has a verdict on such evidence, which may be that no write must be acknowledged.
        if !topology.regions_commit_locally()
            || self.shard == topology.catalog_shard()
            || self.has_undecided_evidence()
        {
            return forwarded;
        }
        for (place, (command, reply_to)) in (0..).zip(batch.commands.iter().zip(&batch.reply_addresses)) {
            // A tool expects its next request to find an admin's command applied at the primary.
            let is_a_clients = || match command.as_write() {
                Some(write) => !write.operation.access().needs_admin(),
                None => matches!(command, Command::Barrier),
            };
            if let Some(reply_to) = reply_to.filter(|it| it.via != it.origin && is_a_clients()) {
                let command = ForwardedCommand { place, origin: reply_to.origin, request: reply_to.request };
                forwarded.entry(reply_to.via).or_default().push(command);
            }
        }
        forwarded
    }

    pub(super) fn send_notices(
        &self,
        index: u64,
        forwarded: BTreeMap<NodeId, Vec<ForwardedCommand>>,
        connections: &mut Connections,
    ) {
        let Some(entry) = forwarded.first_key_value().and_then(|_| self.consensus.entry_id(index)) else {
            return;
        };
        for (via, commands) in forwarded {
            self.consensus.send(via, GroupMessage::Forwarded(Forwarded { entry, commands }), connections);
        }
    }

    pub(crate) fn receive_notice(&mut self, notice: Forwarded) {
        self.writes.notices.push(notice);
    }
}
