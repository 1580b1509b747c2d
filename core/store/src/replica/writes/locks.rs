//! Keeps a primary from logging more isolated blocks, and more writes that wait for them, than its node [has room for](crate::lock_budget).

use liana_engine::Engine;
use liana_model::command::{Command, OutboxWrite, Refusal};
use liana_model::isolation::Step;

use crate::lock_budget::LockBudget;
use crate::replica::Replica;

impl Replica {
    /// Returns about how much memory the command will hold. The node has about that many `replicas`.
    ///
    /// A delivery is never refused, since its later rows may release the locks. It loses its pieces instead. Those never vote, so
    /// their attempts time out.
    #[inline]
    pub(crate) fn admit_locks(
        &self,
        command: &mut Command,
        budget: &LockBudget,
        replicas: usize,
        engine: &dyn Engine,
    ) -> Result<usize, Refusal> {
        let (bytes, account) =
            (self.state.lock_memory_for(command, &self.node.topology, engine), &self.writes.lock_account);
        if bytes == 0 || self.term_for_commands().is_none() {
            return Ok(0);
        }
        let Command::Delivery { writes, .. } = command else {
            return budget.admits_write(bytes, account, replicas).then_some(bytes).ok_or(Refusal::Overloaded);
        };
        if budget.admits_pieces(bytes, account, replicas) {
            return Ok(bytes);
        }
        for row in writes.iter_mut().filter(|row| row.step().and_then(Step::piece).is_some()) {
            *row = OutboxWrite::empty(row.first_number);
        }
        Ok(0)
    }

    /// The waiters that an entry has left must not wait for a heartbeat.
    pub(crate) fn propose_entry_for_waiters(&mut self) {
        if let Some(term) = self.term_of_entry_for_waiters() {
            self.writes.proposals.push(term, None, Command::Barrier);
        }
    }

    pub(crate) fn term_of_entry_for_waiters(&self) -> Option<u64> {
        let may_propose =
            self.state.has_put_off_work() && !self.members().awaits_voters && !self.inventory.diverged;
        let term = may_propose.then(|| self.consensus.primary_term()).flatten()?;
        (self.term_for_commands() == Some(term) && !self.writes.proposals.has_any_up_to(term)).then_some(term)
    }

    /// Counts what was admitted for the command that has just been proposed.
    pub(crate) fn reserve_lock_memory(&mut self, bytes: usize, budget: &LockBudget) {
        self.writes.proposals.count_lock_memory(bytes);
        self.report_lock_memory(budget);
    }

    pub(crate) fn report_lock_memory(&mut self, budget: &LockBudget) {
        let bytes = self.state.lock_memory() + self.writes.proposals.lock_memory();
        self.writes.lock_account.set(bytes, self.state.are_locks_stuck(), budget);
    }
}
