//! Reads back every item in the ledger, and compares each answer with what was written.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display};

use redis::{Cmd, cmd, from_redis_value};

use super::{Id, Item, Ledger, Register, State, Value, Version, WriteHistory};
use crate::client::{Client, is_refusal};
use crate::trial::{FailureKind, TrialResult};
use crate::workload::BALLAST;

/// The limit for reading a list. No list in the workload is longer.
const LIMIT: usize = 10_000;

type Links = Vec<(Id, u64, Vec<u8>)>;

/// The reads of one read-back that did not simply return the expected value.
#[derive(Default)]
pub struct Audit {
    /// The items whose reads were refused, each with its error.
    pub refused: BTreeMap<Item, String>,
    /// The registers whose state the ledger does not allow.
    pub differences: Vec<Difference>,
    /// The registers that have lost writes, within the loss that a recovery announced.
    pub announced: Vec<Difference>,
    /// Answers that no loss can explain, such as a list whose count is not its length.
    pub malformed: Vec<String>,
}

/// A register whose state is not the result of its last write.
pub struct Difference {
    pub register: Register,
    pub found: State,
    history: WriteHistory,
}

impl Ledger {
    /// Reads every item. Unless `fresh` is true, the reads have no options and so may miss the latest writes.
    pub fn audit(&self, client: &mut Client, fresh: bool) -> Audit {
        let commands: Vec<_> = self.items.keys().map(|&item| (item, read(item, fresh))).collect();
        // In one pipeline the ballast would make reads late, and the status would call that a problem.
        let pipelines = commands.split_inclusive(|(item, _)| BALLAST.contains(&item.id()));
        let replies = pipelines.flat_map(|part| client.pipeline(part.iter().map(|(_, command)| command)));
        let mut audit = Audit::default();
        for ((&item, registers), reply) in self.items.iter().zip(replies) {
            match reply.and_then(|reply| parse(item, reply)) {
                Ok(found) => audit.compare(item, registers, &found),
                Err(error) if is_refusal(&error) => _ = audit.refused.insert(item, error),
                Err(error) => audit.malformed.push(format!("{item:?}: {error}")),
            }
        }
        audit
    }
}

fn read(item: Item, fresh: bool) -> Cmd {
    let option = if fresh { Some("FRESH") } else { None };
    match item {
        Item::Object(id) => cmd("OBJ.GET").arg((id, option)).take(),
        Item::List(id, kind) => cmd("LINK.RANGE").arg((id, kind, 0, LIMIT, option)).take(),
    }
}

fn parse(item: Item, reply: redis::Value) -> Result<BTreeMap<Id, Value>, String> {
    let malformed = |error| format!("a malformed reply: {error}");
    if let Item::Object(_) = item {
        let object: Option<(Version, String, Vec<u8>)> = from_redis_value(reply).map_err(malformed)?;
        return Ok(object.into_iter().map(|(_, _, data)| (0, Value::new(0, &data))).collect());
    }
    let (_, count, links): (Version, usize, Links) = from_redis_value(reply).map_err(malformed)?;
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
    fn compare(&mut self, item: Item, registers: &BTreeMap<Id, WriteHistory>, found: &BTreeMap<Id, Value>) {
        let never_written = WriteHistory::default();
        for id2 in registers.keys().chain(found.keys()).collect::<BTreeSet<_>>() {
            let history = registers.get(id2).unwrap_or(&never_written);
            let found = found.get(id2).copied();
            if history.is_current(found) {
                continue;
            }
            let list =
                if history.may_go_back_to(found) { &mut self.announced } else { &mut self.differences };
            list.push(Difference { register: (item, *id2), found, history: history.clone() });
        }
    }

    /// Fails if any answer was wrong. The caller decides whether the refusals are acceptable.
    pub fn require_correct(self) -> TrialResult<Audit> {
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
            Some(index) => format!("has the value of write {}", index + 1),
            None if self.found.is_none() => "is absent".into(),
            None => "has a value that was never written".into(),
        };
        let versions: Vec<_> = writes.iter().map(|write| write.0).collect();
        write!(formatter, "{:?} {shown}; the writes had versions up to {versions:?}", self.register)?;
        if let Some(kept) = self.history.kept {
            write!(formatter, ", and the writes up to version {kept} had to survive")?;
        }
        Ok(())
    }
}
