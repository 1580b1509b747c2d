//! Checks the reply to a read against the model.

use liana_model::{Key, NodeId, ShardId, Version};
use liana_protocol::resp::Value as Reply;

use super::command::{Options, Read, ReadQuery};
use super::observations::{MinVersions, Observations};
use crate::history::{Items, Link, Model, State, Value};
use crate::time::{MS, Micros, SECOND};
use crate::violation::{Checked, Promise, check, violated};
use crate::world::World;

/// With no fault, every write must be visible everywhere within this time. That is stricter than promise 4,
/// which lets one write in a hundred take longer.
const VISIBLE_WITHIN: Micros = SECOND;

/// A read that is waiting for its reply, with what the reply must satisfy.
pub struct SentRead {
    pub read: Read,
    /// For each item, the lowest version that the reply may show, and the promise that demands it.
    min_versions: Vec<(Version, Promise)>,
    /// For each item, the lowest version that the reply may give an absence.
    min_dates: Vec<Version>,
    /// Whether `min_versions` includes the connection's own earlier writes yet.
    knows_own_writes: bool,
    sent_at: Micros,
    /// The shards of which the region had only [unproven](World::has_only_unproven_replicas) replicas when
    /// the read was sent.
    pub unproven: Vec<ShardId>,
    /// The connection's [`ConnectionVersions::load`] when the read was sent.
    min_load: u64,
}

/// The versions that one connection has been told of, below which its later reads must not go.
#[derive(Clone, Default)]
pub struct ConnectionVersions {
    /// From the acknowledgments of its writes without `SESSION` (promise 2).
    pub written: MinVersions,
    /// From the replies to its reads without options (promise 8).
    pub seen: MinVersions,
    /// The versions that those replies gave absent objects.
    pub dated: MinVersions,
    /// The latest bulk load of which it has seen a list.
    pub load: u64,
}

/// When a read is sent, and whether the cluster must have converged by then.
pub struct SendTime {
    pub now: Micros,
    pub converged: bool,
}

impl SentRead {
    pub fn new(
        read: Read,
        send_time: &SendTime,
        versions: &ConnectionVersions,
        observations: &Observations,
        model: &Model,
    ) -> SentRead {
        let min_version = |&(key, _): &(Key, ReadQuery)| {
            let mut bounds = Vec::new();
            if let Some(user) = read.options.session {
                bounds.push((observations.sessions[user].min_versions.of(key), Promise::OwnWrites));
            }
            if read.options.fresh || read.options.up_to >= Some(observations.fresh.of(key)) {
                bounds.push((observations.fresh.of(key), Promise::Fresh));
            }
            if read.options == Options::default() {
                bounds.push((versions.seen.of(key), Promise::NoGoingBack));
            }
            if send_time.converged && !model.data_loss.excused.contains(&model.shard_of(key)) {
                let is_visible =
                    |state: &State| state.committed_at <= send_time.now.saturating_sub(VISIBLE_WITHIN);
                bounds.push((model.items.last_where(key, is_visible).version, Promise::Convergence));
            }
            bounds.into_iter().max().unwrap_or((0, Promise::OneOrder))
        };
        let min_date = |&(key, _): &(Key, _)| {
            if read.options == Options::default() { versions.dated.of(key) } else { 0 }
        };
        SentRead {
            min_dates: read.items.iter().map(min_date).collect(),
            min_versions: read.items.iter().map(min_version).collect(),
            read,
            knows_own_writes: false,
            sent_at: send_time.now,
            unproven: Vec::new(),
            min_load: versions.load,
        }
    }

    /// Raises the minimum versions to the connection's own writes. Only the first call has an effect. That
    /// call must come after the writes pipelined before this read have been checked, and before any later
    /// write has.
    pub fn note_own_writes(&mut self, versions: &ConnectionVersions) {
        if self.knows_own_writes {
            return;
        }
        self.knows_own_writes = true;
        if self.read.options.session.is_none() {
            for ((key, _), min_version) in self.read.items.iter().zip(&mut self.min_versions) {
                *min_version = (versions.written.of(*key), Promise::OwnWrites).max(*min_version);
            }
        }
    }

    /// Checks each answer in the reply, and records the versions that it shows. Returns whether every item
    /// was answered.
    pub fn check(
        &self,
        reply: &Reply,
        (follower, world): (NodeId, &World),
        versions: &mut ConnectionVersions,
        observations: &mut Observations,
        model: &Model,
    ) -> Checked<bool> {
        let Read { items, options } = &self.read;
        let is_single = self.is_single(reply);
        let replies = if is_single { std::slice::from_ref(reply) } else { reply.parts() };
        check!(is_single || replies.len() == items.len(), Promise::Answers, "{items:?} got {reply:?}");
        let mut shown: Vec<(Key, Version)> = Vec::new();
        let bounds = self.min_versions.iter().zip(&self.min_dates);
        for (((key, query), (&min_version, &min_date)), reply) in items.iter().zip(bounds).zip(replies) {
            if let Some(code) = reply.code() {
                check!(
                    matches!(code, "UNAVAILABLE" | "OVERLOADED"),
                    Promise::Answers,
                    "{key:?} got {reply:?}"
                );
                continue;
            }
            let by_age = |age| {
                observations.older_than(
                    *key,
                    self.sent_at,
                    age * MS,
                    world.clock_excuse(follower, self.sent_at),
                )
            };
            let min_version = min_version.max((options.max_age.map_or(0, by_age), Promise::MaxAge));
            let Some(version) = identify_despite_loss(*key, query, reply, min_version, model)? else {
                continue;
            };
            if let [Reply::Integer(date), Reply::Nil, Reply::Nil] = *reply.parts()
                && *options == Options::default()
                && !model.data_loss.excused.contains(&model.shard_of(*key))
            {
                check!(
                    date >= min_date,
                    Promise::NoGoingBack,
                    "{key:?} was absent at {min_date}, and then got {reply:?}"
                );
                versions.dated.raise(&[(*key, date)]);
            }
            let other = shown.iter().find(|&&(other, at)| other == *key && at != version);
            check!(
                other.is_none(),
                Promise::CountAndRange,
                "one READ shows {other:?}, and version {version}"
            );
            shown.push((*key, version));
        }
        versions.load = versions.load.max(self.check_loads(&shown, model)?);
        if options.fresh {
            observations.fresh.raise(&shown);
        } else if *options == Options::default() {
            versions.seen.raise(&shown);
        }
        Ok(shown.len() == items.len())
    }

    /// Checks that no list lacks a bulk load that this reply or an earlier one has shown, and returns the latest of those.
    fn check_loads(&self, shown: &[(Key, Version)], model: &Model) -> Checked<u64> {
        let loads = |are_shown| {
            shown.iter().filter_map(move |(key, version)| {
                let &(load, loaded_at) = model.loaded_lists.get(key)?;
                ((*version >= loaded_at) == are_shown).then_some(load)
            })
        };
        let latest = loads(true).fold(self.min_load, u64::max);
        check!(
            loads(false).all(|load| load > latest),
            Promise::OneOrder,
            "{shown:?} lacks a part of load {latest}"
        );
        Ok(latest)
    }

    /// Whether each refusal is an `UNAVAILABLE` for an item that the connection had written or read at a
    /// version which no replica in the region has reached. Promises 2 and 8 forbid an answer from those
    /// replicas.
    pub fn is_refused_only_where_ahead(&self, reply: &Reply, follower: NodeId, world: &World) -> bool {
        let region = world.region(world.topology().region_of(follower));
        self.read.items.iter().zip(&self.min_versions).enumerate().all(
            |(place, ((key, _), &(min_version, _)))| {
                let shard = world.topology().shard_of(key.id);
                let replicas = region.iter().filter_map(|&node| world.store(node)?.replica(shard));
                let newest = replicas.map(|replica| replica.watermark().version).max();
                let code = self.error_code(reply, place);
                code.is_none_or(|code| {
                    code == "UNAVAILABLE"
                        && newest.is_some_and(|newest| newest < min_version.max(self.min_dates[place]))
                })
            },
        )
    }

    /// Demands that each item was refused if only an unproven replica could have answered it. Returns whether
    /// every refusal is excused, because the region had only unproven replicas of the item's shard.
    pub fn check_restarts(&self, reply: &Reply, follower: NodeId, world: &World) -> Checked<bool> {
        let mut is_excused = true;
        for (place, (key, _)) in self.read.items.iter().enumerate() {
            let shard = world.topology().shard_of(key.id);
            match self.error_code(reply, place) {
                None => check!(
                    world.has_heard_from_caught_up_replica(follower, shard),
                    Promise::CatchesUpFirst,
                    "{follower} answered {key:?}, though no replica that has caught up has reported to it"
                ),
                Some(code) => {
                    is_excused &= code == "UNAVAILABLE"
                        && (self.unproven.contains(&shard)
                            || world.has_only_unproven_replicas(follower, shard))
                }
            }
        }
        Ok(is_excused)
    }

    /// Whether the reply is one answer or one error, and not an array with an element for each item.
    fn is_single(&self, reply: &Reply) -> bool {
        self.read.items.len() == 1 || reply.code().is_some()
    }

    fn error_code<'a>(&self, reply: &'a Reply, item: usize) -> Option<&'a str> {
        if self.is_single(reply) { reply.code() } else { reply.parts()[item].code() }
    }
}

/// Like [`identify`], but returns `None` for an answer from a fork or a former history, while
/// [`DataLoss`](crate::history::DataLoss) allows such answers.
fn identify_despite_loss(
    key: Key,
    query: &ReadQuery,
    reply: &Reply,
    min_version: (Version, Promise),
    model: &Model,
) -> Checked<Option<Version>> {
    let shard = model.shard_of(key);
    let data_loss = &model.data_loss;
    check!(!data_loss.refusing.contains(&shard), Promise::NoSilentLoss, "{key:?} is lost, but got {reply:?}");
    let shows = |items| identify(key, query, reply, (0, Promise::OneOrder), items, model).is_ok();
    let is_former = || model.former.iter().any(|((of, _), items)| *of == shard && shows(items));
    match identify(key, query, reply, min_version, &model.items, model) {
        Err(_) if data_loss.may_show_fork(shard) => Ok(None),
        Err(_) if data_loss.recovering.contains(&shard) && is_former() => Ok(None),
        result => result.map(Some),
    }
}

/// Finds the state that the reply shows, checks the reply against that state, and returns its version. Nil
/// carries no version, so it is taken for the earliest absence that the minimum version allows.
fn identify(
    key: Key,
    query: &ReadQuery,
    reply: &Reply,
    (min_version, promise): (Version, Promise),
    items: &Items,
    model: &Model,
) -> Checked<Version> {
    let mut states = items.states(key).iter();
    if let [Reply::Integer(version), Reply::Nil, Reply::Nil] = reply.parts() {
        let then = states.rfind(|state| state.version <= *version);
        let was_absent = then.and_then(absent_from).is_some_and(|from| from <= *version);
        check!(was_absent, Promise::OneOrder, "{key:?} was not absent at the version in {reply:?}");
        return identify(key, query, &Reply::Nil, (min_version, promise), items, model);
    }
    let state = match (reply, reply.parts()) {
        (Reply::Nil, _) => match states.filter_map(absent_from).find(|&version| version >= min_version) {
            Some(version) if key.is_object() => return Ok(version),
            _ => None,
        },
        (_, [Reply::Integer(version), ..]) => match states.rfind(|state| state.version == *version) {
            None => violated!(Promise::OneOrder, "{key:?} never had the version in {reply:?}"),
            found => found.filter(|state| state.version >= min_version),
        },
        _ => violated!(Promise::Answers, "{query:?} of {key:?} got {reply:?}"),
    };
    let Some(state) = state else {
        violated!(promise, "{key:?} must be at {min_version} or later, but got {reply:?}")
    };
    let truth = answer(query, state, model);
    let miscounted = !key.is_object() && truth.parts().get(1) != reply.parts().get(1);
    let promise = if miscounted { Promise::CountAndRange } else { Promise::OneOrder };
    check!(truth == *reply, promise, "{query:?} of {key:?} should get {truth:?}, but got {reply:?}");
    Ok(state.version)
}

/// The first version at which an object in this state may be shown as absent.
fn absent_from(state: &State) -> Option<Version> {
    if state.value == Value::Nothing { Some(state.version) } else { state.overdue_from }
}

/// The reply that the query must get when the item is in this state.
fn answer(query: &ReadQuery, state: &State, model: &Model) -> Reply {
    let version = Reply::Integer(state.version);
    let links = state.links();
    let count = Reply::Integer(links.len() as u64);
    let select = |wanted: &dyn Fn(&Link) -> bool, offset: u64, limit: u64| {
        let show = |link: &Link| {
            let data = Reply::Bulk(model.registry.link_data(link.data).to_vec());
            Reply::Array(vec![Reply::Integer(link.id2), Reply::Integer(link.time), data])
        };
        let mut links = Vec::from_iter(links.iter().filter(|link| wanted(link)));
        if matches!(query, ReadQuery::RevRange { .. } | ReadQuery::RevPage { .. }) {
            links.reverse();
        }
        Reply::Array(links.into_iter().skip(offset as usize).take(limit as usize).map(show).collect())
    };
    let links = match (query, &state.value) {
        (ReadQuery::Object, Value::Object { kind, data }) => {
            return Reply::Array(vec![version, Reply::Bulk(kind.clone().into()), Reply::Bulk(data.to_vec())]);
        }
        (ReadQuery::Object, _) => return Reply::Nil,
        (ReadQuery::Count, _) => return Reply::Array(vec![version, count]),
        (&(ReadQuery::Range { offset, limit } | ReadQuery::RevRange { offset, limit }), _) => {
            select(&|_| true, offset, limit)
        }
        (&ReadQuery::TimeRange { high, low, limit }, _) => {
            select(&|link| (low..=high).contains(&link.time), 0, limit)
        }
        (&ReadQuery::Page { time, id2, limit }, _) => {
            select(&|link| (link.time, link.id2) < (time, id2), 0, limit)
        }
        (&ReadQuery::RevPage { time, id2, limit }, _) => {
            select(&|link| (link.time, link.id2) > (time, id2), 0, limit)
        }
        (&ReadQuery::Since { time, max }, _) => {
            Reply::Integer(max.min(links.iter().filter(|link| link.time > time).count() as u64))
        }
        (ReadQuery::Links(ids), _) => select(&|link| ids.contains(&link.id2), 0, u64::MAX),
    };
    Reply::Array(vec![version, count, links])
}
