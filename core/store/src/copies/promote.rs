//! Starts a new history of a shard from one copy, on an operator's order.
//!
//! The copy becomes the only voter of its group, as with etcd's `--force-new-cluster`. The other replicas set
//! their copies aside when they hear of the higher history id, and the ordinary membership change brings them
//! back. Everything here goes into one batch, so a crash leaves the copy either untouched or promoted.

use liana_model::cluster::Topology;
use liana_model::recovery::Recovery;
use liana_model::{NodeId, Now};

use super::Inventory;
use super::report::unapplied_entries;
use crate::engine::{Draft, ReadableRows, Result, Space, decode};
use crate::replica::log;
use crate::state::{EntryPayload, Machine, NewHistory};

/// The chosen copy must be the inventory's live one. If it `is_unverified`, it may lack rows anywhere.
pub fn promote(
    rows: &ReadableRows,
    mut inventory: Inventory,
    is_unverified: bool,
    order: &Recovery,
    (me, topology): (NodeId, &Topology),
    now: Now,
    draft: &mut Draft,
) -> Result<()> {
    let area = inventory.live();
    let mut machine = Machine::open(rows, area, topology)?;
    let own_version = machine.latest_version(rows, is_unverified)?;
    let version = order.above_version.max(own_version).max(now.wall_us).saturating_add(1);
    machine.salvage(rows, is_unverified, version, topology, draft)?;
    apply_log_tail(rows, &mut machine, topology, draft)?;

    let arrived_in = topology.placement(area.shard).arrived.term;
    let term = order.above_term.max(log::read_term(rows, area)?).max(machine.applied().1).max(arrived_in) + 1;
    let history = order.above_history.max(inventory.history).successor(now.wall_us);
    machine.begin_history(NewHistory { history, term, version, voter: me }, topology, draft)?;
    draft.clear(Space::Log, area.all());
    log::create(area, machine.applied(), draft);

    (inventory.history, inventory.rebuilding, inventory.diverged) = (history, false, false);
    inventory.clear_spare(draft);
    inventory.overwrite(draft);
    Ok(())
}

/// The end of the log may hold acknowledged writes whose commit this copy never heard of, so all of it is kept.
fn apply_log_tail(
    rows: &ReadableRows,
    machine: &mut Machine,
    topology: &Topology,
    draft: &mut Draft,
) -> Result<()> {
    for logged in unapplied_entries(rows, machine)? {
        let entry: Option<EntryPayload> =
            (!logged.data.is_empty()).then(|| decode(&logged.data)).transpose()?;
        if entry.as_ref().is_some_and(|entry| !machine.is_followed_by(entry)) {
            break;
        }
        machine.apply((logged.index, logged.term), entry, topology, draft, &mut Vec::new())?;
    }
    Ok(())
}
