//! The rule by which a cache tells that a reply shows each isolated block whole, and the check of that rule.
//!
//! A block's *needs* is the highest version at which a shard took its locks, and an item's is the highest of the blocks that
//! have written it. An answer is *safe* up to just before its item's earliest lock or mark, or else up to its watermark.
//! **Two answers go together if neither needs more than the other is safe for.** Each block that one shows had then locked
//! the other, and has released it. Answers of one shard at one watermark always go together.
//!
//! A busy list always needs a recent version, and always has a mark, so two such lists would never pass. A replica therefore
//! remembers its recent blocks, and can *narrow* an item's needs to those blocks that also write the other item.
//!
//! The server keeps these numbers beside the items, in the ledgers of `liana_model::ledger`. What those forget is not modelled.

use super::program::{Item, MAX_BLOCKS, SHARDS};
use super::scenarios::Scenario;

/// What a block of one pair needs until its inverse has been confirmed. No answer is safe for it.
pub const UNSETTLED: u8 = u8::MAX;
/// The watermark of a shard's last state, which barriers can raise as far as a reader asks.
const LATEST: u8 = UNSETTLED - 1;

/// What a shard knows of one item, apart from its data.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Stamps {
    /// The number that is stored with the item, and cached with it.
    pub needs: u8,
    /// The version of its earliest lock or mark.
    pub held_since: Option<u8>,
    /// The needs of each block that has written it, which only a replica remembers.
    pub needs_by_block: [u8; MAX_BLOCKS],
    /// The writes that its state includes, which only the check sees.
    pub writes: u16,
}

/// A shard's items after one entry. A cache may answer from any of them, whatever the other shards' caches do.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct View {
    /// The entry's first version.
    pub version: u8,
    /// Each item of the shard.
    pub items: Vec<(Item, Stamps)>,
}

#[derive(Clone, Copy)]
struct Answer {
    item: Item,
    stamps: Stamps,
    watermark: u8,
}

impl Answer {
    fn safe(self) -> u8 {
        self.stamps.held_since.map_or(self.watermark, |since| since - 1)
    }

    fn goes_with(self, other: Answer, needs: impl Fn(Answer, Answer) -> u8) -> bool {
        (self.item.shard(), self.watermark) == (other.item.shard(), other.watermark)
            || (needs(self, other) <= other.safe() && needs(other, self) <= self.safe())
    }
}

/// Whether any two answers that the rule accepts, plain or narrowed, show a block in part. The rule goes by pairs, so pairs are enough.
pub fn has_torn_read(scenario: &Scenario, histories: [&[View]; SHARDS]) -> bool {
    // For each isolated block, its writes to an item.
    let writes_to = |item: Item| -> [u16; MAX_BLOCKS] {
        std::array::from_fn(|block| {
            let is_isolated = scenario.blocks.get(block).is_some_and(|it| it.is_isolated);
            let writes = is_isolated.then(|| scenario.writes_of(block)).into_iter().flatten();
            writes.filter(|(_, write)| write.items().contains(&item)).map(|(name, _)| name.bit()).sum()
        })
    };
    let answers: Vec<_> = (histories.into_iter().flat_map(answers))
        .map(|answer| (answer, writes_to(answer.item)))
        .filter(|(_, writes)| writes.iter().any(|&it| it != 0))
        .collect();
    let narrowed = |ours: Answer, theirs: Answer| {
        let shared = ours.stamps.needs_by_block.into_iter().zip(writes_to(theirs.item));
        shared.filter(|&(_, writes)| writes != 0).map(|(needs, _)| needs).max().unwrap_or(0)
    };
    answers.iter().any(|&(ours, our_writes)| {
        answers.iter().any(|&(theirs, their_writes)| {
            let is_torn = (0..MAX_BLOCKS).any(|block| {
                ours.stamps.writes & our_writes[block] != 0
                    && their_writes[block] & !theirs.stamps.writes != 0
            });
            is_torn && (ours.goes_with(theirs, |it, _| it.stamps.needs) || ours.goes_with(theirs, narrowed))
        })
    })
}

/// Whether the shards' last states all go together.
pub fn last_states_pass(histories: [&[View]; SHARDS]) -> bool {
    let last: Vec<_> = histories.into_iter().flat_map(answers).filter(|it| it.watermark == LATEST).collect();
    last.iter().all(|ours| last.iter().all(|&theirs| ours.goes_with(theirs, |it, _| it.stamps.needs)))
}

/// Each state has the highest watermark that it can have, which is the one that lets most reads pass.
fn answers(history: &[View]) -> impl Iterator<Item = Answer> {
    history.iter().enumerate().flat_map(|(place, view)| {
        let watermark = history.get(place + 1).map_or(LATEST, |next| next.version - 1);
        view.items.iter().map(move |&(item, stamps)| Answer { item, stamps, watermark })
    })
}
