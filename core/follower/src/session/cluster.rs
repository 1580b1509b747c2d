//! Lets a stock Redis Cluster client send each id to the follower that caches it.
//!
//! To such a client, the region's [working](crate::shared::directory) followers are the masters of a Redis
//! Cluster. Any follower can answer for any id, so nothing here is needed for a right answer. But a client
//! reloads the table of slots only when a connection fails or it gets `MOVED`. Without `MOVED` it would never
//! find a follower that has been added or has come back.
//!
//! A plain client treats `MOVED` as an error, and the two kinds of client cannot be told apart by what they
//! send. So `CLUSTER` names a second port on each follower, the *cluster port*, and only that port redirects.
//! It does so sparingly:
//!
//! - Only a read of one id is redirected. A write is never sent twice for the sake of a cache.
//! - A connection is redirected at most once a second, and is served in between. Some clients route Liana's
//!   commands at random, and would otherwise pay for a redirect and a new table on most reads. The limit also
//!   breaks any loop between two followers that disagree about an owner.
//!
//! The cluster port also refuses a block of writes. Some clients split a block by slot without saying so, and each piece
//! looks like a whole block here, so one could be saved while another is refused.

use std::borrow::Cow;
use std::fmt::Write;

use liana_model::cluster::{NodeSpec, Topology, host_and_port};
use liana_model::owners::SlotOwners;
use liana_model::slot::{SLOTS, slot_of};
use liana_model::{NodeId, Now};
use liana_protocol::resp::{
    COMMANDS, ClusterRequest, Code, CommandInfo, CommandRequest, Error, ReadRequest, Reply,
};

use super::config::SessionConfig;
use super::state::Session;
use crate::shared::NodeView;
use crate::timeouts::REDIRECT_EVERY;

impl Session {
    /// The follower to which this read should be redirected, if it should be.
    #[inline]
    pub(super) fn better_owner(&self, read: &ReadRequest, view: &NodeView, now: Now) -> Option<NodeId> {
        if now.steady < self.may_redirect_at {
            return None;
        }
        let id = read.items[0].0.id;
        if read.items.iter().any(|(key, _)| key.id != id) {
            return None;
        }
        view.working_owners().of(slot_of(id)).filter(|&owner| owner != view.me())
    }

    /// Returns the `MOVED` error that should answer this read, if any should.
    pub(super) fn redirect(&mut self, read: &ReadRequest, view: &NodeView, now: Now) -> Option<Error> {
        let owner = self.better_owner(read, view, now)?;
        let slot = slot_of(read.items[0].0.id);
        let (host, port) = host_and_port(view.topology().node(owner).cluster_client.as_ref()?);
        // The clock counts whole milliseconds, so one more guarantees a whole second.
        self.may_redirect_at = now.steady + REDIRECT_EVERY + 1;
        Some(Code::Moved.because(format!("{slot} {host}:{port}")))
    }

    pub(super) fn answer_cluster(&mut self, request: ClusterRequest, view: &NodeView) {
        let config = self.config.clone();
        let reply = &mut self.reply();
        let topology = &**view.topology();
        if matches!(request, ClusterRequest::Slots | ClusterRequest::Shards | ClusterRequest::Nodes)
            && let Some(error) = missing_cluster_port(view)
        {
            reply.error(&error);
            return;
        }
        match request {
            ClusterRequest::Slots => slots(reply, view.working_owners(), |follower| {
                (cluster_address(&config.announced(view, follower)), node_id(topology, follower))
            }),
            ClusterRequest::SlotsOfRegion(region) => slots(reply, view.owners(region), |follower| {
                let node = config.announced(view, follower);
                (split(node.client.as_ref()), node.name.clone())
            }),
            ClusterRequest::Cells(region) => cells(reply, view.owners(region), topology),
            ClusterRequest::Shards => shards(reply, view, &config),
            ClusterRequest::Nodes => _ = reply.bulk(nodes(view, &config)),
            ClusterRequest::Info => _ = reply.bulk(info(view)),
            ClusterRequest::MyId => _ = reply.bulk(node_id(topology, view.me())),
            ClusterRequest::KeySlot(slot) => _ = reply.integer(slot.into()),
        }
    }
}

pub(super) fn no_block_of_writes(view: &NodeView) -> Error {
    let address = view.topology().node(view.me()).client.as_deref().expect("followers have one");
    Code::ExecAbort.because(format!(
        "the block was discarded, because a cluster client may have split it by slot; send blocks of writes with a plain client to the ordinary port, {address}"
    ))
}

impl SessionConfig {
    /// The node, with the addresses at which this session's client can reach it.
    pub(super) fn announced<'a>(&self, view: &'a NodeView, id: NodeId) -> Cow<'a, NodeSpec> {
        let (node, me) = (view.topology().node(id), view.topology().node(view.me()));
        match &self.announced_host {
            Some(host) if id == view.me() || node.shares_process_with(me) => Cow::Owned(node.seen_at(host)),
            _ => Cow::Borrowed(node),
        }
    }
}

pub(super) fn answer_command(reply: &mut Reply, request: CommandRequest) {
    match request {
        CommandRequest::Count => _ = reply.integer(COMMANDS.len() as u64),
        CommandRequest::Docs => _ = reply.map(0),
        CommandRequest::Info(commands) => {
            reply.array(commands.len());
            for command in commands {
                match command {
                    Some(command) => command_info(reply, command),
                    None => _ = reply.nil(),
                }
            }
        }
    }
}

fn command_info(reply: &mut Reply, command: &CommandInfo) {
    reply.array(10).bulk(command.name).negative(command.least_words).array(command.flags.len());
    for flag in command.flags.iter() {
        reply.status(flag);
    }
    // The first key, the last key, and the step between keys.
    reply.integer(command.key).integer(command.key).integer(command.key.min(1));
    // No ACL categories, tips, key specifications or subcommands.
    reply.array(0).array(0).array(0).array(0);
}

/// `describe` gives a follower's host, port and id.
fn slots(reply: &mut Reply, owners: &SlotOwners, describe: impl Fn(NodeId) -> ((String, u16), String)) {
    reply.array(owners.ranges().len());
    for (slots, follower) in owners.ranges() {
        let ((host, port), id) = describe(*follower);
        reply.array(3).integer((*slots.start()).into()).integer((*slots.end()).into());
        reply.array(3).bulk(host).integer(port.into()).bulk(id);
    }
}

/// A region of one cell lists none, since its clients need keep nothing inside it.
fn cells(reply: &mut Reply, owners: &SlotOwners, topology: &Topology) {
    let cells = Some(owners.by_cell()).filter(|cells| cells.len() > 1).unwrap_or_default();
    reply.array(cells.len());
    for followers in cells {
        reply.array(followers.len());
        followers.into_iter().for_each(|follower| _ = reply.bulk(&topology.node(follower).name));
    }
}

/// What Redis calls a shard is a master with its replicas, so here it is one follower.
fn shards(reply: &mut Reply, view: &NodeView, config: &SessionConfig) {
    // A cluster has passwords exactly when it has TLS.
    let has_tls = config.users.is_some();
    let followers = view.working_owners().by_follower();
    reply.array(followers.len());
    for (follower, ranges) in followers {
        reply.map(2).bulk("slots").array(2 * ranges.len());
        for slots in ranges {
            reply.integer((*slots.start()).into()).integer((*slots.end()).into());
        }
        let (host, port) = cluster_address(&config.announced(view, follower));
        reply.bulk("nodes").array(1).map(7).bulk("id").bulk(node_id(view.topology(), follower));
        reply.bulk(if has_tls { "tls-port" } else { "port" }).integer(port.into());
        reply.bulk("ip").bulk(&host).bulk("endpoint").bulk(host).bulk("role").bulk("master");
        reply.bulk("replication-offset").integer(0).bulk("health").bulk("online");
    }
}

fn nodes(view: &NodeView, config: &SessionConfig) -> String {
    let mut text = String::new();
    let epoch = view.topology().epoch();
    for (follower, ranges) in view.working_owners().by_follower() {
        let id = node_id(view.topology(), follower);
        let (host, port) = cluster_address(&config.announced(view, follower));
        let flags = if follower == view.me() { "myself,master" } else { "master" };
        _ = write!(text, "{id} {host}:{port}@0 {flags} - 0 0 {epoch} connected");
        for (first, last) in ranges.into_iter().map(|slots| slots.into_inner()) {
            _ = if first == last { write!(text, " {first}") } else { write!(text, " {first}-{last}") };
        }
        text.push('\n');
    }
    text
}

fn info(view: &NodeView) -> String {
    let followers = view.working_owners().by_follower().len();
    let epoch = view.topology().epoch();
    format!(
        "cluster_state:ok\r\ncluster_slots_assigned:{SLOTS}\r\ncluster_slots_ok:{SLOTS}\r\n\
         cluster_slots_pfail:0\r\ncluster_slots_fail:0\r\ncluster_known_nodes:{followers}\r\n\
         cluster_size:{followers}\r\ncluster_current_epoch:{epoch}\r\ncluster_my_epoch:{epoch}\r\n"
    )
}

/// A cluster client must not be sent to an ordinary port instead, which would save the pieces of a split block.
fn missing_cluster_port(view: &NodeView) -> Option<Error> {
    let mut followers = view.working_owners().ranges().iter().map(|(_, id)| view.topology().node(*id));
    let name = &followers.find(|node| node.cluster_client.is_none())?.name;
    Some(Code::Err.because(format!(
        "Redis Cluster clients cannot be used, because the cluster config gives {name} no `cluster_client` address"
    )))
}

fn cluster_address(node: &NodeSpec) -> (String, u16) {
    split(node.cluster_client.as_ref())
}

fn split(address: Option<&String>) -> (String, u16) {
    let (host, port) = host_and_port(address.expect("followers have one"));
    (host.into(), port)
}

/// Forty hexadecimal digits, as in Redis.
fn node_id(topology: &Topology, node: NodeId) -> String {
    format!("{:016x}{node:024x}", topology.salt())
}
