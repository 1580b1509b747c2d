//! The rows in which the engine records damage: the list of unreadable ranges, and the *reports* that tell the store
//! that it was rolled back or salvaged. The store deletes a report once it has marked all of its replicas.
//!
//! These rows are in a table like any other, so they can be damaged too:
//!
//! - At a start, the engine reads them all. If any is lost, the engine no longer knows which rows it can trust, and
//!   reports the store as salvaged.
//! - While the engine runs, it knows their contents, and a repair writes them again. A pending report must not become
//!   unreadable, because a worker that has yet to open its replicas would take it for absent.

use bytes::Bytes;
use liana_store::engine::{Batch, DiskError, RawKey, Result, Space, StoreDamage};

use super::instance::Instance;
use super::unreadable::{self, UnreadableRanges};
use crate::disk::rocks::errors::classify;
use crate::disk::rocks::keys::just_after;

pub const REPORTS: [StoreDamage; 2] = [StoreDamage::RolledBack, StoreDamage::Salvaged];

fn all_rows() -> [(Space, RawKey); 3] {
    let (space, key) = unreadable::ROW;
    [(space, key.into()), StoreDamage::RolledBack.row(), StoreDamage::Salvaged.row()]
}

/// Returns the list of unreadable ranges. Fails if the list or any report cannot be read.
pub fn load(instance: &Instance) -> Result<UnreadableRanges> {
    let [list, reports @ ..] = all_rows().map(|(space, key)| instance.db.get_cf(instance.family(space), key));
    reports.into_iter().try_for_each(|row| row.map(drop)).map_err(classify)?;
    UnreadableRanges::decode(&list.map_err(classify)?.unwrap_or_default())
        .ok_or_else(|| DiskError::Invalid("the list of unreadable ranges".into()))
}

/// Removes the reports' rows from the unreadable ranges.
pub fn make_reports_readable(list: &mut UnreadableRanges, reports: &[StoreDamage]) {
    for (space, key) in reports.iter().map(|report| report.row()) {
        list.remove(space, &(key.clone()..just_after(&key)));
    }
}

/// Returns whether the list or a report lies in one of the ranges.
pub fn any_lies_in(lost: &UnreadableRanges) -> bool {
    all_rows().iter().any(|(space, key)| lost.check(*space, key).is_err())
}

/// Writes the list and the reports, and flushes them to a table. A sync would not be enough: if the write-ahead log
/// were later rolled back, a patched table would outlive the list that says which rows it lacks.
pub fn save(instance: &Instance, list: &mut UnreadableRanges, reports: &[StoreDamage]) -> Result<()> {
    let (space, key) = unreadable::ROW;
    list.remove(space, &(key.into()..just_after(key)));
    make_reports_readable(list, reports);
    let values = reports.iter().map(|report| (report.row(), Some(Bytes::new()))).collect();
    instance.write(&Batch { values, cleared: Vec::new() }, Some(list))?;
    instance.flush()
}
