//! Resolves host names away from the event loop. Each lookup has its own thread, so a name whose server does not answer
//! holds up no other. A name has one lookup at a time, so the cluster config bounds the threads.
//!
//! Only some of a name's addresses may be within reach, so they are dialled in turn, beginning with the last that worked.

use std::collections::{BTreeSet, HashMap};
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use crate::mutex::lock;

/// The pause between two lookups of a name. A peer that is down is dialled more often than that.
const LOOKUP_INTERVAL: Duration = Duration::from_millis(250);

pub struct Resolver {
    look_up: fn(&str) -> Vec<SocketAddr>,
    names: Arc<Mutex<HashMap<String, Name>>>,
}

#[derive(Default)]
struct Name {
    /// The result of the last lookup that succeeded.
    addresses: Vec<SocketAddr>,
    /// Counts the dials, apart from those that have worked.
    turn: usize,
    has_lookup: bool,
}

/// The addresses of `host:port` in a fixed order, with IPv4 first. There are none if the lookup fails.
pub fn look_up(address: &str) -> Vec<SocketAddr> {
    BTreeSet::from_iter(address.to_socket_addrs().into_iter().flatten()).into_iter().collect()
}

impl Default for Resolver {
    fn default() -> Resolver {
        Resolver { look_up, names: Arc::default() }
    }
}

impl Resolver {
    /// Returns the next address to dial, if an earlier lookup has found any, and starts a new lookup for a later call.
    pub fn resolve(&self, address: &str) -> Option<SocketAddr> {
        if let Ok(literal) = address.parse() {
            return Some(literal);
        }
        let mut names = lock(&self.names);
        let name = names.entry(address.into()).or_default();
        name.has_lookup = name.has_lookup || self.start_lookup(address.into());
        let index = name.turn.checked_rem(name.addresses.len())?;
        name.turn += 1;
        Some(name.addresses[index])
    }

    /// Makes the next call of [`Resolver::resolve`] repeat the last one's answer.
    pub fn note_success(&self, address: &str) {
        if let Some(name) = lock(&self.names).get_mut(address) {
            name.turn = name.turn.saturating_sub(1);
        }
    }

    /// Returns false if no thread could be started.
    fn start_lookup(&self, name: String) -> bool {
        let (look_up, names) = (self.look_up, self.names.clone());
        let run = move || {
            let addresses = look_up(&name);
            if !addresses.is_empty() {
                lock(&names).entry(name.clone()).or_default().addresses = addresses;
            }
            std::thread::sleep(LOOKUP_INTERVAL);
            lock(&names).entry(name).or_default().has_lookup = false;
        };
        std::thread::Builder::new().name("resolver".into()).spawn(run).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    #[test]
    fn a_names_addresses_take_turns_and_one_that_has_worked_goes_first() {
        let look_up = |_: &str| ["127.0.0.1:1", "[::1]:1"].map(|it| it.parse().unwrap()).into();
        let resolver = Resolver { look_up, ..Resolver::default() };
        let next = || resolver.resolve("both:1").map(|address| address.is_ipv6());
        assert_eq!(std::iter::repeat_with(next).flatten().next(), Some(false));
        assert_eq!(next(), Some(true));
        resolver.note_success("both:1");
        assert_eq!([next(), next()], [Some(true), Some(false)]);
    }

    #[test]
    fn a_name_that_never_resolves_takes_one_lookup_and_holds_up_no_other() {
        static HUNG_LOOKUPS: AtomicUsize = AtomicUsize::new(0);
        let look_up = |name: &str| {
            if name == "lost:1" {
                HUNG_LOOKUPS.fetch_add(1, Relaxed);
                std::thread::sleep(Duration::MAX);
            }
            vec![([127, 0, 0, 1], 1).into()]
        };
        let resolver = Resolver { look_up, ..Resolver::default() };
        let is_resolved = (0..6000).any(|_| {
            assert_eq!(resolver.resolve("lost:1"), None);
            std::thread::sleep(Duration::from_millis(10));
            resolver.resolve("healthy:1").is_some()
        });
        assert!(is_resolved && HUNG_LOOKUPS.load(Relaxed) <= 1);
    }
}
