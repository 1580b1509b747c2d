//! The grammar's refusals, and each limit at its edge.

use liana_protocol::resp::ParseError;

use super::model::{Item, Place, Step};
use super::properties::check;
use super::{Graph, parse, reply_of};
use crate::Run;

fn refusal(text: &str) -> String {
    match parse(text) {
        Err(ParseError::Invalid(error)) => error.message.into(),
        other => panic!("{text}: {other:?}"),
    }
}

#[test]
fn a_bad_plan_is_refused_with_its_reason() {
    for (text, reason) in [
        ("", "at least one step"),
        ("FRESH", "at least one step"),
        ("OBJ @1", "earlier step"),
        ("RANGE 1 a 0 1 OBJ @0", "earlier step"),
        ("RANGE 1 a 0 1 OBJ @2", "earlier step"),
        ("OBJ 1 OBJ @1", "returns no links"),
        ("COUNT 1 a OBJ @1", "returns no links"),
        ("SINCE 1 a 5 5 OBJ @1", "returns no links"),
        ("RANGE 1 a 0 1 LINK @1 a @1", "at most one ref"),
        ("RANGE 1 a 0 1 RANGE 1 a @1 1", "misplaced"),
        ("RANGE 1 a 0 1 PAGE 1 a 5 @1 1", "misplaced"),
        ("RANGE 1 a 0 1 COUNT 1 @1", "misplaced"),
        ("RANGE 1 a 0 1 OBJ @1:0", "a ref is"),
        ("RANGE 1 a 0 1 OBJ @1:-1:2", "a ref is"),
        ("RANGE 1 a 0 1 OBJ @1:0:9223372036854775808", "a ref is"),
        ("RANGE 1 a 0 1 OBJ @", "a ref is"),
        ("RANGE 1 a 0 1 MERGE 1 a 5 5 5", "followed by a ref"),
        ("RANGE 1 a 0 1 MERGE @1 a 5 5 10001", "limit is at most"),
        ("RANGE 1 a 0 1 MERGE @1 a", "too few"),
        ("RANGE 1 a 0 1 QUIET", "QUIET must"),
        ("QUIET QUIET OBJ 1", "QUIET must"),
        ("OBJ 1 FRESH OBJ 2", "not an argument"),
        ("OBJ 1 @1", "not an argument"),
        ("OBJ 1 FRESH FRESH", "twice"),
    ] {
        assert!(refusal(text).contains(reason), "{text}: {}", refusal(text));
    }
    assert_eq!(parse("RANGE 1 a 0 1 COUNT @1 c").unwrap_err(), ParseError::UndefinedType("c".into()));
}

#[test]
fn keywords_have_any_case_and_options_follow_the_steps() {
    let plan = parse("quiet range 7 a 0 1 Merge @1 b 5 5 5 maxage 30 priority 4").unwrap();
    assert_eq!(
        (plan.first_id(), plan.options.freshness.max_age, plan.options.priority),
        (7, Some(30), Some(4))
    );
}

#[test]
fn a_plan_has_up_to_32_steps_and_10_rounds() {
    assert!(parse(&"OBJ 1 ".repeat(32)).is_ok());
    assert!(refusal(&"OBJ 1 ".repeat(33)).contains("32 steps"));
    let chain =
        |rounds| (1..rounds).fold("RANGE 1 a 0 1".to_owned(), |text, it| format!("{text} RANGE @{it} a 0 1"));
    assert!(parse(&chain(10)).is_ok());
    assert!(refusal(&chain(11)).contains("10 rounds"));
}

fn step(id: Place, item: Item) -> Step {
    Step { is_quiet: true, id, link_type: 0, item }
}

/// The elements of a plan that reads a list of 1,001 links, and then has these steps, all quiet.
fn elements_after_long_list(later: &[Step]) -> Vec<String> {
    let graph =
        Graph { lists: [((0, 0), (1..=1001).map(|id| (id, 0)).collect())].into(), ..Graph::default() };
    let steps = [&[step(Place::Id(0), Item::Range { offset: 0, limit: 5000 })], later].concat();
    check(&mut Run::default(), &steps, &graph, 1)
        .lines()
        .skip(2)
        .map(|line| line[..line.len().min(4)].into())
        .collect()
}

#[test]
fn a_ref_has_up_to_1000_ids() {
    let parts = [None, Some((0, 1000)), Some((0, 1001)), Some((1, 5000))];
    let each = parts.map(|part| step(Place::Ref(1, part), Item::Object));
    let links = parts.map(|part| step(Place::Id(0), Item::Link(Place::Ref(1, part))));
    for steps in [each, links] {
        assert_eq!(elements_after_long_list(&steps), ["-ERR", "_", "-ERR", "_"]);
    }
}

#[test]
fn a_plan_reads_up_to_20000_items_in_the_order_of_its_rounds() {
    let objects = |count| step(Place::Ref(1, Some((0, count))), Item::Object);
    // The last step is of the first round, so it leaves room for 998 after the nineteenth thousand.
    let last = [objects(999), objects(998), objects(1), objects(0), step(Place::Id(5), Item::Object)];
    let elements = elements_after_long_list(&[&[objects(1000); 19][..], &last].concat());
    assert_eq!(elements, [&["_"; 19][..], &["-ERR", "_", "-ERR", "_", "_"]].concat());
}

#[test]
fn a_malformed_answer_fails_its_step_and_those_that_depend_on_it() {
    let (plan, mut run) = (parse("RANGE 1 a 0 5 OBJ @1").unwrap(), Run::default());
    run.start(&plan);
    run.answer_from_reply(&plan, 0, b"*3\r\n:5\r\n:2\r\n*2\r\n*3\r\n:9\r\n:9\r\n$0\r\n\r\n:1\r\n");
    assert!(!run.next_round(&plan));
    assert_eq!(reply_of(&run, &plan).matches("-UNAVAILABLE").count(), 2);
}

#[test]
fn a_merge_of_many_long_lists_holds_little_more_than_its_limit() {
    let list = |id: u64| ((id, 1), (0..100).map(|at| (id * 100 + at, 5000 - id)).collect());
    let lists = (1..=500).map(list).chain([((0, 0), (1..=500).map(|id| (id, 0)).collect())]);
    let (graph, mut run) = (Graph { lists: lists.collect(), ..Graph::default() }, Run::default());
    // Each list is newer than all that come before it, which is the worst order.
    let plan = parse("QUIET RANGE 0 a 0 500 MERGE @1 b 9999 0 100").unwrap();
    run.start(&plan);
    graph.answer(&mut run, &plan, 0, None);
    run.next_round(&plan);
    let before = run.bytes();
    (0..500).for_each(|index| graph.answer(&mut run, &plan, index, None));
    assert!(run.bytes() - before < 20_000, "{}", run.bytes() - before);
}

#[test]
fn versions_are_those_of_the_lists_that_the_steps_hide() {
    let lists = [((0, 0), [(1, 9), (2, 8)].into()), ((1, 1), [(7, 7)].into())];
    let graph = Graph { lists: lists.into(), unavailable: [5].into() };
    let steps = "QUIET RANGE 0 a 0 5 MERGE @1 b 99 0 5 RANGE @1 b 0 1 QUIET OBJ 2 QUIET RANGE 5 a 0 1";
    let plan = parse(&format!("{steps} versions FRESH")).unwrap();
    assert!(plan.options.freshness.fresh);
    for newest in [None, Some(10)] {
        let mut run = Run::default();
        run.start(&plan);
        while !run.reads().is_empty() {
            (0..run.reads().len()).for_each(|index| graph.answer(&mut run, &plan, index, newest));
            run.next_round(&plan);
        }
        let reply = reply_of(&run, &plan).replace("\r\n", " ");
        assert!(reply.starts_with("*6 _ "), "{reply}");
        assert!(reply.ends_with("away *5 *2 :0 :100 *4 :1 :101 :2 :102 *0 *0 *0 "), "{reply}");
    }
}
