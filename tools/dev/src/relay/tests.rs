//! Tests the relay with plain sockets in place of nodes.

use std::time::Instant;

use liana_model::cluster::{NodeSpec, Role, Survive};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::*;
use crate::cluster_file;

const LEADER: usize = 0;
const NEAR: usize = 1;
const FAR: usize = 2;
const ONE_WAY: Duration = Duration::from_millis(40);
/// Several times as long as any bytes take to arrive.
const QUIET_PERIOD: Duration = Duration::from_millis(300);

/// A leader, a follower in its region and one in another.
struct Network {
    relay: Arc<Relay>,
    address: std::net::SocketAddr,
    leader: TcpListener,
}

impl Network {
    async fn new() -> Network {
        let any_port = "127.0.0.1:0".parse().unwrap();
        let (front, leader) = (listen(any_port).unwrap(), listen(any_port).unwrap());
        let node = |region, role| cluster_file::node(region, role, 1, String::new(), String::new());
        let peer_listen = Some(leader.local_addr().unwrap().to_string());
        let cluster = ClusterSpec {
            format: Default::default(),
            changes: None,
            controller: Default::default(),
            planned_regions: None,
            id: "test".into(),
            survive: Survive::Nothing,
            shards: 2,
            copies: 1,
            region_copies: Default::default(),
            cell_size: None,
            regions: vec!["a".into(), "b".into()],
            rtt_ms: vec![vec![0.0, 80.0], vec![80.0, 0.0]],
            nodes: vec![
                NodeSpec { peer_listen, ..node("a", Role::Leader) },
                node("a", Role::Follower),
                node("b", Role::Follower),
            ],
        };
        Network { address: front.local_addr().unwrap(), relay: Relay::start(cluster, front), leader }
    }

    fn greeting(&self, from: usize) -> String {
        format!("LIANA/1 test {} a-leader-1 and more\n", self.relay.cluster.borrow().nodes[from].name)
    }

    async fn dial(&self, from: usize) -> TcpStream {
        let mut initiator = TcpStream::connect(self.address).await.unwrap();
        initiator.set_nodelay(true).unwrap();
        initiator.write_all(self.greeting(from).as_bytes()).await.unwrap();
        initiator
    }

    /// Returns the follower's socket and the leader's socket.
    async fn connect(&self, from: usize) -> (TcpStream, TcpStream) {
        let initiator = self.dial(from).await;
        let (mut leader, _) = self.leader.accept().await.unwrap();
        leader.set_nodelay(true).unwrap();
        expect_bytes(&mut leader, self.greeting(from).as_bytes()).await;
        (initiator, leader)
    }

    fn cut(&self, from: usize, to: usize) {
        self.relay.change(|faults| _ = faults.cuts.insert(([from].into(), [to].into())));
    }

    fn heal(&self) {
        self.relay.change(|faults| *faults = Faults::default());
    }

    /// Waits until the relay holds nothing for any connection.
    async fn wait_until_idle(&self) {
        let idle = timeout(CONNECT_TIMEOUT, self.relay.faults.closed());
        idle.await.expect("a connection is left over");
    }
}

async fn expect_bytes(stream: &mut TcpStream, expected: &[u8]) {
    let mut received = vec![0; expected.len()];
    timeout(Duration::from_secs(30), stream.read_exact(&mut received)).await.unwrap().unwrap();
    assert!(received == expected, "the bytes differ");
}

async fn expect_nothing(stream: &mut TcpStream) {
    assert!(timeout(QUIET_PERIOD, direction::read(stream)).await.is_err(), "bytes, or an end, came through");
}

async fn expect_end(stream: &mut TcpStream) {
    assert_eq!(timeout(CONNECT_TIMEOUT, direction::read(stream)).await.unwrap(), b"");
}

/// The fastest of several one-way trips, since a busy machine only ever adds time.
async fn one_way_time(from: &mut TcpStream, to: &mut TcpStream) -> Duration {
    let mut quickest = Duration::MAX;
    for _ in 0..10 {
        let sent = Instant::now();
        from.write_all(b"ping").await.unwrap();
        expect_bytes(to, b"ping").await;
        quickest = quickest.min(sent.elapsed());
    }
    quickest
}

fn random_bytes(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rand::fill(&mut bytes[..]);
    bytes
}

#[tokio::test]
async fn bytes_take_half_the_round_trip_between_regions_and_no_time_inside_one() {
    let network = Network::new().await;
    let (mut far, mut leader) = network.connect(FAR).await;
    assert!((ONE_WAY..ONE_WAY * 3 / 2).contains(&one_way_time(&mut far, &mut leader).await));
    assert!((ONE_WAY..ONE_WAY * 3 / 2).contains(&one_way_time(&mut leader, &mut far).await));
    let (mut near, mut leader) = network.connect(NEAR).await;
    assert!(one_way_time(&mut near, &mut leader).await < ONE_WAY / 2);
}

#[tokio::test]
async fn a_stream_keeps_its_order_through_jitter_and_loss() {
    let network = Network::new().await;
    let (mut far, mut leader) = network.connect(FAR).await;
    network.relay.change(|faults| faults.degradation = Degradation { jitter: ONE_WAY, loss: 0.02 });
    let bytes = random_bytes(200_000);
    let send = async {
        for piece in bytes.chunks(1000) {
            far.write_all(piece).await.unwrap();
            sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::join!(send, expect_bytes(&mut leader, &bytes));
}

#[tokio::test]
async fn a_one_way_partition_blocks_the_sender_and_no_bytes_are_lost_when_it_heals() {
    let network = Network::new().await;
    let (mut far, mut leader) = network.connect(FAR).await;
    network.cut(FAR, LEADER);
    let bytes = random_bytes(96 << 20);
    let mut sent = 0;
    while let Ok(written) = timeout(QUIET_PERIOD, far.write(&bytes[sent..])).await {
        sent += written.unwrap();
        assert!(sent < bytes.len(), "the relay holds bytes without bound");
    }
    expect_nothing(&mut leader).await;
    leader.write_all(b"the other way is open").await.unwrap();
    expect_bytes(&mut far, b"the other way is open").await;

    network.heal();
    tokio::join!(async { far.write_all(&bytes[sent..]).await.unwrap() }, expect_bytes(&mut leader, &bytes));
}

#[tokio::test]
async fn a_close_does_not_cross_a_partition_even_if_the_other_end_keeps_sending() {
    let network = Network::new().await;
    let (mut near, mut leader) = network.connect(NEAR).await;
    network.cut(LEADER, NEAR);
    leader.write_all(b"last words").await.unwrap();
    drop(leader);
    for _ in 0..3 {
        near.write_all(b"anyone there?").await.unwrap();
        expect_nothing(&mut near).await;
    }
    network.heal();
    expect_bytes(&mut near, b"last words").await;
    expect_end(&mut near).await;
    network.wait_until_idle().await;
}

#[tokio::test]
async fn a_connection_attempt_during_a_partition_of_either_direction_never_completes_and_leaves_nothing_behind()
 {
    for (from, to) in [(FAR, LEADER), (LEADER, FAR)] {
        let network = Network::new().await;
        network.cut(from, to);
        let mut far = network.dial(FAR).await;
        expect_nothing(&mut far).await;
        network.heal();
        assert!(timeout(QUIET_PERIOD, network.leader.accept()).await.is_err());
        drop(far);
        network.wait_until_idle().await;
        network.connect(FAR).await;
    }
}

#[tokio::test]
async fn a_dead_leader_refuses_after_a_round_trip() {
    let mut network = Network::new().await;
    network.leader = listen("127.0.0.1:0".parse().unwrap()).unwrap();
    let connected_at = Instant::now();
    expect_end(&mut network.dial(FAR).await).await;
    assert!(connected_at.elapsed() >= 2 * ONE_WAY);
}

#[tokio::test]
async fn a_connection_with_an_invalid_first_line_is_closed() {
    let network = Network::new().await;
    for greeting in ["GET / HTTP/1.1\n", "LIANA/1 test nobody a-leader-1\n", "LIANA/1 test\n"] {
        let mut client = TcpStream::connect(network.address).await.unwrap();
        client.write_all(greeting.as_bytes()).await.unwrap();
        expect_end(&mut client).await;
    }
}
