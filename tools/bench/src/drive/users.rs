//! The simulated users who are online at one thread, and their session tokens.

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
    /// The user's last write, and a token that covers that write and all earlier ones.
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
    /// The users whose write was just acknowledged. They reload their page at once.
    reloading: VecDeque<Session>,
    rng: SmallRng,
}

impl<'a> Users<'a> {
    pub fn new(graph: &'a Graph, mut rng: SmallRng) -> Users<'a> {
        let online = (0..ONLINE).map(|_| new_session(graph, &mut rng)).collect();
        Users { graph, online, reloading: VecDeque::new(), rng }
    }

    /// Returns the user who renders next, and whether the render is a reload after that user's write.
    pub fn next_reader(&mut self) -> (Session, bool) {
        if let Some(session) = self.reloading.pop_front() {
            return (session, true);
        }
        let user_index = self.rng.random_range(0..ONLINE);
        if self.rng.random_ratio(1, RENDERS_PER_SESSION) {
            self.online[user_index] = new_session(self.graph, &mut self.rng);
        }
        (self.online[user_index].clone(), false)
    }

    /// Returns the user who writes next, and that user's index among those online.
    pub fn next_writer(&mut self) -> (Session, usize) {
        let user_index = self.rng.random_range(0..ONLINE);
        (self.online[user_index].clone(), user_index)
    }

    pub fn wrote(&mut self, session: Session, user_index: usize) {
        if self.reloading.len() < ONLINE {
            self.reloading.push_back(session.clone());
        }
        self.online[user_index] = session;
    }
}

fn new_session(graph: &Graph, rng: &mut SmallRng) -> Session {
    Session { viewer: graph.user(rng.random()), written: None }
}
