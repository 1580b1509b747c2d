use liana_model::cluster::{ClusterSpec, Survive, Topology};
use liana_model::history::HistoryId;

use super::*;
use crate::{Partition, PartitionLayout, Settings, Shared};

const NOW: Now = Now { steady: 0, wall_us: 1 << 50 };

fn partition() -> Partition {
    let spec =
        ClusterSpec { id: "ours".into(), shards: 1, ..ClusterSpec::uniform(1, 1, 1, Survive::Nothing) };
    let topology = Topology::new(spec).unwrap().into();
    let shared =
        Shared::new(topology, 1, PartitionLayout::from_table(&[0, 0]), Settings::for_one_thread(1 << 20));
    Partition::new(&shared, 0, 1, NOW)
}

fn header() -> Header {
    let node = ClusterSpec::uniform(1, 1, 1, Survive::Nothing).nodes[1].name.clone();
    Header { cluster: "ours".into(), node, wall_us: NOW.wall_us, shards: vec![0] }
}

/// A file with two blocks of one entry each.
fn file(layout: u32, header: Header) -> Vec<u8> {
    let position = ShardPosition { history: HistoryId(2), version: 9, ..ShardPosition::default() };
    let mut subscriptions = Subscriptions::new(0);
    subscriptions.insert(Key::object(1));
    let shard = SavedShard { position, subscriptions, gaps: VersionGaps::default() };
    let entry = |id| encode(&(Key::object(id), 1u8, &b"state"[..]));
    let mut file = Vec::new();
    let mut out = BlockWriter::new(&mut file);
    [encode(&(layout, header)), encode(&shard), entry(1), entry(2)]
        .iter()
        .for_each(|it| out.write(it).unwrap());
    file
}

fn restore(file: &[u8]) -> Result<usize, UnusableCache> {
    partition().restore(file, NOW)
}

#[test]
fn a_cache_of_another_layout_node_cluster_or_time_is_refused() {
    let beyond = (SAVED_CACHE_LIFETIME + 1) * 1000;
    assert_eq!(restore(&file(LAYOUT, header())), Ok(2));
    assert_eq!(restore(&file(LAYOUT + 1, header())), Err(UnusableCache::OtherLayout));
    for (header, reason) in [
        (Header { cluster: "theirs".into(), ..header() }, UnusableCache::Foreign),
        (Header { node: "another".into(), ..header() }, UnusableCache::Foreign),
        (Header { wall_us: NOW.wall_us - beyond, ..header() }, UnusableCache::Old),
        (Header { wall_us: NOW.wall_us + beyond, ..header() }, UnusableCache::Old),
    ] {
        assert_eq!(restore(&file(LAYOUT, header)), Err(reason));
    }
}

#[test]
fn a_file_that_is_cut_short_gives_its_whole_blocks_and_a_flipped_bit_is_never_taken() {
    let whole = file(LAYOUT, header());
    let counts = BTreeSet::from_iter((0..whole.len()).map(|length| restore(&whole[..length]).unwrap()));
    assert_eq!(counts, [0, 1].into());
    for bit in 0..8 * whole.len() {
        let mut damaged = whole.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        // A length that has grown looks like the end of the file.
        assert!(matches!(restore(&damaged), Err(UnusableCache::Damaged) | Ok(0 | 1)), "bit {bit}");
    }
}

#[test]
fn a_shard_takes_entries_from_one_file_only_and_does_not_save_them_again_unproved() {
    let (mut partition, whole) = (partition(), file(LAYOUT, header()));
    assert_eq!([(); 2].map(|()| partition.restore(&whole[..], NOW)), [Ok(2), Ok(0)]);
    let mut again = Vec::new();
    partition.save(&mut again, NOW).unwrap();
    assert_eq!(restore(&again), Ok(0));
}

/// The next release reads this one's files.
#[test]
fn the_bytes_change_only_with_the_layout() {
    assert_eq!((LAYOUT, xxhash_rust::xxh3::xxh3_64(&file(LAYOUT, header()))), (1, 7_153_738_731_023_301_590));
}
