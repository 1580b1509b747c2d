//! How an operator names a node's machine on the command line, and the ports that the node then gets.

use std::str::FromStr;

use super::spec::{NodeSpec, Role};

/// A node's HTTP port is the next one after these, so that one machine can run a leader and a follower.
const FOLLOWER_PORT: u16 = 7379;
const LEADER_PORT: u16 = 7381;

/// A machine, written as `HOST[:PORT][/ZONE]`.
#[derive(Clone, Debug, PartialEq)]
pub struct Machine {
    host: String,
    port: Option<u16>,
    zone: Option<String>,
}

impl FromStr for Machine {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (address, zone) =
            text.split_once('/').map_or((text, None), |(address, zone)| (address, Some(zone)));
        let (host, port) = match address.rsplit_once(':') {
            Some((host, port)) if !address.ends_with(']') => {
                let port = port.parse().ok().filter(|port| (1..u16::MAX).contains(port));
                (host, Some(port.ok_or("the port must be from 1 to 65534")?))
            }
            _ => (address, None),
        };
        let bracketed = host.starts_with('[') && host.ends_with(']');
        if host.is_empty() || host.contains(char::is_whitespace) || (host.contains(':') && !bracketed) {
            return Err("the host must be a name, an IPv4 address, or an IPv6 address in [brackets]");
        }
        Ok(Machine { host: host.to_owned(), port, zone: zone.map(str::to_owned) })
    }
}

impl Machine {
    /// Describes the node `REGION-ROLE-NUMBER` on this machine. A follower has no cluster port yet.
    pub fn node(&self, region: &str, role: Role, number: usize) -> NodeSpec {
        let Machine { host, port, zone } = self;
        let port = port.unwrap_or(if role == Role::Leader { LEADER_PORT } else { FOLLOWER_PORT });
        let name = format!("{region}-{}-{number}", role.as_str());
        let node =
            NodeSpec::new(name, role, region, format!("{host}:{port}"), format!("{host}:{}", port + 1));
        NodeSpec { zone: zone.clone(), ..node }
    }

    /// Describes the seat `REGION-seat-NUMBER` on this machine.
    pub fn seat(&self, region: &str, number: usize) -> NodeSpec {
        NodeSpec {
            name: format!("{region}-seat-{number}"),
            seat: true,
            ..self.node(region, Role::Follower, number)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_machine_is_a_host_and_perhaps_a_port_and_a_zone() {
        let parse = |text: &str| text.parse().map(|Machine { host, port, zone }| (host, port, zone));
        assert_eq!(parse("db1"), Ok(("db1".into(), None, None)));
        assert_eq!(parse("db1:9000"), Ok(("db1".into(), Some(9000), None)));
        assert_eq!(parse("[::1]/a"), Ok(("[::1]".into(), None, Some("a".into()))));
        assert_eq!(parse("[::1]:9000"), Ok(("[::1]".into(), Some(9000), None)));
        for bad in ["", ":1", "db1:", "db1:0", "db1:65535", "::1", "a b", "/a"] {
            assert!(parse(bad).is_err(), "{bad}");
        }
    }
}
