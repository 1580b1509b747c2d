//! *Cells*: the groups of about eight leaders into which a large region is divided.
//!
//! A follower owns slots of one cell, stays connected to that cell's leaders, and dials other leaders only when a command
//! needs them. A shard's copies in a region, a follower's substitutes and the followers of a warm id are all kept in one
//! cell. So a node's connections and idle traffic follow the size of a cell, and not that of its region.
//!
//! A cell is only a preference. Any node can serve anything, and whatever crosses cells merely costs a connection.
//!
//! Each config records the cells of the one before it, and `arrange` fits in the leaders that have come or gone since. So
//! no leader changes its cell, unless that cell is split or dissolved. In a [migrated](Format::migrated) cluster,
//! a region is one cell until the config names the new format, since its first placement was made without cells.

use std::cmp::Reverse;

use super::changes::ConfigChanges;
use super::failure_domains::FailureDomains;
use super::spec::ClusterSpec;
use super::topology::Topology;
use crate::format::Format;
use crate::{NodeId, RegionId};

/// With the catalog's two replicas, a follower then has ten connections. A dead leader adds a seventh to its neighbours' work.
const CELL_SIZE: usize = 8;

/// The leaders of one cell. Those that are leaving are included, and those that were removed are not.
pub type Cell = Vec<NodeId>;

impl Topology {
    /// The region's cells. There are none if it has no leader.
    pub fn cells(&self, region: RegionId) -> &[Cell] {
        &self.cells[usize::from(region)]
    }

    /// How many cells the region with most of them has.
    pub fn most_cells(&self) -> usize {
        self.cells.iter().map(Vec::len).max().unwrap_or(0)
    }

    /// The index of the leader's cell among those of its region. It is 0 for any other node.
    pub fn cell_of(&self, leader: NodeId) -> usize {
        self.cells(self.region_of(leader)).iter().position(|cell| cell.contains(&leader)).unwrap_or(0)
    }

    /// The leaders to which the follower stays connected: those of the cell that has most of its slots.
    pub fn leaders_of_follower(&self, follower: NodeId) -> &[NodeId] {
        let region = self.region_of(follower);
        match self.cells(region) {
            [] => &[],
            [only] => only,
            cells => {
                let cell = self.slot_owners(region).cell_of(follower);
                &cells[cell.unwrap_or(usize::from(follower) % cells.len())]
            }
        }
    }

    /// The leaders of the region's other cells with which this leader exchanges news. There is at least one in each cell, and
    /// the relation is symmetric.
    pub fn counterparts(&self, leader: NodeId) -> Vec<NodeId> {
        let cells = self.cells(self.region_of(leader));
        let place = |cell: &Cell| Some((cell.iter().position(|&node| node == leader)?, cell.len()));
        let Some((position, size)) = cells.iter().find_map(place) else { return Vec::new() };
        let in_cell = |cell: &Cell| {
            let smaller = size.min(cell.len());
            Vec::from_iter(cell.iter().copied().skip(position % smaller).step_by(smaller))
        };
        cells.iter().filter(|cell| !cell.contains(&leader)).flat_map(in_cell).collect()
    }
}

/// Returns the cells of each region.
pub(super) fn arrange(spec: &ClusterSpec, changes: &ConfigChanges) -> Vec<Vec<Cell>> {
    let domains = FailureDomains::new(spec);
    let size = spec.cell_size.unwrap_or(CELL_SIZE);
    let of_region = |(region, leaders): (usize, Vec<NodeId>)| {
        if spec.format < Format::FLEET {
            return divide(&leaders, 1);
        }
        let is_present = |leader: &NodeId| leaders.binary_search(leader).is_ok();
        let recorded = changes.cells.get(region).into_iter().flatten();
        let mut cells =
            Vec::from_iter(recorded.map(|cell| Vec::from_iter(cell.iter().copied().filter(is_present))));
        cells.retain(|cell| !cell.is_empty());
        if cells.is_empty() {
            // Neighbours on this ring are in different zones, so every cell can keep a shard's copies apart.
            return divide(&domains.interleave(&leaders), ((leaders.len() + size / 2) / size).max(1));
        }
        let new =
            Vec::from_iter(leaders.iter().filter(|leader| !cells.iter().any(|cell| cell.contains(leader))));
        new.into_iter().for_each(|&leader| admit(leader, &mut cells, size, changes));
        while cells.len() > 1
            && let Some(small) = cells.iter().position(|cell| cell.len() < size / 2)
        {
            cells.remove(small).into_iter().for_each(|leader| admit(leader, &mut cells, size, changes));
        }
        cells
    };
    spec.leaders(|node| !changes.removed.contains(&node)).into_iter().enumerate().map(of_region).collect()
}

/// Divides the leaders into this many runs of nearly equal length.
fn divide(leaders: &[NodeId], count: usize) -> Vec<Cell> {
    let start = |cell: usize| cell * leaders.len() / count;
    (0..count)
        .map(|cell| leaders[start(cell)..start(cell + 1)].to_vec())
        .filter(|it| !it.is_empty())
        .collect()
}

/// The leader joins the cell that is smallest without its leaving leaders, so a replacement takes the place of the leader
/// that it replaces. A cell that has grown by half is split.
fn admit(leader: NodeId, cells: &mut Vec<Cell>, size: usize, changes: &ConfigChanges) {
    let staying = |cell: &Cell| cell.iter().filter(|&&node| changes.is_staying(node)).count();
    let need = |cell: &Cell| {
        (cell.len() == staying(cell) || staying(cell) >= size, staying(cell), Reverse(cell.len()))
    };
    let cell = cells.iter_mut().min_by_key(|cell| need(cell)).expect("the region has a cell");
    cell.push(leader);
    if staying(cell) > size && staying(cell) >= size + size / 2 {
        let half = cell.split_off(cell.len() / 2);
        cells.push(half);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::cluster::{Edit, NodeSpec, Role, Survive};

    fn region_of(leaders: usize) -> Topology {
        Topology::new(ClusterSpec { shards: 200, ..ClusterSpec::uniform(1, leaders, 1, Survive::Nothing) })
            .unwrap()
    }

    fn new_leader(config: &Topology) -> Edit {
        let name = format!("new-{}", config.nodes().len());
        Edit::Add(NodeSpec::new(name.clone(), Role::Leader, "r0", format!("{name}:1"), format!("{name}:2")))
    }

    fn after(config: &Topology, edits: &[Edit]) -> Topology {
        let mut config = config.edited(edits).unwrap().unwrap();
        let arrivals =
            |config: &Topology| BTreeMap::from_iter(config.moving().map(|it| (it, Default::default())));
        while let Some(next) = config.next_step(&arrivals(&config), usize::MAX) {
            config = Topology::decode(&next.encode()).unwrap();
        }
        config
    }

    fn sizes(config: &Topology) -> Vec<usize> {
        config.cells(0).iter().map(Vec::len).collect()
    }

    #[test]
    fn a_new_region_has_cells_of_about_eight_leaders_from_format_11_on() {
        assert_eq!(sizes(&region_of(11)), [11]);
        assert_eq!(sizes(&region_of(19)), [9, 10]);
        assert_eq!(sizes(&region_of(80)), [8; 10]);
        let old = Topology::new(ClusterSpec { format: Format::SAFEGUARDS, ..region_of(80).spec().clone() })
            .unwrap();
        assert_eq!(sizes(&old), [80]);
        assert!(
            after(&old, &[Edit::Remove(3)]).changes().cells.is_empty(),
            "the single cell would outlast the finalising"
        );
        assert_eq!(sizes(&old.finalized(Format::FLEET).unwrap()), [8; 10]);
    }

    #[test]
    fn a_replacement_takes_its_predecessors_place_and_no_other_leader_changes_its_cell() {
        let first = region_of(23);
        let replaced = after(&first, &[new_leader(&first), Edit::Remove(20)]);
        let mut expected = first.cells(0).to_vec();
        expected[2].retain(|&leader| leader != 20);
        expected[2].push(24);
        assert_eq!(replaced.cells(0), expected);
    }

    #[test]
    fn cells_stay_between_four_and_eleven_leaders_while_a_region_grows_and_shrinks() {
        let mut config = region_of(4);
        for step in 0..80 {
            let edit =
                if step < 40 { new_leader(&config) } else { Edit::Remove(config.staying_leaders()[0]) };
            config = after(&config, &[edit]);
            assert!(sizes(&config).iter().all(|size| (4..12).contains(size)), "{:?}", sizes(&config));
            assert_eq!(sizes(&config).iter().sum::<usize>(), config.staying_leaders().len());
        }
    }

    #[test]
    fn every_leader_has_a_counterpart_in_each_other_cell_whose_counterpart_it_is() {
        let config = region_of(29);
        for &leader in config.staying_leaders() {
            let counterparts = config.counterparts(leader);
            let mut cells = Vec::from_iter(counterparts.iter().map(|&other| config.cell_of(other)));
            cells.dedup();
            assert!(cells.len() == 3 && counterparts.len() <= 4, "{counterparts:?}");
            assert!(counterparts.iter().all(|&other| config.counterparts(other).contains(&leader)));
        }
    }
}
