//! Which leaders stay connected, and the routes over those connections.
//!
//! An inverse may be for any shard, so a leader that sent each straight to a replica would be connected to every leader of its
//! region, and after a few failovers to every other leader too. Instead it keeps two kinds of *standing* connection:
//!
//! - One to each of its *neighbours*, the leaders with which it shares a shard. Raft needs those, and they reach every region.
//! - One to each other leader of its [cell](liana_model::cluster::cells), and to its counterpart in each other cell. A region's
//!   leaders thus form a grid, whose rows are the cells.
//!
//! So two leaders of one region are at most two hops apart, and any two at most three. With 80 leaders in a region, each has 16
//! connections in the grid.

use std::collections::BTreeSet;

use liana_model::cluster::{Role, Topology};
use liana_model::{Map, NodeId, RegionId, mix64};

/// One leader's view of the standing connections.
pub struct Overlay {
    me: NodeId,
    neighbours: BTreeSet<NodeId>,
    /// Each leader's place in its region's grid.
    places: Map<NodeId, Place>,
    standing: BTreeSet<NodeId>,
}

struct Place {
    cell: usize,
    counterparts: Vec<NodeId>,
}

impl Overlay {
    pub fn new(me: NodeId, topology: &Topology) -> Overlay {
        let neighbours = neighbours_of(me, topology);
        let (mut places, mut standing) = (Map::default(), neighbours.clone());
        let regions = topology.regions().len();
        for (cell, leaders) in (0..regions as RegionId).flat_map(|it| topology.cells(it).iter().enumerate()) {
            let place = |&leader| (leader, Place { cell, counterparts: topology.counterparts(leader) });
            places.extend(leaders.iter().map(place));
            if leaders.contains(&me) {
                standing
                    .extend(leaders.iter().filter(|&&other| other != me).chain(&places[&me].counterparts));
            }
        }
        Overlay { me, neighbours, places, standing }
    }

    /// The leaders of the region's other cells to which this one stays connected.
    pub fn counterparts(&self) -> &[NodeId] {
        self.places.get(&self.me).map_or(&[], |place| &place.counterparts)
    }

    /// The leaders to which this one stays connected.
    pub fn standing(&self) -> &BTreeSet<NodeId> {
        &self.standing
    }

    /// The leaders that a message to `to` must pass, with both ends. Each `attempt` makes its own choice among the shortest routes
    /// whose first hop is connected. Returns `None` if the message should go straight there.
    pub fn route(
        &self,
        to: NodeId,
        attempt: u16,
        topology: &Topology,
        is_up: impl Fn(NodeId) -> bool,
    ) -> Option<Vec<NodeId>> {
        fail::fail_point!("deliveries-not-relayed", |_| None);
        let region = topology.region_of(to);
        let end = self.places.get(&to).filter(|_| !self.standing.contains(&to))?;
        let choice = mix64(u64::from(attempt) << 32 | u64::from(self.me) << 16 | u64::from(to)) as usize;
        if region == topology.region_of(self.me) {
            let corner =
                pick(self.corners(self.places.get(&self.me)?, end).filter(|&corner| is_up(corner)), choice)?;
            return Some(vec![self.me, corner, to]);
        }
        let is_gateway = |&node: &NodeId| topology.region_of(node) == region && is_up(node);
        let gateway = pick(self.neighbours.iter().copied().filter(is_gateway), choice)?;
        let start = self.places.get(&gateway)?;
        match start.cell == end.cell || start.counterparts.contains(&to) {
            true => Some(vec![self.me, gateway, to]),
            false => Some(vec![self.me, gateway, pick(self.corners(start, end), choice >> 16)?, to]),
        }
    }

    /// The leaders that are in the cell of one of the two, and are counterparts of the other.
    fn corners<'a>(&'a self, one: &'a Place, other: &'a Place) -> impl Iterator<Item = NodeId> + Clone {
        [(one, other.cell), (other, one.cell)].into_iter().flat_map(move |(from, cell)| {
            from.counterparts.iter().copied().filter(move |node| self.places[node].cell == cell)
        })
    }
}

fn pick(nodes: impl Iterator<Item = NodeId> + Clone, choice: usize) -> Option<NodeId> {
    nodes.clone().nth(choice.checked_rem(nodes.count())?)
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
    fn any_two_leaders_are_joined_by_connections_that_both_of_their_ends_keep() {
        for (count, most) in [(3, 9), (17, 16), (31, 20), (80, 23)] {
            let spec = ClusterSpec::uniform(3, count, 1, Survive::Region);
            let topology =
                Topology::new(ClusterSpec { shards: 12 * count as u16, copies: 2, ..spec }).unwrap();
            let overlays = Vec::from_iter(
                (0..topology.nodes().len() as NodeId).map(|node| Overlay::new(node, &topology)),
            );
            let is_standing = |one: NodeId, other| overlays[usize::from(one)].standing.contains(&other);
            let leaders = topology.staying_leaders();
            for (&from, overlay) in leaders.iter().map(|from| (from, &overlays[usize::from(*from)])) {
                assert!(overlay.standing.len() <= most, "{count}: {:?}", overlay.standing);
                for &to in leaders.iter().filter(|&&to| to != from) {
                    let route = overlay.route(to, to, &topology, |_| true).unwrap_or(vec![from, to]);
                    assert!(
                        route.windows(2).all(|it| is_standing(it[0], it[1]) && is_standing(it[1], it[0]))
                    );
                    assert_eq!((route[0], route.last()), (from, Some(&to)));
                    assert!(route.len() <= if topology.distance(from, to) == 0 { 3 } else { 4 });
                }
            }
        }
    }
}
