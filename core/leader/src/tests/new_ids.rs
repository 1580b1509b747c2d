//! The ids of a restored or recovered shard never run ahead of the clock, from which the next history's will continue.

use liana_model::block::{Block, BlockWrite};
use liana_model::command::{AdminCommand, ObjectEdit, Operation};

use super::cluster::*;

#[test]
fn ids_that_continue_from_the_clock_rise_no_faster_than_it() {
    // The new ids are handed out by the block's coordinator, or by a shard that gets a part.
    for coordinator in [0, 1] {
        let mut cluster = Cluster::one_region();
        // Far ahead of the clock, as after an import. That lead must not stop new ids.
        let start = 1 << 52;
        let reserve = |id| Operation::AdminCommand { shard: 0, admin_command: AdminCommand::ReserveIds(id) };
        cluster.write(reserve(start));
        let id = cluster.ids_on(coordinator).next().unwrap();
        let first = BlockWrite::Object { id, if_version: None, edit: ObjectEdit::Delete };
        let block = Block([first].into_iter().chain(vec![BlockWrite::NewId { shard: 0 }; 999]).collect());
        let flood = |cluster: &mut Cluster| {
            for _ in 0..200 {
                cluster.propose(FOLLOWER, LEADER, Operation::Block(block.clone()));
            }
            cluster.write(reserve(0)).result - start
        };
        let at_first = flood(&mut cluster);
        assert!((1..=150_000).contains(&at_first), "{at_first} ids passed while the clock stood still");
        cluster.wait(2000);
        assert!(flood(&mut cluster) > at_first);
    }
}
