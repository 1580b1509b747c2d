//! A model of how a secondary commits by the voters' announcements, through elections and a change of voters.
//!
//! [The main model](crate::cluster) has announcements among recovering voters and duplicate processes, but no joint consensus and
//! few terms. This one has no lost disks. An announcement stays in the network for ever, so it may arrive at any later moment.

use stateright::{Checker, Model, Property};
use tinyvec::ArrayVec;

use crate::node_set::{MAX_NODES, Node, NodeSet};

const MAX_LOG: usize = 3;
const MAX_TERMS: usize = 4;

/// A part of the protocol. Each variant's comment says what the model does *without* it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Safeguard {
    /// A voter also announces an entry of an earlier term than its own.
    OwnTerm,
    /// A replica counts by the voters that it has applied, although its log has a later change.
    NoPendingChange,
    /// An announcement names an entry by its term and index alone.
    Digest,
}

/// One scenario.
#[derive(Clone, Copy, Debug)]
pub struct Announcements {
    nodes: NodeSet,
    old: NodeSet,
    /// The same as `old`, if the voters do not change.
    new: NodeSet,
    terms: u8,
    entries: usize,
    /// A learner that a primary may reach, and nobody else, after it was resumed from a snapshot of its memory.
    misled: Option<Node>,
    without: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Voters {
    #[default]
    Old,
    Joint,
    New,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Entry {
    term: u8,
    /// The voters once this entry has been applied.
    voters: Voters,
    /// The primary had already proposed another entry at this term and index.
    is_second: bool,
}

type Log = ArrayVec<[Entry; MAX_LOG]>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    term: u8,
    log: Log,
    commit: u8,
    is_primary: bool,
    /// For each term, the last entry of that term that this replica has announced. It is also its acknowledgment.
    announced: [u8; MAX_TERMS + 1],
}

/// One state of the model.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    replicas: [Replica; MAX_NODES],
    has_overtaken_primary: bool,
}

/// One step of the model.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// The node wins a later term with the votes of these nodes.
    Elect(Node, NodeSet),
    /// The primary appends an entry, which takes the next step of the change if it may.
    Propose(Node),
    /// The primary sends the peer this many entries.
    Append(Node, Node, u8),
    /// The primary sends the misled learner its log, with another last entry.
    Mislead(Node),
    /// The node commits up to this index, by the voters that it had after applying this many entries.
    Count(Node, u8, u8),
}

impl Replica {
    fn voters_after(&self, entries: u8) -> Voters {
        self.log[..entries.into()].last().map_or(Voters::Old, |entry| entry.voters)
    }

    fn last(&self) -> (u8, u8) {
        (self.log.last().map_or(0, |entry| entry.term), self.log.len() as u8)
    }

    fn has_pending_change(&self, applied: u8) -> bool {
        self.voters_after(applied) != self.voters_after(self.last().1)
    }
}

impl Announcements {
    fn new(old: &[u8], new: &[u8], terms: u8, entries: usize) -> Announcements {
        let [old, new]: [NodeSet; 2] = [old, new].map(|nodes| nodes.iter().copied().map(Node).collect());
        let nodes = old.iter().chain(new.iter()).collect();
        Announcements { nodes, old, new, terms, entries, misled: None, without: None }
    }

    /// For each safeguard, a scenario that needs it.
    pub fn small() -> [(Announcements, Safeguard); 3] {
        let three = |terms, entries| Announcements::new(&[0, 1, 2], &[0, 1, 2], terms, entries);
        let with_learner = Announcements { nodes: NodeSet::first(4), misled: Some(Node(3)), ..three(2, 1) };
        [
            (three(4, 1), Safeguard::OwnTerm),
            (Announcements::new(&[0], &[1, 2], 3, 3), Safeguard::NoPendingChange),
            (with_learner, Safeguard::Digest),
        ]
    }

    /// The scenarios that `make model-check` explores as well.
    pub fn large() -> [Announcements; 3] {
        let five = [0, 1, 2, 3, 4];
        [
            Announcements::new(&[0, 1, 2], &[0, 1, 2], 4, 2),
            Announcements::new(&[0, 1, 2], &[1, 2, 3], 2, 3),
            Announcements::new(&five, &five, 2, 1),
        ]
    }

    /// Returns the number of states, or else the steps after which two replicas have committed different entries.
    pub fn explore(self) -> Result<usize, Vec<Step>> {
        let checker = self.checker().finish_when(stateright::HasDiscoveries::AnyFailures).spawn_bfs().join();
        if let Some(path) = checker.discovery(NO_FORK) {
            return Err(path.into_actions());
        }
        checker.assert_any_discovery(SECONDARY_COMMITS_FIRST);
        Ok(checker.unique_state_count())
    }

    fn has(&self, safeguard: Safeguard) -> bool {
        self.without != Some(safeguard)
    }

    fn is_quorum(&self, voters: Voters, nodes: NodeSet) -> bool {
        (voters == Voters::New || nodes.is_majority_of(self.old))
            && (voters == Voters::Old || nodes.is_majority_of(self.new))
    }

    fn announce(&self, replica: &mut Replica) {
        let (term, index) = replica.last();
        if term == replica.term || !self.has(Safeguard::OwnTerm) {
            let announced = &mut replica.announced[usize::from(term)];
            *announced = index.max(*announced);
        }
    }

    fn elect(&self, state: &mut State, node: Node, granting: NodeSet) -> Option<()> {
        let candidate = state.replicas[node.index()];
        let term = 1 + granting.iter().map(|voter| state.replicas[voter.index()].term).max()?;
        let wins = term <= self.terms
            && granting.iter().all(|voter| state.replicas[voter.index()].last() <= candidate.last())
            && self.is_quorum(candidate.voters_after(candidate.commit), granting);
        wins.then_some(())?;
        for voter in granting.iter() {
            let replica = &mut state.replicas[voter.index()];
            (replica.term, replica.is_primary) = (term, voter == node);
        }
        Some(())
    }

    fn propose(&self, primary: &mut Replica) {
        let (term, index) = primary.last();
        let may_change =
            self.old != self.new && primary.commit == index && (index == 0 || term == primary.term);
        let voters = match primary.voters_after(index) {
            Voters::Old if may_change => Voters::Joint,
            Voters::Joint if may_change => Voters::New,
            unchanged => unchanged,
        };
        primary.log.push(Entry { term: primary.term, voters, is_second: false });
        self.announce(primary);
    }

    fn append(&self, primary: &Replica, peer: &mut Replica, entries: u8) -> Option<()> {
        (peer.term <= primary.term && !peer.log.iter().any(|entry| entry.is_second)).then_some(())?;
        for (place, &entry) in primary.log[..entries.into()].iter().enumerate().skip(peer.commit.into()) {
            if peer.log.get(place).is_none_or(|own| own.term != entry.term) {
                peer.log.truncate(place);
                peer.log.push(entry);
            }
        }
        (peer.term, peer.is_primary) = (primary.term, false);
        peer.commit = peer.commit.max(primary.commit.min(entries));
        self.announce(peer);
        Some(())
    }

    /// A primary counts the same announcements, as acknowledgments, and does so even while a change is pending.
    fn counts(&self, state: &State, replica: &Replica, index: u8, applied: u8) -> bool {
        let entry = replica.log[usize::from(index) - 1];
        let has_entry = |node: Node| state.replicas[node.index()].announced[usize::from(entry.term)] >= index;
        let may_count = match replica.is_primary {
            true => applied == replica.commit && entry.term == replica.term,
            false => !replica.has_pending_change(applied) || !self.has(Safeguard::NoPendingChange),
        };
        may_count
            && !(entry.is_second && self.has(Safeguard::Digest))
            && self.is_quorum(replica.voters_after(applied), self.nodes.filter(has_entry))
    }
}

const NO_FORK: &str = "no two replicas commit different entries at one index";
const SECONDARY_COMMITS_FIRST: &str = "a secondary commits an entry before any other replica";

impl Model for Announcements {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for (node, replica) in self.nodes.iter().zip(&state.replicas) {
            let last = replica.last().1;
            for index in replica.commit + 1..=last {
                steps.extend((0..=replica.commit).map(|applied| Step::Count(node, index, applied)));
            }
            if Some(node) == self.misled {
                continue;
            }
            let subsets =
                (0..1 << self.nodes.len()).map(|bits: u8| self.nodes.filter(|it| bits >> it.0 & 1 == 1));
            steps.extend(subsets.filter(|set| set.contains(node)).map(|set| Step::Elect(node, set)));
            if replica.is_primary {
                steps.extend((replica.log.len() < self.entries).then_some(Step::Propose(node)));
                steps.extend((self.misled.is_some() && last > replica.commit).then_some(Step::Mislead(node)));
                for peer in self.nodes.without(node).iter() {
                    steps.extend((1..=last).map(|entries| Step::Append(node, peer, entries)));
                }
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        match step {
            Step::Elect(node, granting) => self.elect(&mut next, node, granting)?,
            Step::Propose(node) => self.propose(&mut next.replicas[node.index()]),
            Step::Append(node, peer, entries) => {
                self.append(&state.replicas[node.index()], &mut next.replicas[peer.index()], entries)?
            }
            Step::Mislead(node) => {
                let mut resumed = state.replicas[node.index()];
                resumed.log.last_mut()?.is_second = true;
                self.append(&resumed, &mut next.replicas[self.misled?.index()], resumed.last().1)?
            }
            Step::Count(node, index, applied) => {
                let replica = &mut next.replicas[node.index()];
                self.counts(state, replica, index, applied).then_some(())?;
                replica.commit = index;
                next.has_overtaken_primary |=
                    !replica.is_primary && state.replicas.iter().all(|other| other.commit < index);
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_FORK, |_, state: &State| {
                let committed = state.replicas.iter().map(|replica| &replica.log[..replica.commit.into()]);
                let longest = committed.clone().max_by_key(|log| log.len()).unwrap_or_default();
                committed.into_iter().all(|log| longest.starts_with(log))
            }),
            Property::sometimes(SECONDARY_COMMITS_FIRST, |_, state: &State| state.has_overtaken_primary),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn secondaries_commit_only_what_every_later_primary_has_and_each_safeguard_is_needed_for_that() {
        for (scenario, safeguard) in Announcements::small() {
            assert_eq!(scenario.explore().err(), None, "{scenario:?}");
            assert!(
                Announcements { without: Some(safeguard), ..scenario }.explore().is_err(),
                "{safeguard:?}"
            );
        }
    }
}
