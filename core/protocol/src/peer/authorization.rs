//! What a leader accepts from a follower.
//!
//! Followers face the clients, so their keys are the likeliest to be stolen. A follower may read and write the graph,
//! because it does so for its clients. It takes no part in Raft. It may pass on an admin's command only together with
//! that admin's password, which the leader checks for itself. A follower's files hold only the digests of passwords, so
//! a thief who has those files cannot make such a command. One who sees a `liana` command log in can
//! give [only those that change nothing](crate::resp::AdminKey).
//!
//! The matches below name every variant, so whoever adds a message or an operation must decide who may send it.

use std::fmt;

use liana_model::NodeId;
use liana_model::cluster::Topology;
use liana_model::command::Command;

use super::message::{AdminProposal, Message, Proposal};
use super::validation;
use crate::resp::{Access, Login, Users, signed_commands};

/// Why a leader does not act on a follower's message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Forbidden {
    /// No working follower sends such a message.
    LeadersOnly,
    /// The command needs an admin's password, and came with none or with another.
    NeedsAdmin,
    /// An admin's command password came without a signature for this command.
    Unsigned,
    /// The message has a value that no client could have given.
    Invalid,
}

/// Checks a message from the follower `from`. In a cluster without `users`, every client is an admin.
#[inline]
pub fn authorize_follower(
    from: NodeId,
    message: &Message,
    topology: &Topology,
    users: Option<&Users>,
) -> Result<(), Forbidden> {
    authorize_kind(from, message, topology, users)?;
    if validation::is_valid(message, topology) { Ok(()) } else { Err(Forbidden::Invalid) }
}

#[inline]
fn authorize_kind(
    from: NodeId,
    message: &Message,
    topology: &Topology,
    users: Option<&Users>,
) -> Result<(), Forbidden> {
    use Message::*;
    match message {
        HasSlack(_) => Ok(()),
        Ping | Certificate(_) | HeartbeatRequest { .. } | LastReported { .. } | FurthestSeen { .. } => Ok(()),
        SeenInEarlierEra { .. } | Attendance { .. } | Vitals(_) | ContactRequest { .. } => Ok(()),
        Vouched { .. } | SealedReminder { .. } | ClockRequest { .. } | ClockReading { .. } => Ok(()),
        Subscribe { .. }
        | Unsubscribe { .. }
        | AwaitWatermark { .. }
        | DropSubscription { .. }
        | OpenLedger { .. } => Ok(()),
        Fetch { .. } | Query { .. } | Hedge(_) | ClosedQuery { .. } | ReadFeed { .. } => Ok(()),
        // A scan needs a read view, which only an admin can open.
        Scan { .. } => Ok(()),
        ScanType { .. } => Ok(()),
        TypeScanned { .. } => Err(Forbidden::LeadersOnly),
        // A leader takes these only as a hint that it should ask the other leaders, if the cluster has keys.
        Epoch(_) | ConfigVersion(_) | ClusterConfig(_) => Ok(()),
        Propose(proposal) => authorize_proposal(from, proposal, || users.is_none()),
        ProposeIfHomed(proposal, _) => authorize_proposal(from, proposal, || users.is_none()),
        ProposeAsAdmin(request) => {
            authorize_proposal(from, &request.proposal, || is_admin(request, users))?;
            if users.is_none() || is_signed(request, topology) { Ok(()) } else { Err(Forbidden::Unsigned) }
        }
        Group { .. } | SharedHeartbeat(_) | DiskSpace { .. } | Outcome { .. } | ForwardingFailed { .. } => {
            Err(Forbidden::LeadersOnly)
        }
        Heartbeat { .. } | Seals(_) | Followers(_) | FollowersOf { .. } | TokenKeys(_) | Stream { .. } => {
            Err(Forbidden::LeadersOnly)
        }
        HedgeAnswer(_) | Scanned { .. } | FeedRows { .. } | Introduction(_) | Mark(_) => {
            Err(Forbidden::LeadersOnly)
        }
        FeedAllowance(_) | AwaitsUnheardNode { .. } => Err(Forbidden::LeadersOnly),
        CursorInquiry(_) | CursorAnswer(_) | Retired41 | Retired42 => Err(Forbidden::LeadersOnly),
        FollowerAnswer(answer) if answer.asked.follower == from => Ok(()),
        FollowerQuestion(_) | FollowerAnswer(_) | Survey(_) | SurveyAnswer(_) => Err(Forbidden::LeadersOnly),
        Relay(_) | KeepOpen | FullDisks(_) | ConfigDelta(_) | CatalogWord { .. } => {
            Err(Forbidden::LeadersOnly)
        }
        DetailedSurveyAnswer(..) | UnheardTimers(_) => Err(Forbidden::LeadersOnly),
        DeliveryWatch(_) | AbsenceTimers(_) | Contacts { .. } => Err(Forbidden::LeadersOnly),
        FeedPage { .. } | StampedFeedPage { .. } | FeedEnd { .. } => Err(Forbidden::LeadersOnly),
    }
}

fn authorize_proposal(
    from: NodeId,
    proposal: &Proposal,
    is_admin: impl Fn() -> bool,
) -> Result<(), Forbidden> {
    match &proposal.command {
        // The outcome goes to the origin, which would mistake it for that of its own request.
        _ if proposal.origin != from => Err(Forbidden::LeadersOnly),
        Command::Write(write) | Command::Pipelined(write, _)
            if write.operation.access().needs_admin() && !is_admin() =>
        {
            Err(Forbidden::NeedsAdmin)
        }
        Command::Write(_) | Command::Pipelined(..) | Command::Barrier => Ok(()),
        Command::OutboxWrites { .. }
        | Command::Delivery { .. }
        | Command::TrimOutbox { .. }
        | Command::TrimOutboxAt { .. }
        | Command::HighestType
        | Command::ExpiredUpTo(_)
        | Command::ReserveTypes(_)
        | Command::Expire(_)
        | Command::PurgeSteps(_) => Err(Forbidden::LeadersOnly),
    }
}

fn is_admin(request: &AdminProposal, users: Option<&Users>) -> bool {
    let Some(users) = users else { return true };
    let password = request.password.as_bytes();
    users.authenticate(Login { user: None, password }).is_ok_and(|user| user.role == Access::Admin)
}

fn is_signed(AdminProposal { password, proposal }: &AdminProposal, topology: &Topology) -> bool {
    let write = proposal.command.as_write();
    write.is_none_or(|write| signed_commands::is_allowed(&write.operation, password.as_bytes(), topology))
}

impl fmt::Display for Forbidden {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(match self {
            Forbidden::LeadersOnly => "only a leader may send such a message",
            Forbidden::Invalid => "the message has a value that no client could have given",
            Forbidden::Unsigned => {
                "the admin's signature is not for this command, or not for a change to the leader's own cluster config. The \
                 `liana` command may be of an earlier release, or the follower may have another config or have been taken over"
            }
            Forbidden::NeedsAdmin => {
                "the command did not come with the password of an admin in the leader's users.toml"
            }
        })
    }
}
