//! The rules of formats 8 and 9, which hold only for the entries that a [migrated](liana_model::format::Format::migrated)
//! cluster still has in its logs.
//!
//! Another replica may have applied such an entry under the old release, so this one must make the same rows of it. Each rule
//! is one use of [`AppliedState::has_old_rules`], and the golden rows of those formats freeze them.
//!
//! | Subject | In an old entry |
//! |---|---|
//! | Versions | They are consecutive, with no lanes and no leaps. |
//! | Terms | No gaps and no ended terms are recorded, and the failover log is shorter. |
//! | `ONCE` | A key is filed under the follower's digest. Placements are refused, and nothing is delegated. |
//! | Blocks | A new id may be one that a condition names. The limit on merges counts only their output. |
//! | Links | A delete that finds nothing leaves the other side alone. A retype's inverse carries the data. |
//! | The outbox | A refused write takes no numbers, and the backlogs have no checksum. |
//! | The catalog | Neither its version nor a shard's highest type is recorded. |
//! | Tools | Fences and watches are refused, and no cut begins. |
//! | The feed | Format 8 has [longer rows](liana_model::feed_row). |

use super::AppliedState;

impl AppliedState {
    /// Whether no entry so far has had format 10 or a later one.
    pub(super) fn has_old_rules(&self) -> bool {
        self.format.has_old_rules()
    }
}
