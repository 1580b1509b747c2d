//! The only judge of whether a reader may see a state. Every hit and every miss passes through it.
//!
//! It is pure: a [`Demand`] says what the reader asks for, and [`Facts`] say what the follower knows of the item's shard.
//!
//! | Function | Its question | When it is asked |
//! |---|---|---|
//! | [`ConnectionPast::blocks`] | Must the read wait for its connection's writes? | In the session, before each batch of items |
//! | [`may_read`] | Is the shard fit to answer this reader? | Before the item is looked for, and again if the watermark falls |
//! | [`may_show`] | May this reader see this state? | For each state that is found, wherever it came from |
//! | [`Summary::with`] | May one reply hold this answer and the command's others? | In the session, for each answer |
//!
//! Only [`may_show`] can make a [`Visible`], and nothing else can be encoded as an answer. Any other verdict is a [`Denial`]:
//! the read must either wait for something, or be refused. A session does neither itself. It passes the read to its
//! partition, which asks again, and has the queues in which to wait.

mod demand;
mod denial;
mod facts;
mod lost_floors;
mod past;
mod summary;
#[cfg(test)]
mod tests;

use liana_model::gaps::Fate;
use liana_model::ledger::Sighting;
use liana_model::query::Query;
use liana_model::token::Entry;
use liana_model::{Key, Millis, ShardId, Version, expiry};
use liana_protocol::resp::Reply;

pub use self::demand::{Demand, RequiredFreshness};
pub use self::denial::{Denial, Refusal, Wait};
pub use self::facts::{Facts, ItemState, Origin, ShardFreshness};
pub use self::lost_floors::Witnesses;
pub use self::past::{ConnectionPast, NEW_COMMAND, ShardFloors};
pub use self::summary::{Mismatch, Summary};
use crate::fallback::SeenVersion;
use crate::shared::Lookups;

/// Whether the shard may answer this reader now. `witnesses` is what the follower knows of its token's other entries.
#[inline(always)]
pub fn may_read(demand: &Demand, facts: &Facts, witnesses: Witnesses) -> Result<(), Denial> {
    let shard = facts.freshness;
    if facts.is_lost {
        return Err(Refusal::ShardLost.into());
    }
    if !demand.required.is_met(&shard.watermark) && !was_fresh_before_fallback(demand, facts) {
        return Err(Wait::Watermark.into());
    }
    if demand.token_entries.iter().any(|entry| has_lost(entry, shard)) {
        return Err(Refusal::TokenLost.into());
    }
    match witnesses.fate_of(demand.token_floor, &shard.versions.gaps) {
        Fate::Settled => may_go_on(demand, facts).map_err(Denial::Wait),
        Fate::Unknown => Err(Wait::Witnesses.into()),
        Fate::Lost => Err(Refusal::TokenLost.into()),
    }
}

/// The last rules of [`may_read`]. A read that has passed the others need only pass these again, unless the watermark falls.
#[inline(always)]
pub fn may_go_on(demand: &Demand, facts: &Facts) -> Result<(), Wait> {
    let shard = facts.freshness;
    // A read that is older than the hold may have the answer that it could have had when it was taken.
    if shard.is_held(facts.now) && demand.taken_at.is_none_or(|taken_at| shard.is_held(taken_at)) {
        Err(Wait::Stream)
    } else if shard.bulk_load < needed_load(demand.shown_load, facts.latest_load) && facts.key != Key::CATALOG
    {
        Err(Wait::Load)
    } else if shard.has_fallen_back
        && (demand.sees_all_writes || demand.seen.version > shard.watermark.version)
    {
        Err(Wait::NewerState)
    } else {
        Ok(())
    }
}

/// Whether this reader may see this state of the item. The read must have passed [`may_read`].
#[inline(always)]
pub fn may_show<'s>(demand: &Demand, facts: &Facts, state: ItemState<'s>) -> Result<Visible<'s>, Denial> {
    let ShardFreshness { watermark, bulk_load, .. } = *facts.freshness;
    let ItemState { bytes, as_of, origin } = state;
    let (bytes, as_of, load) = match origin {
        Origin::Cache => (unless_overdue(facts.key, bytes, watermark.age), as_of, bulk_load),
        Origin::Stream { age } => (unless_overdue(facts.key, bytes, age), as_of, bulk_load),
        Origin::Kept | Origin::Patched => (bytes, as_of, bulk_load),
        Origin::Hedge { asked_at } => (bytes, date_hedge(demand, facts, state, asked_at)?, bulk_load),
        Origin::ClosedReplica { asked_at, load } => {
            check_closed_replica(demand, facts, [asked_at, as_of], load)?;
            (unless_overdue(facts.key, bytes, watermark.age), as_of, load.unwrap_or(bulk_load))
        }
    };
    let state = ItemState { bytes, as_of, origin };
    let written = demand.written(facts);
    if goes_back(demand.seen, facts, state) || (written.is_absent && goes_back(written, facts, state)) {
        return Err(Refusal::GoesBack.into());
    }
    let is_dated = demand.dates_absences && facts.key.is_object() && bytes.is_empty();
    let absent_at = if is_dated { Some(date_absence(demand.seen, facts, as_of)?) } else { None };
    Ok(Visible { state, load, absent_at })
}

/// The version to report for an object that was absent at `as_of`. It is never below one that the reader has been told.
#[inline]
fn date_absence(seen: SeenVersion, facts: &Facts, as_of: Version) -> Result<Version, Refusal> {
    fail::fail_point!("absence-dated-back", |_| Ok(as_of));
    if seen.version <= as_of {
        Ok(as_of)
    } else if seen.is_exact_absence || facts.version_at(seen.version) <= as_of {
        Ok(seen.version)
    } else if seen.may_be_dated {
        Err(Refusal::GoesBack)
    } else {
        Ok(as_of)
    }
}

/// A state that [`may_show`] has allowed, as its reader is to see it.
#[derive(Clone, Copy)]
pub struct Visible<'s> {
    state: ItemState<'s>,
    load: u64,
    /// The version to report, if the item is an absent object and the reader wants one.
    absent_at: Option<Version>,
}

impl<'s> Visible<'s> {
    /// Answers one query. Returns false, and writes nothing, if the state holds too little of its list.
    #[inline(always)]
    pub fn answer(&self, query: &Query, mut reply: Reply) -> bool {
        reply.answer(query, self.state.bytes, self.absent_at())
    }

    /// The same, for a lookup that the state is too short for, from what is remembered of the state's version.
    pub fn answer_lookup(
        &self,
        shard: ShardId,
        key: Key,
        query: &Query,
        lookups: &Lookups,
        mut reply: Reply,
    ) -> bool {
        lookups
            .recall(shard, key, self.state.bytes, [query])
            .is_some_and(|state| reply.answer(query, &state, None))
    }

    /// The version to report if the item is an absent object.
    #[inline(always)]
    pub fn absent_at(&self) -> Option<Version> {
        fail::fail_point!("absence-dated-early", self.state.origin != Origin::Cache, |_| self
            .absent_at
            .map(|version| version.saturating_sub(1)));
        self.absent_at
    }

    #[inline]
    pub fn state(&self) -> ItemState<'s> {
        self.state
    }

    #[inline]
    pub fn summary(&self) -> Summary {
        Summary { load: Some(self.load) }
    }

    /// Which writes the state has, for an `ATOMIC` read that passed [`may_read`] at the watermark `asked_at`.
    #[inline]
    pub fn sighting(&self, shard: ShardId, key: Key, asked_at: Version) -> Sighting {
        let ItemState { bytes, as_of, origin } = self.state;
        let seen = SeenVersion::in_state(shard, key, bytes, as_of);
        // Any other state may be older than `as_of`, as the answer to a query is.
        let read_at = if origin == Origin::Cache { as_of } else { asked_at.min(as_of) };
        let written_at = if seen.is_absent { 0 } else { seen.version };
        Sighting { key, shard, has: written_at.max(read_at), shows: seen.version }
    }

    /// What the reader will have seen of the item, once it has the answer.
    #[inline]
    pub fn seen(&self, shard: ShardId, key: Key) -> SeenVersion {
        let ItemState { bytes, as_of, origin } = self.state;
        let seen = SeenVersion::in_state(shard, key, bytes, self.absent_at.unwrap_or(as_of));
        fail::fail_point!("absence-dated-back", seen.is_absent, |_| SeenVersion::absent(shard, as_of));
        // Unless the reader is told its version, such an absence may have lasted only until some version before `as_of`.
        let is_vague = matches!(origin, Origin::Hedge { .. } | Origin::ClosedReplica { .. });
        if seen.is_absent && is_vague && self.absent_at.is_none() {
            SeenVersion::absent(shard, seen.version)
        } else {
            seen
        }
    }
}

/// The load that a shard must have passed, to answer a connection that has been `shown` one.
#[inline]
pub fn needed_load(shown: u64, latest: u64) -> u64 {
    fail::fail_point!("load-of-others-ignored", |_| shown);
    fail::fail_point!("shown-load-forgotten", |_| latest);
    latest.max(shown)
}

/// If [`may_read`] lets a read pass only because it was fresh enough before a fallback, its item must still be that new. So
/// the reader counts as having seen it so. A partition must call this before it asks.
#[inline]
pub fn seen_before_fallback(demand: &Demand, facts: &Facts) -> Option<SeenVersion> {
    let applies =
        was_fresh_before_fallback(demand, facts) && !demand.required.is_met(&facts.freshness.watermark);
    applies.then(|| demand.seen.and(SeenVersion::written(facts.shard, demand.required.floor)))
}

/// Whether the read lacks only an `UPTO` version that the stream had reached before it fell back. A token is not treated so,
/// because only a watermark shows that its write has not been lost.
#[inline]
fn was_fresh_before_fallback(demand: &Demand, facts: &Facts) -> bool {
    facts.fell_from().is_some_and(|from| demand.required.floor <= from.version)
        && demand.token_entries.is_empty()
        && demand.token_floor == 0
        && RequiredFreshness { floor: 0, ..demand.required }.is_met(&facts.freshness.watermark)
}

/// Whether a token's entry names a write that has been lost. The watermark must be fresh enough for the token. So if it is
/// below the entry, it has reached a barrier, which covers every write that the history has.
#[inline]
fn has_lost(entry: &Entry, ShardFreshness { watermark, versions, .. }: &ShardFreshness) -> bool {
    match versions.fate_of(entry.version, entry.stamp) {
        Fate::Settled => false,
        Fate::Lost => true,
        Fate::Unknown => {
            entry.version > watermark.version
                && entry.stamp.is_some_and(|stamp| versions.is_of_history(stamp))
        }
    }
}

/// An [overdue](expiry::is_overdue) object is absent.
#[inline]
fn unless_overdue(key: Key, bytes: &[u8], age: Millis) -> &[u8] {
    if expiry::is_hidden(key, bytes, age) { &[] } else { bytes }
}

/// Whether the state may be older than one that the reader has seen. Finding an object absent again never is, though its
/// [version](date_absence) may be.
#[inline]
fn goes_back(seen: SeenVersion, facts: &Facts, state: ItemState) -> bool {
    // An object is hidden when it is overdue, with no change.
    let was_hidden =
        || facts.fell_from().is_some_and(|from| expiry::is_hidden(facts.key, state.bytes, from.age));
    seen.version > state.as_of
        && !(seen.is_absent && facts.seen_in(state).is_absent)
        && (facts.version_at(seen.version) > state.as_of || was_hidden())
}

/// A hedge's answer does not come on the stream, so it is used only if the stream could have given it. Returns a version at
/// which it could.
///
/// 1. The hedge names the follower's position, `asked_at`, and the replica answers only if it has passed through that.
/// 2. So the answer is true from the item's own version until some version at or above that position.
/// 3. If the item's version is not above the follower's watermark, the answer was therefore true at a watermark that the
///    follower had while the read waited.
///
/// An absent object has no version and may have just been deleted, so it counts as the replica's watermark. Any newer answer
/// is dropped, because a later read from the stream could return an older version.
fn date_hedge(demand: &Demand, facts: &Facts, state: ItemState, asked_at: Version) -> Result<Version, Wait> {
    let (watermark, version) = (facts.freshness.watermark, facts.seen_in(state).version);
    // An absence's version is only an upper bound. The object may have been created by then, unless the shard stood still.
    let reports_bound = demand.dates_absences && facts.key.is_object() && state.bytes.is_empty();
    let newest = if reports_bound { watermark.version.min(asked_at) } else { watermark.version };
    // The state may be older than the watermark, so only the source can say whether the object is really overdue.
    if is_ahead(version, newest) || expiry::is_hidden(facts.key, state.bytes, watermark.age) {
        return Err(Wait::Source);
    }
    Ok(version.max(asked_at))
}

fn is_ahead(version: Version, watermark: Version) -> bool {
    fail::fail_point!("hedge-ahead-of-stream", |_| false);
    version > watermark
}

/// The shard must have stood still, as it does in a partition, so that the answer is the state at the watermark. `versions`
/// are the follower's when it asked, and the replica's.
fn check_closed_replica(
    demand: &Demand,
    facts: &Facts,
    versions: [Version; 2],
    load: Option<u64>,
) -> Result<(), Wait> {
    let watermark = facts.freshness.watermark.version;
    let is_held = match load {
        Some(load) => {
            facts.freshness.is_held(facts.now) || load != needed_load(demand.shown_load, facts.latest_load)
        }
        None => matches!(may_go_on(demand, facts), Err(Wait::Stream | Wait::Load)),
    };
    let is_usable =
        versions == [watermark; 2] && demand.min_version(facts) <= watermark && !is_held && !facts.is_lost;
    if is_usable { Ok(()) } else { Err(Wait::Source) }
}
