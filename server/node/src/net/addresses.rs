//! From `host:port` to sockets.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr, TcpListener, ToSocketAddrs};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use crossbeam_channel::{Sender, bounded};

const BACKLOG: i32 = 4096;

/// Where one tier listens, apart from HTTP.
pub struct Ports {
    /// For a leader's peers, or for a follower's clients.
    pub main: TcpListener,
    /// A follower's cluster port.
    pub cluster: Option<TcpListener>,
}

/// `bind` takes the place of the address's host.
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

type Known = Arc<Mutex<HashMap<String, SocketAddr>>>;

/// Looks names up on a thread of its own, since a slow name server must not hold up a turn.
#[derive(Default)]
pub struct Resolver {
    known: Known,
    wanted: Option<Sender<String>>,
}

impl Resolver {
    /// Returns the last answer, if there was one, and asks again for next time.
    pub fn resolve(&mut self, address: &str) -> Option<SocketAddr> {
        if let Ok(literal) = address.parse() {
            return Some(literal);
        }
        _ = self.wanted.get_or_insert_with(|| start(self.known.clone())).try_send(address.into());
        self.known.lock().ok()?.get(address).copied()
    }
}

fn start(known: Known) -> Sender<String> {
    let (wanted, names) = bounded::<String>(1024);
    std::thread::spawn(move || {
        for name in names {
            let found =
                name.to_socket_addrs().ok().and_then(|addresses| addresses.min_by_key(SocketAddr::is_ipv6));
            if let (Some(address), Ok(mut known)) = (found, known.lock()) {
                known.insert(name, address);
            }
        }
    });
    wanted
}
