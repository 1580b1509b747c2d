//! Chooses which connection to close when a port is full of connections that have not authenticated.
//!
//! Anyone who can reach a port can open connections, so refusing new ones would let a stranger keep everyone out. A real
//! client authenticates within a few round trips, so the oldest connection is the least likely to be real. It is taken
//! from the address that has the most, so that a flood from some addresses cannot evict a slow handshake from another.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

/// Identifies a connection in [`Unauthenticated`]. The numbers rise in the order of arrival.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    address: IpAddr,
    number: u64,
}

/// A port's unauthenticated connections. `T` is what the caller needs to close one. Each operation takes logarithmic time.
pub struct Unauthenticated<T> {
    by_address: BTreeMap<IpAddr, BTreeMap<u64, T>>,
    /// The last entry is the next address to lose a connection.
    ranks: BTreeSet<Rank>,
    arrivals: u64,
    count: usize,
}

/// An address's count of connections, the number of its oldest, and the address.
type Rank = (usize, Reverse<u64>, IpAddr);

impl<T> Default for Unauthenticated<T> {
    fn default() -> Self {
        Self::new()
    }
}

impl<T> Unauthenticated<T> {
    /// Has no connection.
    pub fn new() -> Self {
        Unauthenticated { by_address: BTreeMap::new(), ranks: BTreeSet::new(), arrivals: 0, count: 0 }
    }

    /// How many connections there are.
    pub fn count(&self) -> usize {
        self.count
    }

    /// Notes a connection that has just been accepted.
    pub fn add(&mut self, address: IpAddr, connection: T) -> Arrival {
        self.arrivals += 1;
        self.count += 1;
        let number = self.arrivals;
        self.change(address, |connections| connections.insert(number, connection));
        Arrival { address, number }
    }

    /// Forgets a connection that has authenticated or closed, unless it is forgotten already.
    pub fn remove(&mut self, Arrival { address, number }: Arrival) -> Option<T> {
        let connection = self.change(address, |connections| connections.remove(&number))?;
        self.count -= 1;
        Some(connection)
    }

    /// Takes the connection that should be closed first.
    pub fn evict(&mut self) -> Option<T> {
        let &(_, Reverse(number), address) = self.ranks.last()?;
        self.remove(Arrival { address, number })
    }

    /// Changes an address's connections, and keeps its rank up to date.
    fn change(
        &mut self,
        address: IpAddr,
        change: impl FnOnce(&mut BTreeMap<u64, T>) -> Option<T>,
    ) -> Option<T> {
        let rank = |connections: &BTreeMap<u64, T>| {
            connections.first_key_value().map(|(&oldest, _)| (connections.len(), Reverse(oldest), address))
        };
        let connections = self.by_address.entry(address).or_default();
        if let Some(before) = rank(connections) {
            self.ranks.remove(&before);
        }
        let result = change(connections);
        match rank(connections) {
            Some(after) => _ = self.ranks.insert(after),
            None => _ = self.by_address.remove(&address),
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_busiest_address_loses_its_oldest_connection_and_a_slow_peer_elsewhere_keeps_its_own() {
        let [peer, flood] = [[10, 0, 0, 1], [10, 0, 0, 2]].map(IpAddr::from);
        let mut waiting = Unauthenticated::new();
        waiting.add(peer, "peer");
        let [_, second, _, _] = ["first", "second", "third", "fourth"].map(|name| waiting.add(flood, name));
        assert_eq!([waiting.remove(second), waiting.remove(second)], [Some("second"), None]);
        assert_eq!(waiting.count(), 4);
        let order: Vec<_> = std::iter::from_fn(|| waiting.evict()).collect();
        assert_eq!(order, ["first", "third", "peer", "fourth"]);
        assert!(waiting.by_address.is_empty() && waiting.count() == 0);
    }
}
