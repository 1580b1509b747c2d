//! Whether a member is still recovering from [its own restart](super::restart).

use liana_model::cluster::LogPosition;

/// How far a member has come since it was opened.
pub struct Restart {
    /// The member's disk may be old.
    pub(super) recovering: bool,
    /// The term in which the member was elected while it was recovering, or 0 if it never was.
    pub(super) term_won_while_recovering: u64,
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
            term_won_while_recovering: 0,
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
