//! Counts the links of each list, as its pages go by.

use liana_client::Id;

use crate::cluster::List;

#[derive(Default)]
pub struct Counter(Option<Counting>);

struct Counting {
    id: Id,
    kind: String,
    stored: u64,
    found: u64,
}

impl Counter {
    /// Says what is wrong with the list before this one, if this is the start of another.
    pub fn add(&mut self, list: &List) -> Option<String> {
        let goes_on = self.0.as_ref().is_some_and(|last| last.id == list.id && last.kind == list.kind.name);
        let wrong = if goes_on { None } else { self.finish() };
        let start = || Counting { id: list.id, kind: list.kind.name.clone(), stored: list.count, found: 0 };
        self.0.get_or_insert_with(start).found += list.links.len() as u64;
        wrong
    }

    pub fn finish(&mut self) -> Option<String> {
        let Counting { id, kind, stored, found } = self.0.take()?;
        (stored != found)
            .then(|| format!("wrong count: the list ({id}, {kind}) says {stored}, and has {found} links"))
    }
}
