//! The restarts that a member has [noticed](super::continuity), and the answers that it has had since.

use std::collections::BTreeMap;

use liana_model::NodeId;

use super::unheard::{Inquiry, RollCall};

/// What a replica knows, since it was opened, of whether its voters may have gone back to old disks. They can have done so
/// only if they have restarted, and have then held an election, or have left their primary without a majority.
#[derive(Default)]
pub struct Continuity {
    /// Counts such restarts. Each outdates the earlier answers about cursors, even within a term.
    pub(super) restarts: u64,
    /// The last boot nonce of each voter, by which a restart counts only once.
    pub(super) boot_nonces: BTreeMap<NodeId, u64>,
    pub(super) has_uncounted_start: bool,
    /// It is `None` until the leaders are first asked after such a restart.
    pub(super) inquiry: Option<Inquiry>,
    pub(super) roll_call: RollCall,
    /// An operator began the history from this replica, and there has been no such restart since, nor a change of voters.
    pub(super) is_unbroken: bool,
}

impl Continuity {
    /// A voter has shown that it is recovering.
    pub fn note_start(&mut self, voter: NodeId, boot_nonce: u64) {
        self.has_uncounted_start |= self.boot_nonces.insert(voter, boot_nonce) != Some(boot_nonce);
    }

    /// What has been heard of the cursors and from the followers no longer counts.
    pub(super) fn forget_answers(&mut self) {
        self.restarts += 1;
        self.inquiry = None;
        fail::fail_point!("roll-call-outlasts-restart", |_| ());
        self.roll_call = RollCall::default();
    }
}
