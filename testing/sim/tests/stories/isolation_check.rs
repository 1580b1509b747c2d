//! The check of isolated blocks can fail, and fails only with cause.

use liana_isolation::Mix;
use liana_sim::{Checked, Promise, simulate_isolation};

/// In about one seed in seven, no blocks happen to mix. Any change to the simulator changes which those are.
#[test]
fn plain_blocks_do_not_pass_for_isolated_ones() {
    let judge = |seed| simulate_isolation(seed, false, Mix::PlainJudgedAsIsolated).err();
    let violations = Vec::from_iter((18..26).filter_map(judge).take(3));
    assert_eq!(violations.len(), 3);
    for violation in violations {
        assert_eq!(violation.promise, Promise::Isolation, "{violation}");
        assert!(violation.detail.contains("no serial order"), "{violation}");
    }
}

#[test]
fn single_writes_and_the_writes_of_plain_blocks_are_serializable() -> Checked {
    [18, 20, 21].into_iter().try_for_each(|seed| simulate_isolation(seed, false, Mix::Plain).map(drop))
}
