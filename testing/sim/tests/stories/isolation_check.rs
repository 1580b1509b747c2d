//! The check of isolated blocks can fail, and fails only with cause.

use liana_isolation::Mix;
use liana_sim::{Checked, Promise, simulate_isolation};

#[test]
fn plain_blocks_do_not_pass_for_isolated_ones() {
    for seed in [18, 20, 21] {
        let violation = simulate_isolation(seed, false, Mix::PlainJudgedAsIsolated).expect_err("blocks mix");
        assert_eq!(violation.promise, Promise::Isolation, "seed {seed}: {violation}");
        assert!(violation.detail.contains("no serial order"), "seed {seed}: {violation}");
    }
}

#[test]
fn single_writes_and_the_writes_of_plain_blocks_are_serializable() -> Checked {
    [18, 20, 21].into_iter().try_for_each(|seed| simulate_isolation(seed, false, Mix::Plain).map(drop))
}
