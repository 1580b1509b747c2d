//! Remembers, roughly and in two bytes each, which keys were evicted from probation lately.

#[derive(Default)]
pub struct Ghosts {
    /// A newer ghost overwrites an older one that hashes to the same place.
    marks: Vec<u16>,
}

impl Ghosts {
    /// Keeps room for about as many ghosts as the cache has entries.
    pub fn fit(&mut self, entries: usize) {
        if !(entries / 2..=entries * 2).contains(&self.marks.len()) {
            self.marks = vec![0; entries];
        }
    }

    pub fn insert(&mut self, hash: u64) {
        if let Some(at) = self.place(hash) {
            self.marks[at] = mark(hash);
        }
    }

    pub fn contains(&self, hash: u64) -> bool {
        self.place(hash).is_some_and(|at| self.marks[at] == mark(hash))
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.marks[..])
    }

    fn place(&self, hash: u64) -> Option<usize> {
        ((hash >> 16) as usize).checked_rem(self.marks.len())
    }
}

fn mark(hash: u64) -> u16 {
    (hash as u16).max(1)
}
