//! `OBJ.SCAN` and `LINK.SCAN` show each lasting item once, and no state from before the scan.

use std::collections::BTreeMap;

use liana_follower::ClientId;
use liana_model::block::{Block, BlockWrite};
use liana_model::command::{LinkEdit, ObjectEdit, Operation};
use liana_model::{Id, NodeId};
use liana_sim::clients::{LIKES, Reply, TAG};
use liana_sim::{Checked, Cluster, MS, Random, SECOND};

use crate::fallback::{fall_back, read_on};
use crate::fixtures::*;

/// An object's id and 0, or a link's two ids.
type Item = (Id, Id);

struct Scan {
    words: String,
    cursor: Option<String>,
    /// The number in each item's data.
    found: BTreeMap<Item, u64>,
}

impl Scan {
    fn new(words: &str) -> Scan {
        Scan { words: words.into(), cursor: Some("0".into()), found: BTreeMap::new() }
    }

    /// Asks for one more page, and returns its error's code.
    fn step(&mut self, cluster: &mut Cluster, follower: NodeId) -> Checked<Option<String>> {
        let reply = ask(cluster, follower, &self.words.replace('?', self.cursor.as_ref().unwrap()))?;
        let [cursor, items] = reply.parts() else { return Ok(reply.code().map(str::to_owned)) };
        self.cursor = text(cursor);
        for fields in items.parts() {
            let (item, data) = match *fields.parts() {
                [Reply::Integer(id), _, ref data] => ((id, 0), data),
                [Reply::Integer(id1), Reply::Integer(id2), _, ref data] => ((id1, id2), data),
                _ => panic!("{fields:?}"),
            };
            let earlier = self.found.insert(item, text(data).unwrap().parse().unwrap());
            assert_eq!(earlier, None, "{item:?} came twice");
        }
        Ok(None)
    }

    fn finish(mut self, cluster: &mut Cluster, follower: NodeId) -> Checked<BTreeMap<Item, u64>> {
        while self.cursor.is_some() {
            assert_eq!(self.step(cluster, follower)?, None);
        }
        Ok(self.found)
    }
}

fn ask(cluster: &mut Cluster, follower: NodeId, command: &str) -> Checked<Reply> {
    let words: Vec<_> = command.split(' ').map(str::as_bytes).collect();
    cluster
        .call(follower, |cluster, client| cluster.clients.admin_command(client, &words, &mut cluster.world))
}

fn text(reply: &Reply) -> Option<String> {
    if let Reply::Bulk(bytes) = reply { Some(String::from_utf8_lossy(bytes).into()) } else { None }
}

fn link((id1, id2): Item, time: u64, number: u64) -> BlockWrite {
    BlockWrite::Link {
        id1,
        kind: TAG,
        id2,
        edit: LinkEdit::Add { time: Some(time), data: number.to_string().into() },
    }
}

/// Each id has a post or a photo, and a list of another type. Some have a short list of tags, and one a long one.
fn fill(cluster: &mut Cluster, random: &mut Random) -> Checked<[BTreeMap<Item, u64>; 2]> {
    let (mut writes, mut posts, mut tags) = (Vec::new(), BTreeMap::new(), BTreeMap::new());
    for id in 1..40 {
        let kind = if id % 4 == 0 { "photo" } else { "post" };
        let edit = ObjectEdit::Put { kind: kind.into(), data: id.to_string().into(), keep_type: false };
        writes.push(BlockWrite::Object { id, if_version: None, edit });
        posts.extend((kind == "post").then_some(((id, 0), id)));
        let edit = LinkEdit::Add { time: Some(1), data: id.to_string().into() };
        writes.push(BlockWrite::Link { id1: id, kind: LIKES, id2: 100, edit });
        for id2 in 0..if id == 7 { 300 } else { id % 9 } {
            writes.push(link((id, id2), random.in_range(0..1000), 100));
            tags.insert((id, id2), 100);
        }
    }
    save(cluster, HOME.follower, Operation::Block(Block(writes)))?;
    Ok([posts, tags])
}

#[test]
fn every_lasting_item_comes_once_whatever_is_written_and_whichever_node_fails() -> Checked {
    for seed in 0..6 {
        let (mut cluster, _) = start_cluster(three_regions())?;
        let mut random = Random::new(seed);
        let before = fill(&mut cluster, &mut random)?;
        cluster.clients.allow_failures();
        let mut scans = ["OBJ.SCAN post ? COUNT 1", "LINK.SCAN tag ? COUNT 5"].map(Scan::new);
        let mut number = 1000;
        while scans.iter().any(|scan| scan.cursor.is_some()) {
            let region = random.pick(&[HOME, NEAR, FAR]);
            match random.in_range(0..24) {
                0 => cluster.world.kill(region.leader),
                1 => cluster.world.isolate(&region.nodes()),
                2 => cluster.world.break_all_connections(region.follower),
                3..9 => cluster.world.heal()?,
                _ => {}
            }
            for (items, is_links) in before.iter().zip([false, true]) {
                let item = random.pick(&Vec::from_iter(items.keys().copied()));
                number += 1;
                let write = if is_links {
                    link(item, random.in_range(0..1000), number).to_operation()
                } else {
                    put(item.0, number)
                };
                cluster.write(region.follower, write)?;
            }
            for scan in scans.iter_mut().filter(|scan| scan.cursor.is_some()) {
                let error = scan.step(&mut cluster, random.pick(&[HOME, NEAR, FAR]).follower)?;
                assert!(matches!(error.as_deref(), None | Some("UNAVAILABLE" | "OVERLOADED")), "{error:?}");
            }
        }
        for (scan, before) in scans.iter().zip(&before) {
            assert!(scan.found.keys().eq(before.keys()), "seed {seed}: {}", scan.words);
            assert!(scan.found.values().any(|&number| number > 1000), "no write has raced the scan");
        }
    }
    Ok(())
}

#[test]
fn the_parts_of_a_scan_divide_its_items() -> Checked {
    let (mut cluster, _) = start_cluster(three_regions())?;
    let [_, tags] = fill(&mut cluster, &mut Random::new(0))?;
    for parts in [1, 2, 50] {
        let mut found = Vec::new();
        for part in 0..parts {
            found.extend(
                Scan::new(&format!("LINK.SCAN tag ? PART {part} {parts}"))
                    .finish(&mut cluster, FAR.follower)?,
            );
        }
        found.sort_unstable();
        assert_eq!(found, Vec::from_iter(tags.clone()));
    }
    Ok(())
}

/// Returns a cluster in which [`FAR`] has heard nothing of the second post on [`SHARD`], and that post's id.
fn with_a_lagging_region() -> Checked<(Cluster, Id)> {
    let (mut cluster, first) = start_cluster(three_regions())?;
    save(&mut cluster, FAR.follower, put(first, 1))?;
    cluster.run_for(SECOND)?;
    cluster.clients.allow_failures();
    cluster.world.isolate(&FAR.nodes());
    let second = cluster.ids_on(SHARD).nth(1).unwrap();
    save(&mut cluster, HOME.follower, put(second, 2))?;
    Ok((cluster, second))
}

fn check_that_it_waits_for_the_region(mut scan: Scan, mut cluster: Cluster, id: Id) -> Checked {
    assert_eq!(scan.step(&mut cluster, FAR.follower)?.as_deref(), Some("UNAVAILABLE"));
    cluster.world.heal()?;
    cluster.await_healthy()?;
    assert_eq!(scan.finish(&mut cluster, FAR.follower)?[&(id, 0)], 2);
    Ok(())
}

#[test]
fn a_scan_does_not_start_on_a_copy_that_lacks_an_acknowledged_write() -> Checked {
    let (cluster, id) = with_a_lagging_region()?;
    check_that_it_waits_for_the_region(Scan::new("OBJ.SCAN post ?"), cluster, id)
}

#[test]
fn a_cursor_does_not_go_on_at_a_copy_that_lacks_a_write_from_before_the_scan() -> Checked {
    let (mut cluster, id) = with_a_lagging_region()?;
    let mut scan = Scan::new("OBJ.SCAN post ? COUNT 1");
    assert_eq!(scan.step(&mut cluster, HOME.follower)?, None);
    assert_eq!(scan.found.len(), 1);
    check_that_it_waits_for_the_region(scan, cluster, id)
}

#[test]
fn a_scan_does_not_go_on_at_a_copy_that_lacks_its_connections_write() -> Checked {
    for has_detour in [true, false] {
        let (mut cluster, first) = start_cluster(three_regions())?;
        let written = cluster.ids_on(SHARD).nth(1).unwrap();
        [first, written]
            .into_iter()
            .try_for_each(|id| save(&mut cluster, HOME.follower, put(id, "before")))?;
        let cursor = text(&ask(&mut cluster, FAR.follower, "OBJ.SCAN post 0 COUNT 1")?.parts()[0]).unwrap();
        cluster.run_for(SECOND)?;
        cluster.world.block_packets(&[HOME.leader], &FAR.nodes());
        cluster.run_for(8 * SECOND)?;
        if !has_detour {
            cluster.world.kill(FAR.follower);
            cluster.world.start(FAR.follower)?;
            cluster.run_for(3 * SECOND)?;
        }
        let writer = cluster.connect(FAR.follower);
        let write = cluster.model.registry.register(put(written, "during"), false).unwrap();
        let command = cluster.send_write(writer, write, None);
        assert_eq!(cluster.reply(command)?.code(), None);
        cluster.world.isolate(&FAR.nodes());
        cluster.run_for(6 * SECOND)?;

        let next_page = format!("OBJ.SCAN post {cursor} COUNT 1");
        let words = Vec::from_iter(next_page.split(' '));
        let command = cluster.send_words(writer, &words);
        assert_eq!(cluster.reply(command)?.code(), Some("UNAVAILABLE"));
        assert_eq!(ask(&mut cluster, FAR.follower, &next_page)?.code(), None, "another connection wrote it");
    }
    Ok(())
}

#[test]
fn a_shards_further_pages_need_no_other_region() -> Checked {
    let (mut cluster, _) = start_cluster(three_regions())?;
    for id in cluster.ids_on(SHARD).take(3) {
        save(&mut cluster, HOME.follower, put(id, id))?;
    }
    let mut scan = Scan::new("OBJ.SCAN post ? COUNT 1");
    assert_eq!(scan.step(&mut cluster, FAR.follower)?, None);
    let began = cluster.world.now();
    assert_eq!(scan.step(&mut cluster, FAR.follower)?, None);
    assert!(scan.found.len() == 2 && cluster.world.now() - began < 20 * MS);
    Ok(())
}

#[test]
fn hundreds_of_scans_that_start_together_take_turns_and_none_is_refused() -> Checked {
    let (mut cluster, _) = start_cluster(three_regions())?;
    let [posts, _] = fill(&mut cluster, &mut Random::new(0))?;
    let words = ["OBJ.SCAN", "post", "0", "COUNT", "1"];
    let pipeline = cluster.connect(FAR.follower);
    let mut sent = Vec::new();
    for number in 0..400 {
        let client = if number < 300 { pipeline } else { cluster.connect(FAR.follower) };
        sent.push(cluster.send_words(client, &words));
    }
    for command in sent {
        assert_eq!(cluster.reply(command)?.code(), None);
    }
    let found = Scan::new("OBJ.SCAN post ?").finish(&mut cluster, FAR.follower)?;
    assert_eq!(found, posts);
    Ok(())
}

#[test]
#[ignore = "a known issue"]
fn a_region_that_is_cut_off_answers_a_scan() -> Checked {
    let (mut cluster, id) = start_cluster(three_regions())?;
    save(&mut cluster, HOME.follower, put(id, 1))?;
    cluster.run_for(SECOND)?;
    assert_eq!(Scan::new("OBJ.SCAN post ?").step(&mut cluster, FAR.follower)?, None);
    fall_back(&mut cluster)?;

    assert_eq!(data_or_error(cluster.read(FAR.follower, get(id))?), "1");
    let error = Scan::new("OBJ.SCAN post ?").step(&mut cluster, FAR.follower)?;
    assert_eq!(error, None, "the defect: a read without options is refused");
    Ok(())
}

#[test]
fn a_scan_shows_no_older_object_than_its_connection_has_read() -> Checked {
    let (mut cluster, _) = start_cluster(three_regions())?;
    let ids = Vec::from_iter(cluster.ids_on(SHARD).take(3));
    ids.iter().try_for_each(|&id| save(&mut cluster, HOME.follower, put(id, "before")))?;
    let reader = cluster.connect(FAR.follower);
    let page = |cluster: &mut Cluster, cursor: &str| {
        let words = ["OBJ.SCAN", "post", cursor, "COUNT", "1", "PART", "0", "3"].map(str::as_bytes);
        let command = cluster.clients.admin_command(reader, &words, &mut cluster.world);
        cluster.reply(command)
    };
    let cursor = text(&page(&mut cluster, "0")?.parts()[0]).unwrap();
    cluster.run_for(SECOND)?;
    cluster.world.block_packets(&[HOME.leader], &FAR.nodes());
    cluster.run_for(8 * SECOND)?;
    ids.iter().try_for_each(|&id| save(&mut cluster, HOME.follower, put(id, "during")))?;
    cluster.run_for(SECOND)?;
    for id in ids {
        assert_eq!(read_on(&mut cluster, reader, id)?, "during");
    }
    fall_back(&mut cluster)?;
    cluster.run_for(2 * SECOND)?;

    let second = page(&mut cluster, &cursor)?;
    let data = second.parts().get(1).and_then(|items| text(&items.parts()[0].parts()[2]));
    assert_ne!(data.as_deref(), Some("before"), "the connection's view goes back");
    Ok(())
}

/// A scan's command with `?` for its cursor, a read of one of its items with `?` for the id, and a write of that item.
type Kind = (&'static str, &'static str, fn(Id, u64) -> Operation);

const KINDS: [Kind; 2] = [
    ("OBJ.SCAN post ? COUNT 1", "OBJ.GET ?", put),
    ("LINK.SCAN tag ? COUNT 1", "LINK.GET ? tag 1", |id, number| link((id, 1), 1, number).to_operation()),
];
const OLD: u64 = 111;
const NEW: u64 = 222;

/// [`FAR`] follows [`SHARD`] through another region, and its own replica has the [`OLD`] state of the last item. Returns the
/// commands for the page with that item, and for a read of it.
fn on_a_detour((scan, read, write): Kind) -> Checked<(Cluster, String, String)> {
    let (mut cluster, _) = start_cluster(three_regions())?;
    let ids = Vec::from_iter(cluster.ids_on(SHARD).take(2));
    ids.iter().try_for_each(|&id| save(&mut cluster, HOME.follower, write(id, OLD)))?;
    let cursor = text(&ask(&mut cluster, FAR.follower, &scan.replace('?', "0"))?.parts()[0]).unwrap();
    cluster.run_for(SECOND)?;
    cluster.world.block_packets(&[HOME.leader], &FAR.nodes());
    cluster.run_for(8 * SECOND)?;
    save(&mut cluster, HOME.follower, write(ids[1], NEW))?;
    cluster.run_for(SECOND)?;
    Ok((cluster, scan.replace('?', &cursor), read.replace('?', &ids[1].to_string())))
}

/// The last number in the reply's data, or else its error's code.
fn shown(cluster: &mut Cluster, client: ClientId, command: &str) -> Checked<String> {
    fn last_text(reply: &Reply) -> Option<String> {
        text(reply).or_else(|| reply.parts().iter().rev().find_map(last_text))
    }
    let words = Vec::from_iter(command.split(' ').map(str::as_bytes));
    let command = cluster.clients.admin_command(client, &words, &mut cluster.world);
    let reply = cluster.reply(command)?;
    Ok(reply.code().map(str::to_owned).or_else(|| last_text(&reply)).unwrap())
}

#[test]
fn scans_and_reads_do_not_go_back_from_each_other_and_bind_no_other_connection() -> Checked {
    for kind in KINDS {
        for (first, second) in [(1, 0), (0, 1), (0, 0)] {
            let (mut cluster, page, read) = on_a_detour(kind)?;
            let [first, second] = [first, second].map(|at| [&page, &read][at]);
            let [reader, other] = [(); 2].map(|()| cluster.connect(FAR.follower));
            assert_eq!(shown(&mut cluster, reader, first)?, NEW.to_string());
            fall_back(&mut cluster)?;
            cluster.run_for(2 * SECOND)?;

            let later = shown(&mut cluster, reader, second)?;
            assert!(later == NEW.to_string() || later == "UNAVAILABLE", "{second} after {first}: {later}");
            assert_eq!(shown(&mut cluster, other, &page)?, OLD.to_string());
            cluster.world.heal()?;
            cluster.await_healthy()?;
            cluster.run_for(5 * SECOND)?;
            assert_eq!(shown(&mut cluster, reader, second)?, NEW.to_string());
        }
    }
    Ok(())
}
