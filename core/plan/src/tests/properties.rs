//! Random plans on random graphs, answered in random ways.

use std::collections::BTreeSet;

use liana_model::{Id, Key, mix64};
use proptest::collection::{btree_map, btree_set, vec};
use proptest::option;
use proptest::prelude::*;
use proptest::sample::{Index, select};

use super::model::{self, Item, Place, Step};
use super::{Graph, parse, reply_of};
use crate::Run;

/// With few ids and times, lists overlap and links tie.
const TIMES: u64 = 5;

fn graphs(ids: Id) -> impl Strategy<Value = Graph> {
    let lists = vec(btree_map(0..ids, 0..TIMES, 0..ids as usize * 2 / 3), 2 * ids as usize);
    (lists, btree_set(0..2 * ids, 0..2)).prop_map(move |(lists, unavailable)| {
        let keys = (0..ids).flat_map(|id| [(id, 0), (id, 1)]);
        Graph { lists: keys.zip(lists).collect(), unavailable }
    })
}

fn items(ids: Id) -> impl Strategy<Value = Item> {
    let limit = || 0..ids as usize;
    prop_oneof![
        1 => Just(Item::Object),
        1 => Just(Item::Count),
        3 => (0..3usize, limit()).prop_map(|(offset, limit)| Item::Range { offset, limit }),
        1 => (0..=TIMES, 0..3u64, limit()).prop_map(|(high, low, limit)| Item::TimeRange { high, low, limit }),
        1 => (0..=TIMES, 0..ids, limit()).prop_map(|(time, id2, limit)| Item::Page { time, id2, limit }),
        1 => (0..3usize, limit()).prop_map(|(offset, limit)| Item::RevRange { offset, limit }),
        1 => (0..=TIMES, 0..ids, limit()).prop_map(|(time, id2, limit)| Item::RevPage { time, id2, limit }),
        2 => (0..ids).prop_map(|id2| Item::Link(Place::Id(id2))),
        3 => (0..=TIMES, 0..ids, limit()).prop_map(|(time, id2, limit)| Item::Merge { time, id2, limit }),
    ]
}

/// Valid plans of up to ten steps, so that none has too many rounds.
fn plans(ids: Id) -> impl Strategy<Value = Vec<Step>> {
    let part = (0..ids as usize * 2 / 3, 0..ids as usize);
    let reference = option::weighted(0.85, (any::<Index>(), option::weighted(0.4, part), any::<bool>()));
    vec((items(ids), 0..ids, 0..2usize, prop::bool::weighted(0.2), reference), 1..=10).prop_map(|drawn| {
        let mut steps = Vec::<Step>::new();
        for (item, id, link_type, is_quiet, reference) in drawn {
            let has_links = |number: &usize| !matches!(steps[number - 1].item, Item::Object | Item::Count);
            let targets = Vec::from_iter((1..=steps.len()).filter(has_links));
            let reference = reference.filter(|_| !targets.is_empty());
            let reference = reference.map(|(at, part, is_id2)| (Place::Ref(*at.get(&targets), part), is_id2));
            let (id, item) = match (item, reference) {
                (Item::Link(_), Some((place, true))) => (Place::Id(id), Item::Link(place)),
                (_, Some((place, _))) => (place, item),
                (Item::Merge { time, id2, limit }, None) => (Place::Id(id), Item::Page { time, id2, limit }),
                (_, None) => (Place::Id(id), item),
            };
            steps.push(Step { is_quiet, id, link_type, item });
        }
        steps
    })
}

/// Runs a plan, and compares its rounds and its reply with the model's. `seed` decides the order of the answers, and which come
/// from a state and which from a reply.
pub fn check(run: &mut Run, steps: &[Step], graph: &Graph, mut seed: u64) -> String {
    let mut random = move || {
        seed = mix64(seed.wrapping_add(1));
        seed as usize
    };
    let plan = parse(&String::from_iter(steps.iter().map(|step| format!("{step} ")))).unwrap();
    let mut rounds = Vec::new();
    run.start(&plan);
    loop {
        rounds.push(Vec::from_iter(run.reads().iter().map(|(key, _)| key.id)));
        let mut order = Vec::from_iter(0..run.reads().len());
        order.sort_by_cached_key(|_| random());
        let mut by_item = Vec::new();
        run.order_by_item(&plan, &mut by_item);
        let keys = Vec::from_iter(by_item.iter().map(|&index| run.reads()[usize::from(index)].0));
        assert_eq!(keys.chunk_by(Key::eq).count(), BTreeSet::from_iter(&keys).len());
        assert!(BTreeSet::from_iter(by_item).into_iter().eq(0..order.len() as u16));
        for index in order {
            assert!(!run.is_round_answered());
            graph.answer(run, &plan, index, [None, Some(2), Some(usize::MAX)][random() % 3]);
        }
        let (round, most_ids) = (run.round(), run.most_ids_in_next_round(&plan));
        if run.next_round(&plan) {
            // A step that looks for links to a ref's ids makes one read, even if there are none.
            assert!(run.round() > round + 1 || run.reads().len() <= most_ids + steps.len());
        } else {
            assert!(rounds.iter().map(Vec::len).sum::<usize>() <= plan.most_reads());
            let reply = reply_of(run, &plan);
            assert_eq!((reply.clone(), rounds), model::run(steps, graph));
            return reply;
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1500))]

    #[test]
    fn plans_answer_as_the_model_does(graph in graphs(9), plans in vec(plans(9), 3), seed: u64) {
        let mut run = Run::default();
        plans.iter().for_each(|steps| _ = check(&mut run, steps, &graph, seed));
    }

    #[test]
    fn no_words_panic_and_what_parses_runs(
        graph in graphs(4),
        words in vec(select(&[
            "RANGE 1 a 0 3", "OBJ @1", "LINK 1 b @1:0:9223372036854775807", "MERGE @1 a 9 9 2", "QUIET", "MERGE", "OBJ", "LINK", "PAGE",
            "@", "@0", "@1", "@2", "@1:", "@1:9223372036854775807:9223372036854775807", "@1:1:1:1", "a", "1", "FRESH", "SESSION", "é",
        ][..]), 0..6),
    ) {
        if let Ok(plan) = parse(&format!("RANGE 0 a 0 9 {}", words.join(" "))) {
            let mut run = Run::default();
            run.start(&plan);
            while !run.reads().is_empty() {
                (0..run.reads().len()).for_each(|index| graph.answer(&mut run, &plan, index, Some(2)));
                run.next_round(&plan);
            }
            let reply = reply_of(&run, &plan);
            let whole = liana_protocol::resp::ReplyReader::new(reply.as_bytes()).value();
            prop_assert_eq!(whole, Ok(reply.as_bytes()));
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    #[test]
    fn so_do_plans_whose_refs_have_many_ids(graph in graphs(70), steps in plans(70), seed: u64) {
        check(&mut Run::default(), &steps, &graph, seed);
    }
}
