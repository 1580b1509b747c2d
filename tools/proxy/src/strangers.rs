//! The clients that have yet to finish their TLS handshake or to log in, over all threads. At `--max-clients`, a new
//! client takes the place of one of them, so idle sockets keep nobody out.

use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard};

use liana_security::{Arrival, Unauthenticated};
use tokio::sync::oneshot;

#[derive(Clone, Default)]
pub struct Strangers(Arc<Mutex<Unauthenticated<oneshot::Sender<()>>>>);

/// A client counts as a stranger until this is dropped.
pub struct Stranger {
    among: Strangers,
    arrival: Arrival,
}

/// Yields a value if the client must give up its place, and an error once it need not.
pub type Eviction = oneshot::Receiver<()>;

impl Strangers {
    pub fn add(&self, address: IpAddr) -> (Stranger, Eviction) {
        let (evict, eviction) = oneshot::channel();
        (Stranger { among: self.clone(), arrival: self.lock().add(address, evict) }, eviction)
    }

    /// Returns false if there is no stranger.
    pub fn evict(&self) -> bool {
        self.lock().evict().map(|evict| evict.send(())).is_some()
    }

    fn lock(&self) -> MutexGuard<'_, Unauthenticated<oneshot::Sender<()>>> {
        self.0.lock().expect("a panic ends the process")
    }
}

impl Drop for Stranger {
    fn drop(&mut self) {
        self.among.lock().remove(self.arrival);
    }
}
