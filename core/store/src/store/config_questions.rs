//! Lets the catalog [confirm the cluster config](liana_consensus::recovery::outsiders) to restarted voters.

use std::collections::BTreeMap;

use liana_model::cluster::LogPosition;
use liana_model::{NodeId, ShardId};
use liana_protocol::peer::{ConfigQuestion, Message};

use super::Store;

/// Each voter's latest question, with the entry that the catalog must apply before it answers.
pub(super) type ConfigQuestions = BTreeMap<(NodeId, ShardId), (ConfigQuestion, LogPosition)>;

impl Store {
    /// The questions and answers that must now be sent, each to a leader that may be this one. It must be called on each tick.
    pub fn take_config_messages(&mut self) -> Vec<(NodeId, Message)> {
        let mut messages = self.take_config_answers();
        let catalog = self.node.topology.placement(self.node.topology.catalog_shard());
        for question in self
            .seeking_evidence
            .iter()
            .filter_map(|shard| self.replicas.get_mut(shard)?.consensus_mut().take_config_question())
        {
            messages.extend(catalog.holders().map(|leader| (leader, Message::ConfigQuestion(question))));
        }
        messages
    }

    /// A primary that has been deposed forgets the questions, and its successor gets them again.
    fn take_config_answers(&mut self) -> Vec<(NodeId, Message)> {
        let catalog = self.replicas.get(&self.node.topology.catalog_shard());
        let term = catalog.and_then(|catalog| catalog.consensus().primary_term());
        self.config_questions.retain(|_, (_, entry)| Some(entry.term) == term);
        let Some(catalog) = catalog else { return Vec::new() };
        let epoch = catalog.config_epoch().max(self.node.topology.epoch());
        let (due, waiting): (ConfigQuestions, _) = std::mem::take(&mut self.config_questions)
            .into_iter()
            .partition(|(_, (_, entry))| *entry <= catalog.applied());
        self.config_questions = waiting;
        due.into_iter()
            .map(|((leader, _), (question, _))| (leader, Message::ConfigAnswer { question, epoch }))
            .collect()
    }

    /// The question is dropped unless this store has the catalog's primary.
    pub fn receive_config_question(&mut self, leader: NodeId, question: ConfigQuestion) {
        let (catalog, asker) = (self.topology().catalog_shard(), (leader, question.shard));
        let primary = self.replicas.get_mut(&catalog).filter(|_| question.shard < catalog);
        let Some(entry) = primary.and_then(|replica| replica.consensus_mut().request_entry()) else { return };
        self.needs_flush.insert(catalog);
        if self.config_questions.get(&asker).is_none_or(|&(earlier, _)| earlier != question) {
            self.config_questions.insert(asker, (question, entry));
        }
    }

    /// Passes the catalog's answer to the replica that has asked.
    pub fn receive_config_answer(&mut self, question: ConfigQuestion, epoch: u64) {
        if self.is_writable()
            && let Some(replica) = self.replicas.get_mut(&question.shard)
        {
            replica.consensus_mut().note_config_answer(question, epoch);
            self.needs_flush.insert(question.shard);
        }
    }
}
