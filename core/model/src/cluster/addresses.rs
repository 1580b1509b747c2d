//! Addresses in a cluster file, which are `host:port`.

use super::spec::NodeSpec;

/// Leaves room for a follower's HTTP port, and for the two ports of a leader on the same machine.
const CLUSTER_PORT_OFFSET: u16 = 4;

/// The address must have passed a cluster file's checks. An IPv6 host loses its brackets, as Redis writes it.
pub fn host_and_port(address: &str) -> (&str, u16) {
    let (host, port) = split(address).expect("addresses are validated");
    (host.trim_matches(['[', ']']), port)
}

pub(super) fn split(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':').filter(|(host, _)| !host.is_empty())?;
    Some((host, port.parse().ok()?))
}

impl NodeSpec {
    /// Where a follower's cluster port goes unless the operator says: four above its client port, or on the next port
    /// that none of the `others` uses on that host. Returns `None` for a leader, or if no port is left.
    pub fn usual_cluster_client(&self, others: &[NodeSpec]) -> Option<String> {
        let (host, port) = split(self.client.as_deref()?)?;
        let is_free = |address: &String| {
            *address != self.http
                && others
                    .iter()
                    .filter(|other| other.name != self.name)
                    .flat_map(Self::addresses)
                    .all(|it| it != address)
        };
        (port.checked_add(CLUSTER_PORT_OFFSET)?..=u16::MAX).map(|port| format!("{host}:{port}")).find(is_free)
    }

    pub(super) fn addresses(&self) -> impl Iterator<Item = &String> {
        [&self.peer, &self.peer_listen, &self.client, &self.cluster_client]
            .into_iter()
            .flatten()
            .chain([&self.http])
    }
}
