//! Carries the questions by which restarted voters learn what other shards' cursors have seen, and answers them.
//!
//! A worker sends each leader one message for all of its replicas that ask on a tick. Every worker of that leader answers from
//! all the copies that it has, whether they vote, serve or are quarantined. That takes no log entry and no primary, so it works
//! in a cold start. One pass over the cursors, on a reader thread, serves all the questions that have come since the last.

use std::collections::{BTreeMap, BTreeSet};

use liana_model::history::HistoryId;
use liana_model::{NodeId, Now, ShardId};
use liana_protocol::peer::{CursorAnswer, CursorInquiry, CursorQuestion, Message, SeenCursor};
use liana_store::engine::Result;
use liana_store::{CursorHolder, OutboxCursor, Reader, Replica, Store};

use crate::forwarding::Router;

/// The latest question of each leader about each shard.
type Questions = BTreeMap<(ShardId, NodeId), CursorQuestion>;

/// One worker's part in the inquiries, as the one who asks and as the one who answers.
#[derive(Default)]
pub struct Inquiries {
    /// The leaders that have been told of this worker's present copies, each with whether it has answered since.
    told: BTreeMap<NodeId, bool>,
    queued: Questions,
    is_reading: bool,
}

/// One pass over a worker's cursors.
pub struct CursorRead {
    reader: Reader,
    copies: Vec<CursorHolder>,
    questions: Questions,
}

/// The result of a [`CursorRead`].
pub struct CursorResults(BTreeMap<(ShardId, NodeId), Findings>);

/// The cursors that one question will be told of, each with how far it has come.
struct Findings {
    question: CursorQuestion,
    furthest: BTreeMap<Branch, (u64, SeenCursor)>,
}

/// Cursors of which the furthest shows all that the others do.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Branch {
    WithoutPosition,
    /// One primary's entries never diverge.
    Term(HistoryId, u32),
    /// The asker may have replaced that history, and must then move each destination's cursor.
    HigherHistory(HistoryId, ShardId),
}

impl Inquiries {
    pub fn tick(&mut self, router: &mut Router, now: Now) {
        for (leader, questions) in router.store.take_cursor_questions(&mut router.connections, now) {
            let has_new_copies = leader != router.me && !*self.told.entry(leader).or_default();
            router
                .send_to_leader(leader, Message::CursorInquiry(CursorInquiry { questions, has_new_copies }));
        }
    }

    /// A replica has started again from another copy.
    pub fn note_new_copy(&mut self) {
        self.told.clear();
    }

    pub fn receive_inquiry(&mut self, leader: NodeId, inquiry: CursorInquiry, router: &mut Router) {
        if inquiry.has_new_copies {
            router.store.ask_again(leader);
        }
        let questions =
            inquiry.questions.into_iter().filter(|it| it.source < router.topology.catalog_shard());
        self.queued.extend(questions.map(|question| ((question.source, leader), question)));
    }

    pub fn receive_answer(
        &mut self,
        leader: NodeId,
        answer: &CursorAnswer,
        router: &mut Router,
        now: Now,
    ) -> Result<()> {
        self.told.entry(leader).and_modify(|has_answered| *has_answered = true);
        router.store.receive_cursors(leader, answer, &mut router.connections, now)
    }

    /// Must be called straight after the store's flush.
    pub fn start_read(&mut self, store: &Store) -> Option<CursorRead> {
        if self.is_reading || self.queued.is_empty() {
            return None;
        }
        self.is_reading = true;
        let copies = store.replicas().flat_map(Replica::cursor_holders).collect();
        Some(CursorRead { reader: store.reader(), copies, questions: std::mem::take(&mut self.queued) })
    }

    pub fn finish_read(&mut self, results: CursorResults, router: &mut Router) {
        self.is_reading = false;
        let shards = router.store.shards();
        let (worker, workers) = (shards.worker() as u32, shards.workers() as u32);
        for ((_, leader), Findings { question, furthest }) in results.0 {
            let cursors = furthest.into_values().map(|(_, cursor)| cursor).collect();
            let answer = CursorAnswer { question, worker, workers, cursors };
            router.send_to_leader(leader, Message::CursorAnswer(answer));
        }
    }
}

impl CursorRead {
    pub(crate) fn run(self) -> Result<CursorResults> {
        let sources = BTreeSet::from_iter(self.questions.keys().map(|&(source, _)| source));
        let begin = |(key, question)| (key, Findings { question, furthest: BTreeMap::new() });
        let mut results = BTreeMap::from_iter(self.questions.into_iter().map(begin));
        for copy in &self.copies {
            copy.cursors(&self.reader, &sources, &mut |source, cursor| {
                for (_, findings) in results.range_mut((source, 0)..=(source, NodeId::MAX)) {
                    findings.add(copy, &cursor);
                }
            })?;
        }
        Ok(CursorResults(results))
    }
}

impl Findings {
    fn add(&mut self, copy: &CursorHolder, cursor: &OutboxCursor) {
        fail::fail_point!("quarantined-cursor-not-evidence", copy.is_quarantined, |_| ());
        let (branch, progress) = match cursor.source {
            Some(position) if position.history <= self.question.history => {
                (Branch::Term(position.history, position.nonce), position.version)
            }
            // The other kinds are settled by a probe, which reaches only live copies.
            _ if copy.is_quarantined => return,
            Some(position) => (Branch::HigherHistory(position.history, copy.shard()), position.version),
            None => (Branch::WithoutPosition, cursor.received),
        };
        if self.furthest.get(&branch).is_none_or(|&(furthest, _)| furthest < progress) {
            let seen = SeenCursor { destination: copy.shard(), position: cursor.source };
            self.furthest.insert(branch, (progress, seen));
        }
    }
}

impl Router {
    /// A leader that has lost its connection asks again on the next, so it is not dialled.
    pub fn send_to_leader(&mut self, leader: NodeId, message: Message) {
        if leader == self.me {
            self.local.push(message);
        } else if self.connections.is_up(leader) {
            self.connections.send(leader, &message);
        }
    }
}
