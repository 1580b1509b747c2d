//! Collects a health report from every node.
//!
//! The survey uses HTTP instead of the connections between nodes for two reasons: no node can open such a connection
//! to a follower, and the report of a node whose connections are down is the one that matters most.

mod node_client;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Context;
use futures_util::{FutureExt, StreamExt, stream};
use liana_health::{Member, Report, Status};
use liana_model::cluster::Role;
use liana_security::Credentials;
use tokio::io::BufReader;

use crate::error::Result;
use crate::gateway::{Command, Reply};

pub use node_client::{Endpoint, NodeClient};

/// The path at which a process serves the health reports of its nodes.
pub const REPORT_PATH: &str = "/v1/report";
const MAX_CONCURRENT_REQUESTS: usize = 512;
const COMMAND_TIMEOUT: Duration = Duration::from_secs(5);

/// Reads the reply to `TOPOLOGY`.
pub(crate) fn members(topology: Reply) -> Result<Vec<Member>> {
    topology.each(|node| {
        let [name, role, region, client, http] = node.fields()?;
        let role = if role.text()? == Role::Leader.as_str() { Role::Leader } else { Role::Follower };
        Ok(Member {
            name: name.text()?,
            role,
            region: region.text()?,
            client: client.text_or_nil()?,
            http: http.text()?,
        })
    })
}

/// Asks the follower that serves clients at this address to name the cluster's nodes.
pub async fn discover(address: &str, credentials: &Credentials) -> anyhow::Result<Vec<Member>> {
    let topology = call(address, credentials, &["TOPOLOGY"]).await;
    Ok(members(topology.with_context(|| format!("cannot reach a follower at {address}"))?)?)
}

/// Sends one command to a follower, on a connection of its own, and returns whether it succeeded.
pub async fn probe(address: &str, credentials: &Credentials, arguments: &[&str]) -> anyhow::Result<()> {
    call(address, credentials, arguments).await.map(drop)
}

async fn call(address: &str, credentials: &Credentials, arguments: &[&str]) -> anyhow::Result<Reply> {
    let exchange = async {
        let mut follower = BufReader::new(credentials.connect(address).await?);
        let command = arguments.iter().fold(Command::default(), Command::word);
        Ok(command.exchange(&mut follower, None).await?.or_error()?)
    };
    tokio::time::timeout(COMMAND_TIMEOUT, exchange).await.context("no answer")?
}

/// Fetches every member's report, and combines the reports into the cluster's status.
pub async fn status(members: Vec<Member>, node_client: &NodeClient) -> Status {
    Status::new(&reports(members, node_client).await)
}

/// Fetches every member's report, or the reason why there is none.
pub async fn reports(
    members: Vec<Member>,
    node_client: &NodeClient,
) -> Vec<(Member, std::result::Result<Report, String>)> {
    let ask = |member: Member| async move {
        let reports = node_client.get::<Vec<Report>>(&member, REPORT_PATH).await;
        let report = reports.and_then(|reports| {
            reports.into_iter().find(|report| report.node == member.name).ok_or_else(|| "starting".into())
        });
        (member, report)
    };
    ask_each(members, ask).await
}

/// Asks many nodes at once, and returns their answers in the order of `nodes`.
pub async fn ask_each<N, F: Future>(nodes: Vec<N>, ask: impl Fn(N) -> F) -> Vec<F::Output> {
    let numbered = |(index, node)| ask(node).map(move |answer| (index, answer));
    // With an ordered buffer, one node that does not answer would hold up all the nodes after it.
    let answers =
        stream::iter(nodes.into_iter().enumerate()).map(numbered).buffer_unordered(MAX_CONCURRENT_REQUESTS);
    answers.collect::<BTreeMap<_, _>>().await.into_values().collect()
}
