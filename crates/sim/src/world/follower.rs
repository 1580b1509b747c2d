//! A follower's process: the turn of the real node's hub. Sessions with odd numbers act as if on another
//! thread, so their jobs and answers each take a turn to cross.

use std::collections::BTreeMap;

use liana_follower::{Answer, ClientId, Desk, Follower, Interest, Job, Session, View};
use liana_graph::Now;

use super::mesh::Mesh;
use super::outside::Outside;

pub struct FollowerProcess {
    pub view: View,
    pub follower: Follower,
    sessions: BTreeMap<ClientId, Session>,
    /// The hub's, and the other thread's.
    desks: [Desk; 2],
    crossing: (Vec<Job>, Vec<Answer>),
    pub input: Vec<(ClientId, Vec<u8>)>,
    pub output: Vec<(ClientId, Vec<u8>)>,
}

impl FollowerProcess {
    pub fn new(view: View, interest: Interest, nonce: u64, now: Now) -> FollowerProcess {
        let (sessions, desks, crossing, input, output) = Default::default();
        let follower = Follower::new(&view, interest, nonce, now);
        FollowerProcess { view, follower, sessions, desks, crossing, input, output }
    }

    pub fn hang_up(&mut self, client: ClientId) {
        self.sessions.remove(&client);
        self.input.retain(|input| input.0 != client);
    }

    /// Returns whether there is more to do at once.
    pub fn turn(&mut self, ticking: bool, now: Now, mesh: &mut Mesh, outside: &mut Outside) -> bool {
        self.desks.iter_mut().for_each(|desk| desk.now = now);
        mesh.receive(self.view.topology(), outside);
        if ticking {
            mesh.tick(self.follower.links(), outside);
        }
        mesh.events
            .drain(..)
            .for_each(|(peer, event)| self.follower.handle(peer, event, &mut self.view, now));
        let (jobs, answers) = std::mem::take(&mut self.crossing);
        answers.into_iter().for_each(|answer| self.deliver(answer));
        self.read();
        for job in self.desks[0].jobs.drain(..).chain(jobs) {
            self.follower.submit(job, &self.view, now);
        }
        if ticking {
            self.follower.tick(&self.view, now);
            assert_eq!(self.follower.take_activity().mismatches, 0, "the auditor found a wrong entry");
        }
        let (near, far): (Vec<_>, _) =
            self.follower.flush(&self.view, now).partition(|answer| thread(answer.client) == 0);
        near.into_iter().for_each(|answer| self.deliver(answer));
        mesh.send(self.follower.links(), outside);
        let resumed = self.write();
        self.crossing = (std::mem::take(&mut self.desks[1].jobs), far);
        resumed
            || !(self.input.is_empty() || self.sessions.values().any(Session::is_paused))
            || !(self.desks[0].jobs.is_empty() && self.crossing.0.is_empty() && self.crossing.1.is_empty())
    }

    /// A session that has paused leaves its bytes in the socket.
    fn read(&mut self) {
        self.input.retain(|(client, bytes)| {
            let session = self.sessions.entry(*client).or_insert_with(|| Session::new(*client));
            let wanted = session.wants_input();
            if wanted {
                session.receive(bytes, &self.view, &mut self.desks[thread(*client)]);
            }
            !wanted
        });
    }

    fn deliver(&mut self, answer: Answer) {
        if let Some(session) = self.sessions.get_mut(&answer.client) {
            let desk = &mut self.desks[thread(answer.client)];
            session.deliver(answer, desk);
        }
    }

    /// Returns whether a paused session has gone on.
    fn write(&mut self) -> bool {
        let mut resumed = false;
        for (&client, session) in &mut self.sessions {
            if session.is_paused() {
                session.resume(&self.view, &mut self.desks[thread(client)]);
                resumed |= !session.is_paused();
            }
            let bytes = session.sendable().collect::<Vec<_>>().concat();
            session.consume(bytes.len());
            if !bytes.is_empty() {
                self.output.push((client, bytes));
            }
        }
        resumed
    }
}

fn thread(client: ClientId) -> usize {
    client as usize % 2
}
