//! A worker answers its other shards between two flushes, so no flush may parse very much.

use liana_model::block::{Block, BlockWrite};
use liana_model::cluster::{ClusterSpec, Survive};
use liana_model::command::{ObjectEdit, Operation};
use liana_model::format::Format;

use super::cluster::*;

#[test]
fn a_block_of_large_merges_in_an_old_format_is_spread_over_many_flushes() {
    // The second block's results are so large that its replica keeps the turn for large entries.
    for kept in [0, 400_000] {
        let spec = ClusterSpec::uniform(1, 1, 2, Survive::Nothing);
        let mut cluster = Cluster::start(ClusterSpec { shards: 2, format: Format::COMPACT_FEED, ..spec });
        let ids: Vec<_> = cluster.ids_on(0).take(30).collect();
        let data = format!(r#"{{"a":"{}"{}}}"#, "x".repeat(kept), " ".repeat(600_000));
        ids.iter().for_each(|&id| _ = cluster.write(put(id, &data)));
        let (flushes, version) = (cluster.flushes, cluster.replica(LEADER, 0).watermark().version);

        let merge = |&id| BlockWrite::Object { id, if_version: None, edit: ObjectEdit::Merge("{}".into()) };
        cluster.propose(FOLLOWER, LEADER, Operation::Block(Block(ids.iter().map(merge).collect())));
        assert!(cluster.flushes - flushes >= 30);
        assert!(cluster.replica(LEADER, 0).watermark().version >= version + 30);
    }
}
