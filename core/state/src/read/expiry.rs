//! Reads the index of [deadlines](liana_model::expiry).

use liana_engine::{CopyPrefix, Result, Space, decode, keys};
use liana_model::expiry::{self, Expiry};
use liana_model::{Id, Key, Millis};

use super::Reader;

/// An expiry reads its object, so it counts once more for each of this many bytes.
const BYTES_PER_UNIT: usize = 2 << 10;

impl Reader {
    /// The deadline in the object's own row.
    pub fn deadline_of(&self, prefix: CopyPrefix, id: Id) -> Result<Option<Millis>> {
        Ok(self.view.get(Space::Graph, &prefix.item(Key::object(id)))?.and_then(|row| expiry::split(&row).0))
    }

    /// The deadlines from `from` on that have passed at this age. It subtracts them from `budget`, and stops at 0.
    pub fn due_expiries(
        &self,
        prefix: CopyPrefix,
        from: Expiry,
        age: Millis,
        budget: &mut usize,
    ) -> Result<Vec<Expiry>> {
        let (mut due, end) = (Vec::new(), Expiry { deadline: age, id: 0 });
        if from < end {
            self.view.scan(
                Space::Graph,
                keys::borrow(&(prefix.expiry(from)..prefix.expiry(end))),
                &mut |key, size| {
                    due.push(keys::expiry_of_key(key));
                    *budget = budget.saturating_sub(1 + decode(size).unwrap_or(0) / BYTES_PER_UNIT);
                    *budget > 0
                },
            )?;
        }
        Ok(due)
    }
}
