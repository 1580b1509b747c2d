//! Tests of a mesh, on real sockets.

use std::io::{Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use liana_model::cluster::{ClusterSpec, Role, Survive};
use liana_model::format::Format;
use liana_protocol::peer;
use mio::net::TcpStream;
use mio::{Events, Poll};

use super::*;
use crate::net::socket::Socket;

/// A follower's mesh with one established connection, and the leader's end of that.
struct Link {
    mesh: Mesh,
    poll: Poll,
    outgoing: Connections,
    leader: UnixStream,
}

/// Gives the mesh an established connection, and returns its other end.
fn connect(mesh: &mut Mesh, peer: NodeId) -> UnixStream {
    // A socket pair delivers what is written at once.
    let (near, far) = UnixStream::pair().unwrap();
    near.set_nonblocking(true).unwrap();
    let (stream, token) = (TcpStream::from(OwnedFd::from(near)), LISTENER_TOKEN + 1 + mesh.connections.len());
    let socket = Socket::register(stream, None, &mesh.registry, Token(token)).unwrap();
    let connection = Connection::new(socket, Some(peer), String::new(), Now::default());
    let key = mesh.connections.insert(Connection { is_established: true, ..connection });
    mesh.by_peer.insert(peer, key);
    far
}

impl Link {
    fn new() -> Link {
        let topology = Arc::new(Topology::new(ClusterSpec::uniform(1, 1, 1, Survive::Nothing)).unwrap());
        let node = |role| topology.present_in(0, role).next().unwrap();
        let (me, leader_id) = (node(Role::Follower), node(Role::Leader));
        let poll = Poll::new().unwrap();
        let mut mesh = Mesh::new(&NodeContext::for_test(topology, me), poll.registry(), &[]).unwrap();
        let leader = connect(&mut mesh, leader_id);
        // A few hundred bytes are then a backlog of several iterations.
        mesh.read_buffer.truncate(16);
        Link { mesh, poll, outgoing: Connections::new(2), leader }
    }

    fn send(&mut self, message: &Message, count: usize) {
        let mut bytes = Vec::new();
        (0..count).for_each(|_| peer::encode(message, &mut bytes));
        self.leader.write_all(&bytes).unwrap();
    }

    /// Runs an iteration of the event loop at this time, and returns [`Mesh::read_through`].
    fn iterate(&mut self, steady: Millis) -> Millis {
        let (now, mut events) = (Now { steady, ..Now::default() }, Events::with_capacity(8));
        self.poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        events.iter().for_each(|event| _ = self.mesh.handle_event(event));
        self.mesh.receive(now);
        let read_through = self.mesh.read_through();
        self.mesh.send(&mut self.outgoing, now);
        read_through
    }
}

#[test]
fn a_connection_with_a_backlog_counts_as_read_only_through_the_time_before_that_arrived() {
    let mut link = Link::new();
    assert_eq!(link.iterate(100), 100);
    for start in [100, 5000] {
        link.iterate(start);
        link.mesh.events.clear();
        link.send(&Message::Ping, 201);
        let marks = Vec::from_iter((1..=20).map(|n| (link.iterate(start + n), link.mesh.events.len())));
        assert!(marks[1].1 < 201);
        assert!(marks.iter().all(|&(mark, read)| read == 201 || mark == start), "{marks:?}");
        assert_eq!(marks[19], (start + 20, 201));
    }
}

#[test]
fn a_heartbeat_shows_how_far_a_connection_that_is_never_empty_has_been_read() {
    let mut link = Link::new();
    link.iterate(100);
    link.send(&Message::Ping, 100);
    link.send(&Message::Heartbeat { stamp: 150, replicas: Vec::new() }, 1);
    link.send(&Message::Ping, 1000);
    for now in 200..220 {
        let mark = link.iterate(now);
        assert_eq!(mark, if link.mesh.events.len() > 100 { 150 } else { 100 });
    }
    assert!(link.mesh.events.len() > 100);
}

#[test]
fn a_message_that_the_peer_could_not_decode_closes_the_connection_unsent() {
    let mut link = Link::new();
    link.mesh.connections[0].format = Format::FLEET;
    let leader = link.mesh.connections[0].peer.unwrap();
    link.outgoing.set_connected(leader, true);
    // Every format has fills.
    link.outgoing.send_fill(leader, 0, liana_model::Key::object(1), 0, b"state");
    let fill = link.outgoing.pending(leader).to_vec();
    link.iterate(100);
    link.outgoing.send(leader, &Message::Ping);
    link.iterate(200);
    assert!(matches!(link.mesh.events[..], [(_, ConnectionEvent::Down)]));
    let mut received = Vec::new();
    link.leader.read_to_end(&mut received).unwrap();
    assert_eq!(received, fill);
}

#[test]
fn a_leader_is_woken_by_every_follower_but_those_that_have_slack_and_together_fill_its_beats() {
    let topology = Arc::new(Topology::new(ClusterSpec::uniform(1, 1, 4, Survive::Nothing)).unwrap());
    let (mut poll, mut beat) = (Poll::new().unwrap(), Beat::new().unwrap());
    let mut mesh = Mesh::new(&NodeContext::for_test(topology, 0), poll.registry(), &[]).unwrap();
    let mut followers = [1, 2, 3, 4].map(|follower| connect(&mut mesh, follower));
    let mut steady = 0;
    // For a second, each follower sends a packet at this interval. Returns how many of the last packets woke the leader.
    let mut woken_by = |interval: usize, has_slack: [bool; 4]| {
        let mut events = Events::with_capacity(8);
        for _ in (0..1000).step_by(interval) {
            steady += interval as Millis;
            for (follower, has_slack) in followers.iter_mut().zip(has_slack) {
                let mut bytes = Vec::new();
                [Message::HasSlack(has_slack), Message::Ping]
                    .iter()
                    .for_each(|it| peer::encode(it, &mut bytes));
                follower.write_all(&bytes).unwrap();
            }
            mesh.keep_beat(&mut beat, steady);
            poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
            events.iter().for_each(|event| _ = mesh.handle_event(event));
            mesh.receive(Now { steady, ..Now::default() });
            mesh.ready.clear();
            assert_eq!(mesh.events.drain(..).count(), 4, "no message waits for more than a beat");
        }
        events.iter().count()
    };
    assert_eq!(woken_by(2, [false; 4]), 4);
    assert_eq!(woken_by(3, [true; 4]), 4);
    assert_eq!(woken_by(2, [true; 4]), 0);
    assert_eq!(woken_by(2, [true, true, true, false]), 1);
    assert_eq!(woken_by(2, [true, true, false, false]), 4);
}

#[test]
fn a_follower_declares_its_slack_once_and_only_to_a_leader_that_knows_the_message() {
    for (format, expected) in [(Format::EXACT, vec![]), (Format::BOUNDED, vec![true, false])] {
        let mut link = Link::new();
        link.mesh.connections[0].format = format;
        let leader = link.mesh.connections[0].peer.unwrap();
        link.outgoing.set_connected(leader, true);
        [false, true, true, false].into_iter().for_each(|it| link.mesh.declare_slack(it, &mut link.outgoing));
        let mut sent = link.outgoing.pending(leader);
        assert!(
            std::iter::from_fn(|| peer::decode(&mut sent).unwrap())
                .eq(expected.into_iter().map(Message::HasSlack))
        );
    }
}

/// Returns a port whose queue has room for one connection, and whose process never accepts any.
fn hung_port() -> (socket2::Socket, SocketAddr) {
    let port = socket2::Socket::from(std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    port.listen(0).unwrap();
    let address = port.local_addr().unwrap().as_socket().unwrap();
    (port, address)
}

#[test]
#[cfg(target_os = "linux")]
fn a_leader_whose_queue_of_connections_is_full_still_counts_as_running() {
    let ((_peer_port, peer), (_http_port, http)) = (hung_port(), hung_port());
    let _waiting = std::net::TcpStream::connect(peer).unwrap();
    let mut spec = ClusterSpec::uniform(3, 1, 1, Survive::Region);
    (spec.nodes[0].peer, spec.nodes[0].http) = (Some(peer.to_string()), http.to_string());
    let topology = Arc::new(Topology::new(spec).unwrap());
    let me = topology.present_in(1, Role::Follower).next().unwrap();
    let poll = Poll::new().unwrap();
    let mut mesh = Mesh::new(&NodeContext::for_test(topology, me), poll.registry(), &[]).unwrap();

    mesh.dial(0, Now::default());
    let mut verdicts = (0..1000).filter_map(|_| {
        std::thread::sleep(Duration::from_millis(10));
        mesh.tick(&mut Connections::new(6), Now { steady: SILENCE_TIMEOUT, ..Now::default() });
        mesh.failed_dials.remove(&0)
    });
    assert_eq!(verdicts.next(), Some(FailedDial::Unanswered));
    assert_eq!(verdicts.next(), Some(FailedDial::Accepted));
}
