//! The relay, between plain sockets.

use std::time::Instant;

use liana_model::cluster::{NodeSpec, Role, Survive};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::*;
use crate::shape;

const LEADER: usize = 0;
const NEAR: usize = 1;
const FAR: usize = 2;
const ONE_WAY: Duration = Duration::from_millis(40);
/// Several times what anything takes to cross.
const A_WHILE: Duration = Duration::from_millis(300);

/// A leader, a follower in its region and one in another.
struct World {
    relay: Arc<Relay>,
    address: std::net::SocketAddr,
    leader: TcpListener,
}

impl World {
    async fn new() -> World {
        let any_port = "127.0.0.1:0".parse().unwrap();
        let (front, leader) = (listen(any_port).unwrap(), listen(any_port).unwrap());
        let node = |region, role| shape::node(region, role, 1, String::new(), String::new());
        let peer_listen = Some(leader.local_addr().unwrap().to_string());
        let cluster = ClusterSpec {
            changes: None,
            id: "test".into(),
            survive: Survive::Nothing,
            shards: 2,
            copies: 1,
            regions: vec!["a".into(), "b".into()],
            rtt_ms: vec![vec![0.0, 80.0], vec![80.0, 0.0]],
            nodes: vec![
                NodeSpec { peer_listen, ..node("a", Role::Leader) },
                node("a", Role::Follower),
                node("b", Role::Follower),
            ],
        };
        World { address: front.local_addr().unwrap(), relay: Relay::start(cluster, front), leader }
    }

    fn greeting(&self, from: usize) -> String {
        format!("LIANA/1 test {} a-leader-1 and more\n", self.relay.cluster.borrow().nodes[from].name)
    }

    async fn dial(&self, from: usize) -> TcpStream {
        let mut dialler = TcpStream::connect(self.address).await.unwrap();
        dialler.set_nodelay(true).unwrap();
        dialler.write_all(self.greeting(from).as_bytes()).await.unwrap();
        dialler
    }

    /// The follower's end and the leader's.
    async fn connect(&self, from: usize) -> (TcpStream, TcpStream) {
        let dialler = self.dial(from).await;
        let (mut leader, _) = self.leader.accept().await.unwrap();
        leader.set_nodelay(true).unwrap();
        hears(&mut leader, self.greeting(from).as_bytes()).await;
        (dialler, leader)
    }

    fn cut(&self, from: usize, to: usize) {
        self.relay.change(|faults| _ = faults.cuts.insert(([from].into(), [to].into())));
    }

    fn heal(&self) {
        self.relay.change(|faults| *faults = Faults::default());
    }

    /// Waits until the relay holds nothing for any connection.
    async fn is_idle(&self) {
        let idle = timeout(DIAL_TIMEOUT, self.relay.faults.closed());
        idle.await.expect("a connection is left over");
    }
}

async fn hears(stream: &mut TcpStream, expected: &[u8]) {
    let mut heard = vec![0; expected.len()];
    timeout(Duration::from_secs(30), stream.read_exact(&mut heard)).await.unwrap().unwrap();
    assert!(heard == expected, "the bytes differ");
}

async fn hears_nothing(stream: &mut TcpStream) {
    assert!(timeout(A_WHILE, path::read(stream)).await.is_err(), "bytes, or an end, came through");
}

async fn hears_the_end(stream: &mut TcpStream) {
    assert_eq!(timeout(DIAL_TIMEOUT, path::read(stream)).await.unwrap(), b"");
}

/// The quickest of several crossings, since a busy machine only ever adds time.
async fn crossing(from: &mut TcpStream, to: &mut TcpStream) -> Duration {
    let mut quickest = Duration::MAX;
    for _ in 0..10 {
        let sent = Instant::now();
        from.write_all(b"ping").await.unwrap();
        hears(to, b"ping").await;
        quickest = quickest.min(sent.elapsed());
    }
    quickest
}

fn noise(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rand::fill(&mut bytes[..]);
    bytes
}

#[tokio::test]
async fn bytes_take_half_the_round_trip_between_regions_and_no_time_inside_one() {
    let world = World::new().await;
    let (mut far, mut leader) = world.connect(FAR).await;
    assert!((ONE_WAY..ONE_WAY * 3 / 2).contains(&crossing(&mut far, &mut leader).await));
    assert!((ONE_WAY..ONE_WAY * 3 / 2).contains(&crossing(&mut leader, &mut far).await));
    let (mut near, mut leader) = world.connect(NEAR).await;
    assert!(crossing(&mut near, &mut leader).await < ONE_WAY / 2);
}

#[tokio::test]
async fn a_stream_keeps_its_order_through_jitter_and_loss() {
    let world = World::new().await;
    let (mut far, mut leader) = world.connect(FAR).await;
    world.relay.change(|faults| faults.degradation = Degradation { jitter: ONE_WAY, loss: 0.02 });
    let bytes = noise(200_000);
    let send = async {
        for piece in bytes.chunks(1000) {
            far.write_all(piece).await.unwrap();
            sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::join!(send, hears(&mut leader, &bytes));
}

#[tokio::test]
async fn a_cut_stalls_the_sender_of_that_direction_and_the_heal_leaves_no_hole() {
    let world = World::new().await;
    let (mut far, mut leader) = world.connect(FAR).await;
    world.cut(FAR, LEADER);
    let bytes = noise(96 << 20);
    let mut sent = 0;
    while let Ok(written) = timeout(A_WHILE, far.write(&bytes[sent..])).await {
        sent += written.unwrap();
        assert!(sent < bytes.len(), "the relay holds bytes without bound");
    }
    hears_nothing(&mut leader).await;
    leader.write_all(b"the other way is open").await.unwrap();
    hears(&mut far, b"the other way is open").await;

    world.heal();
    tokio::join!(async { far.write_all(&bytes[sent..]).await.unwrap() }, hears(&mut leader, &bytes));
}

#[tokio::test]
async fn a_hang_up_does_not_cross_a_cut_even_if_the_other_end_keeps_talking() {
    let world = World::new().await;
    let (mut near, mut leader) = world.connect(NEAR).await;
    world.cut(LEADER, NEAR);
    leader.write_all(b"last words").await.unwrap();
    drop(leader);
    for _ in 0..3 {
        near.write_all(b"anyone there?").await.unwrap();
        hears_nothing(&mut near).await;
    }
    world.heal();
    hears(&mut near, b"last words").await;
    hears_the_end(&mut near).await;
    world.is_idle().await;
}

#[tokio::test]
async fn a_dial_during_a_cut_of_either_direction_never_completes_and_leaves_nothing_behind() {
    for (from, to) in [(FAR, LEADER), (LEADER, FAR)] {
        let world = World::new().await;
        world.cut(from, to);
        let mut far = world.dial(FAR).await;
        hears_nothing(&mut far).await;
        world.heal();
        assert!(timeout(A_WHILE, world.leader.accept()).await.is_err());
        drop(far);
        world.is_idle().await;
        world.connect(FAR).await;
    }
}

#[tokio::test]
async fn a_dead_leader_refuses_after_a_round_trip() {
    let mut world = World::new().await;
    world.leader = listen("127.0.0.1:0".parse().unwrap()).unwrap();
    let dialled = Instant::now();
    hears_the_end(&mut world.dial(FAR).await).await;
    assert!(dialled.elapsed() >= 2 * ONE_WAY);
}

#[tokio::test]
async fn a_stranger_is_turned_away() {
    let world = World::new().await;
    for greeting in ["GET / HTTP/1.1\n", "LIANA/1 test nobody a-leader-1\n", "LIANA/1 test\n"] {
        let mut stranger = TcpStream::connect(world.address).await.unwrap();
        stranger.write_all(greeting.as_bytes()).await.unwrap();
        hears_the_end(&mut stranger).await;
    }
}
