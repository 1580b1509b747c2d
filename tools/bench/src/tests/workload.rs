use super::Harness;
use crate::graph::{Element, Graph, Kind, LinkType};
use crate::op::{Query, Read};
use crate::workload::{Workload, WorkloadName};

fn assert_near(what: &str, part: usize, whole: usize, expected: f64, within: f64) {
    let share = part as f64 / whole as f64;
    assert!((share - expected).abs() < within, "{what}: {share}, not {expected}");
}

#[test]
fn lists_and_payloads_have_taos_distributions() {
    let graph = Graph::new(Workload::new(WorkloadName::Feed, 5000, 1).spec);
    let object = |element| if let Element::Object(id) = element { Some(id) } else { None };
    let objects: Vec<_> = graph.elements(0, 1).filter_map(object).collect();
    let posts = objects.iter().filter(|id| id.is(Kind::Post));
    let lengths: Vec<_> = posts.map(|&post| graph.length(LinkType::LikedBy.of(post)).all).collect();
    let of_length = |wanted| lengths.iter().filter(|&&length| length == wanted).count();
    assert_near("empty lists", of_length(0), lengths.len(), 0.45, 0.02);
    assert_near("lists of one", of_length(1), lengths.len() - of_length(0), 0.64, 0.02);
    assert!(lengths.contains(&2500));
    let bytes = objects.iter().map(|&id| 8 + graph.payloads.object(id, 0).1.len()).sum();
    assert_near("object size", bytes, objects.len(), 673.0, 20.0);
}

#[test]
fn renders_follow_taos_mix_and_range_over_the_whole_graph() {
    let harness = Harness::loaded(WorkloadName::Feed);
    (0..6).for_each(|_| drop(harness.run(10_000)));
    let state = harness.model.0.lock().unwrap();
    let assert_share = |what, expected, is: fn(&&Read) -> bool| {
        assert_near(what, state.reads.iter().filter(is).count(), state.reads.len(), expected, 0.01);
    };
    assert_share("ranges", 0.409, |read| {
        matches!(read, Read::List(_, Query::Range { .. } | Query::Page { .. }))
    });
    assert_share("objects", 0.289, |read| matches!(read, Read::Object(_)));
    assert_share("links", 0.157, |read| matches!(read, Read::List(_, Query::Link(_))));
    assert_share("counts", 0.117, |read| matches!(read, Read::List(_, Query::Count)));

    let seen = harness.graph.elements(0, 1).filter(|element| match *element {
        Element::Object(id) => state.objects_seen.contains(&id),
        Element::Link(list, link) => state.links_seen.contains(&(list, link)),
    });
    let seen: u64 = seen.map(|element| harness.graph.logical_bytes(element)).sum();
    let share = seen as f64 / harness.graph.measure(0, 1).logical_bytes as f64;
    println!("share of bytes read: {share}");
    assert!(share > 0.8, "only {share} of the bytes were ever read");
}
