//! The addresses in a cluster file, which have the form `host:port`.

use std::net::IpAddr;

use super::spec::NodeSpec;

/// The distance from a follower's client port to its cluster port. It leaves room for the follower's HTTP port, and for
/// the two ports of a leader on the same machine.
const CLUSTER_PORT_OFFSET: u16 = 4;

/// Splits an address from a validated cluster file. An IPv6 host loses its brackets, as in Redis's replies.
pub fn host_and_port(address: &str) -> (&str, u16) {
    let (host, port) = split(address).expect("addresses are validated");
    (host.trim_matches(['[', ']']), port)
}

/// Whether only processes on the same machine can reach the host.
pub fn is_loopback(host: &str) -> bool {
    host == "localhost" || host.parse().is_ok_and(|address: IpAddr| address.is_loopback())
}

pub(super) fn split(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':')?;
    if host.is_empty() {
        return None;
    }
    Some((host, port.parse().ok()?))
}

impl NodeSpec {
    /// The default address of a follower's cluster port: four above its client port, or the next port that none of the
    /// `others` uses on that host. Returns `None` for a leader, or if no port is left.
    pub fn usual_cluster_client(&self, others: &[NodeSpec]) -> Option<String> {
        let (host, port) = split(self.client.as_deref()?)?;
        let is_free = |address: &String| {
            *address != self.http
                && others
                    .iter()
                    .filter(|other| other.name != self.name)
                    .flat_map(Self::addresses)
                    .all(|used| used != address)
        };
        (port.checked_add(CLUSTER_PORT_OFFSET)?..=u16::MAX).map(|port| format!("{host}:{port}")).find(is_free)
    }

    /// The node as another machine must address it, which knows this machine as `host` and cannot use its loopback.
    pub fn seen_at(&self, host: &str) -> NodeSpec {
        let translate = |address: &String| match host_and_port(address) {
            (own, _) if !is_loopback(own) => address.clone(),
            (_, port) if host.contains(':') => format!("[{}]:{port}", host.trim_matches(['[', ']'])),
            (_, port) => format!("{host}:{port}"),
        };
        NodeSpec {
            client: self.client.as_ref().map(translate),
            cluster_client: self.cluster_client.as_ref().map(translate),
            http: translate(&self.http),
            ..self.clone()
        }
    }

    /// Every address that the node has.
    pub fn addresses(&self) -> impl Iterator<Item = &String> {
        [&self.peer, &self.peer_listen, &self.client, &self.cluster_client]
            .into_iter()
            .flatten()
            .chain([&self.http])
    }
}
