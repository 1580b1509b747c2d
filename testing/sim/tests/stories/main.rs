//! Stories: tests that take a simulated cluster through one fixed sequence of events.
//!
//! A story stages a race that random seeds would rarely or never find. Besides what the story itself asserts,
//! every reply and every replica is checked against the true history throughout. A story whose last steps
//! only let time pass relies on those checks.

mod absent_leaders;
mod blocks;
mod caches;
mod catch_up;
mod cells;
mod clocks;
mod controller;
mod crowded_pipelines;
mod damage;
mod damage_fixtures;
mod detours;
mod disks;
mod elections;
mod everyday_writes;
mod fallback;
mod feed;
mod fencing;
mod fixtures;
mod growth;
mod handovers;
mod hedging;
mod hot_lists;
mod idle;
mod large_clusters;
mod last_copies;
mod loads;
mod local_commits;
mod logs;
mod lost_age;
mod lost_blocks;
mod lost_config;
mod lost_writes;
mod membership_changes;
mod mesh;
mod moves;
mod origins;
mod outbox_numbers;
mod outdated_configs;
mod pipelines;
mod placements;
mod prefetch;
mod proofs;
mod purges;
mod reconfiguration;
mod recovery;
mod recovery_steps;
mod replay;
mod replays;
mod restarts;
mod restored_disks;
mod resumed_primaries;
mod seats;
mod second_copy;
mod serial_syncs;
mod siblings;
mod slow_disks;
mod snapshots;
mod stale_followers;
mod subscriptions;
mod upgrades;
mod writes;
mod wrong_clock_writes;
