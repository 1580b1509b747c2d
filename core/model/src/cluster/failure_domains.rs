//! Failure domains: the hosts and zones that leaders share, and that the copies of a shard should not.

use std::collections::BTreeMap;

use smallvec::SmallVec;

use super::addresses;
use super::spec::{ClusterSpec, NodeSpec};
use crate::NodeId;

/// What a leader has in common with the other holders of a shard. Less is better, and hosts count before zones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Overlap {
    hosts: usize,
    zones: usize,
}

/// Each node's host and zone, as numbers, so that placing thousands of shards compares no strings.
pub(super) struct FailureDomains {
    hosts: Vec<NodeId>,
    zones: Vec<Option<NodeId>>,
    is_on_loopback: Vec<bool>,
}

impl FailureDomains {
    pub fn new(spec: &ClusterSpec) -> FailureDomains {
        let mut host_numbers = BTreeMap::new();
        let mut zone_numbers = BTreeMap::new();
        let mut domains = FailureDomains { hosts: Vec::new(), zones: Vec::new(), is_on_loopback: Vec::new() };
        for (id, node) in (0..).zip(&spec.nodes) {
            domains.hosts.push(*host_numbers.entry(node.host()).or_insert(id));
            domains.zones.push(node.zone.as_ref().map(|zone| *zone_numbers.entry(zone).or_insert(id)));
            domains.is_on_loopback.push(node.is_on_loopback());
        }
        domains
    }

    /// How many of the `holders`, apart from the node itself, are on the node's host and in its zone.
    pub fn overlap(&self, node: NodeId, holders: &[NodeId]) -> Overlap {
        let node = usize::from(node);
        let others = || holders.iter().map(|&other| usize::from(other)).filter(|&other| other != node);
        let zone = self.zones[node];
        Overlap {
            hosts: others().filter(|&other| self.hosts[other] == self.hosts[node]).count(),
            zones: others().filter(|&other| zone.is_some() && self.zones[other] == zone).count(),
        }
    }

    /// Whether the node may get a copy beside those of the `holders`. Copies may share a loopback address, because a
    /// cluster on one machine is a trial, and could not exist otherwise.
    pub fn admits(&self, node: NodeId, holders: &[NodeId]) -> bool {
        !holders.contains(&node)
            && (self.is_on_loopback[usize::from(node)] || self.overlap(node, holders).hosts == 0)
    }

    /// Whether `to` can take the place of `from` among the `holders`, without bringing their copies any closer together.
    pub fn may_replace(&self, from: NodeId, to: NodeId, holders: &[NodeId]) -> bool {
        let others: SmallVec<[NodeId; 3]> = holders.iter().copied().filter(|&node| node != from).collect();
        self.admits(to, &others) && self.overlap(to, &others) <= self.overlap(from, &others)
    }

    /// How many copies of one shard these leaders can hold.
    pub fn capacity(&self, leaders: &[NodeId]) -> usize {
        let mut holders = Vec::new();
        for &leader in leaders {
            if self.admits(leader, &holders) {
                holders.push(leader);
            }
        }
        holders.len()
    }

    /// The least overlap that any of the `leaders` would have with the `holders`, or `None` if none may join them.
    pub fn least_overlap(&self, leaders: &[NodeId], holders: &[NodeId]) -> Option<Overlap> {
        let mut least = None;
        for &leader in leaders.iter().filter(|&&leader| self.admits(leader, holders)) {
            let overlap = self.overlap(leader, holders);
            if overlap == Overlap::default() {
                return Some(overlap);
            }
            least = Some(least.map_or(overlap, |least: Overlap| least.min(overlap)));
        }
        least
    }

    /// Orders the leaders so that neighbours are in different zones, and on different hosts, as far as possible.
    /// Leaders that share nothing keep their order.
    pub fn interleave(&self, leaders: &[NodeId]) -> Vec<NodeId> {
        let by_host = round_robin(leaders, |node| self.hosts[usize::from(node)]);
        round_robin(&by_host, |node| self.zones[usize::from(node)])
    }
}

/// Takes the first node of each domain, then the second of each, and so on.
fn round_robin<Domain: Ord>(nodes: &[NodeId], domain_of: impl Fn(NodeId) -> Domain) -> Vec<NodeId> {
    let mut counts = BTreeMap::new();
    let with_turn = |&node: &NodeId| {
        let count = counts.entry(domain_of(node)).or_insert(0);
        *count += 1;
        (*count, node)
    };
    let mut turns: Vec<(usize, NodeId)> = nodes.iter().map(with_turn).collect();
    turns.sort_by_key(|&(turn, _)| turn);
    turns.into_iter().map(|(_, node)| node).collect()
}

impl NodeSpec {
    /// The machine on which the node runs: its `host` field, or else the host of its peer or client address.
    pub fn host(&self) -> &str {
        let address = self.peer.as_ref().or(self.client.as_ref());
        let of_address = || Some(addresses::split(address?)?.0.trim_matches(['[', ']']));
        self.host.as_deref().or_else(of_address).unwrap_or(&self.name)
    }

    pub(super) fn is_on_loopback(&self) -> bool {
        addresses::is_loopback(self.host())
    }
}
