//! The *proof*: what a process leaves in its machine's memory, so that its successor can [resume](super::resume).
//!
//! It is a log of small records, which the driver extends before it sends anything. So a record that a kill has cut short
//! describes nothing that a peer has seen.

use std::collections::BTreeMap;

use liana_model::incarnation::{Incarnation, Mark, PeerRecord, Trail};
use liana_model::{NodeId, ShardId};
use liana_store::SyncedState;
use serde::{Deserialize, Serialize};

/// It must change whenever a record's encoding does. A release ignores a proof of another version.
const VERSION: u8 = 1;
/// The log is written afresh once it has grown by this much.
const MAX_APPENDED_BYTES: usize = 64 << 10;

/// What the records add up to.
#[derive(Serialize, Deserialize)]
pub struct Proof {
    pub incarnation: Incarnation,
    pub predecessor: Option<Incarnation>,
    pub replicas: BTreeMap<ShardId, SyncedState>,
    /// The marks that each leader has been sent, and what has been seen of it.
    pub peers: BTreeMap<NodeId, (Trail, PeerRecord)>,
}

/// One change to a [`Proof`].
#[derive(Serialize, Deserialize)]
pub enum Record {
    Replica(ShardId, Option<SyncedState>),
    MarkSent(NodeId, u32),
    MarkAcknowledged(NodeId, Mark),
    MarkReceived(NodeId, Mark),
    Peer(NodeId, PeerRecord),
}

/// What the driver must do to the proof's bytes.
pub enum ProofUpdate<'a> {
    /// Add these at the end.
    Append(&'a [u8]),
    /// Replace them all, atomically.
    Replace(&'a [u8]),
}

/// The records that the driver has yet to write.
#[derive(Default)]
pub struct ProofLog {
    pending: Vec<u8>,
    /// How much has followed the last whole proof. It is `None` until there is one.
    appended: Option<usize>,
}

impl Proof {
    pub fn decode(bytes: &[u8]) -> Option<Proof> {
        let (mut proof, mut rest) =
            postcard::take_from_bytes::<Proof>(bytes.strip_prefix(&[VERSION])?).ok()?;
        loop {
            match postcard::take_from_bytes(rest) {
                Ok((record, after)) => {
                    proof.apply(record);
                    rest = after;
                }
                Err(postcard::Error::DeserializeUnexpectedEnd) => return Some(proof),
                Err(_) => return None,
            }
        }
    }

    fn apply(&mut self, record: Record) {
        let peers = &mut self.peers;
        match record {
            Record::Replica(shard, Some(state)) => _ = self.replicas.insert(shard, state),
            Record::Replica(shard, None) => _ = self.replicas.remove(&shard),
            Record::MarkSent(to, digest) => _ = peers.entry(to).or_default().0.extend(digest),
            Record::MarkAcknowledged(by, mark) => peers.entry(by).or_default().0.acknowledge(mark),
            Record::MarkReceived(from, mark) => {
                peers.entry(from).or_default().1.own_sighting.iter_mut().for_each(|seen| seen.mark = mark)
            }
            Record::Peer(leader, record) => peers.entry(leader).or_default().1 = record,
        }
    }
}

impl ProofLog {
    pub fn add(&mut self, record: Record) {
        if self.appended.is_some() {
            postcard::to_io(&record, &mut self.pending).expect("a record always encodes");
        }
    }

    pub fn needs_whole_proof(&self) -> bool {
        self.appended.is_none_or(|bytes| bytes > MAX_APPENDED_BYTES)
    }

    pub fn replace(&mut self, proof: &Proof, write: impl FnOnce(ProofUpdate)) {
        write(ProofUpdate::Replace(
            &postcard::to_extend(proof, vec![VERSION]).expect("a proof always encodes"),
        ));
        self.pending.clear();
        self.appended = Some(0);
    }

    pub fn append(&mut self, write: impl FnOnce(ProofUpdate)) {
        if let Some(appended) = self.appended.as_mut().filter(|_| !self.pending.is_empty()) {
            *appended += self.pending.len();
            write(ProofUpdate::Append(&self.pending));
            self.pending.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_that_was_cut_short_is_left_out_and_any_other_flaw_voids_the_proof() {
        let incarnation = Incarnation { number: 1, nonce: 2 };
        let first = Proof { incarnation, predecessor: None, replicas: [].into(), peers: [].into() };
        let (mut log, mut bytes) = (ProofLog::default(), Vec::new());
        let mut write =
            |(ProofUpdate::Append(more) | ProofUpdate::Replace(more)): ProofUpdate| bytes.extend(more);
        log.replace(&first, &mut write);
        [70_000, 80_000].into_iter().for_each(|digest| log.add(Record::MarkSent(3, digest)));
        log.append(&mut write);

        let has = |bytes: &[u8], number, digest| {
            Proof::decode(bytes).unwrap().peers[&3].0.contains(Mark { number, digest })
        };
        let torn = &bytes[..bytes.len() - 1];
        assert!(has(&bytes, 2, 80_000) && has(torn, 1, 70_000) && !has(torn, 2, 80_000));
        for flawed in
            [&[][..], &bytes[..2], &[&[VERSION + 1], &bytes[1..]].concat(), &[&bytes[..], &[99]].concat()]
        {
            assert!(Proof::decode(flawed).is_none());
        }
    }
}
