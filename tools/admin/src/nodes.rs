//! A cluster's nodes, as an operator's command reaches them.

use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use liana_health::admin::{Action, INVENTORY_PATH, Inventory, ORDERS_PATH, Order, Outcome};
use liana_health::{Member, Status};
use liana_http::survey::{self, Peers};
use liana_model::cluster::{ClusterSpec, NodeSpec, Role, Topology};
use liana_model::recovery::Declined;
use liana_security::Credentials;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

const INVENTORY_TIMEOUT: Duration = Duration::from_secs(5);
/// A recovery applies the copy's whole log before the node answers.
const ORDER_TIMEOUT: Duration = Duration::from_secs(240);
/// A shard is reported as lost as soon as one replica says so. Another may take itself for current for this long.
const LOSS_SPREADS: Duration = Duration::from_secs(3);

pub struct Nodes {
    members: Vec<Member>,
    peers: Peers,
}

/// A node that has given its inventory.
#[derive(Clone, Debug)]
pub struct Surveyed {
    pub member: Member,
    pub inventory: Inventory,
}

/// A node that has not, and why.
#[derive(Clone, Debug, serde::Serialize)]
pub struct Silent {
    pub node: String,
    pub role: Role,
    pub reason: String,
}

#[derive(Default)]
pub struct Survey {
    pub answered: Vec<Surveyed>,
    pub silent: Vec<Silent>,
}

impl Nodes {
    /// The nodes that a cluster file names.
    pub fn of_cluster(cluster: &ClusterSpec, pass: Credentials) -> Result<Nodes> {
        let member = |node: &NodeSpec| {
            let NodeSpec { name, role, region, client, http, .. } = node.clone();
            Member { name, role, region, client, http }
        };
        let members = Topology::new(cluster.clone())?.present_nodes().map(member).collect();
        Ok(Nodes::new(members, pass))
    }

    /// The nodes that the follower at this address knows of.
    pub async fn discover(follower: &str, pass: &Credentials) -> Result<Nodes> {
        Ok(Nodes::new(survey::discover(follower, pass).await?, pass.clone()))
    }

    fn new(members: Vec<Member>, pass: Credentials) -> Nodes {
        // Each node takes one connection, and the usual limit of 1,024 files would make the last ones look silent.
        let limit = getrlimit(Resource::Nofile);
        _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
        Nodes { members, peers: Peers::new(pass) }
    }

    pub async fn status(&self) -> Status {
        survey::status(self.members.clone(), &self.peers).await
    }

    /// Takes every node's inventory. It fails if a node refuses the caller's credentials.
    pub(crate) async fn survey(&self) -> Result<Survey> {
        let ask = |member: Member| async move { (self.inventory(&member).await, member) };
        let mut survey = Survey::default();
        for (answer, member) in survey::ask_each(self.members.clone(), ask).await {
            match answer {
                Ok(inventory) => survey.answered.push(Surveyed { member, inventory }),
                Err(reason) if ["401", "403"].iter().any(|code| reason.contains(code)) => {
                    bail!("{} {reason}; put an admin's password in LIANA_PASSWORD", member.name)
                }
                Err(reason) => survey.silent.push(Silent { node: member.name, role: member.role, reason }),
            }
        }
        Ok(survey)
    }

    async fn inventory(&self, member: &Member) -> Result<Inventory, String> {
        let all: Vec<Inventory> =
            self.peers.get_within(INVENTORY_TIMEOUT, &member.http, INVENTORY_PATH).await?;
        all.into_iter().find(|inventory| inventory.node == member.name).ok_or_else(|| "starting".into())
    }

    /// Returns once the node has carried out the action and synced it.
    pub(crate) async fn order(&self, node: &Surveyed, action: Action) -> Result<()> {
        let (Member { name, http, .. }, boot_nonce) = (&node.member, node.inventory.boot_nonce);
        let order = Order { boot_nonce, action };
        let (send, began) =
            (|| self.peers.post_within(ORDER_TIMEOUT, http, ORDERS_PATH, &order), Instant::now());
        let mut outcome = send().await;
        while matches!(outcome, Ok(Outcome::Declined(Declined::ShardIsWorking)))
            && began.elapsed() < LOSS_SPREADS
        {
            tokio::time::sleep(Duration::from_millis(200)).await;
            outcome = send().await;
        }
        match outcome {
            Ok(Outcome::Done) => Ok(()),
            Ok(Outcome::Restarted) => bail!("{name} restarted after it was surveyed; run the command again"),
            Ok(Outcome::Declined(reason)) => bail!("{name} declined: {reason}"),
            Err(reason) => Err(anyhow!("{name} may not have acted ({reason}); run the command again")),
        }
    }
}
