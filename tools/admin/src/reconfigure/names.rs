//! Finds the node or the region that an operator has named.

use anyhow::{Context, Result};
use liana_model::cluster::Topology;
use liana_model::{NodeId, RegionId};

pub fn find_node(name: &str, config: &Topology) -> Result<NodeId> {
    config.find_node(name).with_context(|| format!("there is no node '{name}'"))
}

pub fn find_region(name: &str, config: &Topology) -> Result<RegionId> {
    config.find_region(name.as_bytes()).with_context(|| {
        let regions: Vec<_> = config.present_regions().map(|(_, name)| name).collect();
        format!("'{name}' is not one of the regions: {}", regions.join(", "))
    })
}
