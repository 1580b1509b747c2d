//! Seeds are reproducible.
//!
//! This file also runs some seeds that once found the bugs of `journal/bugs-found.md`. They are not regression tests for
//! those bugs. Any change to the simulator's random draws gives every seed a different run, and the draws have changed
//! since, for example for blocks, the change feed and purges. So these seeds are now worth no more than any others. Only
//! a story or a unit test keeps a fixed bug covered, and `journal/audit.md` lists those for these seeds.

use liana_sim::{Checked, simulate, simulate_damage};

/// The totals include a fingerprint of every packet's bytes and time of arrival.
#[test]
fn a_seed_replays_exactly() -> Checked {
    for seed in 0..40 {
        assert_eq!(simulate(seed, false)?, simulate(seed, false)?, "seed {seed}");
    }
    assert_ne!(simulate(0, false)?.fingerprint, simulate(1, false)?.fingerprint);
    Ok(())
}

#[test]
fn seeds_have_tickets_given_and_answered() -> Checked {
    let tickets = (0..10).map(|seed| Ok(simulate(seed, false)?.tickets)).sum::<Checked<u64>>()?;
    assert!(tickets > 0);
    Ok(())
}

#[test]
fn seeds_that_once_failed_pass() -> Checked {
    [
        21_429,
        1_659_415,
        1_689_798,
        1_794_327,
        1_924_598,
        2_010_531,
        2_975_227,
        3_131_148,
        3_238_447,
        170_002_629,
        174_002_916,
        174_047_616,
        174_050_253,
        174_067_904,
        410_001_148,
        410_002_343,
        410_019_923,
        430_005_809,
        430_007_423,
        440_003_753,
        440_011_727,
        440_023_778,
        460_004_243,
    ]
    .into_iter()
    .try_for_each(|seed| simulate(seed, false).map(drop))
}

#[test]
fn damage_seeds_that_once_failed_pass() -> Checked {
    [
        1301,
        170_133,
        178_300,
        306_706,
        402_359,
        415_411,
        415_933,
        416_739,
        600_917,
        611_162,
        616_526,
        619_968,
        623_971,
        703_180,
        141_000_657,
        141_002_329,
        141_003_649,
        151_000_972,
        151_007_832,
        410_004_186,
        430_005_184,
        440_008_281,
        460_046_168,
    ]
    .into_iter()
    .try_for_each(|seed| simulate_damage(seed, false).map(drop))
}
