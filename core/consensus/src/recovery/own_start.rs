//! Whether a member is still recovering from [its own restart](super::restart).

use liana_model::cluster::LogPosition;

/// How far a member has come since it was opened.
pub struct Restart {
    /// The member's disk may be old.
    pub(super) recovering: bool,
    /// The entry without a payload with which Raft began the last term that the member won while it was recovering.
    pub(super) won_while_recovering: Option<LogPosition>,
    /// The member has been rebuilt, and stops recovering when the sync with this number has saved that fact.
    pub(super) recovered_after_sync: Option<u64>,
    /// Where the log ended, if the member has [resumed](super::resume).
    pub(super) resumed_at: Option<LogPosition>,
    /// No connection shows that the machine has not been resumed from a snapshot since the member was last current.
    pub(super) may_have_reverted: bool,
}

impl Restart {
    pub(crate) fn new(recovering: bool) -> Restart {
        Restart {
            recovering,
            won_while_recovering: None,
            recovered_after_sync: None,
            resumed_at: None,
            may_have_reverted: false,
        }
    }

    pub fn awaits_sync(&self) -> bool {
        self.recovered_after_sync.is_some()
    }

    pub fn synced(&mut self, sync: u64) {
        if self.recovered_after_sync.take_if(|needed| *needed <= sync).is_some() {
            self.recovering = false;
        }
    }
}
