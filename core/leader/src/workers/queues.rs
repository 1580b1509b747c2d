//! What passes between the dispatcher and a worker.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use liana_model::cluster::Topology;
use liana_model::incarnation::{Incarnations, PeerRecord, Sighting};
use liana_model::{NodeId, ShardId};
use liana_protocol::peer::raft::GroupMessage;
use liana_protocol::peer::{ConnectionEvent, ConnectionInput, Message, Outgoing, Relayed, SurveyAnswer};
use liana_store::SyncedState;

/// What the dispatcher passes to a worker: a [`ConnectionInput`], or a message from another worker.
#[derive(Debug)]
pub enum Input {
    /// The connection to a peer has come up, gone down, or delivered a message.
    Connection(NodeId, ConnectionEvent),
    /// The connection to a peer has become congested, or has stopped being congested.
    Congested(NodeId, bool),
    /// The node has learned of a later cluster config.
    ClusterConfig(Arc<Topology>),
    /// A batch of inverse writes from another worker, or the outcome of one.
    Local(Message),
    /// The node has learned of a later process of some leader, which the worker must save.
    Incarnations(Arc<Incarnations>),
    /// What the node has lately seen of the other leaders' processes, which its first worker must save.
    PeerRecords(BTreeMap<NodeId, PeerRecord>),
    /// How far a leader had come when it sent the next message, which the worker must save before it acts on that.
    Sighting(NodeId, Sighting),
    /// A leader that has connected has no later cluster config than the worker has been given.
    NotAhead(NodeId),
    /// Whether the nodes that restarted voters await have all been started, and are still opening their stores.
    AwaitedAreOpening(bool),
    /// A controller has asked how the node is, and the worker must output its part of the answer.
    Survey {
        /// Whether the answer is to have each replica's load.
        wants_loads: bool,
    },
}

/// What one iteration of a worker leaves for the dispatcher.
#[derive(Default)]
pub struct Output {
    /// A cluster config that the catalog has committed.
    pub(crate) config: Option<Arc<Topology>>,
    /// Whether the leaders may have [lost the cluster config](crate::lost_config), if that has changed.
    pub(crate) config_may_be_lost: Option<bool>,
    /// The leaders that an operator has just excused.
    pub(crate) excused: Vec<NodeId>,
    /// The worker's number, and its part of the answer to a survey.
    pub(crate) survey_part: Option<(usize, Box<SurveyAnswer>)>,
    /// What replicas have synced, which must be in the proof before the messages leave.
    pub(crate) synced_states: Vec<(ShardId, Option<SyncedState>)>,
    /// The encoded messages for other nodes.
    pub(crate) outgoing: Vec<Outgoing>,
    /// The peers to which the worker needs a connection.
    pub(crate) wanted: BTreeSet<NodeId>,
    /// The leaders whose connections must not be closed as idle.
    pub(crate) kept: BTreeSet<NodeId>,
    /// The messages for the node's other workers.
    pub(crate) local: Vec<Message>,
}

impl From<ConnectionInput> for Input {
    #[inline]
    fn from(input: ConnectionInput) -> Input {
        match input {
            ConnectionInput::Connection(peer, event) => Input::Connection(peer, event),
            ConnectionInput::Congested(peer, is_congested) => Input::Congested(peer, is_congested),
            ConnectionInput::ClusterConfig(topology) => Input::ClusterConfig(topology),
        }
    }
}

impl Input {
    /// Roughly how much memory the input holds while it waits in a queue.
    pub fn size(&self) -> usize {
        let (Input::Connection(_, ConnectionEvent::Message(message)) | Input::Local(message)) = self else {
            return size_of::<Input>();
        };
        let payload = match message {
            Message::Propose(proposal) => proposal.command.size(),
            Message::ProposeIfHomed(proposal, _) => proposal.command.size(),
            Message::Relay(relay) => match &relay.message {
                Relayed::Propose(proposal) => proposal.command.size(),
                Relayed::Outcome { .. } | Relayed::DeliveryWatch(_) => 0,
            },
            Message::Group { message: GroupMessage::Snapshot(chunk), .. } => chunk.rows.0.len(),
            Message::Group { message, .. } => message.entries().iter().map(|(_, data)| data.len()).sum(),
            _ => 0,
        };
        size_of::<Input>() + payload
    }
}

impl Output {
    /// Whether there is nothing for the dispatcher to do, so that it need not be woken.
    pub fn is_empty(&self) -> bool {
        self.config.is_none()
            && self.config_may_be_lost.is_none()
            && self.excused.is_empty()
            && self.survey_part.is_none()
            && self.synced_states.is_empty()
            && self.outgoing.is_empty()
            && self.wanted.is_empty()
            && self.kept.is_empty()
            && self.local.is_empty()
    }
}
