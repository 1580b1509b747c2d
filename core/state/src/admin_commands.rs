//! The commands that an operator's tools send to a shard. None of them changes an item.

use bytes::Bytes;
use liana_engine::Result;
use liana_model::ShardId;
use liana_model::cluster::{LOST_CONFIG, Topology};
use liana_model::command::{AdminCommand, InverseWrite, Outcome};
use liana_model::format::Format;
use liana_model::history::{FailoverLog, HistoryId};
use liana_model::survivor::Survivor;

use super::OutboxCursor;
use super::applier::Applier;
use super::entry::CommandResult;

impl Applier<'_> {
    /// On the catalog's shard, commits the next cluster config. It must have been made from the last, so that of two
    /// operators who change the same config, only one succeeds.
    pub fn reconfigure(&mut self, config: Bytes) -> Result<Outcome> {
        let next = match Topology::decode(&config) {
            Err(error) => return Ok(Outcome::Invalid(error.to_string())),
            Ok(next) if next.fingerprint() != self.topology.fingerprint() => {
                return Ok(Outcome::Invalid("the cluster config is another cluster's".into()));
            }
            Ok(next) => next,
        };
        let (epoch, history) = (self.applied.config_epoch, self.applied.history);
        if next.epoch() > epoch && ![HistoryId::NONE, history].contains(&next.version().history) {
            return Ok(Outcome::Invalid(LOST_CONFIG.into()));
        }
        let may_have_lost = self.applied.outbox_start > 0 && self.applied.format >= Format::STRICT;
        let is_next = next.epoch() == epoch + 1
            || (next.epoch() > epoch && next.is_carried_over())
            || (may_have_lost && next.has_skipped_from(epoch));
        if !is_next {
            return Ok(Outcome::Conflict(epoch));
        }
        let next = self.with_missed_amendments(next)?;
        let committed = (self.applied.format >= Format::EXACT)
            .then(|| next.committed_at(self.applied.position()))
            .flatten();
        self.applied.config_epoch = next.epoch();
        self.rows.put(self.prefix.cluster_config(), committed.map_or(config, |it| it.encode().into()));
        Ok(Outcome::Done(self.receipt(next.epoch(), 0)))
    }

    /// A leader may have carried its config over from an earlier one than the catalog has committed.
    fn with_missed_amendments(&self, next: Topology) -> Result<Topology> {
        if self.applied.format < Format::BOUNDED || !next.is_carried_over() {
            return Ok(next);
        }
        let last = self.rows.get(self.prefix.cluster_config())?.and_then(|row| Topology::decode(&row).ok());
        Ok(last.and_then(|last| next.with_amendments_of(&last)).unwrap_or(next))
    }

    /// What a repair compares with the survivor of that history of the other shard, if this one has not been recovered.
    fn describe_present_copy(&self, other: ShardId, history: HistoryId) -> Result<Survivor> {
        let row = self.rows.get(self.prefix.outbox_cursor(other))?;
        let cursor = row.map(|row| OutboxCursor::decode(Some(row))).transpose()?;
        let delivery = cursor.and_then(|cursor| match cursor.source {
            Some(source) if source.history > history => cursor.earlier_source.map(Some),
            source => Some(source),
        });
        Ok(Survivor {
            end: self.applied.position(),
            terms: FailoverLog::default(),
            earlier: Vec::new(),
            load: self.load.last_whole(),
            deliveries: delivery.map(|delivery| (other, delivery)).into_iter().collect(),
        })
    }

    /// The documentation of [`AdminCommand`] says what each receipt's two numbers mean.
    pub fn admin_command(&mut self, admin_command: AdminCommand) -> Result<CommandResult> {
        let version = self.applied.watermark.version;
        Ok(match admin_command {
            AdminCommand::OpenReadView => {
                self.receipt(self.applied.index, self.applied.feed.info.last.version).into()
            }
            AdminCommand::OpenCut(number) => self.report_cut(number),
            AdminCommand::ReadCut { view, page } => self.read_cut(view, page)?.into(),
            AdminCommand::History => self.receipt(self.applied.history.0, version).into(),
            AdminCommand::ReadSurvivor(other, None) => {
                let mut survivor: Option<Box<Survivor>> = self.rows.load(self.prefix.survivor())?;
                survivor.iter_mut().for_each(|it| it.deliveries.retain(|&from, _| from == other));
                Outcome::Survivor(survivor).into()
            }
            AdminCommand::ReadSurvivor(other, Some(history)) => {
                Outcome::Survivor(Some(self.describe_present_copy(other, history)?.into())).into()
            }
            AdminCommand::ReadLinkVersion(list, id2) => {
                self.receipt(self.link_version(list, id2)?.unwrap_or(0), 0).into()
            }
            AdminCommand::Settle => self.settle(),
            AdminCommand::Pause(duration) => self.pause(duration),
            AdminCommand::RaiseFence(fence) => self.raise_fence(fence)?,
            AdminCommand::WatchLink(list, id2) => self.watch_link(list, id2).into(),
            AdminCommand::CheckArrived(epoch) if self.has_arrived(epoch) => {
                self.receipt(self.applied.index, self.applied.term).into()
            }
            AdminCommand::CheckArrived(_) => self.receipt(0, 0).into(),
            AdminCommand::DrainOutbox(to)
                if to == self.prefix.shard || !self.topology.shards().contains(&to) =>
            {
                Outcome::Invalid("there is no such other shard".into()).into()
            }
            AdminCommand::ReserveIds(id) if id > AdminCommand::MAX_RESERVED => {
                Outcome::Invalid("ids are reserved up to 2^62 at most".into()).into()
            }
            AdminCommand::DrainOutbox(to) => {
                self.add_to_outbox(to, InverseWrite::default(), self.receipt(0, version))
            }
            AdminCommand::ReserveIds(id) => {
                self.applied.last_id = self.applied.last_id.max(id);
                self.receipt(self.applied.last_id, version).into()
            }
        })
    }

    /// Whether the group has reached the target of the cluster config with this epoch.
    fn has_arrived(&self, epoch: u64) -> bool {
        fail::fail_point!("arrival-reported-early", |_| epoch > 0);
        self.members.arrived && self.members.epoch == epoch
    }
}
