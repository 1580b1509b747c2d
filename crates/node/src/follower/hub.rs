//! The worker that also accepts clients, keeps the links, and does every session's jobs.

use std::io::{self, Write};

use crossbeam_utils::sync::ShardedLock;
use liana_follower::{Answer, Follower, Interest, Job, View};
use liana_graph::Now;
use liana_graph::cluster::Role;
use liana_health::Report;
use liana_health::admin::Inventory;
use mio::Token;
use mio::net::TcpListener;

use super::coalescer::Coalescer;
use super::mail::{MAIL, Mail, Mailbox};
use super::worker::{Worker, read, worker_of};
use crate::clock::{self, Ticker};
use crate::metrics::POST_EVERY;
use crate::net::Mesh;
use crate::plan::Plan;
use crate::stall::Watch;

const CLIENTS: Token = Token(MAIL.0 + 1);

pub struct Hub<'a> {
    plan: &'a Plan,
    worker: Worker<'a>,
    view: &'a ShardedLock<View>,
    mailboxes: &'a [Mailbox],
    listener: TcpListener,
    accepted: usize,
    mesh: Mesh,
    coalescer: Coalescer,
    follower: Follower,
    posting: Ticker,
    /// This turn's answers for each of the other workers.
    outgoing: Vec<Vec<Answer>>,
}

impl<'a> Hub<'a> {
    pub fn new(
        plan: &'a Plan,
        worker: Worker<'a>,
        view: &'a ShardedLock<View>,
        mailboxes: &'a [Mailbox],
        listener: std::net::TcpListener,
    ) -> io::Result<Self> {
        let mut listener = TcpListener::from_std(listener);
        worker.registry().register(&mut listener, CLIENTS, mio::Interest::READABLE)?;
        let mesh = Mesh::new(plan, worker.registry(), None)?;
        let follower =
            Follower::new(&read(view), Interest::fitting(&plan.topology), rand::random(), clock::now());
        let outgoing = mailboxes.iter().map(|_| Vec::new()).collect();
        Ok(Hub {
            plan,
            worker,
            view,
            mailboxes,
            listener,
            accepted: 0,
            mesh,
            coalescer: Coalescer::default(),
            follower,
            posting: Ticker::new(POST_EVERY),
            outgoing,
        })
    }

    pub fn take_turn(&mut self) -> io::Result<()> {
        let mut knocking = false;
        let ticking = self.worker.wait(self.mesh.patience(), |event, now| {
            knocking |= event.token() == CLIENTS;
            self.mesh.note(event, now)
        })?;
        let (now, _watch) = (self.worker.desk.now, Watch::for_reads("a turn"));
        // On ticks too, since an accept that failed for want of files raises no second event.
        if knocking || ticking {
            self.accept();
        }
        self.hear_leaders(ticking, now);
        self.worker.read();
        let blocks_a_client = self.worker.desk.jobs.iter().any(Job::blocks_its_client);
        self.do_jobs(ticking, now);
        let hits = self.plan.metrics.hits.get();
        self.mesh.hold_until(self.coalescer.hold_until(hits, blocks_a_client, now.steady));
        self.mesh.send(self.follower.links(), now);
        self.worker.write();
        Ok(())
    }

    fn accept(&mut self) {
        while let Ok((mut stream, _)) = self.listener.accept() {
            let connections = &self.plan.metrics.connections;
            if self.plan.life.is_leaving() {
                continue;
            }
            if connections.get() as usize >= self.plan.connections.clients {
                _ = stream.write(b"-OVERLOADED this follower has too many connections\r\n");
                continue;
            }
            connections.inc();
            self.accepted += 1;
            match self.accepted % self.mailboxes.len() {
                0 => self.worker.admit(stream, true),
                other => self.mailboxes[other].send(Mail::Client(stream)),
            }
        }
    }

    /// The only place where the view changes. All that came in this turn goes in under one lock.
    fn hear_leaders(&mut self, ticking: bool, now: Now) {
        self.mesh.receive(now);
        if ticking {
            self.mesh.tick(self.follower.links(), now);
        }
        if !self.mesh.events.is_empty() {
            let mut view = self.view.write().expect("a panic ends the process");
            self.mesh
                .events
                .drain(..)
                .for_each(|(peer, event)| self.follower.handle(peer, event, &mut view, now));
            self.mesh.follow(view.topology());
        }
    }

    fn do_jobs(&mut self, ticking: bool, now: Now) {
        let view = read(self.view);
        self.worker.desk.jobs.drain(..).for_each(|job| self.follower.submit(job, &view, now));
        if ticking {
            self.follower.tick(&view, now);
            self.report(&view, now);
        }
        for answer in self.follower.flush(&view, now) {
            match worker_of(answer.client) {
                0 => self.worker.deliver(answer),
                other => self.outgoing[other].push(answer),
            }
        }
        self.worker.count(self.follower.take_tally());
        for (mailbox, answers) in
            self.mailboxes.iter().zip(&mut self.outgoing).filter(|(_, answers)| !answers.is_empty())
        {
            mailbox.send(Mail::Answers(std::mem::take(answers)));
        }
    }

    fn report(&mut self, view: &View, now: Now) {
        let tier = self.plan.metrics.tier(Role::Follower);
        tier.cache_bytes.set(view.cache().bytes() as i64);
        tier.cache_entries.set(view.cache().entries() as i64);
        tier.links.set(self.mesh.links() as i64);
        let was_ready = tier.ready.get();
        tier.ready.set(self.follower.is_ready(view, now).into());
        if self.posting.fires(now) || tier.ready.get() != was_ready {
            self.post(view, now);
        }
    }

    fn post(&mut self, view: &View, now: Now) {
        let metrics = &self.plan.metrics;
        metrics.requests.add(&self.follower.take_activity());
        metrics.requests.learn_types(view.catalog());
        let (follower, cache_bytes) = (Some(self.follower.report(view, now)), view.cache().bytes() as u64);
        let (node, seen) = (view.topology().node(self.plan.me).name.clone(), self.follower.seen(view));
        let report = Report { follower, cache_bytes, has_history: !seen.is_empty(), ..Report::default() };
        self.plan.admin.post_follower_inventory(Inventory { node, seen, ..Inventory::default() });
        self.plan.life.note_shape(view.topology());
        metrics.board.post(view.topology(), self.plan.me, report, self.follower.links());
    }
}
