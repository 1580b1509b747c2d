//! Decides what an undo does with each object and link that has changed in its window.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Mutex;

use anyhow::{Context, Result};
use liana_client::Id;
use liana_model::catalog::Catalog;
use liana_model::feed::FeedChange;
use liana_model::feed_row::Mark;
use liana_model::{Key, MAX_NUMBER, Millis, TypeId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use super::expiring_links::ExpiringLinks;
use super::items::Items;
use super::stash::{Stash, Stashed};
use super::window::Window;
use crate::backup::ages::{Age, Ages};
use crate::backup::guesses::{Guess, Guesses};
use crate::backup::history::{History, Slice};
use crate::backup::moment::Moment;
use crate::backup::records::{Event, Item, What, item_of};
use crate::backup::time::Time;
use crate::cluster::{KeyRegistry, Shard};
use crate::row::Row;
use crate::sql::FIRST_HASHED_ID;

const SAME_EXPIRY: Age = liana_model::expiry::SAME_DEADLINE as Age;
/// How far the clocks of two shards normally differ at most. An undo of a purge cannot begin so soon after it.
const USUAL_SKEW: Millis = 250;

/// A block's shard, log index and number.
type BlockId = (Shard, u64, u32);

pub struct Plan {
    window: Window,
    pub items: Items<Planned>,
    /// By shard, the ages at the window's start, and the latest that is known.
    ages: Vec<Ages>,
    present_ages: Vec<Age>,
    /// The ids whose objects and links the operator wants to stay erased.
    erased: HashSet<Id>,
    /// The lists that have been purged after the window, where `None` stands for an object and all of its lists. Such a purge
    /// finds nothing that the window has deleted, but must not be undone. Each has the time of its last purge.
    purged_since: HashMap<(Id, Option<TypeId>), Time>,
    /// The ids that a write after the window has named, as far as it matters. A hashed id's record must stay, so that the id
    /// still leads to its key. An object must not be made to expire, since its purge would delete the later links.
    used_since: HashSet<Id>,
    /// Those of them in whose lists a client has set a link. Their objects must not get an earlier deadline either.
    linked_since: HashSet<Id>,
    /// The same goes for an object with a link that a later write has found.
    expiring_links: ExpiringLinks,
    /// The sides of links whose next write is an undo's, whatever their type.
    watched_links: HashSet<Item>,
    /// The lists from which the window has taken a link. Each says whether it has got one since that it may have lacked before.
    emptier_lists: HashMap<Key, bool>,
    /// A TTL of the window has run out since the window was found, so the plan lacks what that has deleted.
    pub has_missed_expiry: bool,
    pub catalog: Catalog,
    pub stash: Stash,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Planned {
    shard: Shard,
    /// The item at the window's start.
    pub earlier: Option<(Earlier, Stashed)>,
    earlier_value: Value,
    /// The log entry in which one of the window's expiries has deleted a link that a client had written after the window. The
    /// earlier state is then the one that the expiry found, and includes those writes.
    expired_in: Option<u64>,
    /// When that state was set, if that was after the window's start. No purge until then has taken it.
    set_at: Option<Time>,
    /// The item existed at the window's start.
    is_older_than_window: bool,
    /// The earlier state is not certain.
    guess: Option<Box<Guess>>,
    present_value: Value,
    pub is_of_type: bool,
    /// How often it has changed after the window, also by an undo.
    changes_since: u64,
    /// A write after the window has left it as it was.
    is_named_since: bool,
    /// When some run of an undo made its watched write of the link, which is its first change after the window.
    watched_at: Option<Time>,
    /// The link was absent then.
    is_brought_back: bool,
    changed_at: Time,
    /// The object's last put is one of the window's.
    is_put_in_window: bool,
    /// The object's last change has deleted it.
    is_deleted: bool,
    /// The object was gone after its earlier deadline, and a new one has taken its id.
    has_successor: bool,
    /// What this run has made of it.
    outcome: Option<Verdict>,
    /// This run has given the object an earlier deadline.
    expires_sooner: bool,
    /// The window's blocks that have written it, each with its time. They lie apart, since a busy item has many, and is often read.
    blocks: Option<Stashed>,
}

/// What an item had besides its data.
#[derive(Serialize, Deserialize)]
pub enum Earlier {
    Object { kind: Box<str> },
    Link { time: Option<u64> },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Verdict {
    Undo,
    Undone,
    /// It has its earlier state, as after an earlier run.
    AsBefore,
    WrittenSince,
    /// The link has been brought back, and a purge that no watch could notice may have come first.
    EraseAgain,
    StaysErased,
    OtherType,
}

impl Verdict {
    pub fn needs_write(self) -> bool {
        matches!(self, Verdict::Undo | Verdict::EraseAgain)
    }
}

/// When an item is written.
#[derive(PartialEq)]
pub enum Stage {
    Objects,
    Unlinks,
    Links,
}

/// Enough of an item's state to compare it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Value {
    hash: Option<u128>,
    expires: Option<Age>,
}

impl Value {
    fn of(change: &FeedChange, expires: Option<Age>) -> Value {
        let hash = match change {
            FeedChange::Put { kind, data, .. } => Some(xxh3_128_with_seed(data, xxh3_64(kind))),
            FeedChange::Link { time, data, .. } => Some(xxh3_128_with_seed(data, *time)),
            FeedChange::Delete { .. } | FeedChange::Unlink { .. } => None,
        };
        Value { hash, expires }
    }

    fn of_row(kind: &str, row: &Row, age: Age) -> Value {
        let (seed, ttl) = match *row {
            Row::Object { ttl, .. } => (xxh3_64(kind.as_bytes()), ttl),
            Row::Link { time, .. } => (time.unwrap_or(0), None),
        };
        Value {
            hash: Some(xxh3_128_with_seed(row.data(), seed)),
            expires: ttl.map(|ttl| age + Age::from(ttl)),
        }
    }

    fn is_like(self, earlier: Value) -> bool {
        let [expires, expired] = [self, earlier].map(|it| it.expires.unwrap_or(Age::MAX));
        self.hash == earlier.hash && (0..SAME_EXPIRY).contains(&expires.saturating_sub(expired))
    }

    fn expires_before(self, other: Value) -> bool {
        self.expires.is_some_and(|own| other.expires.is_none_or(|other| other - own >= SAME_EXPIRY))
    }

    fn has_expired_at(self, age: Age) -> bool {
        self.expires.is_some_and(|expires| expires <= age)
    }
}

impl Planned {
    /// The size of the item's earlier data.
    pub fn bytes(&self) -> usize {
        self.earlier.as_ref().map_or(0, |(_, data)| data.length)
    }

    pub fn stage(&self, (key, _): Item) -> Stage {
        match self.earlier {
            _ if key.is_object() => Stage::Objects,
            None => Stage::Unlinks,
            Some(_) => Stage::Links,
        }
    }
}

impl Plan {
    pub fn new(history: &History, window: Window, kind: Option<&str>, erased: HashSet<Id>) -> Result<Plan> {
        let mut moment = Moment::new(history, &window.from)?;
        moment.ages.iter_mut().for_each(Ages::count_later_pauses);
        let (stash, plans, places) = (Stash::new()?, Stash::new()?, Mutex::new(Vec::new()));
        history.for_each_shard(|shard| {
            history.for_each_slice(shard, |slice| {
                let items = changed_items(slice, &window, &moment, kind, &history.catalog, &stash)?;
                let saved = items.into_iter().map(|(item, planned)| Ok((item, plans.save(&planned)?)));
                let saved = saved.collect::<Result<Vec<_>>>()?;
                places.lock().expect("no thread panics with it").extend(saved);
                Ok(())
            })
        })?;
        let mut items = Items::<Planned>::new(places.into_inner()?, plans);
        // An object that the window has made does not come back, so nor do the newer links that have expired with it.
        let mut new_objects = HashSet::new();
        for item @ (key, _) in items.keys().filter(|(key, _)| key.is_object() && window.has_expiry_of(key.id))
        {
            new_objects.extend(items.get(item)?.filter(|it| it.earlier.is_none()).map(|_| key.id));
        }
        let (mut expiring, mut emptier_lists) = (Vec::new(), HashMap::new());
        items.retain(|item @ (key, _), planned| {
            let stays = planned.expired_in.is_none()
                || planned.is_older_than_window
                || !ids_of(item).any(|id| new_objects.contains(&id));
            expiring.extend(planned.earlier_value.expires.filter(|_| stays).map(|_| key.id));
            if stays && !key.is_object() && planned.earlier.is_some() {
                emptier_lists.extend(sides_of(item, &history.catalog).map(|(list, _)| (list, false)));
            }
            stays
        })?;
        let expiring_links = ExpiringLinks::read(history, &moment, expiring.into_iter())?;
        let (ages, purged_since, used_since) = (moment.ages, HashMap::new(), HashSet::new());
        let present_ages = ages.iter().map(|ages| ages.moment).collect();
        let mut plan = Plan {
            window,
            items,
            ages,
            present_ages,
            erased,
            purged_since,
            used_since,
            linked_since: HashSet::new(),
            expiring_links,
            watched_links: HashSet::new(),
            emptier_lists,
            stash,
            has_missed_expiry: false,
            catalog: history.catalog.clone(),
        };
        for shard in 0..history.manifest.shards {
            history.events(shard, |event| plan.note(shard, &event))?;
        }
        Ok(plan)
    }

    /// Takes the next event of a data shard. A write from after the window can precede a block's part from within it.
    pub fn note(&mut self, shard: Shard, event: &Event) -> Result<()> {
        let named = item_named_by(event).map(|item| self.items.get(item)).transpose()?.flatten();
        let expired_in = named.as_ref().and_then(|planned| planned.expired_in);
        let is_later =
            self.window.precedes(shard, event) && expired_in.is_none_or(|index| index <= event.index);
        let is_in_window = self.window.contains(shard, event);
        let shard = usize::from(shard);
        self.present_ages[shard] = event.age.map_or(self.present_ages[shard], Age::from);
        self.expiring_links.note(event, is_later);
        match event.what {
            What::Change { ref change, ttl, version, .. } => {
                let is_undo = self.watched_links.remove(&item_of(change));
                self.items.modify(item_of(change), |planned| {
                    let expires = ttl.map(|ttl| self.ages[shard].deadline_after(event, ttl).age);
                    planned.present_value = Value::of(change, expires);
                    planned.changes_since += u64::from(is_later);
                    planned.changed_at = event.made;
                    planned.has_successor |=
                        planned.is_deleted && planned.earlier_value.has_expired_at(self.present_ages[shard]);
                    planned.is_deleted = matches!(change, FeedChange::Delete { .. });
                    if !planned.is_deleted {
                        planned.is_put_in_window = is_in_window;
                    }
                })?;
                if is_later && matches!(change, FeedChange::Put { .. } | FeedChange::Link { .. }) {
                    self.note_use(item_of(change), is_undo)?;
                }
                if is_later
                    && let FeedChange::Link { list, id2, .. } = *change
                    && named.is_none_or(|it| it.earlier.is_none())
                {
                    for (list, _) in sides_of((list, id2), &self.catalog) {
                        self.emptier_lists.entry(list).and_modify(|has_got_one| *has_got_one = true);
                    }
                }
                if is_later
                    && !is_undo
                    && let FeedChange::Link { list, id2, .. } = *change
                {
                    // Only a link with an inverse has a version.
                    let ids = std::iter::once(list.id).chain(version.map(|_| id2));
                    self.linked_since.extend(ids.filter(|id| self.used_since.contains(id)));
                }
            }
            What::Mark(Mark::Unchanged(key, id2)) if is_later => {
                let is_undo = self.watched_links.remove(&(key, id2));
                self.items.modify((key, id2), |planned| planned.is_named_since = true)?;
                self.note_use((key, id2), is_undo)?;
            }
            What::Mark(Mark::Undoing(list, id2)) if is_later => self.note_watch((list, id2), event.made)?,
            What::Mark(Mark::Expired(id)) if is_later => {
                let is_missed = |it: Planned| {
                    it.is_put_in_window
                        && it.is_of_type
                        && it.earlier.is_some()
                        && !it.earlier_value.has_expired_at(self.present_ages[shard])
                };
                self.has_missed_expiry |= self.items.get((Key::object(id), 0))?.is_some_and(is_missed);
            }
            What::Mark(Mark::PurgeBegun(_, target) | Mark::Emptied(target)) if is_later => {
                self.purged_since.insert((target.id, target.kind), event.made);
            }
            _ => {}
        }
        Ok(())
    }

    /// Some run of an undo is about to write the link.
    fn note_watch(&mut self, (list, id2): Item, at: Time) -> Result<()> {
        // Both sides of a link from an id to itself are saved.
        for side in sides_of((list, id2), &self.catalog).filter(|side| side.0.id == list.id) {
            self.watched_links.insert(side);
            self.items.modify(side, |planned| {
                if planned.changes_since == 0 {
                    planned.watched_at = Some(at);
                    planned.is_brought_back = planned.present_value.hash.is_none();
                }
            })?;
        }
        Ok(())
    }

    /// The guesses on which the undo would act.
    pub fn guesses(&self) -> Result<Guesses> {
        let mut guesses = Guesses::default();
        for entry in self.items.iter() {
            if let (_, Planned { guess: Some(guess), is_of_type: true, changes_since: 0, .. }) = entry? {
                guesses.add(*guess, &self.catalog);
            }
        }
        Ok(guesses)
    }

    pub fn planned(&self, item: Item) -> Result<Planned> {
        self.items.get(item)?.context("an item is missing from the plan")
    }

    /// Must follow the write that the item's verdict has asked for, before any further event.
    pub fn note_written(&mut self, item: Item) -> Result<()> {
        let is_undone = self.verdict(item, &self.planned(item)?)? == Verdict::Undo;
        self.items.modify(item, |planned| {
            planned.outcome = Some(if is_undone { Verdict::Undone } else { Verdict::StaysErased });
            planned.expires_sooner = planned.earlier_value.expires_before(planned.present_value);
        })
    }

    /// Whether this run has put back a TTL whose purge will delete a link that it learnt of only afterwards.
    pub fn expires_with_later_link(&self, item: Item, planned: &Planned) -> bool {
        planned.expires_sooner && self.has_later_link(item.0.id)
    }

    fn has_later_link(&self, id: Id) -> bool {
        self.linked_since.contains(&id) || self.expiring_links.has_been_found(id)
    }

    /// A link that an undo has brought back needs its keys' records like any other, but would have expired with its object.
    fn note_use(&mut self, item: Item, is_undo: bool) -> Result<()> {
        for id in ids_of(item) {
            if id >= FIRST_HASHED_ID || (!is_undo && self.had_deadline(id)?) {
                self.used_since.insert(id);
            }
        }
        Ok(())
    }

    fn had_deadline(&self, id: Id) -> Result<bool> {
        Ok(self.items.get((Key::object(id), 0))?.is_some_and(|it| it.earlier_value.expires.is_some()))
    }

    pub fn verdict(&self, item @ (key, _): Item, planned: &Planned) -> Result<Verdict> {
        let purged_at = self.purge_that_counts(item, planned);
        // Another run may have had an earlier purge in its own window. One from after its write has met the link like any other.
        let has_raced = purged_at.zip(planned.watched_at).is_some_and(|(purged, watched)| {
            planned.outcome.is_some()
                || (watched <= purged.plus_millis(USUAL_SKEW)
                    && purged <= planned.changed_at.plus_millis(USUAL_SKEW))
        });
        let would_go = match planned.earlier {
            None => self.catalog.name(key.kind) == Some(KeyRegistry::LINK_TYPE),
            Some(_) => planned.earlier_value.has_expired_at(self.present_age(planned)),
        };
        let is_as_before = planned.present_value.is_like(planned.earlier_value);
        Ok(match planned {
            Planned { changes_since: 1, is_of_type: true, .. } if has_raced && is_as_before => {
                Verdict::EraseAgain
            }
            Planned { outcome: Some(outcome), .. } => *outcome,
            _ if is_as_before => Verdict::AsBefore,
            Planned { is_of_type: false, .. } => Verdict::OtherType,
            Planned { changes_since: 1.., .. } => Verdict::WrittenSince,
            Planned { earlier: Some(_), .. } if purged_at.is_some() || self.has_erased_id(item)? => {
                Verdict::StaysErased
            }
            Planned { is_named_since: true, .. } => Verdict::WrittenSince,
            _ if would_go && self.used_since.contains(&key.id) => Verdict::WrittenSince,
            _ if planned.earlier_value.expires_before(planned.present_value)
                && self.has_later_link(key.id) =>
            {
                Verdict::WrittenSince
            }
            _ => Verdict::Undo,
        })
    }

    fn purge_that_counts(&self, item: Item, planned: &Planned) -> Option<Time> {
        self.purged_at(item).filter(|&at| planned.earlier.is_some() && Some(at) > planned.set_at)
    }

    /// Whether another run has brought the link back after a purge, and it cannot be told whether that was meant.
    pub fn may_have_raced(&self, item: Item, planned: &Planned) -> bool {
        let purge_and_write = self.purge_that_counts(item, planned).zip(planned.watched_at);
        planned.is_of_type
            && planned.changes_since == 1
            && purge_and_write.is_some_and(|(purged, watched)| purged <= watched.plus_millis(USUAL_SKEW))
    }

    fn has_erased_id(&self, item: Item) -> Result<bool> {
        for id in ids_of(item) {
            if self.erased.contains(&id) || self.has_expired(id, item)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// When an id of the item, or a list that has it, was last purged after the window.
    fn purged_at(&self, item: Item) -> Option<Time> {
        let lists = sides_of(item, &self.catalog).map(|(list, _)| (list.id, Some(list.kind)));
        ids_of(item)
            .map(|id| (id, None))
            .chain(lists)
            .filter_map(|target| self.purged_since.get(&target).copied())
            .max()
    }

    /// Whether this id of the item would have expired by now, and is gone. For a link, it is also gone if this undo ends its life.
    fn has_expired(&self, id: Id, item: Item) -> Result<bool> {
        let object = (Key::object(id), 0);
        let Some(planned) = self.items.get(object)? else { return Ok(false) };
        let (age, present) = (self.present_age(&planned), planned.present_value);
        Ok(planned.earlier_value.has_expired_at(age)
            && (present.hash.is_none()
                || present.has_expired_at(age)
                || (item != object
                    && (planned.has_successor || self.verdict(object, &planned)? <= Verdict::Undone))))
    }

    fn present_age(&self, planned: &Planned) -> Age {
        self.present_ages[usize::from(planned.shard)]
    }

    /// The milliseconds that the earlier object has left to live, if it expires.
    pub fn ttl(&self, planned: &Planned) -> Option<Millis> {
        let left = planned.earlier_value.expires? - self.present_age(planned);
        Some(left.clamp(1, MAX_NUMBER.into()) as Millis)
    }

    /// The lists that get a link back, and also have one that they lacked at the window's start. Any other list ends with no more
    /// links than it once had, and so within whatever `LIMIT` its adds have.
    pub fn fuller_lists(&self) -> Result<BTreeSet<Key>> {
        let (mut refilled, mut with_new_link) = (BTreeSet::new(), HashSet::new());
        for item in self.items.keys().filter(|(key, _)| !key.is_object()) {
            let planned = self.planned(item)?;
            let (is_undone, is_present) =
                (self.verdict(item, &planned)? == Verdict::Undo, planned.present_value.hash.is_some());
            let lists = sides_of(item, &self.catalog).map(|(list, _)| list);
            match planned.earlier {
                Some(_) if planned.expired_in.is_some() => with_new_link.extend(lists),
                Some(_) if planned.is_brought_back || (is_undone && !is_present) => refilled.extend(lists),
                None if is_present && !is_undone => with_new_link.extend(lists),
                _ => {}
            }
        }
        refilled.retain(|list| self.emptier_lists[list] || with_new_link.contains(list));
        Ok(refilled)
    }

    /// The blocks of which some items have their earlier state, or are to get it, and others do not. Each has those others.
    pub fn partial_blocks(&self) -> Result<Vec<(Time, Vec<Item>)>> {
        let mut blocks = HashMap::<_, (bool, Vec<Item>)>::new();
        for entry in self.items.iter() {
            let (item, planned) = entry?;
            let Some(of_item) = planned.blocks else { continue };
            let verdict = self.verdict(item, &planned)?;
            for block in self.stash.load::<Vec<(BlockId, Time)>>(of_item)? {
                let (has_undone, left) = blocks.entry(block).or_default();
                *has_undone |= verdict <= Verdict::AsBefore && planned.is_of_type;
                left.extend((verdict > Verdict::AsBefore && left.last() != Some(&item)).then_some(item));
            }
        }
        let partial = blocks.into_iter().filter(|(_, (has_undone, left))| *has_undone && !left.is_empty());
        let mut partial: Vec<_> = partial.map(|((_, time), (_, left))| (time, left)).collect();
        partial.sort_unstable();
        Ok(partial)
    }
}

/// The slice's items that have changed in the window, with their earlier states.
fn changed_items(
    slice: &Slice,
    window: &Window,
    moment: &Moment,
    kind: Option<&str>,
    catalog: &Catalog,
    stash: &Stash,
) -> Result<BTreeMap<Item, Planned>> {
    let is_wanted = |name: &[u8]| kind.is_none_or(|kind| kind.as_bytes() == name);
    let mut items = BTreeMap::<Item, Planned>::new();
    let mut blocks = HashMap::<Item, Vec<(BlockId, Time)>>::new();
    // The items with a change that is to stay, and whether the last late write has removed a link that has only the window's.
    let (mut kept, mut moves_mistake) = (HashSet::new(), false);
    let mut before_expiry = BeforeExpiry { shard: slice.shard, window, stash, links: HashMap::new() };
    slice.events(|event| {
        before_expiry.note(&event, &mut items)?;
        moves_mistake &= !matches!(event.what, What::Mark(Mark::Redo(_)));
        let What::Change { change, is_redone, .. } = &event.what else { return Ok(()) };
        let item @ (key, _) = item_of(change);
        // The late part of an earlier block has acted on what the window had written, as when `KEEP` finds a longer list, or a
        // retype another link. After the window it can also meet later writes, so only its work in the window's lists counts.
        let follows_from_window = *is_redone
            && window.is_late(slice.shard, &event)
            && match change {
                _ if window.to.has_made(slice.shard, &event) => true,
                FeedChange::Unlink { .. } => {
                    moves_mistake = items.contains_key(&item) && !kept.contains(&item);
                    items.range((key, 0)..=(key, Id::MAX)).next().is_some()
                }
                _ => moves_mistake,
            };
        if window.contains(slice.shard, &event) || follows_from_window {
            let planned = items.entry(item).or_default();
            planned.shard = slice.shard;
            planned.is_of_type |= match change {
                FeedChange::Put { kind, .. } | FeedChange::Delete { kind, .. } => is_wanted(kind),
                FeedChange::Link { list, .. } | FeedChange::Unlink { list, .. } => {
                    let names = [catalog.name(list.kind), catalog.inverse_name(list.kind)];
                    names.into_iter().flatten().any(|name| is_wanted(name.as_bytes()))
                }
            };
            let origin = event.origin;
            if origin.block > 0 && window.contains(slice.shard, &event) {
                let block = (origin.shard, origin.index, origin.block);
                blocks.entry(item).or_default().push((block, event.decided()));
            }
        } else if !window.from.has_made(slice.shard, &event) {
            kept.insert(item);
        }
        Ok(())
    })?;
    if items.is_empty() {
        return Ok(items);
    }
    let guesses = moment.rows(slice, |kind, row| {
        let Some(planned) = moment.item_of_row(kind, &row).and_then(|item| items.get_mut(&item)) else {
            return Ok(());
        };
        planned.is_older_than_window = true;
        if planned.earlier.is_none() {
            planned.earlier_value = Value::of_row(kind, &row, moment.ages[usize::from(slice.shard)].moment);
            planned.is_of_type |= matches!(row, Row::Object { .. }) && is_wanted(kind.as_bytes());
            let earlier = match row {
                Row::Object { .. } => Earlier::Object { kind: kind.into() },
                Row::Link { time, .. } => Earlier::Link { time },
            };
            planned.earlier = Some((earlier, stash.put(row.data())?));
        }
        Ok(())
    })?;
    for (item, blocks) in blocks {
        items.entry(item).or_default().blocks = Some(stash.save(&blocks)?);
    }
    for guess in guesses {
        items.entry(guess.item).and_modify(|planned| planned.guess = Some(guess.into()));
    }
    items.retain(|&(key, _), planned| is_needed(key, planned, window, catalog));
    Ok(items)
}

/// Whether an item that has changed may be written, or bears on the verdict or the report of another.
fn is_needed(key: Key, planned: &Planned, window: &Window, catalog: &Catalog) -> bool {
    // A key's guard is never deleted, because a tool that has seen it may write to the id at any later time.
    let is_guard = key.id < FIRST_HASHED_ID && catalog.name(key.kind) == Some(KeyRegistry::LINK_TYPE);
    let concerns_others = planned.blocks.is_some()
        || planned.earlier_value.expires.is_some()
        || (key.is_object() && window.has_expiry_of(key.id));
    (!is_guard || planned.earlier.is_some()) && (planned.is_of_type || concerns_others)
}

/// Follows the links that one of the window's expiries may delete, to find those that a later write has named.
struct BeforeExpiry<'p> {
    shard: Shard,
    window: &'p Window,
    stash: &'p Stash,
    links: HashMap<Item, ExpiringLink>,
}

#[derive(Default)]
struct ExpiringLink {
    /// Its last value since the window's start, with its time and data.
    last: Option<(Value, u64, Stashed)>,
    set_at: Option<Time>,
    is_named_since: bool,
}

impl BeforeExpiry<'_> {
    fn note(&mut self, event: &Event, items: &mut BTreeMap<Item, Planned>) -> Result<()> {
        let may_expire =
            |&item: &Item| !item.0.is_object() && ids_of(item).any(|id| self.window.has_expiry_of(id));
        let item = item_named_by(event)
            .filter(|item| may_expire(item) && !self.window.from.has_made(self.shard, event));
        let Some(item) = item else { return Ok(()) };
        let link = self.links.entry(item).or_default();
        if let What::Change { change: change @ FeedChange::Link { time, data, .. }, .. } = &event.what {
            link.last = Some((Value::of(change, None), *time, self.stash.put(data)?));
            link.set_at = Some(event.made);
        }
        if link.is_named_since && self.window.is_of_expiry(self.shard, event) {
            let planned = items.entry(item).or_default();
            (planned.expired_in, planned.set_at) = (Some(event.index), link.set_at);
            if let Some((value, time, data)) = link.last {
                (planned.earlier_value, planned.earlier) =
                    (value, Some((Earlier::Link { time: Some(time) }, data)));
            }
        }
        link.is_named_since |= self.window.precedes(self.shard, event);
        Ok(())
    }
}

/// The item that the event changes, or that its write has left as it was.
fn item_named_by(event: &Event) -> Option<Item> {
    match event.what {
        What::Change { ref change, .. } => Some(item_of(change)),
        What::Mark(Mark::Unchanged(key, id2)) => Some((key, id2)),
        _ => None,
    }
}

/// An object's id, or a link's two.
fn ids_of((key, id2): Item) -> impl Iterator<Item = Id> {
    std::iter::once(key.id).chain((!key.is_object()).then_some(id2))
}

/// The item, and a link's inverse if it has one.
fn sides_of(item @ (key, id2): Item, catalog: &Catalog) -> impl Iterator<Item = Item> + use<> {
    let inverse = catalog.inverse_name(key.kind).and_then(|name| catalog.find(name.as_bytes()));
    std::iter::once(item).chain(inverse.map(|inverse| (Key::list(id2, inverse.id), key.id)))
}
