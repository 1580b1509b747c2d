//! The region's followers, and how healthy each seems to this thread. A follower is named by its index in the directory.

use std::sync::Arc;
use std::time::Duration;

use liana_client::Directory;
use liana_client::hedging::{Monitor, Progress};
use liana_client::routing::{Fitness, Routes};
use liana_client::timeouts::SHEDDING_LASTS;
use liana_model::{Id, Millis};
use smallvec::SmallVec;

/// A command is sent at most this often.
const MAX_ATTEMPTS: usize = 4;

/// The followers to which a command has been sent, in order.
pub type Tried = SmallVec<[u16; MAX_ATTEMPTS]>;

pub struct Followers {
    pub directory: Arc<Directory>,
    pub routes: Routes,
    pub(super) monitor: Monitor,
    pub(super) health: Vec<Health>,
}

#[derive(Clone, Default)]
pub(super) struct Health {
    /// A shared link to the follower has failed, and none has been opened since.
    pub is_suspect: bool,
    /// Since when it has said that it is cut off from the leaders.
    pub cut_off_since: Option<Millis>,
    pub progress: Progress,
    pub sheds_until: Millis,
    pub next_probe: Millis,
    /// The least time that a probe has taken. Any more was spent in waiting, and not on the network.
    pub round_trip: Option<Duration>,
    /// Its `--max-request`, if it has replied since it was last suspected.
    pub max_request: Option<usize>,
}

impl Health {
    pub fn reaches_leaders(&self) -> bool {
        !self.is_suspect && self.cut_off_since.is_none()
    }
}

impl Followers {
    pub fn new(directory: Arc<Directory>) -> Followers {
        let count = directory.followers.len();
        Followers {
            routes: directory.routes(),
            monitor: Monitor::new(count),
            health: vec![Health::default(); count],
            directory,
        }
    }

    /// The follower for a command's next attempt, if it may have one.
    pub fn choose(&self, id: Id, first: Option<usize>, tried: &Tried) -> Option<usize> {
        self.choose_trusting(id, first, tried, |health| !health.is_suspect)
    }

    /// Like [`Followers::choose`]. A follower that is cut off may hold a write for seconds before it refuses it, and holds a
    /// read of the feed to its deadline.
    pub fn choose_for_ordered(&self, id: Id, first: Option<usize>, tried: &Tried) -> Option<usize> {
        let has_choice = self.health.iter().any(Health::reaches_leaders);
        self.choose_trusting(id, first, tried, |health| {
            if has_choice { health.reaches_leaders() } else { !health.is_suspect }
        })
    }

    fn choose_trusting(
        &self,
        id: Id,
        first: Option<usize>,
        tried: &Tried,
        is_trusted: impl Fn(&Health) -> bool,
    ) -> Option<usize> {
        let fitness = |at: usize| Fitness {
            is_trusted: is_trusted(&self.health[at]),
            is_untried: !tried.contains(&(at as u16)),
            is_prompt: !self.monitor.advice(at).avoid,
        };
        (tried.len() < MAX_ATTEMPTS).then(|| self.routes.choose(id, first, fitness))
    }

    /// Like [`Followers::choose`], but only a follower that may well do better than those that have been tried.
    pub fn choose_better(&self, id: Id, tried: &Tried) -> Option<usize> {
        self.choose(id, None, tried)
            .filter(|&at| !tried.contains(&(at as u16)) && !self.health[at].is_suspect)
    }

    pub fn takes_hedges(&self, follower: usize) -> bool {
        let advice = self.monitor.advice(follower);
        !advice.avoid && !advice.spare
    }

    pub fn note_max_request(&mut self, follower: usize, limit: usize) {
        self.health[follower].max_request = Some(limit);
    }

    pub fn note_overloaded(&mut self, follower: usize, now: Millis) {
        self.health[follower].progress.overloaded += 1;
        self.health[follower].sheds_until = now + SHEDDING_LASTS.as_millis() as Millis;
    }

    pub fn are_others_shedding(&self, except: usize, now: Millis) -> bool {
        self.health.iter().enumerate().any(|(at, health)| at != except && now < health.sheds_until)
    }

    pub fn census(&self) -> [(&'static str, usize); 2] {
        let down = self.health.iter().filter(|health| health.is_suspect).count();
        [("up", self.health.len() - down), ("down", down)]
    }
}
