//! Asks every node how it is doing. It goes over HTTP and not over the nodes' links, since nobody dials a
//! follower, and since a node whose links are down is the one that most needs to be heard.

mod peers;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Context;
use futures_util::{FutureExt, StreamExt, stream};
use liana_health::{Member, Report, Status};
use liana_model::cluster::Role;
use liana_security::Credentials;
use tokio::io::BufReader;

use crate::failure::Result;
use crate::gateway::{Command, Reply};

pub use peers::Peers;

/// Where a process serves the reports of the nodes that it holds.
pub const REPORT_PATH: &str = "/v1/report";
const AT_ONCE: usize = 512;
const COMMAND_TIMEOUT: Duration = Duration::from_secs(5);

/// Reads the reply to `TOPOLOGY`.
pub(crate) fn members(topology: Reply) -> Result<Vec<Member>> {
    topology.each(|node| {
        let [name, role, region, client, http] = node.fields()?;
        let role = if role.text()? == Role::Leader.as_str() { Role::Leader } else { Role::Follower };
        let (name, region, client, http) =
            (name.text()?, region.text()?, client.text_or_nil()?, http.text()?);
        Ok(Member { name, role, region, client, http })
    })
}

/// Asks the follower that serves clients at this address to name the cluster's nodes.
pub async fn discover(address: &str, pass: &Credentials) -> anyhow::Result<Vec<Member>> {
    let topology = call(address, pass, &["TOPOLOGY"]).await;
    Ok(members(topology.with_context(|| format!("cannot ask a follower at {address}"))?)?)
}

/// Sends one command to a follower, on a connection of its own, and returns whether it succeeded.
pub async fn probe(address: &str, pass: &Credentials, words: &[&str]) -> anyhow::Result<()> {
    call(address, pass, words).await.map(drop)
}

async fn call(address: &str, pass: &Credentials, words: &[&str]) -> anyhow::Result<Reply> {
    let exchange = async {
        let mut follower = BufReader::new(pass.connect(address).await?);
        let command = words.iter().fold(Command::default(), Command::word);
        Ok(command.exchange(&mut follower, None).await?.or_failure()?)
    };
    tokio::time::timeout(COMMAND_TIMEOUT, exchange).await.context("no answer")?
}

pub async fn status(members: Vec<Member>, peers: &Peers) -> Status {
    let ask = |member: Member| async move {
        let reports = peers.get::<Vec<Report>>(&member.http, REPORT_PATH).await;
        let report = reports.and_then(|reports| {
            reports.into_iter().find(|report| report.node == member.name).ok_or_else(|| "starting".into())
        });
        (member, report)
    };
    Status::new(&ask_each(members, ask).await)
}

/// Asks many nodes at once, and returns their answers in the order of `nodes`.
pub async fn ask_each<N, F: Future>(nodes: Vec<N>, ask: impl Fn(N) -> F) -> Vec<F::Output> {
    let numbered = |(place, node)| ask(node).map(move |answer| (place, answer));
    // Unordered, or one silent node would hold up all those behind it.
    let answers = stream::iter(nodes.into_iter().enumerate()).map(numbered).buffer_unordered(AT_ONCE);
    answers.collect::<BTreeMap<_, _>>().await.into_values().collect()
}
