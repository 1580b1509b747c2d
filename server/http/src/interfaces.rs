//! Where a proxy or a backup listens.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

/// `[::]` means every interface, as it does for a node. So it gives way to `0.0.0.0` on a machine without IPv6.
pub fn usable_address(address: SocketAddr) -> SocketAddr {
    let lacks_ipv6 = || UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).is_err();
    if address.ip() == Ipv6Addr::UNSPECIFIED && lacks_ipv6() {
        return (Ipv4Addr::UNSPECIFIED, address.port()).into();
    }
    address
}
