//! Stops a shard of which two recoveries have started [sibling](HistoryId::is_sibling_of) histories.
//!
//! A later history supersedes an earlier one because an operator has seen the earlier one's copies, and has accepted the loss.
//! That is not true of a sibling, whose higher id says only that its order arrived later. So a replica whose history may have
//! acknowledged writes does not follow a sibling. It reports a [loss](super::loss), and makes the sibling's replicas report one.
//! The next recovery sees both histories, and supersedes both.
//!
//! A history answers nothing until a majority of its voters have joined it. Until then it has nothing to lose, and gives way.

use liana_model::format::Format;
use liana_model::history::HistoryId;

use crate::engine::decode;
use crate::replica::Replica;
use crate::state::EntryPayload;

impl Replica {
    /// Whether following `later` could lose writes that no operator was shown. The ids that a program of an older format gives
    /// out do not count recoveries.
    pub(crate) fn must_refuse_history(&self, later: HistoryId) -> bool {
        fail::fail_point!("sibling-supersedes-by-date", |_| false);
        later > self.history()
            && later.is_sibling_of(self.history())
            && self.node.topology.format() >= Format::FLEET
            && self.state.has_had_earlier_history()
            && self.may_have_been_joined()
    }

    /// A voter may have acknowledged writes, and have forgotten in a crash that it had applied the entry which made it one.
    fn may_have_been_joined(&self) -> bool {
        let changes = self.raft.log().unapplied_membership_changes();
        let mut logged = changes.filter_map(|entry| decode::<EntryPayload>(&entry.data).ok()?.members);
        !self.members().awaits_voters || logged.any(|members| !members.awaits_voters)
    }

    /// A peer has refused to follow this history.
    pub(crate) fn note_history_refused(&mut self, history: HistoryId) {
        fail::fail_point!("refused-sibling-serves", |_| ());
        if history == self.history() {
            self.mark_diverged();
        }
    }
}
