//! What a leader has heard from the processes of one other leader. The *incumbent* is the highest that it knows.

use std::collections::BTreeSet;

use liana_model::incarnation::{Incarnation, Mark, PeerRecord, Sighting, Trail};
use liana_model::{Millis, NodeId};
use liana_protocol::peer::{Introduction, Objection};
use liana_store::TICK;

use crate::timeouts::{INCUMBENT_SILENCE, TICKS_PER_INTRODUCTION, UNHEARD_AFTER};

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
    /// The marks that this node has been sent.
    pub trail: Trail,
    /// Whether it has been sent an introduction on the present connection.
    pub is_introduced: bool,
    /// The last mark that the incumbent has sent.
    progress: Option<Sighting>,
    /// The workers that have been told to save `progress`.
    saved_by: BTreeSet<usize>,
    /// The tick on which the incumbent was last heard.
    heard_at: u64,
    /// A third leader's later sighting of the incumbent, which is not listened to until it has confirmed that.
    relayed: Option<Sighting>,
    /// The tick on which a third leader last heard the incumbent, if this node did not.
    heard_elsewhere_at: Option<u64>,
    /// The leaders that the peer has asked about.
    unheard: Vec<NodeId>,
    /// The sighting of this node that the peer has asked it to confirm.
    confirmed: Option<Sighting>,
    /// A higher process that was waiting for the incumbent to fall silent when it was last heard.
    challenger: Option<Incarnation>,
    objection: Option<(Incarnation, Objection)>,
}

impl Peer {
    pub fn from_record(record: PeerRecord) -> Peer {
        let objection = record.replaced.map(|process| (process, Objection::NameInUse));
        Peer { progress: record.own_sighting, relayed: record.relayed_sighting, objection, ..Peer::default() }
    }

    pub fn record(&self) -> PeerRecord {
        let replaced =
            self.objection.filter(|&(_, why)| why == Objection::NameInUse).map(|(process, _)| process);
        PeerRecord { own_sighting: self.progress, relayed_sighting: self.relayed, replaced }
    }

    pub fn unheard(&self) -> &[NodeId] {
        &self.unheard
    }

    pub fn confirmed(&self) -> Option<Sighting> {
        self.confirmed
    }

    /// Returns whether the peer has yet to be told.
    pub fn confirm(&mut self, sighting: Option<Sighting>) -> bool {
        std::mem::replace(&mut self.confirmed, sighting) != sighting && sighting.is_some()
    }

    pub fn is_unheard(&self, tick: u64) -> bool {
        (tick - self.heard_at) * TICK >= UNHEARD_AFTER
    }

    /// This node's own sighting, and how long ago it last heard the incumbent, unless that has fallen silent.
    pub fn recent_sighting(&self, tick: u64) -> Option<(Sighting, Millis)> {
        let age = (tick - self.heard_at) * TICK;
        self.progress.filter(|_| self.heard_at > 0 && age < INCUMBENT_SILENCE).map(|sighting| (sighting, age))
    }

    /// Takes a third leader's sighting of the incumbent, unless this node has heard it about as recently.
    pub fn note_relayed(&mut self, sighting: Sighting, age: Millis, tick: u64) {
        let heard_at = tick.saturating_sub(age / TICK);
        if self.heard_at == 0 || self.is_unheard(heard_at.max(self.heard_at)) {
            self.relayed = Some(sighting);
            self.heard_elsewhere_at = self.heard_elsewhere_at.max(Some(heard_at));
        }
    }

    /// Returns this node's own sighting, unless the worker has had it.
    pub fn sighting_for_worker(&mut self, worker: usize) -> Option<Sighting> {
        self.progress.filter(|_| self.saved_by.insert(worker))
    }

    /// Returns whether the mark is the incumbent's. `me` is this node.
    pub fn note_mark(&mut self, mark: Mark, me: NodeId, incumbent: Option<Incarnation>) -> bool {
        let sender = incumbent.filter(|&incumbent| self.is_connected(incumbent));
        sender.map(|incarnation| self.advance(Sighting { incarnation, by: me, mark })).is_some()
    }

    fn advance(&mut self, sighting: Sighting) {
        self.saved_by.clear();
        if let Some(former) = self.progress.replace(sighting)
            && former.incarnation < sighting.incarnation
        {
            self.objection = Some((former.incarnation, Objection::NameInUse));
        }
    }

    pub fn objection(&self) -> Option<(Incarnation, Objection)> {
        self.objection
    }

    pub fn forget_connection(&mut self) {
        self.claim = None;
        self.is_introduced = false;
    }

    pub fn note_heard(&mut self, incumbent: Option<Incarnation>, tick: u64) {
        if incumbent.is_none_or(|incumbent| self.is_connected(incumbent)) {
            self.heard_at = tick;
        }
    }

    fn is_connected(&self, process: Incarnation) -> bool {
        self.claim.is_some_and(|claim| claim.incarnation == process) && !self.objects_to(process)
    }

    /// A node of which no incarnation is known is admitted without one, since older formats have none.
    pub fn is_admitted(&self, incumbent: Option<Incarnation>) -> bool {
        incumbent.is_none_or(|incumbent| {
            self.is_connected(incumbent)
                && self.relayed.is_none_or(|sighting| sighting.incarnation != incumbent)
        })
    }

    fn objects_to(&self, incarnation: Incarnation) -> bool {
        self.objection.is_some_and(|(refused, _)| refused == incarnation)
    }

    /// Returns whether the process has just turned out to be refused, and must be told. `me` is this node.
    pub fn note_introduction(
        &mut self,
        introduction: &Introduction,
        me: NodeId,
        incumbent: Option<Incarnation>,
        tick: u64,
    ) -> bool {
        let &Introduction { incarnation, predecessor, .. } = introduction;
        self.claim = Some(Claim { incarnation, predecessor });
        self.unheard.clone_from(&introduction.unheard);
        if Some(incarnation) >= incumbent && self.has_reverted(introduction) {
            return self.objection.replace((incarnation, Objection::Reverted)) != self.objection;
        }
        if Some(incarnation) != incumbent {
            self.challenger = Some(incarnation).filter(|_| Some(incarnation) > incumbent).or(self.challenger);
            // Only a repetition is answered, or two outnumbered leaders would answer each other for ever.
            return Some(incarnation) < incumbent && introduction.known.is_empty();
        }
        if self.progress.is_none_or(|seen| seen.incarnation != incarnation) {
            self.advance(Sighting { incarnation, by: me, mark: Mark::default() });
        }
        self.relayed.take_if(|seen| seen.incarnation != incarnation || introduction.confirmed == Some(*seen));
        self.heard_at = tick;
        // The incumbent has taken the connection back, so both processes are running.
        if let Some(challenger) = self.challenger.take().filter(|&challenger| challenger > incarnation) {
            self.objection = Some((challenger, Objection::NameInUse));
        }
        false
    }

    fn has_reverted(&self, introduction: &Introduction) -> bool {
        fail::fail_point!("reverted-process-counts", |_| false);
        let seen = self.progress.filter(|seen| seen.incarnation == introduction.incarnation);
        seen.zip(introduction.trail.as_ref()).is_some_and(|(seen, trail)| !trail.contains(seen.mark))
            || self.objection == Some((introduction.incarnation, Objection::Reverted))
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
        // A third leader's word comes only with each repetition.
        let heard_at = self.heard_elsewhere_at.map_or(0, |at| at + TICKS_PER_INTRODUCTION).max(self.heard_at);
        let is_silent = tick.saturating_sub(heard_at) * TICK >= INCUMBENT_SILENCE + 3 * round_trip;
        (!has_older_disk || is_silent).then_some(claim.incarnation)
    }
}
