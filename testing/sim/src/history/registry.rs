//! Every write that a client has sent, and what came of it.
//!
//! No two writes have the same operation, so the model can tell which client's write a log entry holds.

use bytes::Bytes;
use liana_model::command::{LinkEdit, Operation};
use liana_model::{Id, Key, Map, Version};

use super::items::{Link, WriteId};
use crate::violation::{Checked, Promise, check, violated};

/// One write, with all of its attempts.
pub struct RegisteredWrite {
    /// What the client sends.
    pub operation: Operation,
    /// Whether the write has a `ONCE` key, and so may be sent again.
    pub once: bool,
    /// How many attempts were sent, how many were refused, and how many were committed to a log.
    pub sent: u32,
    refused: u32,
    logged: u32,
    /// Whether a committed attempt failed one of its conditions.
    pub conflicted: bool,
    /// Whether a recovery has left the model unsure if a retry would be recognized.
    pub may_have_lost_key: bool,
    /// What the write did, once an attempt has taken effect.
    pub effect: Option<Effect>,
    /// If this is a block, its writes. They have effects of their own, but no attempts.
    pub members: Vec<WriteId>,
}

/// What a write did in the model, and so what its acknowledgment must say.
#[derive(Clone, Debug, Default)]
pub struct Effect {
    /// The write's place among all writes, in the order in which they took effect.
    pub order: u64,
    /// The first number of the reply: a new object's id, or 1 or 0 for whether the write changed anything.
    pub result: u64,
    /// The second number of the reply: the version of the item that the write named.
    pub version: Version,
    /// Each item that the write concerned, with the version at which the write left it.
    pub items: Vec<(Key, Version)>,
    /// Whether the write's inverse has yet to be committed on another shard.
    pub pending: bool,
    /// The reply to a `LINK.CHECK` names no version.
    pub is_check: bool,
}

/// The writes that clients have sent or are about to send.
#[derive(Default)]
pub struct WriteRegistry {
    pub(crate) writes: Vec<RegisteredWrite>,
    by_operation: Map<Vec<u8>, WriteId>,
}

impl WriteRegistry {
    /// Records a write before its first attempt. Returns `None` if the same operation is already registered.
    pub fn register(&mut self, operation: Operation, once: bool) -> Option<WriteId> {
        let key = encode(&operation);
        if self.by_operation.contains_key(&key) {
            return None;
        }
        let mut members = Vec::new();
        if let Operation::Block(block) = &operation {
            members.extend(block.0.iter().map(|write| self.push(write.to_operation(), false, Vec::new())));
        }
        let id = self.push(operation, once, members);
        self.by_operation.insert(key, id);
        Some(id)
    }

    /// Records a new write that a story sends by itself, once.
    pub fn register_sent(&mut self, operation: Operation) {
        let id = self.register(operation, false).expect("the write is new");
        self.writes[id].sent = 1;
    }

    /// Lets an operation be registered again, as another write. No attempt of the first may be on its way.
    pub fn forget(&mut self, operation: &Operation) {
        self.by_operation.remove(&encode(operation));
    }

    /// Returns an id for a write that was found in a recovered shard's outbox. A link is identified by the write that has
    /// its data, so such a write keeps its id.
    pub(crate) fn adopt(&mut self, operation: Operation) -> WriteId {
        if data_added_by(&operation).is_some()
            && let Some(id) = self.writes.iter().position(|write| write.operation == operation)
        {
            return id;
        }
        self.push(operation, false, Vec::new())
    }

    fn push(&mut self, operation: Operation, once: bool, members: Vec<WriteId>) -> WriteId {
        self.writes.push(RegisteredWrite {
            operation,
            once,
            sent: 0,
            refused: 0,
            logged: 0,
            conflicted: false,
            may_have_lost_key: false,
            effect: None,
            members,
        });
        self.writes.len() - 1
    }

    /// Counts an attempt that a log has committed, and returns the write to which it belongs.
    pub(crate) fn logged(&mut self, operation: &Operation) -> Checked<WriteId> {
        let Some(&id) = self.by_operation.get(&encode(operation)) else {
            violated!(Promise::OneOrder, "a log holds a write that nobody sent: {operation:?}");
        };
        self.writes[id].logged += 1;
        self.check_attempts(id).map(|()| id)
    }

    /// Allows a log to commit the write's last attempt once more. If its effect `is_lost`, it then takes effect anew.
    pub(crate) fn expect_again(&mut self, operation: &Operation, is_lost: bool) {
        if let Some(&id) = self.by_operation.get(&encode(operation)) {
            let write = &mut self.writes[id];
            write.logged = write.logged.saturating_sub(1);
            write.effect.take_if(|_| is_lost);
        }
    }

    /// Says that a recovery has lost the write on the shard that decided it, so that a retry is decided anew.
    pub fn lose_effect(&mut self, id: WriteId) {
        self.writes[id].effect = None;
    }

    /// Counts an attempt that was refused, and so must never appear in a log.
    pub(crate) fn refused(&mut self, id: WriteId) -> Checked {
        self.writes[id].refused += 1;
        self.check_attempts(id)
    }

    /// The data of the link that this write added.
    pub(crate) fn link_data(&self, id: WriteId) -> &Bytes {
        data_added_by(&self.writes[id].operation).expect("the write adds a link")
    }

    /// Converts a link that was read from a disk or a log to the model's form, by finding the write with its
    /// data.
    pub(crate) fn link(&self, time: u64, id2: Id, data: &[u8]) -> Checked<Link> {
        let adds_data =
            |write: &RegisteredWrite| data_added_by(&write.operation).is_some_and(|sent| sent == data);
        match self.writes.iter().position(adds_data) {
            Some(write) => Ok(Link { time, id2, data: write }),
            None => violated!(Promise::OneOrder, "the link to {id2} has data that nobody sent: {data:?}"),
        }
    }

    /// An attempt may be committed or refused, but not both, and may be committed only once.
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

/// The data that the write gives to a link which it creates.
fn data_added_by(operation: &Operation) -> Option<&Bytes> {
    static EMPTY: Bytes = Bytes::new();
    // The simulator's clients give all the links of one replacement the same data.
    if let Operation::Replace(replacement) = operation {
        return replacement.links.first().map(|(_, data)| data);
    }
    let Operation::Link { edit, .. } = operation else { return None };
    match edit {
        LinkEdit::Add { data, .. }
        | LinkEdit::AddIf { data, .. }
        | LinkEdit::AddWith { data, .. }
        | LinkEdit::AddLimited { data, .. } => Some(data),
        LinkEdit::Increment(_) => Some(&EMPTY),
        LinkEdit::Delete | LinkEdit::Retype(_) | LinkEdit::Check { .. } => None,
    }
}

/// The follower chooses the shards of a block's new ids, so those are left out.
fn encode(operation: &Operation) -> Vec<u8> {
    let mut operation = operation.clone();
    if let Operation::Block(block) = &mut operation {
        for write in &mut block.0 {
            if let Some(shard) = write.shard_of_new_id() {
                *shard = 0;
            }
        }
    }
    postcard::to_stdvec(&operation).expect("an operation always encodes")
}
