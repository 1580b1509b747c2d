//! A run in which isolated blocks contend for a few ids, through the trials of the other runs.
//!
//! The reference model follows no log here, since it would need a copy of the server's locks. [`liana_isolation`] judges the
//! replies and the feeds instead, by the contract alone. A recovery may lose writes, so the contest that it interrupts must only
//! leave no lock behind. The contest that follows it is checked in full.

use liana_isolation::{Audience, Contest, Findings, History, Mix, Outcome, Value, Violation};
use liana_model::cluster::Role;
use liana_model::feed::{FeedChange, FeedEntry, FeedId, FeedQuery};
use liana_model::format::Formats;
use liana_model::{Id, Now};

use super::audience::AudienceClients;
use super::contenders::Contenders;
use super::state::Scenario;
use super::{damage, failover, random_faults, reconfiguration, setup, upgrade};
use crate::cluster::Cluster;
use crate::random::Random;
use crate::time::{MS, Micros, SECOND};
use crate::violation::{Checked, Promise, check, violated};
use crate::world::Setup;

/// With no fault, the clients' last transactions are decided within this time, and so are their purges.
const DECIDED_WITHIN: Micros = 30 * SECOND;
/// After a recovery, a purge may have to send a delete twice more, and it waits ten seconds each time.
const SETTLED_WITHIN: Micros = 60 * SECOND;

/// The check needs the whole feed.
pub fn setup(random: &mut Random) -> Setup {
    let mut setup = setup::draw(random, setup::spec);
    setup.leader.store.feed.bytes = 256 << 20;
    setup.leader.store.feed.age = u64::MAX / 4;
    setup
}

pub fn run(mix: Mix, scenario: &mut Scenario) -> Checked {
    let is_upgraded = scenario.cluster.world.topology().format() == Formats::KNOWN.newest;
    scenario.cluster.stop_modelling();
    scenario.cluster.boot()?;
    begin(mix, 1000, scenario)?;
    run_without_faults(scenario)?;
    if !is_upgraded {
        upgrade::run(scenario)?;
        let contest = &mut contenders(scenario).contest;
        contest.history.format_13_until = contest.clock() + 1;
        scenario.cluster.world.set_default_release(Formats::KNOWN);
    }
    for _ in 0..scenario.random.pick(&[1, 1, 2]) {
        match scenario.random.in_range(..8) {
            0 => failover::run_twice(scenario)?,
            1 | 2 => reconfiguration::run(scenario)?,
            _ => random_faults::run(scenario)?,
        }
        scenario.heal_and_check()?;
        run_without_faults(scenario)?;
    }
    settle(scenario)?;
    judge(scenario)?;
    purge_all(scenario)?;
    if scenario.random.one_in(4) {
        begin(mix, 2000, scenario)?;
        contenders(scenario).audience.iter_mut().for_each(|clients| clients.is_checked = false);
        if !damage::lose_and_recover(scenario)? {
            return Ok(());
        }
        contenders(scenario).contest.abandon_retries();
        settle(scenario)?;
        purge_all(scenario)?;
        begin(mix, 3000, scenario)?;
        run_without_faults(scenario)?;
        settle(scenario)?;
        judge(scenario)?;
    }
    upgrade::check_feed_rows(&scenario.cluster)
}

fn contenders(scenario: &mut Scenario) -> &mut Contenders {
    scenario.traffic.contenders.as_mut().expect("a contest has begun")
}

/// Starts a contest for some ids from `first_id` on.
fn begin(mix: Mix, first_id: Id, scenario: &mut Scenario) -> Checked {
    let follower = scenario.cluster.world.tier(Role::Follower)[0];
    // An audience takes as long as its contest.
    let has_audience = mix == Mix::Isolated && scenario.random.one_in(2);
    let more = Audience::definitions().into_iter().filter(|_| has_audience);
    for words in liana_isolation::definitions().into_iter().chain(more) {
        let reply = scenario.cluster.call(follower, |cluster, client| cluster.send_words(client, &words))?;
        check!(reply.code().is_none(), Promise::WritesResume, "a healthy cluster answers {reply:?}");
    }
    let random = &mut scenario.random;
    let ids =
        (0..random.pick(&[2, 3, 4, 4, 6, 8])).map(|n| first_id + 100 * n + random.in_range(..100)).collect();
    let contest = Contest::new(random.in_range(..), ids, mix);
    let mut contenders = Contenders::new(contest, random.fork(), &scenario.cluster);
    contenders.audience =
        has_audience.then(|| AudienceClients::new(100 * first_id, random.fork(), &scenario.cluster));
    scenario.traffic.contenders = Some(contenders);
    Ok(())
}

fn refused_reads(scenario: &mut Scenario) -> u64 {
    contenders(scenario).audience.as_ref().map_or(0, |clients| clients.audience.findings.refused)
}

/// With no fault, one of any blocks that contend is decided, and atomic reads are answered.
fn run_without_faults(scenario: &mut Scenario) -> Checked {
    let since = contenders(scenario).contest.clock();
    let time = scenario.random.in_range(SECOND..6 * SECOND);
    let refused = refused_reads(scenario);
    scenario.run_for(time)?;
    check!(
        refused_reads(scenario) == refused,
        Promise::WholeBlocks,
        "with no fault, an atomic read was refused"
    );
    let history = &contenders(scenario).contest.history;
    let stalled = history.stalled(since).filter(|(_, attempt)| attempt.ended != u64::MAX);
    check!(stalled.is_none(), Promise::Isolation, "with no fault, nothing was decided during {stalled:?}");
    Ok(())
}

/// Lets the retries finish, and demands that no block is left.
fn settle(scenario: &mut Scenario) -> Checked {
    contenders(scenario).contest.stop();
    if let Some(AudienceClients { audience, .. }) = &mut contenders(scenario).audience {
        audience.stop();
        let Findings { answered, refused, .. } = audience.findings;
        for (outcome, count) in
            [("atomic reads were answered", answered), ("atomic reads were refused", refused)]
        {
            *scenario.totals.outcomes.entry(outcome).or_default() += count;
        }
    }
    await_clients("a retry", scenario)?;
    let is_idle = scenario.cluster.run_until(SETTLED_WITHIN, |it| held_blocks(it) == 0)?;
    check!(
        is_idle,
        Promise::Isolation,
        "{} blocks still hold locks, or wait",
        held_blocks(&scenario.cluster)
    );
    Ok(())
}

/// Shows from outside that no lock is left.
fn purge_all(scenario: &mut Scenario) -> Checked {
    contenders(scenario).purge_all();
    await_clients("a purge", scenario)
}

fn await_clients(what: &str, scenario: &mut Scenario) -> Checked {
    let deadline = scenario.cluster.world.now() + DECIDED_WITHIN;
    while !contenders(scenario).are_done() {
        let last =
            contenders(scenario).contest.history.attempts().max_by_key(|(_, it)| it.sent).map(|it| it.0);
        check!(
            scenario.cluster.world.now() < deadline,
            Promise::Isolation,
            "with no fault, {what} is never decided, so a lock may be left: {:?}",
            last.map(|last| &contenders(scenario).contest.history.transactions[last])
        );
        scenario.run_for(100 * MS)?;
    }
    Ok(())
}

fn held_blocks(cluster: &Cluster) -> usize {
    let stores = cluster.world.nodes().into_iter().filter_map(|node| cluster.world.store(node));
    stores.flat_map(|stores| stores.replicas()).map(|replica| replica.held_blocks()).sum()
}

fn unfinished_purges(cluster: &Cluster) -> usize {
    let stores = cluster.world.nodes().into_iter().filter_map(|node| cluster.world.store(node));
    stores.flat_map(|stores| stores.replicas()).map(|replica| replica.purges().unfinished.len()).sum()
}

fn read_feeds(cluster: &Cluster, history: &mut History) -> Checked {
    let everything =
        FeedQuery::Range { after: FeedId::START, through: FeedId::END, count: u64::MAX, max_bytes: u32::MAX };
    let Some(catalog) = cluster.catalog() else {
        violated!(Promise::Convergence, "the catalog has no primary")
    };
    let name = |kind| catalog.names().find(|it| it.0 == kind).map_or("", |it| it.1);
    let value = |time, data: &[u8]| Some(Value { time, data: String::from_utf8_lossy(data).into() });
    history.changes.clear();
    for shard in cluster.world.topology().shards() {
        let store = cluster.world.primary_of(shard).and_then(|node| cluster.world.store(node)?.of(shard));
        let page =
            store.and_then(|it| it.replica(shard)?.feed(Now::default()).page(&it.reader(), everything).ok());
        let Some(page) = page else { violated!(Promise::Feed, "no primary has the feed of shard {shard}") };
        for FeedEntry { id: FeedId { version, .. }, change } in page.entries {
            match change {
                FeedChange::Put { id, data, .. } => history.observe(id, None, version, value(0, &data)),
                FeedChange::Delete { id, .. } => history.observe(id, None, version, None),
                FeedChange::Link { list, id2, time, data } => {
                    history.observe(list.id, Some((name(list.kind), id2)), version, value(time, &data))
                }
                FeedChange::Unlink { list, id2 } => {
                    history.observe(list.id, Some((name(list.kind), id2)), version, None)
                }
            }
        }
    }
    Ok(())
}

fn judge(scenario: &mut Scenario) -> Checked {
    let mut history = contenders(scenario).contest.history.clone();
    let rejected = history.attempts().find(|(_, it)| matches!(it.outcome, Outcome::Rejected(_)));
    check!(rejected.is_none(), Promise::Answers, "a contender was turned away: {rejected:?}");
    let summary = history.summary();
    for (outcome, count) in [
        ("isolated blocks were acknowledged", summary.acknowledged),
        ("isolated blocks met a conflict", summary.conflicts),
        ("isolated blocks were refused", summary.refused),
        ("isolated blocks had an unknown outcome", summary.unknown),
    ] {
        *scenario.totals.outcomes.entry(outcome).or_default() += count;
    }
    let mut check_after = |time, cluster: &mut Cluster| {
        cluster.run_for(time)?;
        read_feeds(cluster, &mut history).map(|()| liana_isolation::check(&history).err())
    };
    // Expiries and purges have usually finished at the first try.
    if check_after(3 * SECOND, &mut scenario.cluster)?.is_none() {
        return Ok(());
    }
    let violation = loop {
        let before = unfinished_purges(&scenario.cluster);
        let Some(violation) = check_after(SETTLED_WITHIN, &mut scenario.cluster)? else { return Ok(()) };
        // Some seeds let a leader purge only thirty links a second, and a long contest then leaves a backlog.
        if !(1..before).contains(&unfinished_purges(&scenario.cluster)) {
            break violation;
        }
    };
    let promise = match violation {
        Violation::NotSerializable(_) | Violation::OverLimit(_) => Promise::Isolation,
        Violation::Once(_) => Promise::Once,
        Violation::WrongRead(_) => Promise::OwnWrites,
        Violation::PipelineOrder(_) => Promise::PipelineOrder,
    };
    let shards: Vec<_> =
        history.ids.iter().map(|&id| scenario.cluster.world.topology().shard_of(id)).collect();
    violated!(promise, "for the ids {:?} on the shards {shards:?}, {violation}", history.ids)
}
