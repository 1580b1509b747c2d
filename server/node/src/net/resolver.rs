//! Resolves host names away from the event loop. Each lookup has its own thread, so a name whose server does not answer
//! holds up no other. A name has one lookup at a time, so the cluster config bounds the threads.

use std::collections::HashMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use crate::mutex::lock;

/// The pause between two lookups of a name. A peer that is down is dialled more often than that.
const LOOKUP_INTERVAL: Duration = Duration::from_millis(250);

pub struct Resolver {
    look_up: fn(&str) -> Option<SocketAddr>,
    names: Arc<Mutex<HashMap<String, Name>>>,
}

#[derive(Default)]
struct Name {
    /// The result of the last lookup that succeeded.
    address: Option<SocketAddr>,
    has_lookup: bool,
}

impl Default for Resolver {
    fn default() -> Resolver {
        let look_up = |name: &str| name.to_socket_addrs().ok()?.min_by_key(SocketAddr::is_ipv6);
        Resolver { look_up, names: Arc::default() }
    }
}

impl Resolver {
    /// Returns the result of an earlier lookup, if there was one, and starts a new lookup for a later call.
    pub fn resolve(&self, address: &str) -> Option<SocketAddr> {
        if let Ok(literal) = address.parse() {
            return Some(literal);
        }
        let mut names = lock(&self.names);
        let name = names.entry(address.into()).or_default();
        name.has_lookup = name.has_lookup || self.start_lookup(address.into());
        name.address
    }

    /// Returns false if no thread could be started.
    fn start_lookup(&self, name: String) -> bool {
        let (look_up, names) = (self.look_up, self.names.clone());
        let run = move || {
            if let Some(address) = look_up(&name) {
                lock(&names).entry(name.clone()).or_default().address = Some(address);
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
    fn a_name_that_never_resolves_takes_one_lookup_and_holds_up_no_other() {
        static HUNG_LOOKUPS: AtomicUsize = AtomicUsize::new(0);
        let look_up = |name: &str| {
            if name == "lost:1" {
                HUNG_LOOKUPS.fetch_add(1, Relaxed);
                std::thread::sleep(Duration::MAX);
            }
            Some(([127, 0, 0, 1], 1).into())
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
