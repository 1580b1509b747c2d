//! Asks every node how it is doing. It goes over HTTP and not over the nodes' links, since nobody dials a
//! follower, and since a node whose links are down is the one that most needs to be heard.

mod peers;

use std::collections::BTreeMap;

use futures_util::{StreamExt, stream};
use liana_graph::cluster::Role;
use liana_health::{Member, Report, Status};

use crate::failure::Result;
use crate::gateway::Reply;

pub use peers::Peers;

/// Where a process serves the reports of the nodes that it holds.
pub const REPORT_PATH: &str = "/v1/report";
const AT_ONCE: usize = 512;

/// Reads the reply to `TOPOLOGY`.
pub fn members(topology: Reply) -> Result<Vec<Member>> {
    topology.each(|node| {
        let [name, role, region, client, http] = node.fields()?;
        let role = if role.text()? == Role::Leader.as_str() { Role::Leader } else { Role::Follower };
        let (name, region, client, http) =
            (name.text()?, region.text()?, client.text_or_nil()?, http.text()?);
        Ok(Member { name, role, region, client, http })
    })
}

pub async fn status(members: Vec<Member>, peers: &Peers) -> Status {
    let ask = |(place, member): (usize, Member)| async move {
        let reports = peers.get::<Vec<Report>>(&member.http, REPORT_PATH).await;
        let report = reports.and_then(|reports| {
            reports.into_iter().find(|report| report.node == member.name).ok_or_else(|| "starting".into())
        });
        (place, (member, report))
    };
    // Unordered, or one silent node would hold up all those behind it.
    let answers = stream::iter(members.into_iter().enumerate()).map(ask).buffer_unordered(AT_ONCE);
    let answers: BTreeMap<_, _> = answers.collect().await;
    Status::new(&answers.into_values().collect::<Vec<_>>())
}
