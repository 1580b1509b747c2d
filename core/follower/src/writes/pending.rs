//! One write, and the ways in which it can end.

use liana_model::cluster::Topology;
use liana_model::command::{self, Command, LinkEdit, ObjectEdit, Operation, Receipt};
use liana_model::{Id, Key, Millis, ShardId, Version, Watermark};
use liana_protocol::resp::{Code, Error, Protocol, Reply};
use smallvec::{SmallVec, smallvec};

use crate::job::{ClientId, Content, Hole, Job, Pending, WRITE_TIME, Work, Write, error_reply};
use crate::record::Seen;
use crate::uplink::Uplink;

/// How long, in the shard's age, a write stays good after it is sent.
const LIFE: Millis = 60_000;

/// Writes of one client that may name the same object or link.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Subject {
    Object(ClientId, Id),
    /// Whatever the type and the direction, since a write can reach another list.
    Link(ClientId, Id, Id),
    /// A write that has no order to keep.
    Alone(ClientId, Hole),
}

impl Pending {
    pub fn new(write: Write) -> Pending {
        let footprint = write.request.operation.footprint();
        Pending { shard: write.shard, far: write.far, write, footprint, sent_at: 0, unstable: Vec::new() }
    }

    pub fn client(&self) -> ClientId {
        self.write.client
    }

    pub fn deadline(&self) -> Millis {
        self.write.deadline
    }

    pub fn size(&self) -> usize {
        self.write.request.operation.size()
    }

    pub fn footprint(&self) -> usize {
        self.footprint
    }

    pub fn is_merge(&self) -> bool {
        matches!(self.write.request.operation, Operation::Object { edit: ObjectEdit::Merge(_), .. })
    }

    pub fn subject(&self) -> Subject {
        let client = self.write.client;
        match self.write.request.operation {
            Operation::Object { id, .. } => Subject::Object(client, id),
            Operation::Link { id1, id2, .. } => Subject::Link(client, id1.min(id2), id1.max(id2)),
            Operation::Add { .. }
            | Operation::Define { .. }
            | Operation::AdminCommand { .. }
            | Operation::Reconfigure { .. } => Subject::Alone(client, self.turn()),
        }
    }

    /// Rises with each of its client's commands.
    pub fn turn(&self) -> Hole {
        self.write.hole
    }

    pub fn command(&self, watermark: Watermark) -> Command {
        let (operation, once) = (self.write.request.operation.clone(), self.write.request.once);
        Command::Write(command::Write { operation, once, expires: watermark.age.saturating_add(LIFE) })
    }

    /// The watermarks that cover the write.
    pub fn marks(&self, receipt: &Receipt) -> impl Iterator<Item = (ShardId, Version)> + use<> {
        let far = self.far;
        std::iter::once((self.shard, receipt.watermark))
            .chain(receipt.inverse.filter(|mirror| Some(mirror.0) == far))
    }

    /// The items that the write changed, or whose state it found.
    fn items(&self, receipt: &Receipt) -> SmallVec<[Key; 4]> {
        match &self.write.request.operation {
            Operation::Add { .. } => smallvec![Key::object(receipt.result)],
            Operation::Object { id, .. } => smallvec![Key::object(*id)],
            Operation::Link { id1, kind, id2, edit } => {
                let new_kind = if let LinkEdit::Retype(new_kind) = edit { Some(new_kind) } else { None };
                let mut lists = SmallVec::new();
                for kind in std::iter::once(kind).chain(new_kind) {
                    lists.push(Key::list(*id1, kind.id));
                    lists.extend(kind.inverse.map(|inverse| Key::list(*id2, inverse)));
                }
                lists
            }
            Operation::Define { .. } | Operation::AdminCommand { .. } | Operation::Reconfigure { .. } => {
                SmallVec::new()
            }
        }
    }

    /// To be called once the watermarks of this partition cover the write. The partition of its inverse, if that is another,
    /// goes on from there.
    pub fn note_visible(mut self, receipt: Receipt, topology: &Topology, uplink: &mut Uplink) {
        for key in self.items(&receipt) {
            let mark = self.marks(&receipt).find(|mark| mark.0 == topology.shard_of(key.id));
            if let Some((shard, version)) = mark.filter(|&(shard, _)| uplink.owns(shard))
                && uplink.note_written(key, Seen::written(shard, version))
            {
                self.unstable.push((key, Seen::written(shard, version)));
            }
        }
        match self.shard_in_other_partition(&receipt, uplink) {
            Some(shard) => uplink.jobs.push(Job(Work::Acknowledge(shard, Box::new((self, receipt))))),
            None => self.acknowledge(&receipt, topology, uplink),
        }
    }

    /// The shard of the write's inverse, if another partition owns it and must therefore acknowledge the write.
    fn shard_in_other_partition(&self, receipt: &Receipt, uplink: &Uplink) -> Option<ShardId> {
        fail::fail_point!("ack-before-inverse-visible", |_| None);
        let (shard, _) = self.marks(receipt).last()?;
        if uplink.owns(shard) { None } else { Some(shard) }
    }

    fn acknowledge(mut self, receipt: &Receipt, topology: &Topology, uplink: &mut Uplink) {
        for (key, seen) in self.unstable.drain(..) {
            uplink.answer(self.write.client, Content::Seen(key, seen));
        }
        let mut bytes = Vec::with_capacity(96);
        let mut reply = Reply::new(&mut bytes, Protocol::Resp2);
        if matches!(self.write.request.operation, Operation::Define { .. }) {
            reply.status("OK");
        } else {
            let mut token = self.write.request.session.take().unwrap_or_default();
            self.marks(receipt).for_each(|(shard, version)| token.cover(shard, version));
            reply.array(3).integer(receipt.result).integer(receipt.version).bulk(token.encode(topology));
        }
        self.end(bytes, None, uplink);
    }

    pub fn fail(self, error: &Error, uplink: &mut Uplink) {
        self.end(error_reply(error), Some(error.code), uplink);
    }

    fn end(self, reply: Vec<u8>, error: Option<Code>, uplink: &mut Uplink) {
        uplink.activity.wrote(uplink.now.since(self.write.deadline.saturating_sub(WRITE_TIME)), error);
        uplink.answer(self.write.client, Content::Write(self.write.hole, reply));
    }

    pub fn give_up(self, uplink: &mut Uplink) {
        let reason = "the write may or may not take effect; send it again with the same ONCE key";
        self.fail(&unknown_outcome_code().because(reason), uplink);
    }
}

/// Every other error code promises that nothing was written.
fn unknown_outcome_code() -> Code {
    fail::fail_point!("unknown-reported-as-refused", |_| Code::Unavailable);
    Code::Unknown
}
