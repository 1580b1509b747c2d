//! Counts the links of each list during a scan, and compares the result with the list's stored count.

use liana_client::Id;

use crate::cluster::ScannedList;

#[derive(Default)]
pub struct CountChecker(Option<CurrentList>);

struct CurrentList {
    id: Id,
    kind: String,
    stored: u64,
    found: u64,
}

impl CountChecker {
    /// Counts a part of a list. If the part starts a new list, returns the difference in the previous list, if any.
    pub fn add(&mut self, list: &ScannedList) -> Option<String> {
        let is_same_list =
            self.0.as_ref().is_some_and(|last| last.id == list.id && last.kind == list.kind.name);
        let difference = if is_same_list { None } else { self.finish() };
        let start =
            || CurrentList { id: list.id, kind: list.kind.name.clone(), stored: list.count, found: 0 };
        self.0.get_or_insert_with(start).found += list.links.len() as u64;
        difference
    }

    /// Ends the current list, and describes the difference if its stored count is wrong.
    pub fn finish(&mut self) -> Option<String> {
        let CurrentList { id, kind, stored, found } = self.0.take()?;
        if stored == found {
            return None;
        }
        Some(format!("wrong count: the list ({id}, {kind}) says {stored}, and has {found} links"))
    }
}
