//! Reads a table's rows, as the objects or links that they stand for.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result};
use liana_data::sql::HashedKey;
use pg_walstream::{PgResult, quote_ident};

use super::Postgres;
use crate::projection::{Cell, Key, KnownKeys, Projection, Value};

/// A row may be as large as 1 MiB, so this is also the bound on a page's MiB.
const ROWS_PER_PAGE: usize = 500;

/// A cursor over all the rows of one projection.
pub struct TableScan<'s> {
    postgres: &'s mut Postgres,
    projection: &'s Projection,
}

impl Postgres {
    /// Begins a transaction in which every query sees the same snapshot.
    pub fn begin_snapshot(&mut self) -> Result<()> {
        self.execute("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ").map(drop)
    }

    pub fn end_snapshot(&mut self) -> Result<()> {
        self.execute("COMMIT").map(drop)
    }

    /// Fails if this user may not read every row and every mapped column.
    pub fn check_readable(&mut self, projection: &Projection) -> Result<()> {
        let read = self.execute(&format!("{} LIMIT 0", select(projection)?));
        read.map(drop).with_context(|| format!("cannot read the table {}", projection.rule.table))
    }

    /// Opens a cursor, which needs a snapshot to be open.
    pub fn scan<'s>(&'s mut self, projection: &'s Projection) -> Result<TableScan<'s>> {
        self.execute(&format!("DECLARE table_scan NO SCROLL CURSOR FOR {}", select(projection)?))?;
        Ok(TableScan { postgres: self, projection })
    }

    /// Reads the whole table, to find what these items' hashed ids stand for. It needs a snapshot to be open.
    pub fn find_keys(&mut self, projection: &Projection, items: &[Key]) -> Result<KnownKeys> {
        let ids: HashSet<_> = items.iter().flat_map(|item| [item.id1].into_iter().chain(item.id2)).collect();
        let (mut scan, mut hashed, mut known) = (self.scan(projection)?, Vec::new(), KnownKeys::new());
        while scan.next_page(&mut hashed)?.is_some() {
            known.extend(hashed.drain(..).filter(|key| ids.contains(&key.id)).map(|key| (key.id, key)));
        }
        Ok(known)
    }

    /// Returns the items with these keys, for those that have a row. The table's unique index makes this fast.
    /// A hashed id that `known` lacks has no row.
    pub fn look_up(
        &mut self,
        projection: &Projection,
        keys: &[Key],
        known: &KnownKeys,
    ) -> Result<HashMap<Key, Value>> {
        let ids = &projection.rule.ids;
        let columns = ids.iter().map(|id| quote_ident(&id.name)).collect::<Result<Vec<_>, _>>()?.join(", ");
        let literal = |end: usize, id| {
            projection.columns[end].key_type?.literal(&ids[end].space.key(id, known.get(&id))?)
        };
        let row_of = |id1, id2| match id2 {
            None => Some(format!("({})", literal(0, id1)?)),
            Some(id2) => Some(format!("({}, {})", literal(0, id1)?, literal(1, id2)?)),
        };
        let mut items = HashMap::new();
        for keys in keys.chunks(ROWS_PER_PAGE) {
            let mut wanted = Vec::new();
            for key in keys {
                wanted.extend(row_of(key.id1, key.id2));
                if projection.rule.is_symmetric() {
                    wanted.extend(key.id2.and_then(|id2| row_of(id2, Some(key.id1))));
                }
            }
            if wanted.is_empty() {
                continue;
            }
            let sql = format!("{} WHERE ({columns}) IN (VALUES {})", select(projection)?, wanted.join(", "));
            items.extend(convert(projection, &self.execute(&sql)?, &mut Vec::new())?);
        }
        Ok(items)
    }
}

impl TableScan<'_> {
    /// Returns `None` at the end of the table, and closes the cursor. The keys that it hashes are added to `hashed`.
    pub fn next_page(&mut self, hashed: &mut Vec<HashedKey>) -> Result<Option<Vec<(Key, Value)>>> {
        let rows = self.postgres.execute(&format!("FETCH {ROWS_PER_PAGE} FROM table_scan"))?;
        if rows.ntuples() == 0 {
            self.postgres.execute("CLOSE table_scan")?;
            return Ok(None);
        }
        convert(self.projection, &rows, hashed).map(Some)
    }
}

fn select(projection: &Projection) -> Result<String> {
    let names = projection.columns.iter().map(|column| quote_ident(&column.name));
    Ok(format!(
        "SELECT {} FROM ONLY {}",
        names.collect::<Result<Vec<_>, _>>()?.join(", "),
        projection.sql_table
    ))
}

fn convert(
    projection: &Projection,
    rows: &PgResult,
    hashed: &mut Vec<HashedKey>,
) -> Result<Vec<(Key, Value)>> {
    let mut items = Vec::new();
    for row in 0..rows.ntuples() {
        let cell = |column| match rows.get_bytes(row, column) {
            Some(bytes) => {
                str::from_utf8(bytes).map(Cell::Text).context("PostgreSQL sent text that is not UTF-8")
            }
            None => Ok(Cell::Null),
        };
        let cells = (0..rows.nfields()).map(cell).collect::<Result<Vec<_>>>()?;
        items.extend(projection.item_of(&cells, hashed)?);
    }
    Ok(items)
}
