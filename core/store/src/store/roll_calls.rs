//! Addresses the questions of the replicas' [roll calls](liana_consensus::recovery::roll_call), and passes them the answers.

use std::cell::LazyCell;

use liana_consensus::recovery::inquiry::witnesses;
use liana_model::{NodeId, Now};
use liana_protocol::peer::{Connections, FollowerAnswer, FollowerQuestion, Message};
use xxhash_rust::xxh3::xxh3_64;

use super::Store;
use crate::replica::Replica;

impl Store {
    /// Must be called on each tick.
    pub(super) fn call_rolls(&mut self, connections: &mut Connections, now: Now) {
        let node = self.node.clone();
        let forgotten = node.topology.absentees().forgotten.iter().copied();
        let in_reach = Vec::from_iter(forgotten.filter(|&it| connections.is_up(it)));
        let awaited = LazyCell::new(|| node.awaited_followers(&in_reach));
        for &shard in &self.seeking_evidence {
            let replica = self.replicas.get_mut(&shard).filter(|it| it.consensus().is_calling_roll());
            let Some(replica) = replica else { continue };
            let (due, goes_on) = replica.consensus_mut().take_followers_to_ask(&awaited, now);
            if goes_on {
                replica.share_evidence(connections);
                self.needs_flush.insert(shard);
            }
            let question = replica.consensus().cursor_question();
            for follower in due {
                if let Some(peer) = self.way_to(follower, connections) {
                    let question = FollowerQuestion { asker: node.id, follower, question };
                    connections.send(peer, &Message::FollowerQuestion(question));
                }
            }
        }
    }

    /// A leader dials no follower, but every follower dials the leaders of its cell. Any one of those may fail to reach it, so
    /// each repetition draws another. If they are all down, the follower streams from other leaders.
    fn way_to(&self, follower: NodeId, connections: &Connections) -> Option<NodeId> {
        if connections.is_up(follower) {
            return Some(follower);
        }
        let cell = self.topology().leaders_of_follower(follower).iter().copied();
        let mut connected = Vec::from_iter(cell.filter(|&leader| connections.is_up(leader)));
        if connected.is_empty() {
            connected.extend(witnesses(self.topology()).filter(|&leader| connections.is_up(leader)));
        }
        Some(connected[(xxh3_64(&self.ticks.to_le_bytes()) as usize).checked_rem(connected.len())?])
    }

    /// The questions that followers have yet to answer.
    pub fn open_follower_questions(&self) -> impl Iterator<Item = FollowerQuestion> {
        self.seekers().map(Replica::consensus).flat_map(|member| {
            let (asker, question) = (self.node.id, member.cursor_question());
            member.unheard_followers().map(move |follower| FollowerQuestion { asker, follower, question })
        })
    }

    /// Judges the positions, which are evidence whichever question they answer.
    pub fn receive_follower_answer(&mut self, answer: &FollowerAnswer, connections: &mut Connections) {
        let shard = answer.asked.question.source;
        for &position in &answer.positions {
            self.receive_report(answer.asked.follower, shard, position);
        }
        if self.is_writable()
            && let Some(replica) = self.replicas.get_mut(&shard)
            && replica.consensus_mut().note_follower_answer(answer)
        {
            replica.share_evidence(connections);
            self.needs_flush.insert(shard);
        }
    }
}
