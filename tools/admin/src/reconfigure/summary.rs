//! Tells the operator what a change will do, before it is recorded.

use liana_model::RegionId;
use liana_model::cluster::{NodeSpec, Survive, Topology};

pub fn print(current: &Topology, desired: &Topology) {
    print_replication_changes(current, desired);
    print_region_changes(current, desired);
    print_node_changes(current, desired);
    print_shard_moves(desired);
}

fn print_replication_changes(current: &Topology, desired: &Topology) {
    let (old, new) = (current.spec(), desired.spec());
    if old.survive != new.survive {
        println!(
            "Once every shard has moved, the cluster will survive the loss of a {}.",
            new.survive.as_str()
        );
    }
    if old.survive == Survive::Nothing && new.survive != Survive::Nothing {
        println!(
            "Then give the present leaders a new cluster file, from `liana reconfigure file`. With that file, a \
             leader whose disk is restored from before today will not take itself for the only voter."
        );
    }
    for (_, region) in desired.present_regions() {
        let (before, after) = (old.copies_in(region), new.copies_in(region));
        if before != after {
            println!("The copies of each shard in {region} will go from {before} to {after}.");
        }
    }
}

/// How many shards the config assigns to the region, apart from the catalog.
pub fn homes(config: &Topology, region: RegionId) -> usize {
    (0..config.catalog_shard()).filter(|&shard| config.placement(shard).home == region).count()
}

fn print_region_changes(current: &Topology, desired: &Topology) {
    let foreign_key_shards = |config: &Topology, region| {
        config.key_shards(region).into_iter().filter(|&shard| config.placement(shard).home != region).count()
    };
    for (region, name) in desired.present_regions() {
        let (before, after) = (homes(current, region), homes(desired, region));
        if before != after {
            println!("{name} will be home to {after} shards, instead of {before}.");
        }
        if before > 0 && after == 0 {
            println!("Warning: {name} will refuse every new object that has neither NEAR nor another HOME.");
        }
        let foreign = foreign_key_shards(desired, region);
        if usize::from(region) < current.regions().len() && foreign > foreign_key_shards(current, region) {
            let percent = 100 * foreign / desired.key_shards(region).len();
            println!(
                "Note: {percent}% of the objects that {name} adds with ONCE will take a round trip to another region."
            );
        }
    }
}

fn print_node_changes(current: &Topology, desired: &Topology) {
    for (id, node) in (0..).zip(desired.nodes()) {
        let is_leaving = !desired.changes().is_staying(id) && !current.is_removed(id);
        match current.nodes().get(usize::from(id)) {
            None => println!("{} will join {}, as a {}.", node.name, node.region, node.role.as_str()),
            Some(_) if is_leaving => println!("{} will be removed permanently.", node.name),
            Some(old) => print_differences(old, node),
        }
    }
}

fn print_differences(old: &NodeSpec, new: &NodeSpec) {
    if !old.addresses().eq(new.addresses()) {
        println!("{} will have new addresses.", new.name);
    }
    if old.weight() != new.weight() {
        println!("{} will have the weight {}, instead of {}.", new.name, new.weight(), old.weight());
    }
    if let Some(zone) = new.zone.as_ref().filter(|_| old.zone != new.zone) {
        println!("{} will be in the zone {zone}.", new.name);
    }
}

fn print_shard_moves(config: &Topology) {
    if config.spec().controller.balancing_paused {
        println!("Balancing is paused, so only the shards that must move will.");
    }
    let moves = config.wanted_moves();
    for (id, node) in (0..).zip(config.nodes()) {
        let gains = moves.iter().filter(|(shard, to)| !config.group(*shard).has(id) && to.has(id)).count();
        let losses = moves.iter().filter(|(shard, to)| config.group(*shard).has(id) && !to.has(id)).count();
        if gains > 0 || losses > 0 {
            println!("{} will gain {gains} replicas, and give up {losses}.", node.name);
        }
    }
    let relocated = moves
        .iter()
        .filter(|(shard, to)| config.region_of(to.voters[0]) != config.primary_region(*shard))
        .count();
    println!(
        "{} shards are to move, {relocated} of them with their primary to another region; {} are already moving.",
        moves.len(),
        config.moving().count()
    );
}
