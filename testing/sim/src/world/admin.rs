//! The requests that `liana status` and `liana recover` make of the running nodes.

use liana_health::{Member, Report, Status};
use liana_leader::{Leader, operator};
use liana_model::cluster::Role;
use liana_model::history::ShardPosition;
use liana_model::recovery::{BacklogEnd, CopyNumber, CopyReport, Declined, Recovery, UnappliedWrite};
use liana_model::{NodeId, ShardId};
use liana_store::{OperatorResult, Store};

use super::machine::Process;
use super::state::World;
use crate::violation::{Checked, Promise, violated};

impl World {
    /// What `liana status` shows to an operator who can reach only these nodes.
    pub fn status(&self, nodes: &[NodeId]) -> Status {
        let answers: Vec<_> = nodes.iter().map(|&node| (self.member(node), self.report(node))).collect();
        Status::new(&answers)
    }

    /// The node's copies of the shard. A node that is not a running leader has none.
    pub fn copies(&self, node: NodeId, shard: ShardId) -> Checked<Vec<CopyReport>> {
        match self.store(node).and_then(|stores| stores.of(shard)).map_or(Ok(Vec::new()), Store::copies) {
            Ok(copies) => Ok(copies.into_iter().filter(|copy| copy.shard == shard).collect()),
            Err(error) => violated!(Promise::NoCrash, "node {node} cannot list its copies: {error}"),
        }
    }

    /// The furthest position of the shard that a running follower has been shown.
    pub fn seen(&self, node: NodeId, shard: ShardId) -> Option<ShardPosition> {
        let Some(Process::Follower(process)) = &self.machine(node).process else { return None };
        let seen = process.status(self.clocks(node)).seen;
        seen.into_iter().find(|seen| seen.shard == shard).map(|it| it.position)
    }

    /// Tells a running leader to start a new history from one of its copies. The leader may decline. It adds the writes that
    /// it would save to `listed`.
    pub fn recover(
        &mut self,
        node: NodeId,
        order: &Recovery,
        listed: &mut Vec<UnappliedWrite>,
    ) -> Checked<Result<(), Declined>> {
        let now = self.clocks(node);
        self.run_operator_command(node, &format!("is given {order:?}"), |workers| {
            operator::recover(workers, order.clone(), now, &mut |write| listed.push(write))
        })
    }

    /// Tells a running leader to list what one of its copies holds for the shard `to`.
    pub fn list_backlog(
        &mut self,
        node: NodeId,
        copy: &CopyReport,
        to: ShardId,
        listed: &mut Vec<UnappliedWrite>,
    ) -> Checked<Vec<BacklogEnd>> {
        let (copies, mut ends) = ([(copy.shard, copy.number)], Vec::new());
        // A leader with a full disk may decline, and the operator then goes ahead without it.
        _ = self.run_operator_command(
            node,
            &format!("lists the backlog of {copies:?} for shard {to}"),
            |workers| {
                let result =
                    operator::list_backlogs(workers, &copies, &[to], &mut |write| listed.push(write))?;
                Ok(result.map(|found| ends = found))
            },
        )?;
        Ok(ends)
    }

    /// Tells a running leader to delete one of its copies. The leader may decline.
    pub fn discard(
        &mut self,
        node: NodeId,
        shard: ShardId,
        copy: CopyNumber,
    ) -> Checked<Result<(), Declined>> {
        let what = format!("is told to discard copy {copy} of shard {shard}");
        self.run_operator_command(node, &what, |workers| operator::discard(workers, shard, copy))
    }

    /// Does what `liana reconfigure excuse` does. It stops at the first running leader that declines.
    pub fn excuse(&mut self, leader: NodeId) -> Checked<Result<(), Declined>> {
        for node in self.tier(Role::Leader) {
            let what = format!("is told that {leader} is gone for good");
            if self.is_running(node)
                && let Err(declined) =
                    self.run_operator_command(node, &what, |workers| operator::excuse(workers, leader))?
            {
                return Ok(Err(declined));
            }
        }
        Ok(Ok(()))
    }

    /// Gives `order` the workers of a running leader. `what` describes it for the trace.
    pub fn run_operator_command(
        &mut self,
        node: NodeId,
        what: &str,
        order: impl FnOnce(&mut [&mut Leader]) -> OperatorResult,
    ) -> Checked<Result<(), Declined>> {
        let (machine, environment) = self.log_fault(node, what);
        machine.wake(environment);
        let Some(Process::Leader(process)) = &mut machine.process else {
            panic!("only a running leader takes an operator's commands")
        };
        order(&mut process.leaders_mut())
            .or_else(|error| violated!(Promise::NoCrash, "node {node} {what}: {error}"))
    }

    fn member(&self, node: NodeId) -> Member {
        let spec = self.topology().node(node).clone();
        Member { name: spec.name, role: spec.role, region: spec.region, client: spec.client, http: spec.http }
    }

    fn report(&self, node: NodeId) -> Result<Report, String> {
        let now = self.clocks(node);
        let shards = self.topology().shards().len();
        let format = self.config_at(node).map(|config| config.format()).unwrap_or_default();
        let mut report = Report {
            shards,
            format,
            known_formats: self.release(node),
            has_history: true,
            ..Report::default()
        };
        match self.machine(node).process.as_ref().ok_or("does not answer")? {
            Process::Leader(process) => {
                process.leaders().for_each(|worker| worker.report_elections(&mut report.elections, now));
                Ok(Report {
                    controller: process.leaders().find_map(|worker| worker.report_controller()),
                    replicas: process.leaders().flat_map(|worker| worker.report(now)).collect(),
                    ..report
                })
            }
            Process::Follower(it) => {
                Ok(Report { follower: Some(it.status(now).report(it.dispatcher.mux.topology())), ..report })
            }
        }
    }
}
