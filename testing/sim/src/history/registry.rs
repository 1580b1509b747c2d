//! Every write that a client has sent, and what came of it. No two have the same operation, which is how
//! one is recognised in a log.

use bytes::Bytes;
use liana_model::command::{LinkEdit, Operation};
use liana_model::{Id, Key, Map, Version};

use super::items::{Link, WriteId};
use crate::violation::{Checked, Promise, check, violated};

pub struct RegisteredWrite {
    pub operation: Operation,
    pub once: bool,
    /// How often it was sent, how often refused, and how often it is in a log.
    pub sent: u32,
    refused: u32,
    logged: u32,
    pub conflicted: bool,
    pub effect: Option<Effect>,
}

#[derive(Clone, Debug, Default)]
pub struct Effect {
    /// Its place in the log of the shard that ordered it.
    pub order: u64,
    pub result: u64,
    pub version: Version,
    /// The state in which it left each item that it named, by version.
    pub items: Vec<(Key, Version)>,
    /// Its half on another shard is still to be done.
    pub pending: bool,
}

#[derive(Default)]
pub struct WriteRegistry {
    pub writes: Vec<RegisteredWrite>,
    by_operation: Map<Vec<u8>, WriteId>,
}

impl WriteRegistry {
    /// Returns `None` if there has been such a write already.
    pub fn register(&mut self, operation: Operation, once: bool) -> Option<WriteId> {
        let id = self.writes.len();
        if *self.by_operation.entry(encode(&operation)).or_insert(id) != id {
            return None;
        }
        let (sent, refused, logged, conflicted, effect) = Default::default();
        self.writes.push(RegisteredWrite { operation, once, sent, refused, logged, conflicted, effect });
        Some(id)
    }

    pub fn logged(&mut self, operation: &Operation) -> Checked<WriteId> {
        let Some(&id) = self.by_operation.get(&encode(operation)) else {
            violated!(Promise::OneOrder, "a log holds a write that nobody sent: {operation:?}");
        };
        self.writes[id].logged += 1;
        self.check_attempts(id).map(|()| id)
    }

    pub fn refused(&mut self, id: WriteId) -> Checked {
        self.writes[id].refused += 1;
        self.check_attempts(id)
    }

    pub fn link_data(&self, id: WriteId) -> &Bytes {
        match &self.writes[id].operation {
            Operation::Link { edit: LinkEdit::Add { data, .. }, .. } => data,
            other => unreachable!("{other:?} adds no link"),
        }
    }

    /// Describes a link that was read from a disk or a log.
    pub fn link(&self, time: u64, id2: Id, data: &[u8]) -> Checked<Link> {
        let adds = |write: &RegisteredWrite| matches!(&write.operation, Operation::Link { edit: LinkEdit::Add { data: sent, .. }, .. } if sent == data);
        match self.writes.iter().position(adds) {
            Some(data) => Ok(Link { time, id2, data }),
            None => violated!(Promise::OneOrder, "the link to {id2} has data that nobody sent: {data:?}"),
        }
    }

    fn check_attempts(&self, id: WriteId) -> Checked {
        let RegisteredWrite { sent, refused, logged, .. } = self.writes[id];
        check!(
            logged + refused <= sent,
            Promise::Saved,
            "write {id} was sent {sent} times and refused {refused}, yet is committed {logged} times"
        );
        Ok(())
    }
}

fn encode(operation: &Operation) -> Vec<u8> {
    postcard::to_stdvec(operation).expect("an operation always encodes")
}
