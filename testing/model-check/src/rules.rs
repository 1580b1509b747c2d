//! The parts of the protocol that a check can switch off.

/// A rule of the protocol. Each variant's comment says what the model does *without* the rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Rule {
    /// A recovering voter's vote counts like any other.
    VoteFilter,
    /// A recovering voter's acknowledgment counts like any other.
    AcknowledgmentFilter,
    /// A replica stops recovering once it has applied everything that some primary has committed.
    BootNonce,
    /// A replica that is reset without a restart of its node keeps its nonce.
    NewNonceAfterReset,
    /// A unanimous vote counts no matter how many voters are rebuilding.
    IntactMajorityVotes,
    /// A unanimous acknowledgment counts no matter how many voters are rebuilding.
    IntactMajorityAcknowledges,
    /// A restart clears the rebuilding flag.
    DurableRebuildingFlag,
    /// A node that starts with an empty disk bootstraps itself.
    ExplicitBootstrap,
    /// A voter grants a pre-vote for its present term to the candidate that it voted for, as raft-rs does.
    RefuseSameTermPreVote,
    /// A rebuilding replica takes the commit index from a heartbeat.
    RebuildingIgnoresHeartbeatCommit,
    /// A rebuilding replica never campaigns.
    RebuildingMayCampaign,
    /// The operator may repeat a bootstrap after an election, as long as no replica has applied an entry.
    BootstrapOnlyBeforeElection,
    /// A node obeys a bootstrap request even if it has restarted since `liana bootstrap` inspected it.
    BootstrapRequestExpiresAtRestart,
    /// The sole voter of an unfinished recovery is not marked as rebuilding when it restarts.
    RecoveryEndsAtRestart,
    /// A peer that has heard of a node's later process still talks to the earlier one.
    Fence,
    /// A replica that is still recovering leaves a proof too.
    ProofOnlyWhenCaughtUp,
    /// A disk satisfies a proof although it lacks the last term or vote.
    ProofOfVote,
    /// A disk satisfies a proof although it lacks the last entry.
    ProofOfLog,
    /// A process that resumes has a new incarnation, which no peer has fenced.
    ResumeKeepsIncarnation,
    /// A recovering voter announces its entries too.
    AnnouncementFilter,
}

/// The whole protocol, or all of it but one rule.
#[derive(Clone, Copy, Debug, Default)]
pub struct Rules {
    /// The rule that is switched off, if any.
    pub without: Option<Rule>,
}

impl Rules {
    /// Whether the rule is switched on.
    pub fn has(self, rule: Rule) -> bool {
        self.without != Some(rule)
    }
}
