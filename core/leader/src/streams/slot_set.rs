//! A set of one shard's slots, small enough to stay in the processor's cache.

use liana_model::slot::Slot;

/// One bit for each slot, from the lowest that has been in the set to the highest.
#[derive(Default)]
pub struct SlotSet {
    first_word: usize,
    words: Vec<u64>,
}

impl SlotSet {
    #[inline]
    pub fn contains(&self, slot: Slot) -> bool {
        let (word, bit) = place(slot);
        self.words.get(word.wrapping_sub(self.first_word)).is_some_and(|word| word & bit != 0)
    }

    pub fn set(&mut self, slot: Slot, is_member: bool) {
        if self.contains(slot) == is_member {
            return;
        }
        let (word, bit) = place(slot);
        if self.words.is_empty() {
            self.first_word = word;
        }
        self.words.splice(..0, std::iter::repeat_n(0, self.first_word.saturating_sub(word)));
        self.first_word = self.first_word.min(word);
        self.words.resize(self.words.len().max(word - self.first_word + 1), 0);
        self.words[word - self.first_word] ^= bit;
    }
}

fn place(slot: Slot) -> (usize, u64) {
    (usize::from(slot / 64), 1 << (slot % 64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_set_grows_at_either_end() {
        let mut set = SlotSet::default();
        for (slot, is_member) in
            [(9, false), (5000, true), (16_383, true), (70, true), (64, true), (70, false), (64, true)]
        {
            set.set(slot, is_member);
        }
        assert_eq!(Vec::from_iter((0..=Slot::MAX).filter(|&slot| set.contains(slot))), [64, 5000, 16_383]);
    }
}
