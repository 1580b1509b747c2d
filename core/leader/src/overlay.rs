//! Which leaders stay connected, and the routes over those connections.
//!
//! An inverse may be for any shard, so a leader that sent each straight to a replica would be connected to every leader of its
//! region, and after a few failovers to every other leader too. Instead it keeps two kinds of *link*:
//!
//! - One to each of its *neighbours*, the leaders with which it shares a shard. Raft needs those, and they reach every region.
//! - A region's leaders form a square *grid*, and each is linked to the others of its row and of its column.
//!
//! So two leaders of one region are at most two links apart, and any two at most three. With 80 leaders in a region, each has 16
//! links in the grid. A small region is a single row.

use std::collections::BTreeSet;

use liana_model::cluster::{Role, Topology};
use liana_model::format::Format;
use liana_model::{NodeId, RegionId, mix64};

/// One leader's view of the links.
pub struct Overlay {
    me: NodeId,
    neighbours: BTreeSet<NodeId>,
    /// Indexed by region. Format 10 has no relays, and so no grids.
    grids: Vec<Grid>,
    links: BTreeSet<NodeId>,
}

struct Grid {
    /// Row by row, in rising order. The last row may be short.
    leaders: Vec<NodeId>,
    width: usize,
}

impl Overlay {
    /// A region with no more than `single_row` leaders has them all in one row.
    pub fn new(me: NodeId, topology: &Topology, single_row: usize) -> Overlay {
        let regions = if topology.format() >= Format::FLEET { topology.regions().len() } else { 0 };
        let grid = |region| Grid::new(topology.present_in(region, Role::Leader).collect(), single_row);
        let grids = Vec::from_iter((0..regions as RegionId).map(grid));
        let neighbours = neighbours_of(me, topology);
        let mut links = neighbours.clone();
        if let Some(grid) = grids.get(usize::from(topology.region_of(me))) {
            links.extend(grid.leaders.iter().filter(|&&other| other != me && grid.is_linked(me, other)));
        }
        Overlay { me, neighbours, grids, links }
    }

    /// The leaders to which this one stays connected.
    pub fn links(&self) -> &BTreeSet<NodeId> {
        &self.links
    }

    /// The leaders that a message to `to` must pass, with both ends. Each `attempt` makes its own choice among the shortest routes
    /// whose first link is up. Returns `None` if the message should go straight there.
    pub fn route(
        &self,
        to: NodeId,
        attempt: u16,
        topology: &Topology,
        is_up: impl Fn(NodeId) -> bool,
    ) -> Option<Vec<NodeId>> {
        fail::fail_point!("deliveries-not-relayed", |_| None);
        let region = topology.region_of(to);
        let grid = self.grids.get(usize::from(region)).filter(|_| !self.links.contains(&to))?;
        let choice = mix64(u64::from(attempt) << 32 | u64::from(self.me) << 16 | u64::from(to)) as usize;
        if region == topology.region_of(self.me) {
            let corner = pick(grid.corners(self.me, to).filter(|&corner| is_up(corner)), choice)?;
            return Some(vec![self.me, corner, to]);
        }
        let is_gateway = |&node: &NodeId| topology.region_of(node) == region && is_up(node);
        let gateway = pick(self.neighbours.iter().copied().filter(is_gateway), choice)?;
        match grid.is_linked(gateway, to) {
            true => Some(vec![self.me, gateway, to]),
            false => Some(vec![self.me, gateway, pick(grid.corners(gateway, to), choice >> 16)?, to]),
        }
    }
}

fn pick(nodes: impl Iterator<Item = NodeId> + Clone, choice: usize) -> Option<NodeId> {
    nodes.clone().nth(choice.checked_rem(nodes.count())?)
}

impl Grid {
    fn new(leaders: Vec<NodeId>, single_row: usize) -> Grid {
        let count = leaders.len().max(1);
        Grid { leaders, width: if count <= single_row { count } else { (count - 1).isqrt() + 1 } }
    }

    fn row_and_column(&self, leader: NodeId) -> Option<(usize, usize)> {
        self.leaders.binary_search(&leader).ok().map(|index| (index / self.width, index % self.width))
    }

    fn is_linked(&self, one: NodeId, other: NodeId) -> bool {
        let places = self.row_and_column(one).zip(self.row_and_column(other));
        places.is_some_and(|(one, other)| one.0 == other.0 || one.1 == other.1)
    }

    /// The leaders that are in the row of one of the two, and in the column of the other. A short last row may lack one.
    fn corners(&self, one: NodeId, other: NodeId) -> impl Iterator<Item = NodeId> + Clone {
        let places = self.row_and_column(one).zip(self.row_and_column(other));
        let corners = places.into_iter().flat_map(|(one, other)| [(one.0, other.1), (other.0, one.1)]);
        corners.filter_map(|(row, column)| self.leaders.get(row * self.width + column).copied())
    }
}

/// The leaders with which `me` shares a shard.
pub fn neighbours_of(me: NodeId, topology: &Topology) -> BTreeSet<NodeId> {
    let holders = |shard| topology.placement(shard).holders();
    let held = topology.shards().filter(|&shard| holders(shard).any(|node| node == me));
    held.flat_map(holders).filter(|&node| node != me && topology.node(node).role == Role::Leader).collect()
}

#[cfg(test)]
mod tests {
    use liana_model::cluster::{ClusterSpec, Survive};

    use super::*;

    #[test]
    fn any_two_leaders_are_joined_by_links_that_both_of_their_ends_keep() {
        for (count, most_links) in [(3, 9), (17, 14), (31, 18), (80, 23)] {
            let spec = ClusterSpec::uniform(3, count, 1, Survive::Region);
            let topology =
                Topology::new(ClusterSpec { shards: 12 * count as u16, copies: 2, ..spec }).unwrap();
            let overlays = Vec::from_iter(
                (0..topology.nodes().len() as NodeId).map(|node| Overlay::new(node, &topology, 16)),
            );
            let is_link = |one: NodeId, other| overlays[usize::from(one)].links.contains(&other);
            let leaders = topology.staying_leaders();
            for (&from, overlay) in leaders.iter().map(|from| (from, &overlays[usize::from(*from)])) {
                assert!(overlay.links.len() <= most_links, "{count}: {:?}", overlay.links);
                for &to in leaders.iter().filter(|&&to| to != from) {
                    let route = overlay.route(to, to, &topology, |_| true).unwrap_or(vec![from, to]);
                    assert!(route.windows(2).all(|it| is_link(it[0], it[1]) && is_link(it[1], it[0])));
                    assert_eq!((route[0], route.last()), (from, Some(&to)));
                    assert!(route.len() <= if topology.distance(from, to) == 0 { 3 } else { 4 });
                }
            }
        }
    }
}
