//! The users who are online at one thread, and the tokens that they carry.

use std::collections::VecDeque;
use std::rc::Rc;

use rand::Rng;
use rand::rngs::SmallRng;

use crate::check::OwnWrite;
use crate::graph::{Graph, Id};

const ONLINE: usize = 256;
const RENDERS_PER_SESSION: u32 = 50;

#[derive(Clone)]
pub struct Session {
    pub viewer: Id,
    /// Its last write, and a token that covers that and all before.
    pub written: Option<(OwnWrite, Rc<[u8]>)>,
}

impl Session {
    pub fn token(&self) -> &[u8] {
        self.written.as_ref().map_or(&[], |(_, token)| token)
    }

    pub fn own(&self) -> Option<OwnWrite> {
        self.written.as_ref().map(|&(own, _)| own)
    }
}

pub struct Users<'a> {
    graph: &'a Graph,
    online: Vec<Session>,
    /// Those whose write was just acknowledged. They reload the page at once.
    reloading: VecDeque<Session>,
    rng: SmallRng,
}

impl<'a> Users<'a> {
    pub fn new(graph: &'a Graph, mut rng: SmallRng) -> Users<'a> {
        let online = (0..ONLINE).map(|_| arrive(graph, &mut rng)).collect();
        Users { graph, online, reloading: VecDeque::new(), rng }
    }

    /// Who renders next, and whether it is to see what they have just written.
    pub fn next_reader(&mut self) -> (Session, bool) {
        if let Some(session) = self.reloading.pop_front() {
            return (session, true);
        }
        let seat = self.rng.random_range(0..ONLINE);
        if self.rng.random_ratio(1, RENDERS_PER_SESSION) {
            self.online[seat] = arrive(self.graph, &mut self.rng);
        }
        (self.online[seat].clone(), false)
    }

    /// Who writes next, and their seat.
    pub fn next_writer(&mut self) -> (Session, usize) {
        let seat = self.rng.random_range(0..ONLINE);
        (self.online[seat].clone(), seat)
    }

    pub fn wrote(&mut self, session: Session, seat: usize) {
        if self.reloading.len() < ONLINE {
            self.reloading.push_back(session.clone());
        }
        self.online[seat] = session;
    }
}

fn arrive(graph: &Graph, rng: &mut SmallRng) -> Session {
    Session { viewer: graph.user(rng.random()), written: None }
}
