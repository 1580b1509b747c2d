//! The commands that a primary has accepted, from then until their results are known.

use std::collections::VecDeque;

use liana_model::cluster::LogPosition;
use liana_model::command::{Command, RETYPES_PER_BATCH};

use crate::event::ReplyAddress;

/// Commands join one entry until it is this large.
const ENTRY_BYTES: usize = 128 << 10;
/// An entry is applied in one piece, and every miss at its leader waits meanwhile. This many small writes take about 2 ms.
const ENTRY_COMMANDS: usize = 256;
/// Commands of this size fill a packet, so to hold them back would save nothing.
const MAX_HELD_BYTES: usize = 32 << 10;
/// A replica with this many bytes of undecided commands refuses further commands.
const MAX_UNDECIDED_BYTES: usize = 8 << 20;
/// A replica with this many undecided [retypes](liana_model::access::Cost::retypes) refuses further writes, since it may need a second to
/// apply those. A refusal is a clearer answer than a timeout.
const MAX_UNDECIDED_RETYPES: usize = 2000;

/// The commands of one entry.
#[derive(Default)]
pub struct ProposalBatch {
    pub commands: Vec<Command>,
    /// One for each command. A command whose result nobody waits for has `None`.
    pub reply_addresses: Vec<Option<ReplyAddress>>,
    /// An estimate of the commands' encoded size, which is usually a little high.
    pub bytes: usize,
    /// About how much memory the commands take.
    footprint: usize,
    retypes: usize,
    caps: usize,
    lock_memory: usize,
}

impl ProposalBatch {
    fn is_full(&self) -> bool {
        self.bytes >= ENTRY_BYTES
            || self.commands.len() >= ENTRY_COMMANDS
            || self.retypes >= RETYPES_PER_BATCH
    }
}

/// What the commit of one entry means for the commands that a replica has proposed. A command is *undecided* until it
/// is known whether it was committed.
#[derive(Default)]
pub struct Decided {
    /// If this replica proposed the entry, the reply address of each of its commands.
    pub committed: Vec<Option<ReplyAddress>>,
    /// The reply addresses of commands whose entries can now never be committed.
    pub superseded: Vec<ReplyAddress>,
}

/// A replica keeps these after it has stopped being the primary, since its entries may still be committed.
#[derive(Default)]
pub struct Proposals {
    /// The batches that are not in the log yet, each with the term in which its commands were accepted.
    queued: VecDeque<(u64, ProposalBatch)>,
    /// The queued commands wait for [`Proposals::release`], so that more can join their entry.
    is_held: bool,
    /// The batches that are in the log, each with its entry's position.
    appended: VecDeque<(LogPosition, ProposalBatch)>,
    bytes: usize,
    footprint: usize,
    retypes: usize,
    caps: usize,
    lock_memory: usize,
}

impl Proposals {
    /// About how much memory the undecided commands take.
    pub fn footprint(&self) -> usize {
        self.footprint
    }

    pub fn has_room_for(&self, command: &Command) -> bool {
        self.bytes <= MAX_UNDECIDED_BYTES
            && (self.retypes < MAX_UNDECIDED_RETYPES || command.as_write().is_none())
    }

    /// How many [caps](super::caps) the undecided commands have.
    pub fn caps(&self) -> usize {
        self.caps
    }

    /// Counts the caps of the command that has just been pushed.
    pub fn count_caps(&mut self, caps: usize) {
        self.queued.back_mut().expect("a command has just been pushed").1.caps += caps;
        self.caps += caps;
    }

    /// About how much memory the undecided commands will hold [for locks](super::locks).
    pub fn lock_memory(&self) -> usize {
        self.lock_memory
    }

    /// Counts that memory for the command that has just been pushed.
    pub fn count_lock_memory(&mut self, bytes: usize) {
        self.queued.back_mut().expect("a command has just been pushed").1.lock_memory += bytes;
        self.lock_memory += bytes;
    }

    /// Whether any command is undecided, apart from those that are queued for a later term.
    pub fn has_any_up_to(&self, term: u64) -> bool {
        !self.appended.is_empty() || self.queued.front().is_some_and(|(its_term, _)| *its_term <= term)
    }

    pub fn push(&mut self, term: u64, reply_to: Option<ReplyAddress>, command: Command) {
        if self.queued.back().is_none_or(|(its_term, batch)| *its_term != term || batch.is_full()) {
            self.queued.push_back((term, ProposalBatch::default()));
        }
        let (_, batch) = self.queued.back_mut().expect("a batch was just added");
        let cost = command.cost();
        batch.bytes += cost.bytes;
        self.bytes += cost.bytes;
        batch.footprint += cost.footprint();
        self.footprint += cost.footprint();
        batch.retypes += cost.retypes;
        self.retypes += cost.retypes;
        batch.commands.push(command);
        batch.reply_addresses.push(reply_to);
        self.is_held &= batch.bytes < MAX_HELD_BYTES && !batch.is_full();
    }

    /// Holds the next entry, unless it has commands already. Those may have been released, and must not wait again.
    pub fn hold_next_entry(&mut self) {
        self.is_held |= self.queued.is_empty();
    }

    pub fn is_held(&self) -> bool {
        self.is_held && !self.queued.is_empty()
    }

    pub fn release(&mut self) {
        self.is_held = false;
    }

    /// Takes the oldest queued batch and its term. The caller must pass the batch to [`Proposals::note_appended`], or
    /// refuse its commands.
    pub fn pop_queued(&mut self) -> Option<(u64, ProposalBatch)> {
        let (term, batch) = self.queued.pop_front()?;
        self.subtract_size(&batch);
        Some((term, batch))
    }

    /// The same, unless that batch is for the term that has yet to begin.
    pub fn pop_queued_before(&mut self, expected_term: Option<u64>) -> Option<(u64, ProposalBatch)> {
        self.queued.front().filter(|(term, _)| Some(*term) != expected_term)?;
        self.pop_queued()
    }

    pub fn note_appended(&mut self, position: LogPosition, batch: ProposalBatch) {
        if !batch.reply_addresses.is_empty() {
            self.bytes += batch.bytes;
            self.footprint += batch.footprint;
            self.retypes += batch.retypes;
            self.caps += batch.caps;
            self.lock_memory += batch.lock_memory;
            self.appended.push_back((position, batch));
        }
    }

    /// Decides the batches that the commit of an entry settles. No other entry can be committed at that index, and no
    /// entry of an earlier term can be committed after it.
    pub fn decide(&mut self, committed: LogPosition) -> Decided {
        let mut decided = Decided::default();
        while self
            .appended
            .front()
            .is_some_and(|(at, _)| at.term < committed.term || at.index <= committed.index)
        {
            let (position, batch) = self.appended.pop_front().expect("the queue has a front");
            self.subtract_size(&batch);
            if position == committed {
                decided.committed = batch.reply_addresses;
            } else {
                decided.superseded.extend(batch.reply_addresses.into_iter().flatten());
            }
        }
        decided
    }

    /// Gives up on the batches that are in the log, because this replica will never apply their entries. Returns the
    /// reply addresses of their commands.
    pub fn abandon_appended(&mut self) -> Vec<ReplyAddress> {
        let mut abandoned = Vec::new();
        while let Some((_, batch)) = self.appended.pop_front() {
            self.subtract_size(&batch);
            abandoned.extend(batch.reply_addresses.into_iter().flatten());
        }
        abandoned
    }

    fn subtract_size(&mut self, batch: &ProposalBatch) {
        self.bytes -= batch.bytes;
        self.footprint -= batch.footprint;
        self.retypes -= batch.retypes;
        self.caps -= batch.caps;
        self.lock_memory -= batch.lock_memory;
    }
}

#[cfg(test)]
mod tests {
    use liana_model::catalog::LinkType;
    use liana_model::command::{LinkEdit, Operation, Write};

    use super::*;

    fn client(request: u64) -> ReplyAddress {
        ReplyAddress { via: 0, origin: 0, request }
    }

    /// A primary of term 1 has appended one command at each of the indexes 5, 6 and 7.
    fn three_appended_entries() -> Proposals {
        let mut proposals = Proposals::default();
        for index in 5..=7 {
            proposals.push(1, Some(client(index)), Command::Barrier);
            let (term, batch) = proposals.pop_queued().unwrap();
            proposals.note_appended(LogPosition { term, index }, batch);
        }
        proposals
    }

    #[test]
    fn a_commit_in_the_same_term_decides_only_its_own_commands() {
        let mut proposals = three_appended_entries();
        let decided = proposals.decide(LogPosition { term: 1, index: 5 });
        assert_eq!(decided.committed, [Some(client(5))]);
        assert_eq!(decided.superseded, []);
        assert_eq!(proposals.abandon_appended(), [client(6), client(7)]);
    }

    #[test]
    fn retypes_fill_an_entry_and_the_queue_long_before_their_size_would() {
        let kind = LinkType { id: 1, inverse: None };
        let operation = Operation::Link { id1: 1, kind, id2: 2, edit: LinkEdit::Retype(kind) };
        let retype = Command::Write(Write { operation, once: None, expires: 0 });
        let mut proposals = Proposals::default();
        while proposals.has_room_for(&retype) {
            proposals.push(1, None, retype.clone());
        }
        assert_eq!(proposals.retypes, MAX_UNDECIDED_RETYPES);
        assert!(proposals.has_room_for(&Command::Barrier));
        assert_eq!(proposals.pop_queued().unwrap().1.commands.len(), RETYPES_PER_BATCH);
        assert!(proposals.has_room_for(&retype));
    }

    #[test]
    fn the_next_primarys_first_commit_supersedes_every_command_that_is_left() {
        let mut proposals = three_appended_entries();
        let decided = proposals.decide(LogPosition { term: 2, index: 5 });
        assert_eq!(decided.committed, []);
        assert_eq!(decided.superseded, [client(5), client(6), client(7)]);
        assert!(!proposals.has_any_up_to(2) && proposals.bytes == 0);
    }

    #[test]
    fn a_burst_of_small_commands_makes_several_entries() {
        let mut proposals = Proposals::default();
        (0..600).for_each(|_| proposals.push(1, None, Command::Barrier));
        let entries = std::iter::from_fn(|| proposals.pop_queued()).map(|(_, batch)| batch.commands.len());
        assert_eq!(Vec::from_iter(entries), [256, 256, 88]);
    }
}
