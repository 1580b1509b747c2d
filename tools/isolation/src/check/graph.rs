//! The specification: what writes do when they are made one after another.
//!
//! A state of the graph is only a position in each key's changes. Writes first run on a [`Draft`], and the state moves on if what
//! they have done is what the feed has next.

use std::cmp::Reverse;
use std::iter::successors;

use crate::history::{Ack, Change, History, Value};
use crate::write::{Id, Key, Kind, Link, Write};

/// Stands for the version that an earlier write of the block gives, which no client can name.
const NEW_VERSION: u64 = u64::MAX;

/// Each key's changes, in order.
pub struct Feed<'a>(Vec<Vec<&'a Change>>);

/// A set of keys.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Keys([u64; Key::COUNT.div_ceil(64)]);

/// The state between two transactions.
#[derive(Clone, Hash)]
pub struct Graph {
    /// How many of each key's changes have been made.
    made: Vec<u32>,
    /// The objects that have a TTL, and both sides of the links that a purge has yet to delete.
    pub doomed: Keys,
}

/// What some writes have done to a graph.
pub struct Draft<'a, 'b> {
    feed: &'b Feed<'a>,
    graph: &'b Graph,
    doomed: Keys,
    cap: Cap,
    /// Each change, with the place of the write that made it.
    changes: Vec<(usize, Key, Option<Value>)>,
    /// Each write's result. That of a clear is left out, since a link whose inverse is on its way is in only one list.
    results: Vec<Option<u64>>,
}

/// Which links `KEEP` deletes.
#[derive(Clone, Copy, PartialEq)]
pub enum Cap {
    /// Those that a purge has yet to delete, by their ids, and then the last.
    DoomedFirst,
    /// The last, as in format 13.
    Last,
}

/// A condition has failed.
pub struct Conflict;

impl<'a> Feed<'a> {
    pub fn of(history: &'a History) -> Feed<'a> {
        let mut changes = vec![Vec::new(); Key::COUNT];
        history.changes.iter().for_each(|change| changes[change.key.index()].push(change));
        Feed(changes)
    }

    /// The key's changes that the graph has.
    pub fn made(&self, graph: &Graph, key: Key) -> &[&'a Change] {
        &self.0[key.index()][..graph.made[key.index()] as usize]
    }

    /// The key's first change that the graph lacks.
    pub fn next(&self, graph: &Graph, key: Key) -> Option<&'a Change> {
        self.0[key.index()].get(graph.made[key.index()] as usize).copied()
    }

    /// The key's change at that version, if the graph lacks it.
    fn missing_at(&self, graph: &Graph, key: Key, version: u64) -> Option<&'a Change> {
        let missing = &self.0[key.index()][graph.made[key.index()] as usize..];
        missing.iter().take_while(|it| it.version <= version).find(|it| it.version == version).copied()
    }

    /// The oldest change that the graph lacks.
    pub fn oldest_missing(&self, graph: &Graph) -> Option<&'a Change> {
        let next = self.0.iter().zip(&graph.made).filter_map(|(changes, &made)| changes.get(made as usize));
        next.min_by_key(|change| change.version).copied()
    }
}

impl Keys {
    pub fn all() -> Keys {
        let mut keys = Keys::default();
        (0..Key::COUNT).for_each(|index| keys.set(Key::at(index), true));
        keys
    }

    pub fn has(&self, key: Key) -> bool {
        self.0[key.index() / 64] >> (key.index() % 64) & 1 == 1
    }

    pub fn set(&mut self, key: Key, is_in: bool) {
        let (word, bit) = (&mut self.0[key.index() / 64], 1 << (key.index() % 64));
        *word = if is_in { *word | bit } else { *word & !bit };
    }

    pub fn add_links(&mut self, links: impl IntoIterator<Item = Link>) {
        links.into_iter().flat_map(Link::sides).for_each(|side| self.set(Key::Link(side), true));
    }

    pub fn add_named_by(&mut self, write: &Write) {
        match write.key() {
            Some(Key::Link(link)) => self.add_links([link]),
            Some(object) => self.set(object, true),
            None => {}
        }
    }

    pub fn add(&mut self, other: &Keys) {
        self.0.iter_mut().zip(other.0).for_each(|(ours, theirs)| *ours |= theirs);
    }

    pub fn meets(&self, other: &Keys) -> bool {
        self.0.iter().zip(other.0).any(|(ours, theirs)| ours & theirs != 0)
    }

    pub fn iter(self) -> impl Iterator<Item = Key> {
        let bits = |word: u64| {
            successors(Some(word), |rest| Some(rest & rest.wrapping_sub(1))).take_while(|&it| it != 0)
        };
        let words = self.0.into_iter().enumerate();
        words.flat_map(move |(place, word)| {
            bits(word).map(move |rest| Key::at(64 * place + rest.trailing_zeros() as usize))
        })
    }

    /// All that the writes can read or change, also by an expiry.
    pub fn of(writes: &[Write]) -> Keys {
        let mut keys = Keys::default();
        for write in writes {
            keys.add_named_by(write);
            match *write {
                Write::Purge { id } | Write::Put { id, ttl: Some(_), .. } => keys.add_links(Link::all_of(id)),
                Write::Clear { id, kind } => keys.add_links(Link::all_in(id, kind)),
                Write::Add { link, limit, keep, .. } if limit.or(keep).is_some() => {
                    keys.add_links(Link::all_in(link.0, link.1))
                }
                Write::Retype { link, to } => keys.add_links([Link(link.0, to, link.2)]),
                _ => {}
            }
        }
        keys
    }
}

impl Graph {
    pub fn empty() -> Graph {
        Graph { made: vec![0; Key::COUNT], doomed: Keys::default() }
    }

    /// Makes the writes on a draft.
    pub fn run<'a, 'b>(
        &'b self,
        feed: &'b Feed<'a>,
        writes: &[Write],
        cap: Cap,
    ) -> Result<Draft<'a, 'b>, Conflict> {
        let mut draft =
            Draft { feed, graph: self, doomed: self.doomed, cap, changes: Vec::new(), results: Vec::new() };
        for write in writes {
            let result = draft.write(write)?;
            draft.results.push(write.key().map(|_| result));
        }
        Ok(draft)
    }
}

impl<'a> Draft<'a, '_> {
    /// The graph after the writes, and the feed's changes that they made. Fails unless the feed and the replies agree with them.
    pub fn commit(&self, writes: &[Write], acks: Option<&[Ack]>) -> Result<(Graph, Vec<&'a Change>), String> {
        for (place, (result, ack)) in self.results.iter().zip(acks.unwrap_or_default()).enumerate() {
            if result.is_some_and(|result| result != ack.result) {
                return Err(format!("the result of write {place} would be {result:?}"));
            }
        }
        let mut graph = Graph { made: self.graph.made.clone(), doomed: self.doomed };
        let mut made = Vec::new();
        // A write gives one version to all that it changes in its own item, whether or not a reply has named that version.
        let mut versions = Vec::from_iter((0..writes.len()).map(|place| Some(acks?[place].version)));
        for (place, key, value) in &self.changes {
            let is_own = writes[*place].key().map(Key::item) == Some(key.item());
            let mut has_version = |version| !is_own || *versions[*place].get_or_insert(version) == version;
            match self.feed.next(&graph, *key) {
                Some(next) if next.value == *value && has_version(next.version) => made.push(next),
                next => {
                    return Err(format!("write {place} would give {key:?} {value:?}, but next is {next:?}"));
                }
            }
            graph.made[key.index()] += 1;
        }
        // No other step can make a delete at a cap's version. Its link may not even have been added yet, and the search would
        // then learn that the cap came too early only when that link was next used.
        for (write, ack) in writes.iter().zip(acks.unwrap_or_default()) {
            let &Write::Add { link: Link(id, kind, _), keep: Some(_), .. } = write else { continue };
            let missing = |link| self.feed.missing_at(&graph, Key::Link(link), ack.version);
            if let Some(missed) =
                Link::all_in(id, kind).find_map(missing).filter(|_| write.changes_its_key(Some(ack)))
            {
                return Err(format!("its KEEP would not make {missed:?}"));
            }
        }
        let is_spared = |&key: &Key| matches!(key, Key::Link(_)) && self.feed.next(&graph, key).is_none();
        if self.doomed != self.graph.doomed
            && let Some(key) = self.doomed.iter().find(is_spared)
        {
            return Err(format!("it would purge {key:?}, which is never deleted"));
        }
        Ok((graph, made))
    }

    /// The key's value, and the version of the change that set it.
    fn find(&self, key: Key) -> Option<(&Value, u64)> {
        match self.changes.iter().rfind(|change| change.1 == key) {
            Some((.., value)) => Some((value.as_ref()?, NEW_VERSION)),
            None => {
                self.feed.made(self.graph, key).last().and_then(|it| Some((it.value.as_ref()?, it.version)))
            }
        }
    }

    fn link(&self, link: Link) -> Option<Value> {
        self.find(Key::Link(link)).map(|(value, _)| value.clone())
    }

    /// The list's links, the first first.
    fn list(&self, id: Id, kind: Kind) -> Vec<Link> {
        let mut links: Vec<_> =
            Link::all_in(id, kind).filter_map(|it| Some((self.link(it)?.time, it))).collect();
        links.sort_by_key(|&(time, link)| Reverse((time, link.2)));
        links.into_iter().map(|(_, link)| link).collect()
    }

    fn beyond_cap(&self, id: Id, kind: Kind, keep: usize) -> Vec<Link> {
        let goes_first = |link: &Link| self.cap == Cap::DoomedFirst && self.doomed.has(Key::Link(*link));
        let mut links = self.list(id, kind);
        links.sort_by_key(|link| goes_first(link).then_some(Reverse(link.2)));
        links.split_off(keep.min(links.len()))
    }

    fn set(&mut self, key: Key, value: Option<Value>) {
        if value.is_some() || self.find(key).is_some() {
            self.changes.push((self.results.len(), key, value));
        }
    }

    /// Any write of a link saves it from a purge.
    fn set_link(&mut self, link: Link, value: Option<Value>) {
        for side in link.sides().map(Key::Link) {
            self.set(side, value.clone());
            self.doomed.set(side, false);
        }
    }

    fn doom(&mut self, links: impl Iterator<Item = Link>) {
        let present: Vec<_> = links.filter(|&link| self.find(Key::Link(link)).is_some()).collect();
        self.doomed.add_links(present);
    }

    /// Returns the write's result.
    fn write(&mut self, write: &Write) -> Result<u64, Conflict> {
        let old = write.key().and_then(|key| self.find(key)).map(|(value, version)| (value.clone(), version));
        let (was_found, version) = (old.is_some(), old.as_ref().map_or(0, |old| old.1));
        let object = |data: String| Some(Value { time: 0, data });
        match *write {
            Write::CheckObject { exists, .. } | Write::CheckLink { exists, .. } if exists != was_found => {
                return Err(Conflict);
            }
            Write::Put { if_version: Some(wanted), .. }
            | Write::Update { if_version: Some(wanted), .. }
            | Write::CheckVersion { version: wanted, .. }
                if wanted != version =>
            {
                return Err(Conflict);
            }
            Write::CheckObject { .. } | Write::CheckLink { .. } | Write::CheckVersion { .. } => {}
            Write::Put { id, ref data, ttl, .. } => {
                self.set(Key::Object(id), object(data.clone()));
                self.doomed.set(Key::Object(id), ttl.is_some());
                return Ok((!was_found).into());
            }
            Write::Update { id, ref data, .. } => self.set(Key::Object(id), old.and(object(data.clone()))),
            // Each patch adds one new member, so a merge is a concatenation.
            Write::Merge { id, ref data } => {
                let merged = old.map(|(old, _)| format!("{},{}", old.data.trim_end_matches('}'), &data[1..]));
                self.set(Key::Object(id), merged.and_then(object));
            }
            Write::Delete { id } | Write::Purge { id } => {
                self.set(Key::Object(id), None);
                self.doomed.set(Key::Object(id), false);
                self.doom(Link::all_of(id).filter(|_| matches!(write, Write::Purge { .. })));
            }
            Write::Clear { id, kind } => self.doom(Link::all_in(id, kind)),
            Write::Add { if_absent: true, .. } if was_found => return Ok(0),
            Write::Add { link, time, ref data, limit, keep, .. } => {
                if !was_found && limit.is_some_and(|limit| self.list(link.0, link.1).len() >= limit) {
                    return Err(Conflict);
                }
                self.set_link(link, Some(Value { time, data: data.clone() }));
                let beyond = keep.map(|keep| self.beyond_cap(link.0, link.1, keep));
                beyond.into_iter().flatten().for_each(|last| self.set_link(last, None));
                return Ok((!was_found).into());
            }
            Write::Increment { link, delta } => {
                let old = self.link(link).filter(|_| !self.doomed.has(Key::Link(link))).unwrap_or_default();
                let time = old.time.saturating_add_signed(delta);
                self.set_link(link, Some(Value { time, ..old }));
                return Ok(time);
            }
            Write::Unlink { link } => self.set_link(link, None),
            Write::Retype { link, to } => {
                if let Some((value, _)) = old {
                    self.set_link(link, None);
                    self.set_link(Link(link.0, to, link.2), Some(value));
                }
            }
        }
        Ok(was_found.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The cap deletes its own link at either place, so only the other link's delete shows which is right.
    #[test]
    fn a_cap_cannot_come_before_the_add_of_a_link_that_it_has_deleted() {
        let [kept, dropped, own] = [3, 2, 1].map(|id2| Link(0, Kind::Tag, id2));
        let change = |link, version, is_set: bool| Change {
            key: Key::Link(link),
            version,
            value: is_set.then(Value::default),
        };
        let changes = vec![
            change(kept, 1, true),
            change(dropped, 2, true),
            change(own, 3, true),
            change(dropped, 3, false),
            change(own, 3, false),
        ];
        let history = History { changes, ..History::default() };
        let feed = Feed::of(&history);
        let add = |graph: Graph, &(link, keep, version): &(Link, Option<usize>, u64)| {
            let writes =
                [Write::Add { link, time: 0, data: String::new(), if_absent: false, limit: None, keep }];
            let draft = graph.run(&feed, &writes, Cap::DoomedFirst).ok()?;
            Some(draft.commit(&writes, Some(&[Ack { result: 1, version }])).ok()?.0)
        };
        let fits = |adds: &[_]| adds.iter().try_fold(Graph::empty(), add).is_some();
        let (first, second, capped) = ((kept, None, 1), (dropped, None, 2), (own, Some(1), 3));
        assert!(fits(&[first, second, capped]));
        assert!(!fits(&[first, capped]));
    }
}
