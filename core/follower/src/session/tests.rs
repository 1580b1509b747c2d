//! Tests of sessions whose jobs reach no partition.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use liana_health::Stage;
use liana_model::catalog::Catalog;
use liana_model::cluster::{ClusterSpec, Survive, Topology};
use liana_protocol::resp::Code;

use super::{PipelineLimits, Session, ThreadState};
use crate::job::{JobKind, error_reply};
use crate::monitoring::Trace;
use crate::shared::{NodeView, Schema, Shared};
use crate::{PartitionLayout, Settings};

const WRITE_BYTES: usize = 1 << 20;

fn follower() -> Arc<Shared> {
    let topology = Arc::new(Topology::new(ClusterSpec::uniform(1, 1, 1, Survive::Nothing)).unwrap());
    let settings = Settings { write_bytes: WRITE_BYTES, ..Settings::for_one_thread(1 << 20) };
    let shared = Shared::new(topology.clone(), 1, PartitionLayout::balanced(&topology, 1, 0), settings);
    let mut catalog = Catalog::default();
    catalog.define("likes", None, None).unwrap();
    shared.set_schema(Schema::new(topology, true, catalog));
    shared
}

/// Opens a connection that sends the text.
fn send(text: &str, shared: &Shared, thread: &mut ThreadState) -> Session {
    let mut session = Session::new(1);
    session.receive(text.as_bytes(), &mut NodeView::open(shared, 0), thread);
    session
}

fn link_get() -> String {
    format!("LINK.GET 1 likes {}\r\n", Vec::from_iter((0..1000).map(|id| id.to_string())).join(" "))
}

#[test]
fn writes_that_are_held_behind_their_connections_earlier_ones_count_against_the_nodes_limit() {
    let (shared, thread) = (follower(), &mut ThreadState::default());
    let text = format!("OBJ.DEL 1\r\nMULTI\r\nOBJ.PUT 1 post {}\r\nEXEC\r\n", "x".repeat(50_000));
    let sessions: Vec<_> = (0..100).map(|_| send(&text, &shared, thread)).collect();

    let held: usize = sessions.iter().map(Session::write_bytes).sum();
    assert!((WRITE_BYTES / 2..WRITE_BYTES).contains(&held), "{held} bytes are held");
    drop(sessions);
    assert_eq!(shared.held_writes.total(), 0);
}

#[test]
fn a_write_is_shed_only_if_it_has_itself_waited_too_long_to_be_taken() {
    for (waited, is_shed) in [(0, false), (2400, false), (2600, true)] {
        let (shared, thread) = (follower(), &mut ThreadState::default());
        thread.now.steady = 10_000;
        let (mut session, view) = (Session::new(1), &mut NodeView::open(&shared, 0));
        session.receive_sent_at(b"OBJ.DEL 1\r\n", 10_000 - waited, view, thread);
        session.receive(b"OBJ.DEL 2\r\n", view, thread);

        assert_eq!(thread.jobs.len(), if is_shed { 1 } else { 2 });
        assert_eq!(session.sendable().any(|reply| reply.starts_with(b"-OVERLOADED")), is_shed);
    }
}

#[test]
fn a_deep_pipeline_is_not_shed_for_a_slow_verdict() {
    for code in [Code::Conflict, Code::Err] {
        let (shared, thread) = (follower(), &mut ThreadState::default());
        thread.pipeline_limits = PipelineLimits::within(256 << 10);
        let mut session = send(&"OBJ.PUT 1 post x IFVERSION 0\r\n".repeat(20_000), &shared, thread);
        let JobKind::Write(first) = thread.jobs.drain(..).next().unwrap().0 else { panic!("not a write") };
        let mut trace = Trace::default();
        trace.waits.enter(Stage::WriteQueue, 3000);
        let reply = error_reply(&code.because("of the test"));
        session.finish_write(first.reply_id, reply, Some(code), &trace, &shared, thread);
        session.resume(&mut NodeView::open(&shared, 0), thread);

        assert!(!thread.jobs.is_empty(), "{code:?}");
    }
}

#[test]
fn a_reads_time_runs_from_when_it_was_sent() {
    let (shared, thread) = (follower(), &mut ThreadState::default());
    thread.now.steady = 10_000;
    Session::new(1).receive_sent_at(b"OBJ.GET 1\r\n", 7000, &mut NodeView::open(&shared, 0), thread);

    assert!(matches!(&thread.jobs[0].0, JobKind::Read(read) if read.deadline < 12_000));
}

#[test]
fn the_ids_of_waiting_reads_slow_their_connection() {
    let (shared, thread) = (follower(), &mut ThreadState::default());
    thread.pipeline_limits = PipelineLimits::within(256 << 10);
    let session = send(&link_get().repeat(100), &shared, thread);

    assert!(session.is_paused() && thread.jobs.len() < 50, "{} reads were taken", thread.jobs.len());
    assert!(session.bytes() >= 8000 * thread.jobs.len());
}

#[test]
fn the_ids_of_waiting_reads_are_bounded_even_if_their_connections_have_closed() {
    let (shared, thread) = (follower(), &mut ThreadState::default());
    (0..100).for_each(|_| drop(send(&link_get(), &shared, thread)));

    assert!((60..70).contains(&thread.jobs.len()), "{} reads were taken", thread.jobs.len());
    thread.jobs.clear();
    assert_eq!(shared.large_queries.total(), 0);
}

#[test]
fn under_overload_a_new_plan_is_shed_whole_and_one_that_has_begun_goes_on() {
    let (shared, thread) = (follower(), &mut ThreadState::default());
    let plan = "PLAN RANGE 1 likes 0 9 OBJ @1 PRIORITY 0\r\n";
    let mut begun = send(plan, &shared, thread);
    let JobKind::Read(first) = thread.jobs.remove(0).0 else { panic!("not a read") };
    for _ in 0..10 {
        thread.now.steady += 100;
        thread.note_iteration(100, &shared);
    }

    let new = send(plan, &shared, thread);
    assert!(new.sendable().next().unwrap().starts_with(b"-OVERLOADED") && thread.jobs.is_empty());
    let list = b"*3\r\n:1\r\n:1\r\n*1\r\n*3\r\n:2\r\n:0\r\n$0\r\n\r\n".to_vec();
    begun.deliver_to_plan(first.parts[0].0, list.into(), Default::default(), &Trace::default());
    begun.continue_plans(&mut NodeView::open(&shared, 0), thread);
    assert!(matches!(&thread.jobs[..], [job] if matches!(&job.0, JobKind::Read(read) if read.key.id == 2)));
}

#[test]
fn a_connection_whose_plans_have_too_many_misses_continues_only_its_oldest() {
    let (shared, thread) = (follower(), &mut ThreadState::default());
    thread.pipeline_limits = PipelineLimits::within(1 << 20);
    let mut session = send(&"PLAN RANGE 1 likes 0 600 OBJ @1\r\n".repeat(20), &shared, thread);
    let links = String::from_iter((0..600).map(|id2| format!("*3\r\n:{id2}\r\n:0\r\n$0\r\n\r\n")));
    let list = format!("*3\r\n:1\r\n:600\r\n*600\r\n{links}").into_bytes();
    for job in std::mem::take(&mut thread.jobs) {
        let JobKind::Read(read) = job.0 else { panic!("not a read") };
        session.deliver_to_plan(read.parts[0].0, list.clone().into(), Default::default(), &Trace::default());
    }
    while session.can_continue_plans(thread) {
        session.continue_plans(&mut NodeView::open(&shared, 0), thread);
    }
    assert_eq!((thread.jobs.len(), session.planned_items()), (1200, 1220));

    thread.now.steady += 5000;
    assert!(session.can_continue_plans(thread), "the others must still be answered in time");
}

#[test]
fn no_turn_of_a_wide_atomic_read_overtakes_an_earlier_write_or_waits_for_a_later_one() {
    static MICROS: AtomicU64 = AtomicU64::new(0);
    let (shared, thread) = (follower(), &mut ThreadState::default());
    let (mut session, view) = (Session::new(1), &mut NodeView::open(&shared, 0));
    session.receive(b"OBJ.DEL 200\r\n", view, thread);
    let JobKind::Write(write) = thread.jobs.remove(0).0 else { panic!("not a write") };

    // The slice ends after the first batch of items.
    thread.time_slice.start(|| MICROS.fetch_add(600, Relaxed));
    let items = String::from_iter((1..=200).map(|id| format!(" OBJ {id}")));
    session.receive(format!("READ{items} ATOMIC\r\n").as_bytes(), view, thread);
    thread.time_slice.stop();
    assert!(session.can_continue_plans(thread));
    session.continue_plans(view, thread);
    session.receive(b"OBJ.DEL 300\r\n", view, thread);
    let reads =
        |thread: &ThreadState| thread.jobs.iter().filter(|job| matches!(job.0, JobKind::Read(_))).count();
    assert_eq!(reads(thread), 0);

    session.finish_write(write.reply_id, Vec::new(), None, &Trace::default(), &shared, thread);
    assert_eq!(reads(thread), 200);
}

#[test]
fn a_new_follower_neither_places_nor_refuses_by_its_cluster_file() {
    let block = |write| format!("MULTI\r\n{write}\r\nEXEC");
    let (add, add_far) = ("OBJ.ADD post x", "OBJ.ADD post x HOME added");
    for command in [add.into(), add_far.into(), "LOCATE 1".into(), block(add), block(add_far)] {
        let (shared, thread) = (follower(), &mut ThreadState::default());
        shared.set_schema(Schema::new(shared.schema().topology.clone(), false, Catalog::default()));
        let mut session = send(&format!("{command}\r\n"), &shared, thread);
        assert!(session.is_paused() && thread.jobs.is_empty(), "{command}");

        thread.now.steady = crate::timeouts::READ_TIMEOUT;
        session.resume(&mut NodeView::open(&shared, 0), thread);
        let replies = String::from_utf8(session.sendable().collect::<Vec<_>>().concat()).unwrap();
        assert!(replies.lines().last().unwrap().starts_with("-UNAVAILABLE"), "{command}: {replies}");
    }
}
