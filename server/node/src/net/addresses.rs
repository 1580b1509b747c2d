//! Turns `host:port` strings into listeners and socket addresses.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr, TcpListener, ToSocketAddrs};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use crossbeam_channel::{Sender, bounded};

/// How many connections may wait to be accepted.
const BACKLOG: i32 = 4096;
/// Further lookups are dropped, and requested again by the next dial.
const MAX_QUEUED_LOOKUPS: usize = 1024;

/// The listeners of a leader or a follower, apart from HTTP.
pub struct Ports {
    /// A leader's port for other nodes, or a follower's port for clients.
    pub main: TcpListener,
    /// A follower's port for Redis Cluster clients.
    pub cluster: Option<TcpListener>,
}

/// Opens a non-blocking listener on `address`. If `bind` is given, it replaces the address's host.
pub fn listen(address: &str, bind: Option<IpAddr>) -> Result<TcpListener> {
    let open = || -> Result<TcpListener> {
        let listener = match (bind, address.rsplit_once(':')) {
            (Some(host), Some((_, port))) => TcpListener::bind((host, port.parse()?))?,
            _ => TcpListener::bind(address)?,
        };
        rustix::net::listen(&listener, BACKLOG)?;
        listener.set_nonblocking(true)?;
        Ok(listener)
    };
    open().with_context(|| format!("cannot listen on {address}"))
}

type AddressCache = Arc<Mutex<HashMap<String, SocketAddr>>>;

/// Resolves host names on its own thread, because a slow name server must not block the event loop.
#[derive(Default)]
pub struct Resolver {
    cache: AddressCache,
    lookups: Option<Sender<String>>,
}

impl Resolver {
    /// Returns the result of the previous lookup, if there was one, and starts a new lookup for the next call.
    pub fn resolve(&mut self, address: &str) -> Option<SocketAddr> {
        if let Ok(literal) = address.parse() {
            return Some(literal);
        }
        _ = self
            .lookups
            .get_or_insert_with(|| spawn_resolver_thread(self.cache.clone()))
            .try_send(address.into());
        self.cache.lock().ok()?.get(address).copied()
    }
}

fn spawn_resolver_thread(cache: AddressCache) -> Sender<String> {
    let (lookups, names) = bounded::<String>(MAX_QUEUED_LOOKUPS);
    std::thread::spawn(move || {
        for name in names {
            let found =
                name.to_socket_addrs().ok().and_then(|addresses| addresses.min_by_key(SocketAddr::is_ipv6));
            if let (Some(address), Ok(mut cache)) = (found, cache.lock()) {
                cache.insert(name, address);
            }
        }
    });
    lookups
}
