//! A third model: the logs and terms of a shard that moves to other voters, after which whole machines are restored.
//!
//! It follows the move through joint consensus, with elections, restarts and lagging replicas at any point. Once the move
//! is done, former voters return as they were at any earlier commit, without their records of the config. An election, and
//! a round of acknowledgments, is one step here, since [the main model](crate::cluster) has explored their messages.

use stateright::{Checker, Model, Property};
use tinyvec::ArrayVec;

use crate::node_set::{MAX_NODES, Node, NodeSet};

/// The first term of the era in which the voters change.
const NEW_ERA: u8 = 16;
const MAX_LOG: usize = 6;

/// No two replicas commit different entries at one index.
const NO_FORK: &str = "no fork";
/// If they do, the config shows which of the two is on the fork, and never says so of the other.
const FORK_IS_TOLD_APART: &str = "a fork is told apart";
/// Any entry of a forked copy may be its last write. If its version alone stops the shard, the shard does lack it.
const NO_FALSE_LOSS: &str = "no false loss";
/// No primary of the present voters lacks an entry that they have committed.
const PRESENT_VOTERS_KEEP_LOG: &str = "the present voters keep their log";
/// An example, which shows that the model gets as far as a fork that is discarded.
const FORK_IS_QUARANTINED: &str = "a fork is quarantined";

/// One move, and the faults during and after it.
#[derive(Clone, Copy, Debug)]
pub struct Move {
    /// The voters before the move.
    pub old: NodeSet,
    /// The voters after it.
    pub new: NodeSet,
    /// How many elections there may be, besides the one that begins the new era.
    pub elections: u8,
    /// How many restarts there may be before the move is done.
    pub restarts: u8,
    /// The rule that the old voters are unanimous only while no outsider has a later config than theirs. A cluster whose
    /// outsiders have all been restored too is without it.
    pub needs_outsider: bool,
    /// The rule that the group skips to a new era of terms before the old voters retire.
    pub begins_era: bool,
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
    /// Whether its version is later than the one that the config records with the arrival.
    is_late: bool,
}

type Log = ArrayVec<[Entry; MAX_LOG]>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replica {
    term: u8,
    log: Log,
    commit: u8,
    is_primary: bool,
    recovering: bool,
    /// It has stopped recovering by winning an election, and has committed no entry since that it did not have then.
    has_only_won: bool,
    /// Whether its config has the arrival.
    knows_arrival: bool,
}

/// One state of the model.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    replicas: [Replica; MAX_NODES],
    /// All that has been committed, other than on a fork.
    committed: Log,
    /// The term and the index of the arrival. Every running leader has recorded it, until its machine is restored.
    arrival: Option<(u8, u8)>,
    restored: NodeSet,
    elections: u8,
    restarts: u8,
    has_quarantined: bool,
}

/// One step of the model.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// The node wins the next term with the votes of these nodes, and appends an entry.
    Elect(Node, NodeSet),
    /// The primary does the same in the new era.
    BeginEra(Node, NodeSet),
    /// The primary appends the next change of the voters.
    Change(Node),
    /// The primary sends its log to these nodes, and commits it if their acknowledgments count.
    Replicate(Node, NodeSet),
    /// The node restarts with its disk intact.
    Restart(Node),
    /// The config records that the primary's group has arrived, and the change is done. These nodes are down, and miss that.
    Finish(Node, NodeSet),
    /// The node's machine returns as it was when it had committed this many entries.
    Restore(Node, u8),
    /// A restored or returning node gets the present config, and quarantines its copy if that is on a fork.
    Learn(Node),
}

impl Replica {
    fn applied(&self) -> Entry {
        self.log[usize::from(self.commit) - 1]
    }

    fn last(&self) -> (u8, u8) {
        (self.log[self.log.len() - 1].term, self.log.len() as u8)
    }

    fn is_on(&self, log: &Log) -> bool {
        self.log.iter().zip(log).take(self.commit.into()).all(|(ours, theirs)| ours == theirs)
    }

    fn restarted(log: &[Entry], knows_arrival: bool) -> Replica {
        let (log, commit): (Log, _) = (log.iter().copied().collect(), log.len() as u8);
        Replica {
            term: log[log.len() - 1].term,
            log,
            commit,
            is_primary: false,
            recovering: true,
            has_only_won: false,
            knows_arrival,
        }
    }
}

impl Move {
    fn new(old: &[u8], new: &[u8], elections: u8, restarts: u8) -> Move {
        let [old, new] = [old, new].map(|nodes| nodes.iter().copied().map(Node).collect());
        Move { old, new, elections, restarts, needs_outsider: true, begins_era: true }
    }

    /// The moves that `cargo test` explores.
    pub fn small() -> [Move; 3] {
        [Move::new(&[0], &[0, 1, 2], 2, 0), Move::new(&[0], &[1], 3, 2), Move::new(&[0, 1], &[2], 2, 0)]
    }

    /// The moves that `make model-check` explores as well.
    pub fn large() -> [Move; 2] {
        [Move::new(&[0], &[0, 1, 2], 3, 1), Move::new(&[0, 1, 2], &[0, 3, 4], 1, 0)]
    }

    /// Checks that the invariants hold, and that each of the two rules is needed for that.
    pub fn check(self) -> Result<(), String> {
        let without_outsider = Move { needs_outsider: false, ..self };
        let without_era = Move { begins_era: false, ..without_outsider };
        let searches = [
            (self, NO_FORK, false),
            (without_outsider, NO_FORK, true),
            (without_outsider, FORK_IS_TOLD_APART, false),
            (without_outsider, NO_FALSE_LOSS, false),
            (without_outsider, PRESENT_VOTERS_KEEP_LOG, false),
            (without_outsider, FORK_IS_QUARANTINED, true),
            (without_era, FORK_IS_TOLD_APART, true),
        ];
        searches.into_iter().try_for_each(|(scenario, property, must_find)| match scenario.find(property) {
            found if found.is_some() == must_find => Ok(()),
            found => Err(format!("the search for '{property}' in {scenario:?} gave {found:?}")),
        })
    }

    /// Returns the steps to a state that violates the invariant of this name, or that is the example of this name.
    fn find(self, property: &'static str) -> Option<Vec<Step>> {
        let search = Search { scenario: self, property };
        search.checker().spawn_bfs().join().discovery(property).map(|path| path.into_actions())
    }

    fn nodes(&self) -> NodeSet {
        self.old.iter().chain(self.new.iter()).collect()
    }

    fn sets(&self, voters: Voters) -> [NodeSet; 2] {
        match voters {
            Voters::Old => [self.old; 2],
            Voters::Joint => [self.old, self.new],
            Voters::New => [self.new; 2],
        }
    }

    /// Whether the agreement of these nodes, which include `node`, decides for the voters that `node` has applied.
    fn counts(&self, state: &State, node: Node, agreeing: NodeSet) -> bool {
        let replica = &state.replicas[node.index()];
        let sets = self.sets(replica.applied().voters);
        let caught_up = agreeing.filter(|it| !state.replicas[it.index()].recovering);
        // Some outsider has the arrival once there is one, so a node that lacks it would first be sent it.
        let lacks_outsider = self.needs_outsider
            && replica.applied().voters == Voters::Old
            && state.arrival.is_some()
            && !replica.knows_arrival;
        (!replica.recovering && sets.iter().all(|&set| caught_up.is_majority_of(set)))
            || (!lacks_outsider && sets.iter().all(|&set| agreeing.includes_all_of(set)))
    }

    fn is_fork(&self, state: &State, replica: &Replica) -> bool {
        let Some((term, _)) = state.arrival else { return false };
        let first_term = if self.begins_era { NEW_ERA } else { term };
        replica.applied().term < first_term && replica.applied().is_late
    }

    fn elect(&self, state: &mut State, node: Node, term: u8, granting: NodeSet) -> Option<()> {
        let candidate = state.replicas[node.index()];
        let grants = |voter: Node| {
            let voter = &state.replicas[voter.index()];
            // A voter tells the candidate of a commit that changes the voters, which ends the campaign.
            let knows_more = voter.applied().voters != candidate.applied().voters
                && voter.commit > candidate.commit
                && voter.is_on(&candidate.log);
            voter.term < term
                && voter.last() <= candidate.last()
                && !knows_more
                && (!voter.knows_arrival || Some(candidate.last()) >= state.arrival)
                && self.may_talk(state, &candidate, voter)
        };
        let is_voter = self.sets(candidate.applied().voters).iter().any(|set| set.contains(node));
        if !is_voter || candidate.log.len() == MAX_LOG || !granting.iter().all(grants) {
            return None;
        }
        self.counts(state, node, granting).then_some(())?;
        for voter in granting.iter() {
            let voter = &mut state.replicas[voter.index()];
            (voter.term, voter.is_primary) = (term, false);
        }
        let winner = &mut state.replicas[node.index()];
        winner.has_only_won |= winner.recovering;
        (winner.is_primary, winner.recovering) = (true, false);
        let voters = winner.log[winner.log.len() - 1].voters;
        winner.log.push(Entry { term, voters, is_late: state.arrival.is_some() });
        Some(())
    }

    /// Nodes that are connected soon have one config, and [`Step::Learn`] stands for that. A fork's messages that come sooner
    /// are dropped only if their term is below the arrival's.
    fn may_talk(&self, state: &State, sender: &Replica, receiver: &Replica) -> bool {
        let is_too_old = state.arrival.is_some_and(|(term, _)| sender.term < term);
        match (sender.knows_arrival, receiver.knows_arrival) {
            (true, false) => false,
            (_, true) => !is_too_old,
            (false, false) => true,
        }
    }

    fn replicate(&self, state: &mut State, node: Node, receivers: NodeSet) -> Option<()> {
        let mut primary = state.replicas[node.index()];
        let takes = |peer: &Replica| {
            peer.term <= primary.term && peer.is_on(&primary.log) && self.may_talk(state, &primary, peer)
        };
        receivers.iter().all(|peer| takes(&state.replicas[peer.index()])).then_some(())?;
        let commits = self.counts(state, node, receivers);
        let known_commit = primary.commit;
        if commits {
            (primary.commit, primary.has_only_won) = (primary.log.len() as u8, false);
            if primary.is_on(&state.committed) && primary.log.len() > state.committed.len() {
                state.committed = primary.log;
            }
        }
        for peer in receivers.without(node).iter() {
            let peer = &mut state.replicas[peer.index()];
            // It stops recovering once the others have committed an entry for it, which this model need not add.
            let recovering = peer.recovering && !(commits && known_commit == primary.commit);
            let commit = peer.commit.max(known_commit).min(primary.log.len() as u8);
            let has_only_won = peer.has_only_won && primary.log[usize::from(commit) - 1].term < primary.term;
            *peer = Replica {
                commit,
                recovering,
                has_only_won,
                is_primary: false,
                knows_arrival: peer.knows_arrival,
                ..primary
            };
        }
        primary.is_primary = self.sets(primary.applied().voters).iter().any(|set| set.contains(node));
        state.replicas[node.index()] = primary;
        Some(())
    }

    /// The group's next members, once the primary has applied all of its log.
    fn next_voters(&self, node: Node, primary: &Replica) -> Option<Voters> {
        let is_ready = primary.is_primary
            && usize::from(primary.commit) == primary.log.len()
            && primary.log.len() < MAX_LOG;
        match primary.applied().voters {
            _ if !is_ready || primary.applied().is_late => None,
            Voters::Old => Some(Voters::Joint),
            Voters::Joint if self.new.contains(node) => Some(Voters::New),
            Voters::Joint | Voters::New => None,
        }
    }

    fn may_restore(&self, state: &State, node: Node) -> bool {
        let restored = state.restored.with(node);
        state.arrival.is_some()
            && !state.restored.contains(node)
            && self.new.filter(|it| !restored.contains(it)).is_majority_of(self.new)
    }
}

/// A search for one property, which ends when that is found.
struct Search {
    scenario: Move,
    property: &'static str,
}

impl Model for Search {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let log = [Entry { term: 1, ..Entry::default() }];
        let mut replicas = [Replica { recovering: false, ..Replica::restarted(&log, false) }; MAX_NODES];
        replicas[0].is_primary = true;
        vec![State { replicas, committed: replicas[0].log, ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let scenario = &self.scenario;
        let nodes = scenario.nodes();
        for (node, replica) in nodes.iter().zip(&state.replicas) {
            let subsets = (0..1 << nodes.len()).map(|bits: u8| nodes.filter(|it| bits >> it.0 & 1 == 1));
            let next_voters = scenario.next_voters(node, replica);
            let needs_era = scenario.begins_era && next_voters == Some(Voters::New) && replica.term < NEW_ERA;
            for set in subsets.filter(|set| set.contains(node)) {
                steps.extend((state.elections < scenario.elections).then_some(Step::Elect(node, set)));
                steps.extend(needs_era.then_some(Step::BeginEra(node, set)));
                steps.extend(replica.is_primary.then_some(Step::Replicate(node, set)));
            }
            if state.arrival.is_none() {
                steps.extend((next_voters.is_some() && !needs_era).then_some(Step::Change(node)));
                steps.extend((state.restarts < scenario.restarts).then_some(Step::Restart(node)));
                let has_arrived = replica.is_primary && replica.applied().voters == Voters::New;
                // A primary that misses the arrival may commit an earlier entry with restored voters, which is taken for a loss.
                let may_miss =
                    if scenario.needs_outsider { scenario.old.without(node) } else { NodeSet::default() };
                let missing = may_miss.iter().map(NodeSet::only).chain([NodeSet::default()]);
                steps.extend(missing.filter(|_| has_arrived).map(|missing| Step::Finish(node, missing)));
            } else if !replica.knows_arrival {
                steps.push(Step::Learn(node));
            } else if scenario.old.contains(node) && scenario.may_restore(state, node) {
                steps.extend((1..=replica.commit).map(|entries| Step::Restore(node, entries)));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let (scenario, mut next) = (&self.scenario, *state);
        let replica = |node: Node| state.replicas[node.index()];
        match step {
            Step::Elect(node, granting) => {
                next.elections += 1;
                scenario.elect(&mut next, node, replica(node).term + 1, granting)?;
            }
            Step::BeginEra(node, granting) => scenario.elect(&mut next, node, NEW_ERA, granting)?,
            Step::Change(node) => {
                let voters = scenario.next_voters(node, &replica(node))?;
                next.replicas[node.index()].log.push(Entry {
                    term: replica(node).term,
                    voters,
                    is_late: false,
                });
            }
            Step::Replicate(node, receivers) => scenario.replicate(&mut next, node, receivers)?,
            Step::Restart(node) => {
                next.restarts += 1;
                next.replicas[node.index()] =
                    Replica { is_primary: false, recovering: true, has_only_won: false, ..replica(node) };
            }
            Step::Finish(node, missing) => {
                next.arrival = Some((replica(node).applied().term, replica(node).commit));
                for other in scenario.nodes().iter() {
                    next.replicas[other.index()].knows_arrival = !missing.contains(other);
                }
            }
            Step::Restore(node, entries) => {
                next.restored.set(node, true);
                next.replicas[node.index()] = Replica::restarted(&replica(node).log[..entries.into()], false);
            }
            Step::Learn(node) if scenario.is_fork(state, &replica(node)) => {
                next.has_quarantined = true;
                next.replicas[node.index()] = Replica::restarted(&state.committed[..1], true);
            }
            Step::Learn(node) => {
                let learner = &mut next.replicas[node.index()];
                learner.knows_arrival = true;
                // It may have won an election among the former voters, and so stopped recovering.
                if learner.has_only_won && Some(learner.last()) < state.arrival {
                    (learner.recovering, learner.is_primary) = (true, false);
                }
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let all = [
            Property::always(NO_FORK, |_, state: &State| {
                state.replicas.iter().all(|it| it.is_on(&state.committed))
            }),
            Property::always(FORK_IS_TOLD_APART, |search: &Search, state: &State| {
                state
                    .replicas
                    .iter()
                    .all(|it| it.is_on(&state.committed) != search.scenario.is_fork(state, it))
            }),
            Property::always(NO_FALSE_LOSS, |search: &Search, state: &State| {
                state.replicas.iter().filter(|it| search.scenario.is_fork(state, it)).all(|it| {
                    it.log
                        .iter()
                        .zip(&state.committed)
                        .all(|(forked, kept)| !forked.is_late || forked != kept)
                })
            }),
            Property::always(PRESENT_VOTERS_KEEP_LOG, |_, state: &State| {
                let latest_term = state.committed[state.committed.len() - 1].term;
                let is_present =
                    |it: &&Replica| it.is_primary && it.knows_arrival && it.last().0 > latest_term;
                state.replicas.iter().filter(is_present).all(|it| it.log.starts_with(&state.committed))
            }),
            Property::sometimes(FORK_IS_QUARANTINED, |_, state: &State| state.has_quarantined),
        ];
        all.into_iter().filter(|property| property.name == self.property).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restored_voters_fork_only_without_an_outsider_and_a_new_era_then_tells_the_fork_apart() {
        for scenario in Move::small() {
            assert_eq!(scenario.check(), Ok(()), "{scenario:?}");
        }
    }
}
