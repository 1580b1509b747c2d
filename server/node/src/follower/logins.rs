//! A worker's part in authentication: it follows the node's keys, and bounds the clients that have not logged in.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;

use liana_protocol::resp::Users;
use liana_security::{KeyWatch, Keyring};
use slab::Slab;

use super::client::Client;
use super::memory_budget::MemoryBudget;
use crate::net::{Arrival, Tls, Unauthenticated};

/// Exists only on a node that has keys.
pub struct Logins {
    keys: KeyWatch,
    /// The slab keys of the clients that had not logged in when they were last looked at.
    waiting: Unauthenticated<usize>,
    max_waiting: usize,
}

impl Logins {
    /// Clients that have not logged in may take half of the worker's share of connections. The other half is then
    /// always there for real clients.
    pub fn new(keys: &Keyring, max_clients: usize, workers: usize) -> Logins {
        Logins {
            keys: keys.watch(),
            waiting: Unauthenticated::new(),
            max_waiting: (max_clients / workers / 2).max(1),
        }
    }

    pub fn users(&self) -> Arc<Users> {
        self.keys.identity().users.clone()
    }

    pub fn start_tls(&self) -> io::Result<Tls> {
        Tls::accept_client(self.keys.identity())
    }

    /// Acts on a reload of the keys, if there has been one. It disconnects the clients whose password is gone.
    #[inline]
    pub fn refresh(&mut self, clients: &mut Slab<Client>) {
        let Some(identity) = self.keys.refresh() else { return };
        let mut closed = 0;
        for (_, client) in clients {
            if !client.session.replace_users(&identity.users) {
                client.disconnect();
                closed += 1;
            }
        }
        if closed > 0 {
            tracing::info!(connections = closed, "disconnected clients whose password or role is gone");
        }
    }

    /// Takes a new client.
    pub fn add(&mut self, slab_key: usize, address: IpAddr) -> Arrival {
        self.waiting.add(address, slab_key)
    }

    /// If the clients that have not logged in are too many or hold too much, returns the slab key of the one that must
    /// make room. That one may have logged in since it was last looked at.
    pub fn evict(&mut self, budget: &MemoryBudget) -> Option<usize> {
        let is_full = self.waiting.count() > self.max_waiting || budget.strangers_hold_too_much();
        is_full.then(|| self.waiting.evict())?
    }

    /// Forgets a client that has logged in or has closed.
    pub fn forget(&mut self, arrival: Arrival) {
        self.waiting.remove(arrival);
    }
}
