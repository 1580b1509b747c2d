//! Passes each message of a follower's links to the partition that it concerns.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use liana_model::{Millis, NodeId, ShardId};
use liana_protocol::peer::{HeartbeatEntry, LinkEvent, Message, Multiplexer};

use super::directory::Directory;
use super::layout::Layout;
use super::shared::{Shared, lock};
use super::{Input, Output};

pub struct Dispatcher {
    pub mux: Multiplexer<Input>,
    layout: Layout,
    directory: Arc<Mutex<Directory>>,
}

impl Dispatcher {
    pub fn new(shared: &Shared) -> Dispatcher {
        let layout = shared.layout.clone();
        Dispatcher {
            mux: Multiplexer::new(shared.schema().topology.clone(), layout.partitions()),
            layout,
            directory: shared.directory.clone(),
        }
    }

    #[inline]
    pub fn handle(&mut self, peer: NodeId, event: LinkEvent) {
        match event {
            LinkEvent::Message(
                message @ (Message::Stream { shard, .. } | Message::Outcome { shard, .. }),
            ) => self.pass(self.partition_of(shard), peer, message),
            LinkEvent::Message(Message::HedgeAnswer(answer)) => {
                self.pass(self.partition_of(answer.shard), peer, Message::HedgeAnswer(answer))
            }
            LinkEvent::Message(message @ Message::Scanned { request, .. }) => {
                self.pass(self.layout.partition_of_request(request), peer, message)
            }
            LinkEvent::Message(Message::Heartbeat { stamp, replicas }) => {
                self.divide_heartbeat(peer, stamp, replicas)
            }
            LinkEvent::Message(Message::Severed { leader }) => {
                self.mux.tell_all(|| Input::Link(peer, LinkEvent::Message(Message::Severed { leader })))
            }
            LinkEvent::Message(Message::Followers(followers)) => {
                lock(&self.directory).note(peer, Some(followers))
            }
            LinkEvent::Message(other) => self.mux.hear_gossip(peer, &other),
            LinkEvent::Up => self.link_changed(peer, true),
            LinkEvent::Down => self.link_changed(peer, false),
        }
    }

    /// Each partition's outputs must come in the order in which it made them.
    pub fn collect(&mut self, output: Output) {
        self.mux.forward(output.outgoing, output.wanted);
    }

    fn link_changed(&mut self, peer: NodeId, up: bool) {
        lock(&self.directory).note(peer, None);
        self.mux.link_changed(peer, up);
    }

    fn divide_heartbeat(&mut self, leader: NodeId, stamp: Millis, replicas: Vec<HeartbeatEntry>) {
        let mut parts = BTreeMap::<Option<usize>, Vec<HeartbeatEntry>>::new();
        for replica in replicas {
            parts.entry(self.partition_of(replica.shard)).or_default().push(replica);
        }
        for (partition, replicas) in parts {
            self.pass(partition, leader, Message::Heartbeat { stamp, replicas });
        }
    }

    /// A peer may name a shard that does not exist.
    #[inline]
    fn partition_of(&self, shard: ShardId) -> Option<usize> {
        self.mux.topology().shards().contains(&shard).then(|| self.layout.partition_of(shard))
    }

    #[inline]
    fn pass(&mut self, partition: Option<usize>, peer: NodeId, message: Message) {
        if let Some(partition) = partition {
            self.mux.pass(partition, peer, message);
        }
    }
}
