//! Reads every item of the ledger back.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display};

use redis::{Cmd, cmd, from_redis_value};

use super::{Cell, History, Id, Item, Ledger, State, Value, Version};
use crate::client::{Client, is_refusal};
use crate::trial::{FailureKind, Verdict};

/// No list is longer.
const LIMIT: usize = 10_000;

type Links = Vec<(Id, u64, Vec<u8>)>;

#[derive(Default)]
pub struct Audit {
    /// Each with its error.
    pub refused: BTreeMap<Item, String>,
    /// Cells whose state the ledger does not allow.
    pub differences: Vec<Difference>,
    /// Cells that have lost writes, as a recovery announced that they might.
    pub announced: Vec<Difference>,
    /// Answers that no loss can explain, such as a list whose count is not its length.
    pub malformed: Vec<String>,
}

pub struct Difference {
    pub cell: Cell,
    pub found: State,
    history: History,
}

impl Ledger {
    /// Without `fresh`, the reads have no options, and so may lag behind the last writes.
    pub fn audit(&self, client: &mut Client, fresh: bool) -> Audit {
        let commands: Vec<_> = self.items.keys().map(|&item| read(item, fresh)).collect();
        let mut audit = Audit::default();
        for ((&item, cells), reply) in self.items.iter().zip(client.pipeline(&commands)) {
            match reply.and_then(|reply| parse(item, reply)) {
                Ok(found) => audit.compare(item, cells, &found),
                Err(error) if is_refusal(&error) => _ = audit.refused.insert(item, error),
                Err(error) => audit.malformed.push(format!("{item:?}: {error}")),
            }
        }
        audit
    }
}

fn read(item: Item, fresh: bool) -> Cmd {
    let option = fresh.then_some("FRESH");
    match item {
        Item::Object(id) => cmd("OBJ.GET").arg((id, option)).take(),
        Item::List(id, kind) => cmd("LINK.RANGE").arg((id, kind, 0, LIMIT, option)).take(),
    }
}

fn parse(item: Item, reply: redis::Value) -> Result<BTreeMap<Id, Value>, String> {
    let garbled = |error| format!("a garbled reply: {error}");
    if let Item::Object(_) = item {
        let object: Option<(Version, String, Vec<u8>)> = from_redis_value(reply).map_err(garbled)?;
        return Ok(object.into_iter().map(|(_, _, data)| (0, Value::new(0, &data))).collect());
    }
    let (_, count, links): (Version, usize, Links) = from_redis_value(reply).map_err(garbled)?;
    let found: BTreeMap<_, _> =
        links.iter().map(|(id2, time, data)| (*id2, Value::new(*time, data))).collect();
    if count != links.len() || count != found.len() {
        return Err(format!("a count of {count}, and {} links to {} ids", links.len(), found.len()));
    }
    if !links.is_sorted_by(|a, b| (a.1, a.0) > (b.1, b.0)) {
        return Err("the links are out of order".into());
    }
    Ok(found)
}

impl Audit {
    fn compare(&mut self, item: Item, cells: &BTreeMap<Id, History>, found: &BTreeMap<Id, Value>) {
        let never_written = History::default();
        for id2 in cells.keys().chain(found.keys()).collect::<BTreeSet<_>>() {
            let (history, found) = (cells.get(id2).unwrap_or(&never_written), found.get(id2).copied());
            if history.is_current(found) {
                continue;
            }
            let list =
                if history.may_go_back_to(found) { &mut self.announced } else { &mut self.differences };
            list.push(Difference { cell: (item, *id2), found, history: history.clone() });
        }
    }

    /// Fails if any answer was wrong. Refusals are left to the caller.
    pub fn require_right(self) -> Verdict<Audit> {
        let wrong = self.malformed.len() + self.differences.len();
        match self.malformed.first().cloned().or(self.differences.first().map(Difference::to_string)) {
            Some(first) => Err(FailureKind::WrongAnswer.because(format!("{wrong} in all, such as {first}"))),
            None => Ok(self),
        }
    }

    pub fn describe_refusals(&self) -> String {
        match self.refused.first_key_value() {
            Some((item, error)) => {
                format!("{} reads are refused, such as {item:?}: {error}", self.refused.len())
            }
            None => "no read is refused".into(),
        }
    }
}

impl Display for Difference {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let writes = &self.history.acknowledged;
        let shown = match writes.iter().rposition(|write| write.1 == self.found) {
            Some(place) => format!("is as after write {}", place + 1),
            None if self.found.is_none() => "is absent".into(),
            None => "has a value that was never written".into(),
        };
        let versions: Vec<_> = writes.iter().map(|write| write.0).collect();
        write!(formatter, "{:?} {shown}; the writes had versions up to {versions:?}", self.cell)?;
        self.history.kept.map_or(Ok(()), |kept| write!(formatter, ", and those up to {kept} were to be kept"))
    }
}
