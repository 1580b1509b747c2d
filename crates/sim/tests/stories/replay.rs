use liana_sim::{Checked, simulate};

/// The tally holds a fingerprint of every packet's bytes and time.
#[test]
fn a_seed_replays_exactly() -> Checked {
    for seed in 0..40 {
        assert_eq!(simulate(seed, false)?, simulate(seed, false)?, "seed {seed}");
    }
    assert_ne!(simulate(0, false)?.fingerprint, simulate(1, false)?.fingerprint);
    Ok(())
}
