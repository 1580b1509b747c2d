//! The nodes of a cluster, as an operator's command reaches them over HTTP.

use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use liana_health::admin::{Action, INVENTORY_PATH, Inventory, ORDERS_PATH, Order, Outcome};
use liana_health::{Member, Report, Status};
use liana_http::survey::{self, NodeClient};
use liana_model::cluster::{ClusterSpec, NodeSpec, Role, Topology};
use liana_model::recovery::Declined;
use liana_security::Credentials;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// An order that waits for minutes is repeated this often, so that it fails soon if its shard begins to work.
const KEY_WAIT_INTERVAL: Duration = Duration::from_secs(5);
const INVENTORY_TIMEOUT: Duration = Duration::from_secs(5);
/// A recovery applies the copy's whole log before the node answers.
const ORDER_TIMEOUT: Duration = Duration::from_secs(240);
/// A shard is reported as lost as soon as one replica says so. Another replica may still consider itself current for
/// this long, and declines to recover the shard until then.
pub(crate) const LOSS_PROPAGATION_TIME: Duration = Duration::from_secs(3);

/// The list of a cluster's nodes, with a client for their HTTP addresses.
pub struct Nodes {
    members: Vec<Member>,
    node_client: NodeClient,
}

/// A node that answered, with its inventory.
#[derive(Clone, Debug)]
pub struct SurveyedNode {
    pub member: Member,
    pub inventory: Inventory,
}

/// A node that did not give its inventory, with the reason.
#[derive(Clone, Debug, serde::Serialize)]
pub struct UnreachableNode {
    pub node: String,
    pub role: Role,
    pub reason: String,
}

/// The result of asking every node for its inventory.
#[derive(Default)]
pub struct Survey {
    pub answered: Vec<SurveyedNode>,
    pub unreachable: Vec<UnreachableNode>,
}

impl Nodes {
    /// The nodes that a cluster file names.
    pub fn of_cluster(cluster: &ClusterSpec, credentials: Credentials) -> Result<Nodes> {
        let member = |node: &NodeSpec| {
            let NodeSpec { name, role, region, client, http, .. } = node.clone();
            Member { name, role, region, client, http }
        };
        let config = Topology::new(cluster.clone())?;
        let members = config.expected_nodes().map(|node| member(config.node(node))).collect();
        Ok(Nodes::new(members, credentials))
    }

    /// The nodes that the follower at this address knows of.
    pub async fn discover(follower: &str, credentials: &Credentials) -> Result<Nodes> {
        Ok(Nodes::new(survey::discover(follower, credentials).await?, credentials.clone()))
    }

    fn new(members: Vec<Member>, credentials: Credentials) -> Nodes {
        // A survey opens a connection to each node. With the usual limit of 1,024 open files, the last nodes of a
        // large cluster would look unreachable.
        let limit = getrlimit(Resource::Nofile);
        _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
        Nodes { members, node_client: NodeClient::new(credentials) }
    }

    /// The nodes, each with the address at which this command reaches it.
    pub fn members(&self) -> &[Member] {
        &self.members
    }

    /// Leaves the other nodes out of all further surveys.
    pub(crate) fn keep_only(&mut self, names: &[String]) {
        self.members.retain(|member| names.contains(&member.name));
    }

    /// Fetches every node's health report, and combines the reports.
    pub async fn status(&self) -> Status {
        survey::status(self.members.clone(), &self.node_client).await
    }

    /// Each node's report, or the reason why there is none.
    pub(crate) async fn reports(&self) -> Vec<(Member, Result<Report, String>)> {
        survey::reports(self.members.clone(), &self.node_client).await
    }

    /// The report of each leader that answers.
    pub async fn leaders_reports(&self) -> Vec<Report> {
        let leaders = self.members.iter().filter(|member| member.role == Role::Leader).cloned().collect();
        let reports = survey::reports(leaders, &self.node_client).await;
        reports.into_iter().filter_map(|(_, report)| report.ok()).collect()
    }

    /// The followers of this region that answer, and serve.
    pub(crate) async fn serving_followers(&self, region: &str) -> Vec<String> {
        let followers = self.members.iter().filter(|it| it.role == Role::Follower && it.region == region);
        let reports = survey::reports(followers.cloned().collect(), &self.node_client).await;
        reports
            .into_iter()
            .flat_map(|(_, report)| report)
            .filter(Report::is_serving)
            .map(|it| it.node)
            .collect()
    }

    /// The followers that have a later cluster config than every leader that answers.
    pub(crate) async fn followers_ahead(&self) -> Vec<String> {
        // The leaders are asked last, so that a config which is still spreading does not count.
        let all = survey::reports(self.members.clone(), &self.node_client).await;
        let latest = self.leaders_reports().await.iter().map(|it| it.epoch).max().unwrap_or(u64::MAX);
        all.into_iter()
            .flat_map(|(_, report)| report)
            .filter(|it| it.epoch > latest)
            .map(|it| it.node)
            .collect()
    }

    /// Fetches every node's inventory. Fails only if a node rejects the credentials.
    pub(crate) async fn survey(&self) -> Result<Survey> {
        let ask = |member: Member| async move { (self.inventory(&member).await, member) };
        let mut survey = Survey::default();
        for (answer, member) in survey::ask_each(self.members.clone(), ask).await {
            match answer {
                Ok(inventory) => survey.answered.push(SurveyedNode { member, inventory }),
                Err(reason) if ["401", "403"].iter().any(|code| reason.contains(code)) => {
                    bail!("{} {reason}; put an admin's password in LIANA_PASSWORD", member.name)
                }
                Err(reason) => {
                    survey.unreachable.push(UnreachableNode { node: member.name, role: member.role, reason })
                }
            }
        }
        Ok(survey)
    }

    async fn inventory(&self, member: &Member) -> Result<Inventory, String> {
        let all: Vec<Inventory> =
            self.node_client.get_within(INVENTORY_TIMEOUT, member, INVENTORY_PATH).await?;
        all.into_iter().find(|inventory| inventory.node == member.name).ok_or_else(|| "starting".into())
    }

    /// Returns once the node has carried out the action and synced it.
    pub(crate) async fn order(&self, node: &SurveyedNode, action: Action) -> Result<()> {
        self.outcome_of(node, action).await.map(drop)
    }

    /// As [`Nodes::order`], for an action that has a result.
    pub(crate) async fn outcome_of(&self, node: &SurveyedNode, action: Action) -> Result<Outcome> {
        let name = &node.member.name;
        let order = Order { boot_nonce: node.inventory.boot_nonce, action };
        let send = || self.node_client.post_within(ORDER_TIMEOUT, &node.member, ORDERS_PATH, &order);
        let began = Instant::now();
        let mut outcome = send().await;
        while matches!(outcome, Ok(Outcome::Declined(Declined::ShardIsWorking)))
            && began.elapsed() < LOSS_PROPAGATION_TIME
        {
            tokio::time::sleep(RETRY_INTERVAL).await;
            outcome = send().await;
        }
        if let Ok(Outcome::Declined(reason @ Declined::KeysInUse(_))) = outcome {
            eprintln!(
                "Waiting, because on {name} {reason}. To go ahead now, run this again with --allow-duplicates."
            );
        }
        while let Ok(Outcome::Declined(Declined::KeysInUse(left))) = outcome {
            tokio::time::sleep(KEY_WAIT_INTERVAL.min(Duration::from_millis(left))).await;
            outcome = send().await;
        }
        match outcome {
            Ok(Outcome::Restarted) => {
                bail!("{name} restarted while this command was running; run the command again")
            }
            Ok(Outcome::Declined(reason)) => bail!("{name} declined: {reason}"),
            Ok(done) => Ok(done),
            Err(reason) => Err(anyhow!("{name} may not have acted ({reason}); run the command again")),
        }
    }
}
