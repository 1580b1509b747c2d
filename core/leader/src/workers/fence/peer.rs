//! What a leader has heard from the processes of one other leader. The *incumbent* is the highest that it knows.

use liana_model::Millis;
use liana_model::incarnation::Incarnation;
use liana_protocol::peer::{Introduction, Objection};
use liana_store::TICK;

use crate::timeouts::INCUMBENT_SILENCE;

/// What a process has said of itself.
#[derive(Clone, Copy)]
struct Claim {
    incarnation: Incarnation,
    predecessor: Option<Incarnation>,
}

#[derive(Default)]
pub struct Peer {
    /// The process at the other end of the present connection, once it has introduced itself.
    claim: Option<Claim>,
    /// How many introductions have come from this node.
    received: u64,
    /// The highest [`Introduction::received`] that the incumbent has sent.
    progress: Option<(Incarnation, u64)>,
    /// The tick on which the incumbent was last heard.
    heard_at: u64,
    /// A higher process that was waiting for the incumbent to fall silent when it was last heard.
    challenger: Option<Incarnation>,
    objection: Option<(Incarnation, Objection)>,
}

impl Peer {
    pub fn received(&self) -> u64 {
        self.received
    }

    pub fn objection(&self) -> Option<(Incarnation, Objection)> {
        self.objection
    }

    pub fn forget_connection(&mut self) {
        self.claim = None;
    }

    pub fn note_heard(&mut self, tick: u64) {
        self.heard_at = tick;
    }

    /// A node of which no incarnation is known is admitted without one, since older formats have none.
    pub fn is_admitted(&self, incumbent: Option<Incarnation>) -> bool {
        incumbent.is_none_or(|incumbent| {
            self.claim.is_some_and(|claim| claim.incarnation == incumbent) && !self.objects_to(incumbent)
        })
    }

    fn objects_to(&self, incarnation: Incarnation) -> bool {
        self.objection.is_some_and(|(refused, _)| refused == incarnation)
    }

    /// Returns whether the process has just turned out to be refused, and must be told.
    pub fn note_introduction(
        &mut self,
        introduction: &Introduction,
        incumbent: Option<Incarnation>,
        tick: u64,
    ) -> bool {
        let &Introduction { incarnation, predecessor, received, .. } = introduction;
        self.received += 1;
        self.claim = Some(Claim { incarnation, predecessor });
        if Some(incarnation) != incumbent {
            self.challenger = Some(incarnation).filter(|_| Some(incarnation) > incumbent).or(self.challenger);
            // Only a repetition is answered, or two outnumbered leaders would answer each other for ever.
            return Some(incarnation) < incumbent && introduction.known.is_empty();
        }
        if self.has_reverted(incarnation, received) {
            return self.objection.replace((incarnation, Objection::Reverted)) != self.objection;
        }
        if let Some((former, _)) = self.progress.replace((incarnation, received))
            && former != incarnation
        {
            self.objection = Some((former, Objection::NameInUse));
        }
        self.heard_at = tick;
        // The incumbent has taken the connection back, so both processes are running.
        if let Some(challenger) = self.challenger.take().filter(|&challenger| challenger > incarnation) {
            self.objection = Some((challenger, Objection::NameInUse));
        }
        false
    }

    fn has_reverted(&self, incarnation: Incarnation, received: u64) -> bool {
        fail::fail_point!("reverted-process-counts", |_| false);
        self.progress.is_some_and(|(process, highest)| process == incarnation && received < highest)
    }

    /// The connected process, if it may take the incumbent's place. One with a new disk is a replacement, and one with the
    /// incumbent's disk is a restart. One with an older disk may be what the incumbent has replaced, so it waits until
    /// the incumbent has had time to dial again.
    pub fn successor(
        &self,
        incumbent: Option<Incarnation>,
        tick: u64,
        round_trip: Millis,
    ) -> Option<Incarnation> {
        let claim = self.claim.filter(|claim| !self.objects_to(claim.incarnation))?;
        fail::fail_point!("replaced-disk-deposes-successor", |_| Some(claim.incarnation));
        let has_older_disk = claim.predecessor.is_some() && claim.predecessor < incumbent;
        let is_silent = (tick - self.heard_at) * TICK >= INCUMBENT_SILENCE + 3 * round_trip;
        (!has_older_disk || is_silent).then_some(claim.incarnation)
    }
}
