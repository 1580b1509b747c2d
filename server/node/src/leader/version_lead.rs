//! Warns when stored versions are ahead of the clock, which is the only sign of a wrong clock that nobody outvotes.

use liana_model::{Now, Version};

/// A burst of writes also puts versions ahead of the clock, but normally by fewer seconds than this.
const MAX_LEAD: u64 = 60;

#[derive(Default)]
pub struct VersionLead {
    has_warned: bool,
}

impl VersionLead {
    /// Warns once, and again only after the clock has caught up.
    pub fn check(&mut self, newest: Version, now: Now) {
        let seconds = newest.saturating_sub(now.wall_us) / 1_000_000;
        self.has_warned &= seconds > 0;
        if seconds > MAX_LEAD && !std::mem::replace(&mut self.has_warned, true) {
            tracing::warn!(
                "stored versions are {seconds} s ahead of the clock, which may be behind or have been ahead; check NTP, and the default times of recent links"
            );
        }
    }
}
