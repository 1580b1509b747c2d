//! Tests of sessions whose jobs reach no partition.

use std::sync::Arc;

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
    shared.set_schema(Schema::new(topology, catalog));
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
fn a_deep_pipeline_is_shed_for_a_write_that_ran_out_of_time_and_not_for_a_slow_verdict() {
    use Code::*;
    for (code, sheds) in
        [(Unknown, true), (Unavailable, true), (Overloaded, true), (Conflict, false), (Err, false)]
    {
        let (shared, thread) = (follower(), &mut ThreadState::default());
        thread.pipeline_limits = PipelineLimits::within(256 << 10);
        let mut session = send(&"OBJ.PUT 1 post x IFVERSION 0\r\n".repeat(20_000), &shared, thread);
        let JobKind::Write(first) = thread.jobs.drain(..).next().unwrap().0 else { panic!("not a write") };
        let mut trace = Trace::default();
        trace.waits.enter(Stage::WriteQueue, 3000);
        session.finish_write(
            first.reply_id,
            error_reply(&code.because("of the test")),
            Some(code),
            &trace,
            thread,
        );
        session.resume(&mut NodeView::open(&shared, 0), thread);

        assert_eq!(thread.jobs.is_empty(), sheds, "{code:?}");
    }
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
