//! The scenarios in which the model is explored.
//!
//! Each additional term, entry, voter or delayed message multiplies the number of states by about ten. So no
//! scenario is large in every dimension, and each scenario is designed to answer one question.

use crate::Rule;
use crate::bounds::Fault::{self, Damage, OldDisk, OldDiskInSameBoot, Replacement, Rollback, Wipe};
use crate::bounds::{Bounds, Start};
use crate::properties::Invariant;

const ANY_FAULT: &[Fault] = &[OldDisk, Rollback, Wipe, Damage];
const DETECTED_FAULTS: &[Fault] = &[Rollback, Wipe, Damage];

/// One fault of any kind among three voters. The other scenarios are variations on it.
pub const ONE_FAULT: Bounds = Bounds {
    name: "one-fault",
    start: Start::Running,
    voters: 3,
    terms: 2,
    entries: 2,
    delayed: 0,
    restarts: Some(0),
    faults: ANY_FAULT,
    faulty_at_once: 1,
    total_faults: Some(1),
    recovery: false,
    proofs: false,
    announcements: false,
};

/// One fault, and any number of restarts.
pub const RESTARTS: Bounds = Bounds { name: "restarts", entries: 1, restarts: None, ..ONE_FAULT };

/// One damaged replica, with a message that can be delayed until after the damage.
pub const DELAYS: Bounds = Bounds { name: "delays", entries: 1, delayed: 1, faults: &[Damage], ..ONE_FAULT };

/// Any number of replicas lose everything, any number of times.
pub const DETECTED_LOSSES: Bounds = Bounds {
    name: "detected-losses",
    faults: &[Wipe, Damage],
    faulty_at_once: 3,
    total_faults: None,
    ..ONE_FAULT
};

/// A new cluster whose bootstrap may be interrupted by restarts and losses, and may be repeated.
pub const BOOTSTRAP: Bounds =
    Bounds { name: "bootstrap", start: Start::Empty, entries: 1, restarts: None, ..DETECTED_LOSSES };

/// One fault just after the operator has recovered the shard.
pub const RECOVERY: Bounds = Bounds { name: "recovery", start: Start::Recovered, terms: 1, ..ONE_FAULT };

/// One node runs as two processes.
pub const REPLACEMENT: Bounds = Bounds { name: "replacement", faults: &[Replacement], ..ONE_FAULT };

/// Processes resume any number of times, and one finds an old disk.
pub const PROOFS: Bounds =
    Bounds { name: "proofs", faults: &[OldDisk, OldDiskInSameBoot], proofs: true, ..ONE_FAULT };

/// Either of a node's two processes may resume too.
pub const REPLACEMENT_WITH_PROOFS: Bounds =
    Bounds { name: "replacement-with-proofs", proofs: true, ..REPLACEMENT };

/// Secondaries commit by the voters' announcements, through one fault.
pub const ANNOUNCEMENTS: Bounds =
    Bounds { name: "announcements", announcements: true, entries: 1, ..ONE_FAULT };

const RECOVERY_IN_TWO_TERMS: Bounds =
    Bounds { name: "recovery-in-two-terms", terms: 2, faults: &[OldDisk], ..RECOVERY };

/// The scenarios that `cargo test` explores.
pub const SMALL: [Bounds; 10] = [
    ONE_FAULT,
    ANNOUNCEMENTS,
    RESTARTS,
    DELAYS,
    DETECTED_LOSSES,
    BOOTSTRAP,
    RECOVERY,
    REPLACEMENT,
    PROOFS,
    REPLACEMENT_WITH_PROOFS,
];

/// The scenarios that `make model-check` explores as well.
pub const LARGE: [Bounds; 17] = [
    Bounds { name: "announcements-of-two-entries", announcements: true, ..ONE_FAULT },
    Bounds { name: "announcements-and-restarts", announcements: true, ..RESTARTS },
    Bounds { name: "announcements-with-delays", announcements: true, ..DELAYS },
    Bounds {
        name: "announcements-of-two-processes",
        announcements: true,
        entries: 1,
        ..REPLACEMENT_WITH_PROOFS
    },
    Bounds { name: "announcements-with-proofs", announcements: true, entries: 1, ..PROOFS },
    RECOVERY_IN_TWO_TERMS,
    Bounds { name: "one-fault-at-a-time", total_faults: None, ..RESTARTS },
    Bounds { name: "two-faults-in-turn", total_faults: Some(2), ..ONE_FAULT },
    Bounds { name: "one-fault-and-restarts", restarts: None, ..ONE_FAULT },
    Bounds { name: "one-fault-in-three-terms", terms: 3, ..ONE_FAULT },
    Bounds { name: "one-fault-with-delays", faults: ANY_FAULT, ..DELAYS },
    Bounds { name: "detected-losses-and-restarts", restarts: None, ..DETECTED_LOSSES },
    Bounds { name: "detected-losses-with-delays", entries: 1, delayed: 1, ..DETECTED_LOSSES },
    Bounds { name: "rollbacks", entries: 1, restarts: None, faults: DETECTED_FAULTS, ..DETECTED_LOSSES },
    Bounds { name: "bootstrap-with-two-entries", entries: 2, ..BOOTSTRAP },
    Bounds { name: "recovery-with-losses", terms: 1, restarts: None, recovery: true, ..DETECTED_LOSSES },
    Bounds {
        name: "five-voters",
        voters: 5,
        entries: 1,
        faults: &[Wipe],
        faulty_at_once: 2,
        total_faults: Some(2),
        ..ONE_FAULT
    },
];

const WIDE: Bounds =
    Bounds { terms: 5, entries: 4, delayed: 2, restarts: None, total_faults: None, ..ONE_FAULT };
const WIDE_REPLACEMENT: Bounds = Bounds { terms: 5, entries: 4, restarts: None, ..REPLACEMENT };
const WIDE_PROOFS: Bounds =
    Bounds { faults: &[OldDisk, OldDiskInSameBoot, Rollback, Wipe, Damage], proofs: true, ..WIDE };
const WIDE_LOSSES: Bounds = Bounds { start: Start::Empty, faults: DETECTED_FAULTS, recovery: true, ..WIDE };

/// The scenarios that have too many states to visit, and are sampled by random walks.
pub const SAMPLED: [Bounds; 13] = [
    Bounds { name: "sampled-announcements-among-three", announcements: true, recovery: true, ..WIDE_PROOFS },
    Bounds {
        name: "sampled-announcements-among-five",
        announcements: true,
        voters: 5,
        faulty_at_once: 2,
        ..WIDE_PROOFS
    },
    Bounds {
        name: "sampled-announcements-of-two-processes",
        announcements: true,
        voters: 5,
        ..WIDE_REPLACEMENT
    },
    Bounds {
        name: "sampled-announcements-and-losses",
        announcements: true,
        voters: 5,
        faulty_at_once: 5,
        ..WIDE_LOSSES
    },
    Bounds { name: "sampled-proofs-among-five", voters: 5, faulty_at_once: 2, ..WIDE_PROOFS },
    Bounds { name: "sampled-proofs-and-recovery", recovery: true, ..WIDE_PROOFS },
    Bounds { name: "sampled-replacement-among-three", ..WIDE_REPLACEMENT },
    Bounds { name: "sampled-replacement-among-five", voters: 5, ..WIDE_REPLACEMENT },
    Bounds { name: "sampled-minority-of-three", ..WIDE },
    Bounds { name: "sampled-minority-of-five", voters: 5, faulty_at_once: 2, ..WIDE },
    Bounds { name: "sampled-minority-and-recovery", recovery: true, ..WIDE },
    Bounds { name: "sampled-losses-among-three", faulty_at_once: 3, ..WIDE_LOSSES },
    Bounds { name: "sampled-losses-among-five", voters: 5, faulty_at_once: 5, ..WIDE_LOSSES },
];

impl Rule {
    /// A scenario in which every invariant holds, and an invariant that fails there without this rule.
    pub fn is_needed_for(self) -> (Bounds, Invariant) {
        match self {
            Rule::VoteFilter | Rule::BootNonce => (ONE_FAULT, Invariant::NoSilentLoss),
            Rule::AcknowledgmentFilter => (ONE_FAULT, Invariant::NoContradiction),
            Rule::RefuseSameTermPreVote => (ONE_FAULT, Invariant::OnePrimaryPerTerm),
            Rule::RebuildingIgnoresHeartbeatCommit => (ONE_FAULT, Invariant::NoContradiction),
            Rule::RebuildingMayCampaign => (RESTARTS, Invariant::NoDeadlock),
            Rule::NewNonceAfterReset => (DETECTED_LOSSES, Invariant::NoSilentLoss),
            Rule::IntactMajorityVotes | Rule::IntactMajorityAcknowledges => {
                (DETECTED_LOSSES, Invariant::NoContradiction)
            }
            Rule::DurableRebuildingFlag => (BOOTSTRAP, Invariant::NoSilentLoss),
            Rule::BootstrapRequestExpiresAtRestart | Rule::BootstrapOnlyBeforeElection => {
                (Bounds { faults: &[Wipe], ..BOOTSTRAP }, Invariant::NoSilentLoss)
            }
            Rule::AnnouncementFilter => (ANNOUNCEMENTS, Invariant::NoContradiction),
            Rule::Fence => (REPLACEMENT, Invariant::NoSilentLoss),
            Rule::ProofOnlyWhenCaughtUp | Rule::ProofOfLog => (PROOFS, Invariant::NoSilentLoss),
            Rule::ProofOfVote => (PROOFS, Invariant::OnePrimaryPerTerm),
            Rule::ResumeKeepsIncarnation => (REPLACEMENT_WITH_PROOFS, Invariant::NoSilentLoss),
            Rule::ExplicitBootstrap => (BOOTSTRAP, Invariant::NoSecondHistory),
            Rule::RecoveryEndsAtRestart => (RECOVERY_IN_TWO_TERMS, Invariant::NoContradiction),
        }
    }
}
