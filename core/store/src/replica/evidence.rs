//! What other nodes have told a replica that may show a [loss](super::loss).

use std::collections::{BTreeMap, BTreeSet};

use liana_model::NodeId;
use liana_model::cluster::LogPosition;
use liana_model::history::{Relation, ShardPosition};

/// A replica that is this many primaries behind ignores further positions. Their senders will repeat them.
const MAX_UNJUDGED: usize = 16;

#[derive(Default)]
pub struct Evidence {
    /// The peers that have said that they are rebuilding, since this replica last applied an entry.
    pub rebuilding: BTreeSet<NodeId>,
    /// The reported positions that this replica has yet to reach, and so cannot judge yet: the furthest for each
    /// primary's nonce. One position would not do, since a fork's newer positions would displace the lost ones.
    unjudged: BTreeMap<u32, Unjudged>,
}

struct Unjudged {
    position: ShardPosition,
    /// The first entry that this replica has proposed since it heard of the position. The position was committed
    /// by then, so it must come before that entry. This holds even if the lost writes had higher terms and clocks.
    precedes: Option<LogPosition>,
}

impl Evidence {
    /// `set_aside` is the position of a damaged copy on the same node.
    pub fn new(set_aside: Option<ShardPosition>) -> Evidence {
        let mut evidence = Evidence::default();
        set_aside.into_iter().for_each(|position| evidence.keep(position));
        evidence
    }

    pub fn is_empty(&self) -> bool {
        self.rebuilding.is_empty() && self.unjudged.is_empty()
    }

    pub fn unjudged(&self) -> impl Iterator<Item = ShardPosition> {
        self.unjudged.values().map(|it| it.position)
    }

    pub fn keep(&mut self, position: ShardPosition) {
        let is_wanted = match self.unjudged.get(&position.nonce) {
            Some(kept) => kept.position.version < position.version,
            None => self.unjudged.len() < MAX_UNJUDGED,
        };
        if is_wanted {
            self.unjudged.insert(position.nonce, Unjudged { position, precedes: None });
        }
    }

    pub fn note_proposal(&mut self, entry: LogPosition) {
        for unjudged in self.unjudged.values_mut() {
            if unjudged.precedes.is_none_or(|earlier| earlier.term < entry.term) {
                unjudged.precedes = Some(entry);
            }
        }
    }

    /// Judges the positions for a replica that has applied the entry `applied`, and keeps those still to come.
    pub fn shows_divergence(
        &mut self,
        applied: LogPosition,
        relation: impl Fn(&ShardPosition) -> Relation,
    ) -> bool {
        let mut has_diverged = false;
        self.unjudged.retain(|_, Unjudged { position, precedes }| {
            let relation = relation(position);
            let is_overdue =
                precedes.is_some_and(|entry| entry.term == applied.term && entry.index <= applied.index);
            has_diverged |=
                relation == Relation::Diverged || (relation == Relation::NotReached && is_overdue);
            relation == Relation::NotReached
        });
        has_diverged
    }
}
