//! Collects the questions of the replicas' [inquiries](liana_consensus::recovery::inquiry), and passes them the answers.

use std::collections::{BTreeMap, BTreeSet};

use liana_consensus::timeouts::OUTSIDER_WARNING_TICKS;
use liana_engine::Result;
use liana_model::{NodeId, Now};
use liana_protocol::peer::{Connections, CursorAnswer, CursorQuestion};

use super::Store;
use crate::replica::Replica;

impl Store {
    /// The questions that must now be sent to each leader, which may be this one. It must be called on each tick.
    pub fn take_cursor_questions(
        &mut self,
        connections: &mut Connections,
        now: Now,
    ) -> BTreeMap<NodeId, Vec<CursorQuestion>> {
        let mut questions = BTreeMap::<_, Vec<_>>::new();
        for shard in &self.seeking_evidence {
            let Some(replica) = self.replicas.get_mut(shard) else { continue };
            for leader in replica.take_leaders_to_ask(connections, now) {
                questions.entry(leader).or_default().push(replica.consensus().cursor_question());
            }
        }
        self.dial_witnesses(connections);
        if self.ticks.is_multiple_of(OUTSIDER_WARNING_TICKS) {
            self.warn_of_slow_witnesses(now);
        }
        questions
    }

    pub(super) fn seekers(&self) -> impl Iterator<Item = &Replica> {
        self.seeking_evidence.iter().filter_map(|shard| self.replicas.get(shard))
    }

    /// After a failover every new primary has a question for every leader, just when the elections need the network. Nothing
    /// waits for those answers, so the leaders take turns, at about one in a tick. Voters that do wait [dial all at once](Store::seek_outsiders).
    fn dial_witnesses(&self, connections: &mut Connections) {
        let leaders =
            BTreeSet::from_iter(self.seekers().flat_map(|it| it.consensus().witnesses_out_of_reach()));
        // In a large cluster a dead leader is sought by hundreds, so each dials it only once a second.
        let fewest_ticks = (self.topology().staying_leaders().len() / 4).clamp(1, 10);
        let turn = (self.ticks + u64::from(self.node.id)) as usize % leaders.len().max(fewest_ticks);
        if let Some(&leader) = leaders.iter().nth(turn) {
            connections.want(leader);
        }
    }

    /// The connected leaders that have long left a replica's question unanswered.
    pub fn slow_witnesses(&self, now: Now) -> BTreeSet<NodeId> {
        self.replicas().flat_map(|replica| replica.consensus().slow_witnesses(now)).collect()
    }

    fn warn_of_slow_witnesses(&self, now: Now) {
        let slow = self.slow_witnesses(now).into_iter();
        let names = BTreeSet::from_iter(slow.map(|leader| &*self.topology().node(leader).name));
        if !names.is_empty() {
            tracing::warn!(
                unheard = Vec::from_iter(names).join(", "),
                "these leaders are slow to read their outbox cursors, for which restarted voters wait; check their disks"
            );
        }
    }

    /// Judges the cursors, which are evidence whichever question they answer. That may replace the replica.
    pub fn receive_cursors(
        &mut self,
        leader: NodeId,
        answer: &CursorAnswer,
        connections: &mut Connections,
        now: Now,
    ) -> Result<()> {
        let shard = answer.question.source;
        for &cursor in &answer.cursors {
            if let Some(position) = self.replicas.get_mut(&shard).and_then(|it| it.weigh_cursor(cursor, now))
            {
                self.observe_leaders_position(shard, position)?;
            }
        }
        let Some(replica) = self.replicas.get_mut(&shard) else { return Ok(()) };
        replica.note_cursor_answer(leader, answer, connections);
        if self.is_writable() {
            self.needs_flush.insert(shard);
        }
        Ok(())
    }

    /// The leader has opened copies since it last answered, so every replica must ask it again.
    pub fn ask_again(&mut self, leader: NodeId) {
        self.replicas.values_mut().for_each(|replica| replica.consensus_mut().ask_again(leader));
    }
}
