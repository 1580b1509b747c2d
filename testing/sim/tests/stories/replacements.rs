//! `LINK.REPLACE` gives every cache and every replica the same list. The model checks each answer.

use liana_model::command::{Operation, Replacement};
use liana_model::list::LinkPosition;
use liana_model::{Id, Key};
use liana_sim::clients::{Read, TAG};
use liana_sim::{Checked, SECOND};

use crate::fixtures::*;

fn replace(id1: Id, ids: std::ops::Range<Id>) -> Operation {
    let data = format!("{ids:?}");
    let links = ids.rev().map(|id2| (LinkPosition { time: id2, id2 }, data.clone().into()));
    Operation::Replace(Replacement { id1, kind: TAG.id, links: links.collect() })
}

#[test]
fn a_cached_list_follows_replacements_of_every_length() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    for ids in [0..3, 2..70, 60..400, 100..1100, 1000..1005, 0..0, 5..6] {
        save(&mut cluster, NEAR.follower, replace(id, ids))?;
        for region in [HOME, NEAR, FAR] {
            assert_eq!(cluster.read(region.follower, Read::whole(Key::list(id, TAG.id)))?.code(), None);
        }
    }
    cluster.run_for(SECOND)?;
    cluster.audit()
}
