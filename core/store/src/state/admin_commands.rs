//! What an operator's tools ask of a shard. None of it changes an item.

use bytes::Bytes;
use liana_model::cluster::Topology;
use liana_model::command::{AdminCommand, Command, InverseWrite, Operation, Outcome};
use smallvec::SmallVec;

use super::writer::{CommandResult, Writer};

pub fn is_pin(command: &Command) -> bool {
    matches!(command, Command::Write(write) if matches!(write.operation, Operation::AdminCommand { admin_command: AdminCommand::OpenReadView, .. }))
}

impl Writer<'_> {
    pub fn reshape(&mut self, shape: Bytes) -> Outcome {
        match Topology::decode(&shape) {
            Err(error) => Outcome::Invalid(error.to_string()),
            Ok(next) if next.fingerprint() != self.topology.fingerprint() => {
                Outcome::Invalid("the shape is another cluster's".into())
            }
            Ok(next) if next.epoch() != self.progress.shape_epoch + 1 => {
                Outcome::Conflict(self.progress.shape_epoch)
            }
            Ok(next) => {
                self.progress.shape_epoch = next.epoch();
                self.rows.put(self.area.shape(), shape);
                Outcome::Done(self.receipt(next.epoch(), 0))
            }
        }
    }

    pub fn admin_command(&mut self, admin_command: AdminCommand) -> CommandResult {
        let version = self.progress.watermark.version;
        match admin_command {
            AdminCommand::OpenReadView => self.receipt(self.progress.index, version).into(),
            AdminCommand::CheckArrived(epoch) if self.members.arrived && self.members.epoch == epoch => {
                self.receipt(self.progress.index, self.progress.term).into()
            }
            AdminCommand::CheckArrived(_) => self.receipt(0, 0).into(),
            AdminCommand::DrainOutbox(to)
                if to == self.area.shard || !self.topology.shards().contains(&to) =>
            {
                Outcome::Invalid("there is no such other shard".into()).into()
            }
            AdminCommand::ReserveIds(id) if id > AdminCommand::MAX_RESERVED => {
                Outcome::Invalid("ids are reserved up to 2^62 at most".into()).into()
            }
            AdminCommand::DrainOutbox(to) => {
                let empty =
                    InverseWrite { assignments: SmallVec::new(), version_request: None, first_number: None };
                self.issue(to, empty, self.receipt(0, version))
            }
            AdminCommand::ReserveIds(id) => {
                self.progress.last_id = self.progress.last_id.max(id);
                self.receipt(self.progress.last_id, version).into()
            }
        }
    }
}
