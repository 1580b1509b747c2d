//! The clients of a [contest](liana_isolation). Each waits for its reply, and some share a connection, which makes pipelines.

use std::time::Duration;

use liana_follower::ClientId;
use liana_isolation::{Contender, Contest, Request, Ticket};
use liana_model::cluster::Role;
use liana_model::{NodeId, RegionId};

use super::audience::AudienceClients;
use crate::clients::{CommandId, Reply};
use crate::cluster::Cluster;
use crate::random::Random;
use crate::time::{MS, Micros};
use crate::violation::Checked;

/// How often the clients look for their replies.
const POLL_INTERVAL: Micros = 3 * MS;
/// How much longer a client waits after an error.
const BACKOFF: Micros = 100 * MS;
/// This many clients of one connection make its pipeline long enough for a [line](liana_model::pipeline).
const CROWD: usize = 24;

pub struct Contenders {
    pub contest: Contest,
    pub audience: Option<AudienceClients>,
    clients: Vec<Client>,
    /// Each follower's shared connection.
    shared: Vec<(NodeId, ClientId)>,
    /// The longest time between a reply and the client's next request.
    longest_pause: Micros,
    random: Random,
}

struct Client {
    contender: Contender,
    region: RegionId,
    shares_connection: bool,
    waiting: Option<(Ticket, ClientId, Vec<CommandId>)>,
    next_at: Micros,
    is_done: bool,
}

impl Client {
    fn new(region: RegionId, shares_connection: bool) -> Client {
        let contender = Contender::new(region.into());
        Client { contender, region, shares_connection, waiting: None, next_at: 0, is_done: false }
    }
}

impl Contenders {
    pub fn new(mut contest: Contest, mut random: Random, cluster: &Cluster) -> Contenders {
        let followers = cluster.world.tier(Role::Follower);
        let has_pipelines = random.one_in(2);
        let clients = (0..random.pick(&[2, 4, 6, 10])).map(|_| {
            let region = cluster.world.topology().region_of(random.pick(&followers));
            Client::new(region, has_pipelines && !random.one_in(3))
        });
        let mut clients = Vec::from_iter(clients);
        let longest_pause = random.pick(&[60 * MS, 200 * MS, 800 * MS]);
        if random.one_in(3) && contest.crowd_one_object() {
            let region = clients[0].region;
            clients.extend((0..CROWD).map(|_| Client::new(region, true)));
        }
        Contenders { contest, audience: None, clients, shared: Vec::new(), longest_pause, random }
    }

    /// Whether the contest has nothing more for any client to send.
    pub fn are_done(&self) -> bool {
        self.clients.iter().all(|client| client.is_done)
    }

    pub fn purge_all(&mut self) {
        self.contest.purge_all();
        self.clients.iter_mut().for_each(|client| client.is_done = false);
    }

    pub fn run_for(&mut self, time: Micros, cluster: &mut Cluster) -> Checked {
        let end = cluster.world.now() + time;
        while cluster.world.now() < end {
            (0..self.clients.len()).for_each(|client| self.receive(client, cluster));
            // A crowd sends all at once.
            let crowd = self.clients.len().checked_sub(CROWD).unwrap_or(self.clients.len());
            let is_ready = |it: &Client| it.waiting.is_none() && it.next_at <= cluster.world.now();
            let senders = if self.clients[crowd..].iter().all(is_ready) { self.clients.len() } else { crowd };
            (0..senders).for_each(|client| self.send(client, cluster));
            self.audience.iter_mut().try_for_each(|audience| audience.poll(cluster))?;
            cluster.run_for(POLL_INTERVAL.min(end - cluster.world.now()))?;
        }
        Ok(())
    }

    fn receive(&mut self, client: usize, cluster: &mut Cluster) {
        let client = &mut self.clients[client];
        let Some((_, connection, commands)) = &client.waiting else { return };
        let Some(replies) = take_replies(*connection, commands, cluster) else { return };
        let (ticket, connection, _) = client.waiting.take().expect("the client has been waiting");
        let is_refused = replies.iter().flatten().any(liana_isolation::Reply::is_refusal);
        self.contest.record(&mut client.contender, ticket, replies.as_deref());
        client.next_at = cluster.world.now()
            + self.random.skewed(self.longest_pause)
            + if is_refused { BACKOFF } else { 0 };
        if !client.shares_connection {
            cluster.clients.disconnect(connection, &mut cluster.world);
        }
    }

    fn send(&mut self, client: usize, cluster: &mut Cluster) {
        let Client { region, shares_connection, ref waiting, next_at, is_done, .. } = self.clients[client];
        if waiting.is_some() || is_done || cluster.world.now() < next_at {
            return;
        }
        let mut followers = cluster.world.tier(Role::Follower);
        followers
            .retain(|&it| cluster.world.topology().region_of(it) == region && cluster.world.is_running(it));
        if followers.is_empty() {
            return;
        }
        let follower = if shares_connection && self.clients.len() > CROWD {
            followers[0]
        } else {
            self.random.pick(&followers)
        };
        let connection =
            if shares_connection { self.shared_with(follower, cluster) } else { cluster.connect(follower) };
        let client = &mut self.clients[client];
        let now = Duration::from_micros(cluster.world.now());
        let Some(Request { commands, ticket }) = self.contest.next(&mut client.contender, connection, now)
        else {
            client.is_done = true;
            return;
        };
        let commands = commands.iter().map(|words| cluster.send_words(connection, words)).collect();
        client.waiting = Some((ticket, connection, commands));
    }

    fn shared_with(&mut self, follower: NodeId, cluster: &mut Cluster) -> ClientId {
        self.shared.retain(|&(_, connection)| cluster.clients.is_open(connection, &cluster.world));
        self.shared.iter().find(|it| it.0 == follower).map(|it| it.1).unwrap_or_else(|| {
            let connection = cluster.connect(follower);
            self.shared.push((follower, connection));
            connection
        })
    }
}

/// Returns `None` while the commands wait, and then their replies, unless the connection has broken.
pub(super) fn take_replies(
    connection: ClientId,
    commands: &[CommandId],
    cluster: &mut Cluster,
) -> Option<Option<Vec<liana_isolation::Reply>>> {
    let clients = &mut cluster.clients;
    if commands.iter().any(|it| clients.kept_replies[it].is_none())
        && clients.is_open(connection, &cluster.world)
    {
        return None;
    }
    let replies: Vec<_> = commands.iter().map(|it| clients.kept_replies.remove(it).flatten()).collect();
    Some(replies.into_iter().map(|reply| reply.map(convert)).collect())
}

fn convert(reply: Reply) -> liana_isolation::Reply {
    use liana_isolation::Reply::{Array, Error, Nil, Number, Text};
    match reply {
        Reply::Status(text) => Text(text),
        Reply::Error(text) => Error(text),
        Reply::Integer(number) => Number(number),
        Reply::Bulk(bytes) => Text(String::from_utf8_lossy(&bytes).into()),
        Reply::Nil => Nil,
        Reply::Array(parts) | Reply::Push(parts) => Array(parts.into_iter().map(convert).collect()),
    }
}
