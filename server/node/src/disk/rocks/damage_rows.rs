//! The rows by which the engine remembers damage: the list of unreadable ranges, and the reports to the store.
//!
//! These rows are in a table like any other, so they can be damaged too. A start reads them all, and if any is
//! lost it can no longer tell which rows are good. A repair of a running store knows what they held, and writes them
//! again. A report must not become unreadable then, because a worker that has yet to open would take it for absent.

use bytes::Bytes;
use liana_store::engine::{Batch, DiskError, RawKey, Result, Space, StoreDamage};

use super::errors::classify;
use super::instance::Instance;
use super::unreadable::{self, Unreadable, just_after};

pub const REPORTS: [StoreDamage; 2] = [StoreDamage::RolledBack, StoreDamage::Salvaged];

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

/// Takes the reports' rows out of the unreadable ranges.
pub fn uncover(list: &mut Unreadable, reports: &[StoreDamage]) {
    for (space, key) in reports.iter().map(|report| report.row()) {
        list.remove(space, &(key.clone()..just_after(&key)));
    }
}

pub fn are_touched_by(lost: &Unreadable) -> bool {
    all().iter().any(|(space, key)| lost.check(*space, key).is_err())
}

/// Writes the list and the reports to a table. A sync would not do: if the write-ahead log were later rolled
/// back, a patched table would outlive the list that says what it lacks.
pub fn save(instance: &Instance, list: &mut Unreadable, reports: &[StoreDamage]) -> Result<()> {
    let (space, key) = unreadable::ROW;
    list.remove(space, &(key.into()..just_after(key)));
    uncover(list, reports);
    let values = reports.iter().map(|report| (report.row(), Some(Bytes::new()))).collect();
    instance.write(&Batch { values, cleared: Vec::new() }, Some(list))?;
    instance.flush()
}
