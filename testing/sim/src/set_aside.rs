//! Checks that a recovery guesses nothing: it runs no damaged copy's log, and lists every write that it leaves out.

use liana_model::command::Command;
use liana_model::recovery::{
    CopyNumber, CopyReport, CopyState, Doubt, Recovery, Remedies, UnappliedWrite, Unreadable,
};
use liana_model::{NodeId, ShardId};
use liana_store::EntryPayload;
use liana_store::engine::{Read, Space};

use crate::cluster::Cluster;
use crate::violation::{Checked, Promise, check};
use crate::world::BadBlock;

impl Cluster {
    /// What `liana recover` does about the copy's doubt.
    pub(crate) fn remedies_for(
        &mut self,
        chosen: &CopyReport,
        reachable: &[NodeId],
        listed: &mut Vec<UnappliedWrite>,
    ) -> Checked<Remedies> {
        let mut remedies = Remedies { accepted: chosen.doubt, ..Remedies::default() };
        if chosen.doubt < Doubt::LogAndBookkeeping {
            return Ok(remedies);
        }
        let lost = self.lost_shards(reachable);
        for source in self.world.topology().shards().filter(|&source| source != chosen.shard) {
            for (node, copy) in self.list_copies(source, reachable)? {
                if lost.contains(&source)
                    || (copy.state == CopyState::Live && self.world.primary_of(source) == Some(node))
                {
                    remedies.skipped.extend(self.world.list_backlog(node, &copy, chosen.shard, listed)?);
                }
            }
        }
        Ok(remedies)
    }

    /// The index and the commands of each entry in the copy's log that a node could read. They are taken from the disk, so that
    /// they do not depend on the code under test.
    pub(crate) fn readable_commands(
        &self,
        node: NodeId,
        shard: ShardId,
        copy: CopyNumber,
    ) -> Vec<(u64, Command)> {
        let (disk, prefix) = (self.world.disk(node), [&shard.to_be_bytes()[..], &[copy]].concat());
        let mut commands = Vec::new();
        for key in disk.keys(Space::Log) {
            if let Some(Ok(index)) = key.strip_prefix(&prefix[..]).map(<[u8; 8]>::try_from)
                && !disk.is_damaged(Space::Log, &BadBlock::between(Space::Log, &key, &key).range)
            {
                let row = disk.get(Space::Log, &key).ok().flatten().expect("the row is there and readable");
                let payload =
                    EntryPayload::decode(&row[size_of::<u64>()..]).expect("an entry follows its term");
                commands.extend(
                    payload.into_iter().flat_map(|it| it.commands).map(|it| (u64::from_be_bytes(index), it)),
                );
            }
        }
        commands
    }

    /// `logged` is what the copy's log had before the recovery.
    pub(crate) fn check_set_aside(
        &self,
        node: NodeId,
        (order, report): (&Recovery, &CopyReport),
        logged: Vec<(u64, Command)>,
        listed: &[UnappliedWrite],
    ) -> Checked {
        let store = self.world.store(node).and_then(|it| it.of(order.shard)).expect("the node is running");
        let replica = store.replica(order.shard).expect("the node has recovered the shard");
        let last_applied = replica.applied().index - 1;
        let lacks_rows =
            report.unreadable.iter().any(|part| !matches!(part, Unreadable::Bookkeeping | Unreadable::Log));
        check!(
            !lacks_rows || last_applied <= report.position.entry.index,
            Promise::NoSilentLoss,
            "a recovery has run the log of {report:?} up to entry {last_applied}"
        );

        let mut listed_in_order = listed.iter().filter_map(|write| match write {
            UnappliedWrite::Logged { index, command, .. } => Some((index, command)),
            UnappliedWrite::Skipped { .. } => None,
        });
        for (index, command) in logged.iter().filter(|(index, _)| lacks_rows || *index > last_applied) {
            check!(
                !command.may_change_data() || listed_in_order.any(|it| it == (index, command)),
                Promise::NoSilentLoss,
                "a recovery from {report:?} has not listed {command:?} of entry {index}"
            );
        }

        for end in &order.remedies.skipped {
            let cursor =
                self.world.disk(node).ignoring_damage(|| replica.outbox_cursor(&store.reader(), end.from));
            let received = cursor.expect("damage is ignored").received;
            check!(
                received >= end.sequence,
                Promise::NoSilentLoss,
                "a doubtful cursor at {received} may repeat {end:?}"
            );
        }
        Ok(())
    }
}
