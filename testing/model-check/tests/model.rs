//! Explores the small scenarios to the end, with the whole protocol and then without each of its rules.

use liana_model_check::bounds::Bounds;
use liana_model_check::check::{Goal, search};
use liana_model_check::cluster::Milestone;
use liana_model_check::random_walk::walk;
use liana_model_check::scenarios;
use liana_model_check::{Rule, Rules};

mod every_invariant_holds {
    use super::*;

    fn explore(bounds: Bounds) {
        let outcome = search(Rules::default(), bounds, Goal::AnyViolation, 1);
        assert!(outcome.trace.is_none(), "{outcome}");
    }

    #[test]
    fn after_one_fault_of_any_kind() {
        explore(scenarios::ONE_FAULT);
    }

    #[test]
    fn after_one_fault_and_any_number_of_restarts() {
        explore(scenarios::RESTARTS);
    }

    #[test]
    fn when_a_message_is_delayed_past_a_fault() {
        explore(scenarios::DELAYS);
    }

    #[test]
    fn after_any_number_of_detected_losses() {
        explore(scenarios::DETECTED_LOSSES);
    }

    #[test]
    fn when_a_bootstrap_is_interrupted_or_repeated() {
        explore(scenarios::BOOTSTRAP);
    }

    #[test]
    fn when_an_operator_recovers_the_shard() {
        explore(scenarios::RECOVERY);
    }

    #[test]
    fn when_a_node_runs_as_two_processes() {
        explore(scenarios::REPLACEMENT);
    }

    #[test]
    fn when_processes_resume_with_their_proofs() {
        explore(scenarios::PROOFS);
        explore(scenarios::REPLACEMENT_WITH_PROOFS);
    }

    #[test]
    fn when_secondaries_commit_by_the_voters_announcements() {
        explore(scenarios::ANNOUNCEMENTS);
    }

    #[test]
    fn along_random_walks_through_wider_bounds() {
        for bounds in scenarios::SAMPLED {
            let outcome = walk(Rules::default(), bounds, 0..1000);
            assert!(outcome.trace.is_none(), "{}: {outcome}", bounds.name);
        }
    }
}

/// A model in which nothing could be committed would satisfy most of the invariants.
mod an_entry_can_be_committed {
    use super::*;

    fn find(bounds: Bounds, milestone: Milestone) {
        let outcome = search(Rules::default(), bounds, Goal::Example(milestone), 1);
        assert!(outcome.trace.is_some(), "{outcome}");
    }

    #[test]
    fn after_a_bootstrap() {
        find(scenarios::BOOTSTRAP, Milestone::Commit);
    }

    #[test]
    fn after_a_repair_from_the_log() {
        find(Bounds { terms: 1, ..scenarios::DETECTED_LOSSES }, Milestone::CommitAfterRepair);
    }

    /// One entry is in the snapshot, one carries the nonce, and the third follows the repair.
    #[test]
    fn after_a_repair_from_a_snapshot() {
        find(Bounds { terms: 1, entries: 3, ..scenarios::ONE_FAULT }, Milestone::CommitAfterRepairBySnapshot);
    }

    #[test]
    fn after_every_node_has_restarted() {
        find(Bounds { entries: 2, faults: &[], ..scenarios::RESTARTS }, Milestone::CommitAfterAllRestarted);
    }

    /// One entry carries the nonces, one restores the voters, and they commit the third.
    #[test]
    fn after_a_recovery() {
        find(Bounds { entries: 3, faults: &[], ..scenarios::RECOVERY }, Milestone::CommitAfterRecovery);
    }
}

mod the_checker_finds_a_counterexample_without {
    use super::*;

    fn switch_off(rule: Rule) {
        let (bounds, invariant) = rule.is_needed_for();
        let outcome = search(Rules { without: Some(rule) }, bounds, Goal::Violation(invariant), 1);
        assert!(outcome.violated.contains(&invariant), "{outcome}");
    }

    #[test]
    fn the_filter_on_votes() {
        switch_off(Rule::VoteFilter);
    }

    #[test]
    fn the_filter_on_acknowledgments() {
        switch_off(Rule::AcknowledgmentFilter);
    }

    #[test]
    fn the_filter_on_announcements() {
        switch_off(Rule::AnnouncementFilter);
    }

    #[test]
    fn the_boot_nonce() {
        switch_off(Rule::BootNonce);
    }

    #[test]
    fn a_new_nonce_after_a_reset() {
        switch_off(Rule::NewNonceAfterReset);
    }

    #[test]
    fn an_intact_majority_behind_a_unanimous_vote() {
        switch_off(Rule::IntactMajorityVotes);
    }

    #[test]
    fn an_intact_majority_behind_a_unanimous_acknowledgment() {
        switch_off(Rule::IntactMajorityAcknowledges);
    }

    #[test]
    fn a_durable_rebuilding_flag() {
        switch_off(Rule::DurableRebuildingFlag);
    }

    #[test]
    fn the_fence_around_a_replaced_process() {
        switch_off(Rule::Fence);
    }

    #[test]
    fn any_part_of_the_proof_of_a_current_disk() {
        [Rule::ProofOnlyWhenCaughtUp, Rule::ProofOfVote, Rule::ProofOfLog, Rule::ResumeKeepsIncarnation]
            .into_iter()
            .for_each(switch_off);
    }

    #[test]
    fn an_explicit_bootstrap() {
        switch_off(Rule::ExplicitBootstrap);
    }

    #[test]
    fn the_refusal_of_a_pre_vote_for_the_present_term() {
        switch_off(Rule::RefuseSameTermPreVote);
    }

    #[test]
    fn ignoring_the_commit_index_of_heartbeats_while_rebuilding() {
        switch_off(Rule::RebuildingIgnoresHeartbeatCommit);
    }

    #[test]
    fn letting_a_rebuilding_replica_campaign() {
        switch_off(Rule::RebuildingMayCampaign);
    }

    #[test]
    fn the_refusal_to_bootstrap_after_an_election() {
        switch_off(Rule::BootstrapOnlyBeforeElection);
    }

    #[test]
    fn the_expiry_of_a_bootstrap_request_at_a_restart() {
        switch_off(Rule::BootstrapRequestExpiresAtRestart);
    }

    #[test]
    fn the_end_of_an_unfinished_recovery_at_a_restart() {
        switch_off(Rule::RecoveryEndsAtRestart);
    }
}
