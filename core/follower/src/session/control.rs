//! Answers the commands about the connection and the cluster, none of which needs a leader.

use liana_model::Now;
use liana_model::{Id, ShardId};
use liana_protocol::resp::{ClientAttribute, Code, Control, Error, NO_CLIENT_CACHING, Protocol, Reply};

use super::cluster;
use super::state::Session;
use crate::shared::{Gauge, NodeView};

const VERSION: &str = env!("CARGO_PKG_VERSION");
/// The Redis whose handshake and cluster commands Liana has. Health checks fail without this field.
const REDIS_VERSION: &str = "7.2.0";

impl Session {
    pub(super) fn control(&mut self, control: Control, view: &NodeView, now: Now) {
        if let Err(error) = self.multi.apply(&control).and_then(|()| self.apply_connection_options(&control))
        {
            self.reply().error(&error);
            return;
        }
        let (client, max_request) = (self.client, self.config.size_limits.request);
        let mode = if self.config.is_cluster_port { "cluster" } else { "standalone" };
        let reply = &mut self.reply();
        match control {
            Control::Ping => _ = reply.status("PONG"),
            Control::Echo(message) => _ = reply.bulk(message),
            Control::Auth(_)
            | Control::NoOp
            | Control::Tickets
            | Control::Absences
            | Control::Unordered
            | Control::OrderGroup(_)
            | Control::Slack(_)
            | Control::PinLoad(_)
            | Control::Wrote(..)
            | Control::Quit => _ = reply.status("OK"),
            Control::Multi | Control::Exec | Control::Discard => _ = reply.status("OK"),
            Control::Caching => _ = reply.error(&Code::Err.because(NO_CLIENT_CACHING)),
            Control::Command(request) => cluster::answer_command(reply, request),
            Control::Hello(..) => reply.hello(client, mode),
            Control::Client(request) => self.answer_client(request),
            Control::SlowLog(request) => self.answer_slow_log(request, view.topology()),
            Control::Info => _ = reply.bulk(info(view, mode, max_request, now)),
            Control::LinkTypes => link_types(reply, view),
            Control::Topology => self.answer_topology(view),
            Control::Cluster(request) => self.answer_cluster(request, view),
            Control::ClusterConfig => _ = reply.bulk(view.topology().encode()),
            Control::Locate(id) => locate(reply, id, view),
            Control::MergeTokens(token) => _ = reply.bulk(view.sign(*token)),
            Control::Replicas(shard) => replicas(reply, shard, view),
        }
    }

    fn answer_topology(&mut self, view: &NodeView) {
        let (config, topology) = (self.config.clone(), view.topology());
        let reply = &mut self.reply();
        // A follower in a seat must be of use to its clients even while it cannot claim the seat.
        let own_seat = Some(view.me()).filter(|&me| topology.is_vacant(me) && !topology.is_removed(me));
        let nodes = Vec::from_iter(topology.expected_nodes().chain(own_seat));
        reply.array(nodes.len());
        for id in nodes {
            let node = config.announced(view, id);
            reply.array(5).bulk(&node.name).bulk(node.role.as_str()).bulk(&node.region);
            reply.bulk_or_nil(node.client.as_deref()).bulk(&node.http);
        }
    }

    /// Applies `HELLO`, `TICKETS`, `ABSENCES`, `UNORDERED`, `ORDER`, `SLACK`, `LOAD`, `WROTE` and `QUIT`. A combination that is not allowed changes nothing.
    fn apply_connection_options(&mut self, control: &Control) -> Result<(), Error> {
        let mut protocol = self.protocol;
        let mut tickets = self.output.gives_tickets;
        match *control {
            Control::Hello(Some(wanted), ..) => protocol = wanted,
            Control::Tickets => tickets = true,
            Control::Absences => self.dates_absences = true,
            Control::PinLoad(load) => self.bulk_loads.pinned = Some(load),
            Control::Wrote(shard, version) => self.past.raise_floor(shard, version),
            Control::Unordered => self.orders_writes = false,
            Control::OrderGroup(group) => self.order_group = group,
            Control::Slack(slack) => self.slack = Some(slack),
            Control::Quit | Control::Caching => self.ended = true,
            _ => {}
        }
        if tickets && protocol == Protocol::Resp2 {
            return Err(Code::Err.because("tickets are answered by pushes, so they need HELLO 3"));
        }
        self.protocol = protocol;
        self.output.gives_tickets = tickets;
        if let Control::Hello(_, _, Some(name)) = *control {
            self.set_attribute(ClientAttribute::Name, name);
        }
        Ok(())
    }
}

fn info(view: &NodeView, mode: &str, max_request: usize, now: Now) -> String {
    let spec = view.topology().spec();
    let node = view.topology().node(view.me());
    let survive = spec.survive.as_str();
    let cells = Some(view.topology().most_cells()).filter(|&cells| cells > 1);
    let cells = cells.map_or(String::new(), |cells| format!("\r\ncells:{cells}"));
    let (lent, load) = (lent_slots(view), view.shared.bulk_loads.latest());
    // The catalog is the one shard that every follower watches.
    let is_cut_off = view.shared.route_status(view.topology().catalog_shard()).is_cut_off;
    let lines = [
        format!("# Server\r\nliana_version:{VERSION}\r\nloading:0"),
        format!("redis_version:{REDIS_VERSION}\r\nredis_mode:{mode}"),
        format!("node:{}\r\nregion:{}\r\nmax_request:{max_request}", node.name, node.region),
        format!("cut_off:{}\r\ncluster_time_usec:{}", u8::from(is_cut_off), cluster_time(view, now)),
        // Every follower takes writes, which is what clients and balancers ask by the role.
        "# Replication\r\nrole:master\r\nconnected_slaves:0".to_owned(),
        format!("# Cluster\r\ncluster_enabled:1\r\ncluster_id:{}\r\nsurvive:{survive}", spec.id),
        format!(
            "shards:{}\r\ncopies:{}{cells}{lent}\r\nbulk_load:{load}",
            spec.shards,
            spec.copies_in(&node.region)
        ),
        format!(
            "# Cache\r\ncache_bytes:{}\r\ncache_entries:{}\r\n",
            view.total(Gauge::CacheBytes),
            view.total(Gauge::CacheEntries)
        ),
    ];
    lines.join("\r\n")
}

/// The latest time that both this follower and some primary have reached, so that no one clock can put it ahead.
fn cluster_time(view: &NodeView, now: Now) -> u64 {
    let of_primaries =
        (0..=view.topology().catalog_shard()).map(|shard| view.shared.route_status(shard).wall_us);
    of_primaries.filter(|&time| time > 0).max().map_or(now.wall_us, |time| time.min(now.wall_us))
}

/// A line that names the region's followers that have lent slots, if any have.
fn lent_slots(view: &NodeView) -> String {
    let topology = view.topology();
    let local =
        topology.upkeep().lent.iter().filter(|&&(follower, _)| topology.distance(view.me(), follower) == 0);
    let lenders =
        Vec::from_iter(local.map(|&(follower, parts)| format!("{}={parts}", topology.node(follower).name)));
    if lenders.is_empty() { String::new() } else { format!("\r\nlent_slots:{}", lenders.join(",")) }
}

fn link_types(reply: &mut Reply, view: &NodeView) {
    reply.array(view.catalog().count());
    for (_, name, inverse) in view.catalog().names() {
        reply.array(2).bulk(name).bulk_or_nil(inverse);
    }
}

fn locate(reply: &mut Reply, id: Id, view: &NodeView) {
    let topology = view.topology();
    let shard = view.topology().shard_of(id);
    let primary = view.primary_of(shard).map(|node| node.name.as_str());
    reply
        .array(3)
        .integer(shard.into())
        .bulk(&topology.regions()[usize::from(topology.home(shard))])
        .bulk_or_nil(primary);
}

fn replicas(reply: &mut Reply, shard: ShardId, view: &NodeView) {
    let replicas = view.topology().replicas_near(shard, view.me());
    reply.array(replicas.len());
    for node in replicas {
        reply.bulk(&view.topology().node(node).name);
    }
}
