//! The account behind the [budget for proposals](super::proposal_budget).

/// However many workers share the node's budget, each has room for a few of the largest writes.
pub(super) const MIN_BYTES: usize = 4 << 20;

pub struct ProposalBudget {
    pub(super) limit: usize,
    /// The memory in use at the last count, plus what has been proposed since. Counting visits every replica, so it
    /// waits until this figure says that the budget is used up, and is done at most once in an event-loop iteration.
    pub(super) used: usize,
    pub(super) replicas_with_proposals: usize,
    pub(super) is_counted: bool,
}

impl ProposalBudget {
    pub fn new(bytes: usize, workers: usize) -> ProposalBudget {
        ProposalBudget {
            limit: (bytes / workers).max(MIN_BYTES),
            used: 0,
            replicas_with_proposals: 0,
            is_counted: false,
        }
    }

    pub fn end_iteration(&mut self) {
        self.is_counted = false;
    }
}
