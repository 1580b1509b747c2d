//! `liana roll`: restarts a cluster's nodes in safe waves, as fast as the caches stay warm.
//!
//! The command knows no supervisor. It runs the operator's own command for each node, or prints the node's name, and learns from
//! the node's uptime that it has been restarted. It keeps no state in the cluster, so it may be interrupted at any time.
//!
//! 1. `waves` chooses nodes that may stop together, from one survey of all nodes.
//! 2. `restarter` has them restarted, and the command waits until each is back and has caught up.
//! 3. `warmth` says when the region reads as well as it did before.
//! 4. `relapses` ends the roll if a node that was back goes down again.

mod relapses;
mod restarter;
#[cfg(test)]
mod tests;
mod warmth;
mod waves;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, anyhow, bail, ensure};
use liana_client::Client;
use liana_health::{Member, Report};
use liana_model::cluster::{Role, Topology};
use tokio::time::{sleep, timeout};

use self::relapses::Restarted;
use self::restarter::Restarter;
use self::warmth::{Reading, Warming};
use crate::poller::Poller;
use crate::reconfigure::session::Session;
use crate::{ConnectArgs, Nodes};

/// The nodes renew their reports about this often.
const SURVEY_INTERVAL: Duration = Duration::from_millis(400);
/// A report's rates cover this long, and the controller needs nearly as long to see that a follower has been away.
const SETTLING_TIME: Duration = Duration::from_secs(3);
/// The follower that is asked for the config may be the one that is restarting.
const CONFIG_TIMEOUT: Duration = Duration::from_secs(1);
/// A message names at most this many nodes.
const EXAMPLES: usize = 8;

/// The arguments of `liana roll`.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("how").required(true))]
pub struct Args {
    /// The shell command that restarts one node, which it finds in the variables NODE, HOST, REGION and ROLE
    #[arg(long, value_name = "COMMAND", group = "how")]
    run: Option<String>,
    /// Print each node's name when it is to be restarted, for another program to do so at once
    #[arg(long, group = "how")]
    print: bool,
    /// Restart nothing, and list the waves as they would be now
    #[arg(long, group = "how")]
    dry_run: bool,
    /// Only these nodes
    #[arg(long, value_name = "NODE", value_delimiter = ',')]
    only: Vec<String>,
    /// Only the nodes of these regions
    #[arg(long, value_name = "REGION", value_delimiter = ',')]
    region: Vec<String>,
    /// Only the leaders, or only the followers
    #[arg(long, value_name = "ROLE", value_parser = ["leader", "follower"])]
    role: Option<String>,
    /// Leave these nodes out
    #[arg(long, value_name = "NODE", value_delimiter = ',')]
    except: Vec<String>,
    /// Leave out the nodes that have started since this time, such as 2027-01-31T12:00:00Z. This continues a roll that has ended early
    #[arg(long, value_name = "TIME", overrides_with = "since")]
    since: Option<humantime::Timestamp>,
    /// The most nodes in one wave [default: a tenth of the region's leaders, or of its followers]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    max_wave: Option<u16>,
    /// How long to wait for a wave to come back, or for any node to be safe to stop
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    timeout: u64,
    #[command(flatten)]
    connect: ConnectArgs,
}

/// The cluster at one moment.
struct View {
    config: Topology,
    /// The survey began at this time.
    asked_at: SystemTime,
    /// Its beginning and its end, as times since the roll began.
    during: Range<Duration>,
    answers: Vec<(Member, Result<Report, String>)>,
}

impl View {
    fn reports(&self) -> impl Iterator<Item = (&Member, &Report)> {
        self.answers.iter().filter_map(|(member, report)| Some((member, report.as_ref().ok()?)))
    }

    fn report(&self, node: &str) -> Option<&Report> {
        self.reports().find(|(member, _)| member.name == node).map(|(_, report)| report)
    }
}

struct Roll<'a> {
    args: &'a Args,
    client: &'a Client,
    nodes: Nodes,
    view: View,
    began: Instant,
    restarted: Restarted,
    /// The nodes that have yet to be restarted.
    pending: BTreeSet<String>,
    /// The regions and roles of which a node has come back from a restart.
    tried: BTreeSet<(String, &'static str)>,
    /// How each region read before its first wave.
    usual: BTreeMap<String, Reading>,
}

/// Returns once every chosen node has been restarted, and is back.
pub fn run(args: Args) -> Result<()> {
    args.connect.run(async |client| {
        let since = args.since.unwrap_or_else(|| SystemTime::now().into());
        let config = Session::new(&client).fetch().await?;
        let nodes = args.connect.nodes_of(config.spec())?;
        ensure!(*since <= SystemTime::now(), "--since is in the future");
        let view = View {
            asked_at: SystemTime::now(),
            during: Range::default(),
            answers: nodes.reports().await,
            config,
        };
        let pending = choose_nodes(&args, &view.config)?;
        let (began, (restarted, tried, usual)) = (Instant::now(), Default::default());
        let mut roll =
            Roll { args: &args, client: &client, nodes, view, began, restarted, pending, tried, usual };
        if args.dry_run {
            return roll.list_waves();
        }
        let since = humantime::format_rfc3339_millis(*since);
        let result = roll.restart_all().await;
        result.map_err(|error| {
            anyhow!("{error:#}. The roll has ended early; to continue it, add --since {since}")
        })
    })
}

fn choose_nodes(args: &Args, config: &Topology) -> Result<BTreeSet<String>> {
    for name in args.only.iter().chain(&args.except) {
        ensure!(config.present_nodes().any(|it| it.name == *name), "the cluster has no node {name}");
    }
    for region in &args.region {
        ensure!(config.regions().contains(region), "the cluster has no region {region}");
    }
    let allows = |list: &[String], word: &String| list.is_empty() || list.contains(word);
    let chosen = Vec::from_iter(config.expected_nodes().map(|node| config.node(node)).filter(|node| {
        allows(&args.only, &node.name)
            && allows(&args.region, &node.region)
            && args.role.as_ref().is_none_or(|role| role == node.role.as_str())
            && !args.except.contains(&node.name)
    }));
    // A former standalone server is one process, which is known by its leader's name.
    let leaders = Vec::from_iter(chosen.iter().filter(|node| node.role == Role::Leader));
    let alone = chosen
        .iter()
        .filter(|it| it.role == Role::Leader || !leaders.iter().any(|leader| it.shares_process_with(leader)));
    Ok(alone.map(|node| node.name.clone()).collect())
}

impl Roll<'_> {
    async fn restart_all(&mut self) -> Result<()> {
        let mut count = 0;
        while let Some(wave) = self.await_wave().await? {
            count += wave.len();
            eprintln!(
                "Restarting {} ({count} of {}).",
                names(&wave),
                count + self.pending.len() - wave.len()
            );
            self.restart(&wave).await?;
            self.note_restarted(&wave);
            wave.iter().for_each(|it| self.restarted.add(&it.name, &self.view));
            self.await_warmth(&wave).await?;
        }
        let nodes = if count == 1 { "node" } else { "nodes" };
        eprintln!("Restarted {count} {nodes} in {:.0} s.", self.began.elapsed().as_secs_f64());
        Ok(())
    }

    /// Some nodes need no restart after all: those that have left, and those that have started after `--since`.
    fn drop_finished(&mut self) {
        let (view, config) = (&self.view, &self.view.config);
        let expected = BTreeSet::from_iter(config.expected_nodes().map(|node| &config.node(node).name));
        let elapsed = self.args.since.and_then(|since| view.asked_at.duration_since(*since).ok());
        let is_new = |name: &str| {
            elapsed.zip(view.report(name)).is_some_and(|(elapsed, it)| it.uptime_seconds < elapsed.as_secs())
        };
        self.pending.retain(|name| expected.contains(name) && !is_new(name));
    }

    fn list_waves(&mut self) -> Result<()> {
        self.drop_finished();
        while !self.pending.is_empty() {
            let wave =
                self.next_wave().map_err(|reasons| anyhow!("some nodes may not stop now: {reasons}"))?;
            println!("{}", Vec::from_iter(wave.iter().map(|it| &*it.name)).join(" "));
            self.note_restarted(&wave);
        }
        Ok(())
    }

    /// A region's first wave of each role is one node, in case the new program or its settings cannot start.
    fn next_wave(&self) -> Result<Vec<Member>, String> {
        let limit = |first: &Member, peers: usize| match self
            .tried
            .contains(&(first.region.clone(), first.role.as_str()))
        {
            true => self.args.max_wave.map_or(peers / waves::ONE_IN, usize::from),
            false => 1,
        };
        waves::next(&self.view, &self.pending, limit)
    }

    fn note_restarted(&mut self, wave: &[Member]) {
        for member in wave {
            self.pending.remove(&member.name);
            self.tried.insert((member.region.clone(), member.role.as_str()));
        }
    }

    /// Returns `None` if no node is left.
    async fn await_wave(&mut self) -> Result<Option<Vec<Member>>> {
        let (began, mut poller) = (Instant::now(), Poller::default());
        loop {
            self.drop_finished();
            let reasons = match self.restarted.silent(&self.view) {
                Some(name) => format!("{name} has ceased to answer"),
                None if self.pending.is_empty() => return Ok(None),
                None => match self.next_wave() {
                    Ok(wave) => return Ok(Some(wave)),
                    Err(reasons) => reasons,
                },
            };
            ensure!(began.elapsed().as_secs() < self.args.timeout, "no node may stop: {reasons}");
            poller.wait(|| format!("Waiting: {reasons}.")).await;
            self.survey().await?;
        }
    }

    async fn restart(&mut self, wave: &[Member]) -> Result<()> {
        let region = &wave[0].region;
        self.usual.entry(region.clone()).or_insert_with(|| Reading::of(&self.view, region));
        let (began, mut poller) = (Instant::now(), Poller::default());
        let mut restarter = Restarter::start(self.args.run.as_deref(), wave)?;
        loop {
            self.survey().await?;
            let has_finished = restarter.has_finished()?;
            let away = wave.iter().filter_map(|it| {
                Some(format!("{} {}", it.name, waves::why_not_back(&self.view, it, began.elapsed())?))
            });
            let reasons = match Vec::from_iter(away) {
                away if !away.is_empty() => away.join("; "),
                _ if has_finished => return Ok(()),
                _ => "the command has not ended".into(),
            };
            if began.elapsed().as_secs() >= self.args.timeout {
                bail!("{reasons}");
            }
            poller.wait(|| format!("Waiting: {reasons}.")).await;
        }
    }

    async fn await_warmth(&mut self, wave: &[Member]) -> Result<()> {
        let region = &wave[0].region;
        sleep(SETTLING_TIME).await;
        self.survey().await?;
        let (mut warming, mut poller) = (Warming::new(Instant::now()), Poller::default());
        loop {
            let reading = Reading::of(&self.view, region);
            let Some(lack) = reading.lack(&self.usual[region], wave) else { return Ok(()) };
            if !warming.goes_on(&lack, Instant::now()) {
                eprintln!("Going on, although {lack} in {region}, since that has ceased to improve.");
                self.usual.insert(region.clone(), reading);
                return Ok(());
            }
            poller.wait(|| format!("Waiting: {lack} in {region}.")).await;
            self.survey().await?;
        }
    }

    async fn survey(&mut self) -> Result<()> {
        sleep(SURVEY_INTERVAL).await;
        if let Ok(Ok(config)) = timeout(CONFIG_TIMEOUT, Session::new(self.client).fetch()).await
            && config.version().follows(self.view.config.version())
            && let Ok(nodes) = self.args.connect.nodes_of(config.spec())
        {
            self.nodes = nodes;
            self.view.config = config;
        }
        self.view.asked_at = SystemTime::now();
        let start = self.began.elapsed();
        self.view.answers = self.nodes.reports().await;
        self.view.during = start..self.began.elapsed();
        self.restarted.check(&self.view)
    }
}

fn names<'a>(members: impl IntoIterator<Item = &'a Member>) -> String {
    let mut names = Vec::from_iter(members.into_iter().map(|it| it.name.clone()));
    if names.len() > EXAMPLES {
        let others = names.split_off(EXAMPLES).len();
        names.push(format!("and {others} more"));
    }
    names.join(", ")
}
