//! Completes the blocks that a [cut](liana_model::cut) has caught on their way, by redoing their late writes on the rows of
//! a shard's view.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use liana_client::{Id, Link, LinkType, Object};
use liana_model::cluster::Topology;
use liana_model::list::{MAX_EXCESS, excess, incremented};

use crate::cluster::{LateWrite, ScannedList};
use crate::row::Row;

/// A link's id1, id2 and type.
type LinkKey<'c> = (Id, Id, &'c str);

/// Holds back the rows that the late writes of one shard name, until the whole view has been read.
pub struct Redo<'c> {
    writes: &'c [LateWrite],
    link_types: &'c [LinkType],
    /// Each object's type and row.
    objects: BTreeMap<Id, Option<(String, Row)>>,
    /// The saved sides, each with whether it is doomed. A retype can still move a doomed link, but an increment starts it again.
    links: BTreeMap<LinkKey<'c>, Option<(Link, bool)>>,
    /// The lists that an add with `KEEP` names, by their id1 and type.
    capped: BTreeMap<(Id, &'c str), CappedList>,
}

#[derive(Default)]
struct CappedList {
    /// How many of the list's last links the late writes may delete. Those are held back too.
    reach: u64,
    /// How many of the view's links have been read, and how many of those have not been held back.
    read: u64,
    passed: u64,
    /// How many of those that have passed are doomed.
    doomed: u64,
}

/// The shards' read views are from different moments, so a link and its inverse may disagree. Only the side on the shard
/// that orders the link is saved. That side is never behind, and all links between two ids then come from one moment.
pub fn is_saved_side(id1: Id, kind: &LinkType, id2: Id) -> bool {
    kind.inverse.is_none() || Topology::ordering_id_first(id1, id2).0 == id1
}

impl<'c> Redo<'c> {
    pub fn new(writes: &'c [LateWrite], link_types: &'c [LinkType]) -> Result<Redo<'c>> {
        let mut redo = Redo {
            writes,
            link_types,
            objects: BTreeMap::new(),
            links: BTreeMap::new(),
            capped: BTreeMap::new(),
        };
        for write in
            writes.iter().filter(|write| write.operation.starts_with("link") && write.limit.is_some())
        {
            redo.capped.entry((write.id, &write.kind)).or_default();
        }
        for write in writes {
            match write.operation.as_str() {
                "put" | "update" | "del" => _ = redo.objects.insert(write.id, None),
                "link" | "linknx" | "incr" | "decr" | "unlink" | "retype" => {
                    if let Some(list) = redo.capped.get_mut(&(write.id, &write.kind)) {
                        list.reach += 1 + MAX_EXCESS as u64;
                    }
                    let (old, new) = redo.sides_named_by(write)?;
                    redo.links.extend(old.into_iter().chain(new).map(|side| (side, None)));
                }
                "inverse" | "isolated" => {}
                other => bail!("the server has a late write of the unknown kind '{other}'"),
            }
        }
        Ok(redo)
    }

    /// Returns true if the object must not be saved as it is.
    pub fn takes_object(&mut self, id: Id, object: &Object, ttl: Option<u64>) -> bool {
        self.objects
            .get_mut(&id)
            .map(|held| {
                *held = Some((object.kind.clone(), Row::Object { id, data: object.data.clone(), ttl }))
            })
            .is_some()
    }

    /// Returns true if the link must not be saved as it is.
    pub fn takes_link(&mut self, list: &ScannedList, link: &Link, is_doomed: bool) -> bool {
        let mut of_id = self.capped.range_mut((list.id, "")..).take_while(|(key, _)| key.0 == list.id);
        if let Some((&(id1, kind), capped)) = of_id.find(|(key, _)| key.1 == list.kind.name) {
            capped.read += 1;
            if capped.read + capped.reach > list.count {
                self.links.entry((id1, link.id2, kind)).or_default();
            }
            let passes = !self.links.contains_key(&(id1, link.id2, kind));
            capped.passed += u64::from(passes);
            capped.doomed += u64::from(passes && is_doomed);
        }
        let of_pair = self.links.range_mut((list.id, link.id2, "")..);
        let mut of_pair = of_pair.take_while(|(key, _)| (key.0, key.1) == (list.id, link.id2));
        let held = of_pair.find(|(key, _)| key.2 == list.kind.name);
        held.map(|(_, held)| *held = Some((link.clone(), is_doomed))).is_some()
    }

    /// As [`Redo::takes_link`], for a caller that has a list's links in no order. All those of a capped list are held back.
    pub fn takes_link_in_any_order(&mut self, id1: Id, kind: &str, link: &Link, is_doomed: bool) -> bool {
        let capped = self.capped.range((id1, "")..).take_while(|(key, _)| key.0 == id1).map(|(key, _)| key.1);
        let named =
            self.links.range((id1, link.id2, "")..).take_while(|(key, _)| (key.0, key.1) == (id1, link.id2));
        let held = capped.chain(named.map(|(key, _)| key.2)).find(|&name| name == kind);
        held.map(|kind| self.links.insert((id1, link.id2, kind), Some((link.clone(), is_doomed)))).is_some()
    }

    /// Returns the rows that the late writes leave, each with its type.
    ///
    /// An isolated block may set a link's inverse first, and a purge may have found that. `is_purged` says so of a saved side,
    /// given the place of its write among the late ones.
    pub fn finish(mut self, is_purged: impl Fn(usize, Id, &str, Id) -> bool) -> Result<Vec<(String, Row)>> {
        let mut is_next_isolated = false;
        for (place, write) in self.writes.iter().enumerate() {
            let is_isolated = std::mem::replace(&mut is_next_isolated, write.operation == "isolated");
            let object = self.objects.get_mut(&write.id);
            match (write.operation.as_str(), object) {
                ("put", Some(object)) => {
                    *object = Some((
                        write.kind.clone(),
                        Row::Object { id: write.id, data: write.link.data.clone(), ttl: write.limit },
                    ))
                }
                ("update", Some(Some((_, Row::Object { data, .. })))) => data.clone_from(&write.link.data),
                ("del", Some(object)) => *object = None,
                ("link" | "linknx" | "incr" | "decr" | "unlink" | "retype", _) => {
                    self.redo_link(write, |(id1, id2, kind)| is_isolated && is_purged(place, id1, kind, id2))?
                }
                _ => {}
            }
        }
        let objects = self.objects.into_values().flatten();
        let links = self.links.into_iter().filter_map(|((id1, id2, kind), held)| {
            let (link, _) = held.filter(|(_, is_doomed)| !is_doomed)?;
            Some((kind.to_owned(), Row::link(id1, Link { id2, ..link })))
        });
        Ok(objects.chain(links).collect())
    }

    fn redo_link(&mut self, write: &'c LateWrite, is_doomed: impl Fn(LinkKey) -> bool) -> Result<()> {
        let (old, new) = self.sides_named_by(write)?;
        if write.operation == "linknx" && new.iter().any(|side| self.links[side].is_some()) {
            return Ok(());
        }
        let mut found = None;
        for side in old {
            found = found.or(self.links.insert(side, None).flatten());
        }
        let value = match write.operation.as_str() {
            "link" | "linknx" => Some(write.link.clone()),
            // The shard's own result may include increments that the cut does not.
            operation @ ("incr" | "decr") => {
                let delta = i64::try_from(write.link.time)? * if operation == "decr" { -1 } else { 1 };
                let counter = found.filter(|(_, is_doomed)| !is_doomed);
                let link = counter.map_or(Link { time: 0, ..write.link.clone() }, |(link, _)| link);
                Some(Link { time: incremented(link.time, delta), ..link })
            }
            _ => found.map(|(link, _)| link),
        };
        if let Some(value) = value {
            self.links.extend(new.into_iter().map(|side| (side, Some((value.clone(), is_doomed(side))))));
        }
        if let Some(keep) = write.limit {
            self.cap((write.id, &write.kind), keep);
        }
        Ok(())
    }

    fn cap(&mut self, list @ (id1, kind): (Id, &'c str), keep: u64) {
        let of_id = self.links.range_mut((id1, 0, "")..).take_while(|(key, _)| key.0 == id1);
        let mut held: Vec<_> = of_id.filter(|(key, held)| key.2 == kind && held.is_some()).collect();
        let rank = |(link, is_doomed): &(Link, bool)| (!is_doomed, if *is_doomed { 0 } else { link.time });
        held.sort_unstable_by_key(|(key, held)| (held.as_ref().map(rank), key.1));
        let capped = self.capped.get_mut(&list).expect("every capped list has been noted");
        let excess = excess(capped.passed + held.len() as u64, keep) as u64;
        // Doomed links go before any other. Those that have passed are not saved anyway.
        let gone = excess.min(capped.doomed);
        (capped.passed, capped.doomed) = (capped.passed - gone, capped.doomed - gone);
        held.into_iter().take((excess - gone) as usize).for_each(|(_, held)| *held = None);
    }

    /// The saved sides that the write empties, and those that it then sets.
    fn sides_named_by(&self, write: &'c LateWrite) -> Result<(Vec<LinkKey<'c>>, Vec<LinkKey<'c>>)> {
        let named = self.saved_sides(write, &write.kind)?;
        Ok(match write.operation.as_str() {
            "link" | "linknx" => (Vec::new(), named),
            "incr" | "decr" => (named.clone(), named),
            "retype" => (named, self.saved_sides(write, str::from_utf8(&write.link.data)?)?),
            _ => (named, Vec::new()),
        })
    }

    /// Both sides of a link from an id to itself are saved.
    fn saved_sides(&self, write: &LateWrite, name: &str) -> Result<Vec<LinkKey<'c>>> {
        let kind = self.link_types.iter().find(|kind| kind.name == name);
        let kind = kind.with_context(|| format!("the link type '{name}' is not defined"))?;
        let (id1, id2) = (write.id, write.link.id2);
        let inverse = kind.inverse.as_deref().map(|inverse| (id2, id1, inverse));
        let sides = [(id1, id2, kind.name.as_str())].into_iter().chain(inverse);
        Ok(sides.filter(|&(from, to, _)| is_saved_side(from, kind, to)).collect())
    }
}
