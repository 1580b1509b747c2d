//! The rows by which the engine remembers damage: the list of unreadable ranges, and the reports to the store.
//!
//! These rows are in a table like any other, so they can be damaged too. A start reads them all, and if any is
//! lost it can no longer tell which rows are good.

use bytes::Bytes;
use liana_store::disk::{Batch, DiskError, RawKey, Result, Space, StoreDamage};

use super::errors::classify;
use super::instance::Instance;
use super::unreadable::{self, Unreadable, just_after};

fn all() -> [(Space, RawKey); 3] {
    let (space, key) = unreadable::ROW;
    [(space, key.into()), StoreDamage::RolledBack.row(), StoreDamage::Salvaged.row()]
}

/// Reads every one of the rows, and returns the list.
pub fn load(instance: &Instance) -> Result<Unreadable> {
    let [list, reports @ ..] = all().map(|(space, key)| instance.db.get_cf(instance.family(space), key));
    reports.into_iter().try_for_each(|row| row.map(drop)).map_err(classify)?;
    Unreadable::decode(&list.map_err(classify)?.unwrap_or_default())
        .ok_or_else(|| DiskError::Invalid("the list of unreadable ranges".into()))
}

pub fn are_touched_by(lost: &Unreadable) -> bool {
    all().iter().any(|(space, key)| lost.check(*space, key).is_err())
}

/// Writes the list and the report to a table. A sync would not do: if the write-ahead log were later rolled
/// back, a patched table would outlive the list that says what it lacks.
pub fn save(instance: &Instance, list: &mut Unreadable, report: Option<StoreDamage>) -> Result<()> {
    let [list_row, ..] = all();
    for (space, key) in report.map(StoreDamage::row).into_iter().chain([list_row]) {
        list.remove(space, &(key.clone()..just_after(&key)));
    }
    let values = report.into_iter().map(|damage| (damage.row(), Some(Bytes::new()))).collect();
    instance.write(&Batch { values, cleared: Vec::new() }, Some(list))?;
    instance.flush()
}
