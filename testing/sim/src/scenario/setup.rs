//! Draws a cluster for a seed. Its caches, logs and buffers are often tiny, so that a few seconds of traffic
//! cause the evictions, truncations and snapshots that would take a real node hours.

use liana_follower::{StreamPolicy, UnsubscribePolicy};
use liana_model::cluster::{ClusterSpec, Survive};
use liana_model::format::Formats;

use crate::random::Random;
use crate::time::MS;
use crate::world::{Latencies, Proofs, Setup};

pub fn draw(random: &mut Random, spec: impl FnOnce(&mut Random) -> ClusterSpec) -> Setup {
    let mut setup = Setup { spec: spec(random), ..Setup::standard(1, Survive::Nothing) };
    let mut size = |sizes: &[usize]| random.pick(sizes);
    setup.follower_cache_bytes = size(&[1 << 10, 4 << 10, 32 << 10, 4 << 20]);
    setup.leader.cache_bytes = size(&[1 << 10, 4 << 10, 32 << 10, 4 << 20]);
    setup.leader.replay_bytes = size(&[0, 2 << 10, 32 << 10, 1 << 20]);
    setup.leader.store.log_entries = size(&[2, 8, 32, 20_000]);
    setup.leader.store.snapshot_chunk_bytes = size(&[1 << 10, 4 << 10, 256 << 10]);
    setup.leader.store.snapshot_table_bytes = setup.leader.store.snapshot_chunk_bytes * 3 / 2;
    setup.leader.store.append_bytes = setup.leader.store.snapshot_chunk_bytes;
    setup.leader.store.snapshot_bytes_per_second = size(&[1 << 20, 32 << 20]);
    setup.latencies = Latencies {
        iteration: random.pick(&[0, 0, 300, 3 * MS]),
        sync: random.pick(&[200, 5 * MS, 30 * MS]),
        confirm: random.clone().fork().pick(&[0, 200, 5 * MS, 30 * MS]),
        read: random.pick(&[100, 5 * MS, 60 * MS]),
        busy_percent: 0,
        cached_percent: random.clone().fork().fork().fork().fork().pick(&[0, 0, 50, 100]),
    };
    setup.leader.hot_threshold = random.pick(&[1, 1, 2, 64]);
    // These settings come from clones of the generator, so that adding them did not shift any seed's other draws.
    setup.workers = random.clone().fork().fork().pick(&[1, 2, 2, 3, 4]);
    let log_random = &mut random.clone().fork().fork().fork();
    setup.leader.store.log_tail_bytes = log_random.pick(&[0, 256, 4 << 10, 128 << 10]);
    setup.leader.store.log_summary_entries = log_random.pick(&[1, 4, 1024]);
    setup.leader.store.min_relayed_bytes = log_random.clone().fork().pick(&[0, 0, 0, 64, 256]);
    setup.leader.store.unapplied_bytes =
        log_random.clone().fork().fork().pick(&[2 << 10, 32 << 10, 32 << 20, 32 << 20]);
    setup.leader.store.log_age = log_random.pick(&[3000, 3_600_000, 3_600_000]);
    if random.one_in(3) || setup.spec.cell_size.is_some() {
        setup.stream_policy = StreamPolicy::OnDemand { linger: 5000 };
    }
    // The remaining settings come from a clone too.
    let random = &mut random.clone().fork();
    if setup.stream_policy == StreamPolicy::AllShards && random.one_in(4) {
        setup.stream_policy = StreamPolicy::AllShardsLazyConnections;
    }
    setup.unsubscribe_policy = unsubscribe_policy(random);
    setup.leader.store.prefetch_bytes = random.pick(&[0, 8 << 10, 32 << 20, 32 << 20]);
    setup.leader.store.once_filter_bytes = random.clone().fork().pick(&[0, 1 << 10, 32 << 20, 32 << 20]);
    setup.follower_page_bytes = random.pick(&[400, 4000, 1 << 20]);
    setup.leader.purge_links_per_tick = random.pick(&[3, 10, 40, 1000]);
    setup.leader.store.feed.bytes = random.pick(&[0, 2 << 10, 16 << 10, 256 << 20, 256 << 20, 256 << 20]);
    setup.leader.store.max_feed_bytes =
        setup.leader.store.feed.bytes * random.clone().fork().pick(&[0, 4, 32]);
    setup.leader.store.feed.age = random.pick(&[3000, 86_400_000, 86_400_000]);
    if random.one_in(4) {
        setup.spec.format = Formats::PREVIOUS.newest;
        setup.leader.store.formats = Formats::PREVIOUS;
    }
    setup.proofs = random.clone().fork().pick(&[Proofs::None, Proofs::UntilPowerCut, Proofs::Always]);
    setup
}

fn unsubscribe_policy(random: &mut Random) -> UnsubscribePolicy {
    let items_per_slot = random.pick(&[0, 1, 2, 32]);
    let grace = random.pick(&[0, 0, 300]);
    UnsubscribePolicy { items_per_slot, grace, few_followers: random.pick(&[0, 4]) }
}

pub fn spec(random: &mut Random) -> ClusterSpec {
    let (survive, regions) = match random.in_range(..16) {
        0 => (Survive::Nothing, random.pick(&[1, 2])),
        1..=5 => (Survive::Node, random.pick(&[1, 1, 1, 2, 2, 3])),
        _ => (Survive::Region, random.pick(&[3, 3, 3, 3, 4, 5, 5])),
    };
    let copies = if random.one_in(if regions > 3 { 12 } else { 5 }) { 2 } else { 1 };
    let spare_leaders = if random.one_in(6) { 1 } else { 0 };
    let leaders = survive.leaders_needed(copies) + spare_leaders;
    let followers = if regions == 1 || random.one_in(5) { 2 } else { 1 };
    // A clone again. Each of the two cells is as small as it can be, and has a shard of each home.
    let has_cells = regions * leaders <= 4 && random.clone().fork().one_in(4);
    let cell_size = has_cells.then_some(leaders);
    let (leaders, followers, homes) =
        if has_cells { (2 * leaders, followers + 1, 2) } else { (leaders, followers, 1) };
    let mut spec = ClusterSpec::uniform(regions, leaders, followers, survive);
    let longest = random.pick(&[20, 100, 280]);
    for (one, other) in (0..regions).flat_map(|one| (0..one).map(move |other| (one, other))) {
        let trip = random.in_range(longest / 5..=longest) as f64;
        spec.rtt_ms[one][other] = trip;
        spec.rtt_ms[other][one] = trip;
    }
    let extra_shards = if random.one_in(4) { 1 } else { 0 };
    ClusterSpec { copies, cell_size, shards: (homes * regions).max(2) as u16 + extra_shards, ..spec }
}
