//! One region of a cluster, as a fleet of [independent clients](super::independent) drives it.
//!
//! A region's leaders and followers also work for the writes of every other region, so those regions are sent their writes.
//! They get no renders, which would cost this region nothing, and their servers are not measured.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use liana_client::info_field;
use liana_client::routing::Routes;

use super::client::LianaClient;
use super::independent::{IndependentClients, Splitting};
use super::library::LibraryClient;
use super::stock::cluster_ports;
use super::{Liana, text};
use crate::graph::Payloads;
use crate::net::{Address, call};
use crate::op::{Plan, Read, Write};
use crate::targets::{Client, Hedges, ProcessMetrics, Replies, RequestId, Target, WriteSession};

/// How the clients reach the followers.
pub enum Shape {
    Own,
    StockCluster,
    Proxied(Vec<Address>),
    /// Each thread is one process with [the real Rust client](super::library).
    Library,
}

pub struct Fleet {
    liana: Liana,
    region: String,
    shape: Shape,
    clients_per_thread: usize,
    bulk_load: u64,
    pub takes_plans: bool,
}

pub enum FleetClient<'a> {
    Here(Box<IndependentClients<'a>>),
    Library(Box<LibraryClient<'a>>),
    Elsewhere(Box<LianaClient<'a>>),
}

impl Fleet {
    /// The renders go to the region of the follower at `seed`.
    pub fn discover(seed: SocketAddr, shape: Shape, clients_per_thread: usize) -> anyhow::Result<Fleet> {
        let info = call(seed, &["INFO"], text)?;
        Ok(Fleet {
            liana: Liana { routed: true, hedges: false, ..Liana::discover(seed, &[], 1)? },
            region: info_field(&info, "region")?.into(),
            shape,
            takes_plans: false,
            clients_per_thread,
            bulk_load: info_field(&info, "bulk_load")?.parse()?,
        })
    }

    /// Leaves the other regions' writes, and the servers' metrics, to other programs.
    pub fn keep_to_renders(&mut self) {
        self.liana.regions = vec![self.region.clone()];
        self.liana.reads_metrics = false;
    }
}

impl Target for Fleet {
    type Client<'a> = FleetClient<'a>;
    const CONSISTENT: bool = true;
    const TIME_TO_CONNECT: Duration = Duration::from_secs(3);

    fn regions(&self) -> Vec<String> {
        self.liana.regions()
    }

    fn has_renders(&self, region: &str) -> bool {
        region == self.region
    }

    fn takes_plans(&self) -> bool {
        self.takes_plans
    }

    fn prepare(&self) -> anyhow::Result<()> {
        self.liana.prepare()
    }

    fn settle(&self) -> anyhow::Result<()> {
        self.liana.settle()
    }

    fn connect<'a>(&self, region: &str, payloads: &'a Payloads) -> anyhow::Result<FleetClient<'a>> {
        if !self.has_renders(region) {
            return Ok(FleetClient::Elsewhere(self.liana.connect(region, payloads)?.into()));
        }
        let direct = |(followers, routes): (Vec<SocketAddr>, Routes)| {
            (followers.into_iter().map(Address::Tcp).collect(), routes)
        };
        let ((servers, routes), splitting) = match &self.shape {
            Shape::Own => (
                direct((self.liana.followers(region)?, self.liana.routes(region))),
                Splitting::ByFollower { bulk_load: self.bulk_load },
            ),
            Shape::Library => {
                return Ok(FleetClient::Library(LibraryClient::connect(self.liana.seed, payloads)?.into()));
            }
            Shape::StockCluster => (direct(cluster_ports(self.liana.seed)?), Splitting::ById),
            Shape::Proxied(proxies) => ((proxies.clone(), Routes::new(&["proxy"], &[])), Splitting::Never),
        };
        let clients =
            IndependentClients::connect(self.clients_per_thread, &servers, routes, splitting, payloads);
        Ok(FleetClient::Here(clients?.into()))
    }

    fn sample(&self) -> BTreeMap<String, Option<ProcessMetrics>> {
        self.liana.sample_of(|node| node.region == self.region)
    }
}

macro_rules! delegate {
    ($self:ident.$($call:tt)*) => {
        match $self {
            FleetClient::Here(client) => client.$($call)*,
            FleetClient::Library(client) => client.$($call)*,
            FleetClient::Elsewhere(client) => client.$($call)*,
        }
    };
}

impl Client for FleetClient<'_> {
    fn read(&mut self, request_id: RequestId, route: usize, reads: &[Read], token: &[u8]) -> bool {
        delegate!(self.read(request_id, route, reads, token))
    }

    fn write(&mut self, request_id: RequestId, write: Write, session: Option<WriteSession>) -> bool {
        delegate!(self.write(request_id, write, session))
    }

    fn plan(&mut self, request_id: RequestId, plan: &Plan, token: &[u8]) -> bool {
        delegate!(self.plan(request_id, plan, token))
    }

    fn send(&mut self) {
        delegate!(self.send())
    }

    fn receive(&mut self, timeout: Duration, replies: &mut impl Replies) -> anyhow::Result<()> {
        delegate!(self.receive(timeout, replies))
    }

    fn await_work(&mut self, until_next_render: Duration) {
        delegate!(self.await_work(until_next_render))
    }

    fn hedges(&self) -> Hedges {
        delegate!(self.hedges())
    }
}
