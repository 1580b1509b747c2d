//! The stages by which a cluster grows and shrinks. Each brings the nodes that it needs.

use liana_model::RegionId;
use liana_model::cluster::{Edit, NodeSpec, Role, Survive, Topology};

/// One change to the regions or to the replication of a cluster.
#[derive(Clone, Copy, Debug)]
pub enum Stage {
    /// Adds the region with this number, or brings it back, at this round trip in milliseconds from all the others.
    AddRegion(RegionId, u64),
    /// Retires the region.
    RetireRegion(RegionId),
    /// Changes the failure that the cluster survives.
    Survive(Survive),
    /// Changes the number of copies in each region.
    Copies(usize),
    /// Changes the number of copies in one region.
    RegionCopies(RegionId, usize),
}

impl Stage {
    /// Whether the config has the stage's edits.
    pub fn has_begun(self, config: &Topology) -> bool {
        match self {
            Stage::AddRegion(region, _) => config.present_regions().any(|(id, _)| id == region),
            Stage::RetireRegion(region) => config.changes().retired.contains(&region),
            Stage::Survive(survive) => config.spec().survive == survive,
            Stage::Copies(copies) => config.spec().copies == copies && config.spec().region_copies.is_empty(),
            Stage::RegionCopies(region, copies) => config.spec().copies_in(&format!("r{region}")) == copies,
        }
    }

    /// The edits that begin the stage.
    pub fn edits(self, config: &Topology) -> Vec<Edit> {
        let spec = config.spec();
        let (edit, nodes) = match self {
            Stage::AddRegion(region, round_trip) => {
                let name = format!("r{region}");
                let round_trips = config.present_regions().map(|(id, _)| (id, round_trip as f64)).collect();
                let mut nodes = vec![(name.clone(), Role::Leader); spec.leaders_needed_in(&name)];
                nodes.push((name.clone(), Role::Follower));
                (Edit::AddRegion(name, round_trips), nodes)
            }
            Stage::RetireRegion(region) => (Edit::RetireRegion(region), Vec::new()),
            Stage::Survive(survive) => (
                Edit::Survive(survive),
                missing_leaders(config, |_, name| survive.leaders_needed(spec.copies_in(name))),
            ),
            Stage::Copies(copies) => {
                (Edit::Copies(copies), missing_leaders(config, |_, _| spec.survive.leaders_needed(copies)))
            }
            Stage::RegionCopies(region, copies) => {
                let needed = |id, _: &str| if id == region { copies } else { 0 };
                (Edit::RegionCopies(region, copies), missing_leaders(config, needed))
            }
        };
        let add = |(id, (region, role)): (usize, (String, Role))| {
            let name = format!("new-{id}");
            Edit::Add(NodeSpec::new(name.clone(), role, &region, format!("{name}:1"), format!("{name}:2")))
        };
        [edit].into_iter().chain((config.nodes().len()..).zip(nodes).map(add)).collect()
    }
}

/// The leaders that the regions lack, if each is to have `needed`.
fn missing_leaders(config: &Topology, needed: impl Fn(RegionId, &str) -> usize) -> Vec<(String, Role)> {
    let missing_in = |(region, name): (RegionId, &str)| {
        let staying = config.present_in(region, Role::Leader).filter(|&id| config.changes().is_staying(id));
        vec![(name.to_owned(), Role::Leader); needed(region, name).saturating_sub(staying.count())]
    };
    config.present_regions().flat_map(missing_in).collect()
}
