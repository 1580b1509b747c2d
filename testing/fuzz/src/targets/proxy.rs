//! Sends the input of [`clients`](super::clients) through a proxy, whose links get their replies in pieces and sometimes break.
//! The demands are the same. The proxy draws its own random numbers, so a round may have to be run several times to fail again.

use std::collections::BTreeMap;

use liana_client::{Directory, Listed};
use liana_follower::{ClientId, SessionConfig};
use liana_model::cluster::Survive;
use liana_proxy::in_memory::{InMemory, LinkId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::clients::{Door, run_round_at};
use crate::harness::Harness;
use crate::runner::Round;

const MEMORY: usize = 32 << 20;
/// Some of the types that the harness defines. The proxy takes the others for new ones.
const KNOWN_TYPES: &[&str] = &["a", "b", "f"];
/// The password of the reader among the users of a round with passwords.
const PASSWORD: &str = "n0";
/// A proxy that still has work after this many turns, with no time passing, is taken to be in an endless loop.
const MAX_TURNS: usize = 5000;

struct Proxied {
    harness: Harness,
    proxy: InMemory,
    /// The follower's session for each link.
    links: BTreeMap<LinkId, ClientId>,
    config: SessionConfig,
    random: SmallRng,
    /// Whether links break while this connection lasts.
    has_faults: bool,
}

pub fn run_round(random: &mut SmallRng, round: &mut Round) {
    let (harness, config) = (Harness::new(Survive::Nothing, false), SessionConfig::default());
    let mut door = Proxied {
        proxy: start_proxy(&harness, &config),
        harness,
        links: BTreeMap::new(),
        config,
        random: SmallRng::from_rng(random),
        has_faults: false,
    };
    run_round_at(&mut door, random, round);
}

/// The proxy takes the one follower for two, so that it has another to try.
fn start_proxy(harness: &Harness, config: &SessionConfig) -> InMemory {
    let followers = ["one", "two"].map(|name| Listed { name: name.into(), address: String::new() });
    let directory =
        Directory::new(&harness.topology.regions()[0], harness.topology.spec().shards, followers.into());
    InMemory::new(
        directory,
        config.users.as_ref().map(|_| PASSWORD),
        KNOWN_TYPES,
        MEMORY,
        harness.now().steady,
    )
}

impl Proxied {
    fn run_until_idle(&mut self) {
        assert!((0..MAX_TURNS).any(|_| !self.take_turn()), "the proxy never becomes idle");
    }

    /// Returns whether anything has been sent.
    fn take_turn(&mut self) -> bool {
        let mut is_busy = self.proxy.serve_client(Some(&[]));
        let open = self.proxy.links();
        self.links.retain(|link, _| open.contains(link));
        self.harness.others.retain(|session, _| self.links.values().any(|it| it == session));
        for link in open {
            let session =
                *self.links.entry(link).or_insert_with(|| self.harness.connect_another(self.config.clone()));
            let (_, replies) = self.harness.others.get_mut(&session).expect("each link has a session");
            let piece = if self.random.random() {
                replies.len()
            } else {
                self.random.random_range(0..=replies.len())
            };
            is_busy |= !replies.is_empty();
            let commands = self.proxy.serve_link(link, replies.drain(..piece).as_slice());
            if !commands.is_empty() {
                is_busy = true;
                self.harness.send_as(session, &commands);
                if self.has_faults && self.random.random_ratio(1, 8) {
                    self.proxy.break_link(link);
                }
            }
        }
        is_busy
    }
}

impl Door for Proxied {
    fn harness(&self) -> &Harness {
        &self.harness
    }

    fn send(&mut self, bytes: &[u8]) {
        self.proxy.serve_client(Some(bytes));
        self.run_until_idle();
    }

    fn end_input(&mut self) {
        self.proxy.serve_client(None);
    }

    fn replies(&self) -> &[u8] {
        &self.proxy.replies
    }

    fn is_unauthenticated(&self) -> bool {
        self.proxy.is_stranger()
    }

    fn is_finished(&self) -> bool {
        self.proxy.is_finished()
    }

    fn tick(&mut self) {
        self.harness.tick();
        self.proxy.keep_up(self.harness.now().steady);
        self.run_until_idle();
    }

    fn reconnect(&mut self, config: SessionConfig) {
        self.has_faults = self.random.random_ratio(1, 4);
        if config.users.is_some() == self.config.users.is_some() {
            return self.proxy.reconnect();
        }
        self.links.clear();
        self.harness.others.clear();
        (self.proxy, self.config) = (start_proxy(&self.harness, &config), config);
    }
}
