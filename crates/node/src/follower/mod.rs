//! A follower node: several workers that serve clients from one view. The first is the *hub*, which also
//! runs the follower's logic and its links. With one worker, nothing ever crosses a thread.

mod client;
mod coalescer;
mod door;
mod hub;
mod intake;
mod mail;
mod worker;

use std::net::TcpListener;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use crossbeam_utils::sync::ShardedLock;
use liana_follower::View;
use mio::Poll;

use self::hub::Hub;
use self::mail::{Mail, Mailbox};
use self::worker::Worker;
use crate::plan::Plan;

pub use self::door::Door;

pub fn run(plan: &Plan, listener: TcpListener, door: &Door) -> Result<()> {
    // Each reader locks a line of memory of its own, so hits on different threads do not contend.
    let view =
        &ShardedLock::new(View::new(plan.topology.clone(), plan.me, plan.options.memory, rand::random()));
    let (mut workers, mut mailboxes) = (Vec::new(), Vec::new());
    for number in 0..plan.options.threads {
        let poll = Poll::new()?;
        let (mailbox, inbox) = Mailbox::new(poll.registry())?;
        workers.push(Worker::new(plan, number, view, poll, inbox));
        mailboxes.push(mailbox);
    }
    let mailboxes = &mailboxes;
    door.open(mailboxes[mailboxes.len() - 1].clone(), plan.metrics.clone());
    std::thread::scope(|scope| {
        let spokes: Vec<_> =
            workers.drain(1..).map(|worker| scope.spawn(|| run_spoke(plan, worker, &mailboxes[0]))).collect();
        let result = Hub::new(plan, workers.remove(0), view, mailboxes, listener).and_then(|mut hub| {
            while !plan.is_stopping() && !spokes.iter().any(|spoke| spoke.is_finished()) {
                hub.take_turn()?;
            }
            Ok(())
        });
        plan.stop.store(true, Ordering::Relaxed);
        Ok(spokes
            .into_iter()
            .map(|spoke| spoke.join().expect("a panic ends the process"))
            .fold(result, Result::and)?)
    })
}

fn run_spoke(plan: &Plan, mut worker: Worker, hub: &Mailbox) -> std::io::Result<()> {
    while !plan.is_stopping() {
        worker.wait(Duration::MAX, |_, _| false)?;
        worker.read();
        worker.write();
        if !worker.desk.jobs.is_empty() {
            hub.send(Mail::Jobs(std::mem::take(&mut worker.desk.jobs)));
        }
    }
    Ok(())
}
