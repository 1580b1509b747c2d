//! Lets a leader give up a [bad sector](super::bad_sectors) only if its rows are safe on other disks.
//!
//! An error may pass after any time, and may hit the same rows on every voter, as when their disks share a storage
//! system. So the voters must never all give up at once. They take turns as in Dekker's algorithm:
//!
//! 1. The leader begins to report that it *may lack rows*.
//! 2. It fetches the other voters' reports. That goes over HTTP, since it has no other connection while it opens its store.
//! 3. It gives the sector up only if each of its shards has a majority of intact voters without it.
//! 4. Its report says so until the replicas that have lost rows are reported as rebuilding.
//!
//! Of two leaders that ask, at least one sees that the other is not intact. A leader that may not give up changes no
//! file, and tries again.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use liana_health::{Condition, Report};
use liana_http::survey::{NodeClient, REPORT_PATH, ask_each};
use liana_model::cluster::Topology;
use liana_model::{NodeId, ShardId};
use liana_security::Keyring;
use tokio::runtime::Handle;

const REPORT_TIMEOUT: Duration = Duration::from_secs(5);

/// A process runs one leader, so these hold for every store that the process reads.
static LEADER: OnceLock<Leader> = OnceLock::new();
/// How often the leader has asked, and how many of those times its published report accounts for.
static ASKED: AtomicU64 = AtomicU64::new(0);
static REPORTED: AtomicU64 = AtomicU64::new(0);

/// What it takes to ask the other voters.
struct Leader {
    me: NodeId,
    keys: Option<Arc<Keyring>>,
    latest_config: Box<dyn Fn() -> Arc<Topology> + Send + Sync>,
    runtime: Handle,
}

/// Must be called within the main thread's runtime, before the store is opened.
pub fn ask_peers_of(
    me: NodeId,
    keys: Option<Arc<Keyring>>,
    latest_config: impl Fn() -> Arc<Topology> + Send + Sync + 'static,
) {
    _ = LEADER.set(Leader { me, keys, latest_config: Box::new(latest_config), runtime: Handle::current() });
}

/// Fails unless the leader may give up what it cannot read of this file.
pub fn check(path: &Path) -> io::Result<()> {
    ASKED.fetch_add(1, SeqCst);
    let Some(leader) = LEADER.get() else { return Ok(()) };
    let config = (leader.latest_config)();
    let reports = leader.runtime.block_on(fetch_reports(&config, leader));
    match shard_at_risk(&config, leader.me, &reports) {
        None => Ok(()),
        Some(shard) => Err(io::Error::other(format!(
            "{} cannot be read, and shard {shard} has too few other voters that are intact. If the file's sectors are bad \
             for good, stop the node, and replace the file with a copy that ddrescue has made of it",
            path.display()
        ))),
    }
}

/// Returns the number to pass to [`note_reported`], if the leader may lack rows without its report showing which.
pub fn unreported() -> Option<u64> {
    let reported = REPORTED.load(SeqCst);
    Some(ASKED.load(SeqCst)).filter(|&asked| asked > reported)
}

pub fn note_reported(asked: u64) {
    REPORTED.store(asked, SeqCst);
}

/// The sets of voters of which a write needs a majority, for each shard that the leader holds.
fn electorates(config: &Topology, me: NodeId) -> impl Iterator<Item = (ShardId, &[NodeId])> {
    let held = config.shards().filter(move |&shard| config.placement(shard).holders().any(|node| node == me));
    held.flat_map(|shard| {
        let placement = config.placement(shard);
        [(shard, &placement.target.voters[..]), (shard, &placement.from[..])]
    })
    .filter(|(_, voters)| !voters.is_empty())
}

async fn fetch_reports(config: &Topology, leader: &Leader) -> BTreeMap<NodeId, Report> {
    let mut peers: BTreeSet<_> = electorates(config, leader.me).flat_map(|(_, voters)| voters).collect();
    peers.remove(&leader.me);
    let client = &NodeClient::for_node(leader.keys.clone());
    let ask = async |&peer: &NodeId| {
        let node = config.node(peer);
        let reports: Vec<Report> = client.get_within(REPORT_TIMEOUT, node, REPORT_PATH).await.ok()?;
        Some((peer, reports.into_iter().find(|report| report.node == node.name)?))
    };
    ask_each(Vec::from_iter(peers), ask).await.into_iter().flatten().collect()
}

fn shard_at_risk(config: &Topology, me: NodeId, reports: &BTreeMap<NodeId, Report>) -> Option<ShardId> {
    let intact: BTreeSet<_> =
        reports.iter().flat_map(|(&peer, report)| intact_shards(report).map(move |it| (peer, it))).collect();
    let lacks_majority = |&(shard, voters): &(ShardId, &[NodeId])| {
        voters.iter().filter(|&&voter| intact.contains(&(voter, shard))).count() <= voters.len() / 2
    };
    electorates(config, me).find(lacks_majority).map(|(shard, _)| shard)
}

/// A replica that is catching up counts, because after a power cut none can do so until this leader has started.
fn intact_shards(report: &Report) -> impl Iterator<Item = ShardId> {
    let is_whole = !report.may_lack_rows && report.damage.rebuilding == 0;
    let intact = report.replicas_in_use().filter(move |replica| {
        is_whole && matches!(replica.condition, Condition::Current | Condition::CatchingUp)
    });
    intact.map(|replica| replica.shard)
}

#[cfg(test)]
mod tests {
    use liana_health::ReplicaReport;
    use liana_model::cluster::{ClusterSpec, Survive};

    use super::*;

    #[test]
    fn a_sector_is_given_up_only_while_a_majority_of_other_voters_is_intact() {
        let config = Topology::new(ClusterSpec::uniform(3, 1, 1, Survive::Region)).unwrap();
        let [me, second, third] = config.group(0).voters[..] else { panic!("there are three voters") };
        let replica = |shard| ReplicaReport {
            shard,
            home: String::new(),
            group: 3,
            condition: Condition::Current,
            format: config.format(),
            may_answer: true,
            primary_term: None,
            voters: Vec::new(),
            awaits_voters: false,
            history: Default::default(),
            is_recovered: false,
            is_closed_for_load: false,
            load: None,
            lacks_room: false,
            is_leaving: false,
            has_left: false,
            lag_ms: 0,
            awaited_decider: None,
            purges: None,
        };
        let intact = Report { replicas: config.shards().map(replica).collect(), ..Report::default() };
        let is_safe = |spoil: fn(&mut Report)| {
            let mut other = intact.clone();
            spoil(&mut other);
            shard_at_risk(&config, me, &[(second, intact.clone()), (third, other)].into()).is_none()
        };
        assert!(is_safe(|_| ()));
        assert!(!is_safe(|report| report.may_lack_rows = true));
        assert!(!is_safe(|report| report.damage.rebuilding = 1));
        assert!(!is_safe(|report| report.replicas[0].condition = Condition::ReadOnly));
        assert!(!is_safe(|report| drop(report.replicas.pop())));
    }
}
