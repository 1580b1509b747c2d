//! The options of a client's socket.

use std::os::fd::AsFd;
use std::time::Duration;

use liana_protocol::input_age::MAX_INPUT_AGE;
use socket2::{SockRef, TcpKeepalive};

/// Makes the kernel end the connection once its other end has been out of reach for [`MAX_INPUT_AGE`]. A client's
/// machine would otherwise deliver a write after a partition of many minutes, even if the client has given that
/// connection up.
pub fn close_if_unreachable(stream: &impl AsFd) {
    let probes = TcpKeepalive::new().with_time(Duration::from_secs(10)).with_interval(Duration::from_secs(5));
    // The call fails on a socket pair, which no network can delay.
    _ = SockRef::from(stream).set_tcp_keepalive(&probes.with_retries(3));
    // No probe is sent while a reply is unacknowledged. This also ends a connection that takes no reply for so long.
    #[cfg(target_os = "linux")]
    let _ = SockRef::from(stream).set_tcp_user_timeout(Some(Duration::from_millis(MAX_INPUT_AGE)));
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_client_that_is_out_of_reach_is_given_up_whether_or_not_a_reply_is_unacknowledged() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        close_if_unreachable(&stream);
        let socket = SockRef::from(&stream);
        assert!(socket.keepalive().unwrap());
        assert_eq!(socket.tcp_user_timeout().unwrap(), Some(Duration::from_millis(MAX_INPUT_AGE)));
    }
}
