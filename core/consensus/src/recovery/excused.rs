//! Counts a leader that an operator has *excused* as an empty voter that agrees to everything.
//!
//! Nobody waits for it, [unanimity](super::quorum) takes only the other voters, and it is not among the intact ones, which must
//! be a majority. So whatever is decided is on a majority, and Raft would be safe even if the leader came back. The risk is the
//! one that an empty stand-in has: the other disks may be old, with only this one to show it.
//!
//! If the leader does return, only its status is heard, which is evidence. It votes again only in a history that an operator
//! has started from its copy, and only until the other voters have joined that.
//!
//! If most of a shard's voters are excused, no recovery could find a majority to join it, and no voter can be replaced while the
//! catalog is among such shards. So in a recovered history they count as usual, until enough of them have been replaced.
//!
//! Both exceptions rest on an operator's having recovered the shard in spite of the excuse. So they end with the next excuse of a voter.

use liana_model::NodeId;
use liana_model::cluster::Members;

use crate::Consensus;
use crate::raft::Role;

impl Consensus {
    /// Whether the leader is excused from this group. An empty member cannot tell who has begun its history, and decides nothing.
    pub(crate) fn is_excused(&self, leader: NodeId) -> bool {
        let Members { voters, outgoing, awaits_voters, .. } = self.members();
        let is_founder = || *outgoing == [leader] || (*awaits_voters && *voters == [leader]);
        let was_recovered_since = self.is_recovered && self.standing.excused_in != Some(self.history());
        self.node.excused.contains(&leader)
            && self.applied().index > 0
            && !(was_recovered_since && (is_founder() || self.needs_excused_voters()))
    }

    fn needs_excused_voters(&self) -> bool {
        let Members { voters, outgoing, awaits_voters, .. } = self.members();
        let incoming = if *awaits_voters { &self.node.topology.group(self.shard).voters } else { voters };
        let needs_them =
            |set: &[NodeId]| 2 * set.iter().filter(|it| self.node.excused.contains(it)).count() >= set.len();
        // A sole outgoing voter is the history's founder.
        needs_them(incoming) || (outgoing.len() > 1 && needs_them(outgoing))
    }

    /// Whether this member may take more than a status from the peer.
    pub fn may_talk_to(&self, peer: NodeId) -> bool {
        fail::fail_point!("excused-leader-votes", |_| true);
        !self.is_excused(peer) && !self.is_excused(self.node.id)
    }

    /// The members, without the excused voters.
    pub(crate) fn members_that_must_agree(&self) -> Members {
        let mut members = self.members().clone();
        members.voters.retain(|&voter| !self.is_excused(voter));
        members.outgoing.retain(|&voter| !self.is_excused(voter));
        members
    }

    /// The boot nonces for a primary's next entry. The state machine counts them to tell whether most voters have restarted,
    /// so each excused voter adds one.
    pub(crate) fn recovery_nonces(&self) -> Vec<u64> {
        let mut nonces =
            self.as_primary.as_ref().map_or(Vec::new(), |primary| primary.recovering_peers.nonces());
        if !nonces.is_empty() {
            nonces.extend(self.members().all_voters().filter(|&voter| self.is_excused(voter)).map(|_| 0));
        }
        nonces
    }

    /// Must be called on each tick.
    pub(crate) fn step_down_if_excused(&mut self) {
        if self.is_excused(self.node.id) && self.raft.role() != Role::Secondary {
            self.step_down();
        }
    }
}
