//! Commands that a leader has taken, from then until they are decided.

use std::collections::VecDeque;

use liana_model::command::Command;

use crate::event::ReplyAddress;

/// Commands join one entry until it is this large.
const ENTRY_BYTES: usize = 128 << 10;
/// With this much undecided, more is refused.
const BACKLOG_BYTES: usize = 8 << 20;

/// The commands of one entry.
#[derive(Default)]
pub struct Bundle {
    pub commands: Vec<Command>,
    pub tickets: Vec<Option<ReplyAddress>>,
    /// Usually a little more than the commands take when they are encoded.
    pub bytes: usize,
    footprint: usize,
}

#[derive(Default)]
pub struct Proposals {
    /// Not yet in the log, with the term in which they were taken.
    gathering: VecDeque<(u64, Bundle)>,
    /// In the log, at this index and term.
    logged: VecDeque<((u64, u64), Bundle)>,
    bytes: usize,
    footprint: usize,
}

impl Proposals {
    /// About how much memory they take.
    pub fn footprint(&self) -> usize {
        self.footprint
    }

    pub fn is_full(&self) -> bool {
        self.bytes > BACKLOG_BYTES
    }

    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    pub fn push(&mut self, term: u64, ticket: Option<ReplyAddress>, command: Command) {
        if self.gathering.back().is_none_or(|(of, bundle)| *of != term || bundle.bytes >= ENTRY_BYTES) {
            self.gathering.push_back((term, Bundle::default()));
        }
        let (_, bundle) = self.gathering.back_mut().expect("one was just added");
        bundle.bytes += command.size();
        self.bytes += command.size();
        bundle.footprint += command.footprint();
        self.footprint += command.footprint();
        bundle.commands.push(command);
        bundle.tickets.push(ticket);
    }

    /// The caller must pass it to [`Proposals::logged`], or refuse its tickets.
    pub fn next_bundle(&mut self) -> Option<(u64, Bundle)> {
        self.gathering.pop_front().inspect(|(_, bundle)| self.release(bundle))
    }

    pub fn logged(&mut self, at: (u64, u64), bundle: Bundle) {
        if !bundle.tickets.is_empty() {
            self.bytes += bundle.bytes;
            self.footprint += bundle.footprint;
            self.logged.push_back((at, bundle));
        }
    }

    /// An entry was committed at this index and term. Returns its tickets if it is ours, and the tickets
    /// of entries that now never can be: no entry of an earlier term can come at or after it.
    pub fn decide(&mut self, (index, term): (u64, u64)) -> (Vec<Option<ReplyAddress>>, Vec<ReplyAddress>) {
        let (mut ours, mut lost) = (Vec::new(), Vec::new());
        while self.logged.front().is_some_and(|(at, _)| at.1 < term || at.0 <= index) {
            let (at, bundle) = self.logged.pop_front().expect("there is a front");
            self.release(&bundle);
            if at == (index, term) {
                ours = bundle.tickets;
            } else {
                lost.extend(bundle.tickets.into_iter().flatten());
            }
        }
        (ours, lost)
    }

    /// A snapshot skipped over the log, so nobody here will learn what became of these.
    pub fn abandon(&mut self) -> Vec<ReplyAddress> {
        let bundles: Vec<_> = self.logged.drain(..).map(|(_, bundle)| bundle).collect();
        bundles.iter().for_each(|bundle| self.release(bundle));
        bundles.into_iter().flat_map(|bundle| bundle.tickets).flatten().collect()
    }

    fn release(&mut self, bundle: &Bundle) {
        self.bytes -= bundle.bytes;
        self.footprint -= bundle.footprint;
    }
}
