//! A thief has all of a follower's files, and talks to the leader in that follower's name.

use std::io::{self, Read};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use liana_model::Key;
use liana_model::catalog::LinkType;
use liana_model::cluster::{Edit, NodeSpec, Role, Topology};
use liana_model::command::{AdminCommand, Command, LinkEdit, ObjectEdit, Operation, Outcome, Write};
use liana_model::history::{HistoryId, ShardPosition};
use liana_model::query::Query;
use liana_protocol::peer::raft::{
    GroupMessage, HeartbeatStep, RaftMessage, RaftMessageKind, SharedHeartbeat, SnapshotOrder,
};
use liana_protocol::peer::{AdminProposal, Message, Proposal};
use liana_protocol::resp::{AdminKey, Password, Purpose, config_digest};
use liana_security::{Credentials, Identity, KeyFolder};
use rustix::process::Signal;

use super::peer::{FOLLOWER, LEADER, Peer};
use super::{Cluster, LEADER_HTTP_PORT, init, send_sighup, serve};
use crate::harness::{TestEnv, eventually, wait_for};

const FORBIDDEN: &str = "liana_forbidden_messages_total";

/// Takes the follower's keys, and stops the follower, which would otherwise take its connection back.
fn steal_keys(cluster: &mut Cluster) -> Identity {
    cluster.nodes[1].stop(Signal::KILL);
    Identity::load(&KeyFolder(cluster.env.path("cluster.keys")), "a-follower-1").unwrap()
}

fn connect(cluster: &Cluster, keys: &Identity) -> Peer {
    Peer::connect(cluster, keys.for_outgoing.clone()).unwrap()
}

fn proposal(shard: u16, operation: Operation) -> Proposal {
    let command = Command::Write(Write { operation, once: None, expires: u64::MAX });
    Proposal { shard, origin: FOLLOWER, request: 1, term: None, command }
}

fn propose(peer: &mut Peer, proposal: &Proposal, password: Option<&str>) -> Outcome {
    let proposal = proposal.clone();
    let message = match password.map(|password| Password::new(password.as_bytes())) {
        Some(password) => Message::ProposeAsAdmin(Box::new(AdminProposal { password, proposal })),
        None => Message::Propose(proposal),
    };
    peer.send(&message).unwrap();
    peer.receive(|message| if let Message::Outcome { outcome, .. } = message { Some(outcome) } else { None })
        .unwrap()
}

fn with_another_follower(config: &Topology) -> Topology {
    let node = NodeSpec::new("thief".into(), Role::Follower, "a", "127.0.0.1:1".into(), "127.0.0.1:2".into());
    config.edited(&[Edit::Add(node)]).unwrap().unwrap()
}

#[test]
fn an_admins_commands_need_an_admins_password_as_well_as_the_followers_key() {
    let env = TestEnv::new();
    let mut cluster = Cluster::start(&env);
    let keys = steal_keys(&mut cluster);
    let config = cluster.topology();
    let catalog = config.catalog_shard();
    let reconfigure =
        |next: &Topology| proposal(catalog, Operation::Reconfigure { config: next.encode().into() });
    let on_shard = |admin_command| proposal(0, Operation::AdminCommand { shard: 0, admin_command });
    let grown = with_another_follower(&config);
    let commands = [
        reconfigure(&grown),
        reconfigure(&grown.finalized(config.spec().format).unwrap()),
        on_shard(AdminCommand::OpenReadView),
        on_shard(AdminCommand::ReserveIds(1 << 40)),
        proposal(catalog, Operation::Define { name: "likes".into(), inverse: None }),
    ];
    let users = std::fs::read_to_string(env.path("cluster.keys/users.toml")).unwrap();
    let admins_digest = users.rsplit('"').nth(1).unwrap();
    let [read, write, admin] = cluster.passwords.each_ref().map(|password| Some(password.as_str()));

    let mut thief = connect(&cluster, &keys);
    for command in &commands {
        for password in [None, Some(""), Some(admins_digest), read, write] {
            let outcome = propose(&mut thief, command, password);
            assert!(matches!(&outcome, Outcome::Invalid(why) if why.contains("admin")), "{outcome:?}");
        }
        // The command is valid, so the password is all that the attempts above lacked.
        let outcome = propose(&mut thief, command, admin);
        assert!(matches!(outcome, Outcome::Done(_)), "{outcome:?}");
    }
    assert_eq!(cluster.metric(LEADER_HTTP_PORT, FORBIDDEN), 25);
    eventually("the node logs it", || cluster.nodes[0].output().contains("refused a follower's message"));
    let password = cluster.passwords[2].as_bytes();
    let mut stored = env.contents("a-leader-1").into_values();
    assert!(!stored.any(|file| file.windows(password.len()).any(|bytes| bytes == password)));
}

#[test]
fn a_followers_key_can_neither_gossip_a_config_nor_take_part_in_raft() {
    let env = TestEnv::new();
    let mut cluster = Cluster::start(&env);
    let keys = steal_keys(&mut cluster);
    let mut thief = connect(&cluster, &keys);
    thief.send(&Message::HeartbeatRequest { stamp: 0, shards: vec![0] }).unwrap();
    let history = thief
        .receive(|message| match message {
            Message::Heartbeat { replicas, .. } => Some(replicas[0].position.history),
            _ => None,
        })
        .unwrap();
    let append = RaftMessage {
        kind: RaftMessageKind::Append,
        recovery_nonce: None,
        rebuilding: false,
        history,
        stamp: None,
        term: 1000,
        log_term: 0,
        index: 0,
        commit: 0,
        commit_term: 0,
        replicated: 0,
        entries: Vec::new(),
        reject: None,
    };
    let snapshot = SnapshotOrder { history, term: 1000, nonce: 0, number: 1, to: FOLLOWER, least_index: 0 };
    let new_id = proposal(0, Operation::NewId);
    let forbidden = [
        Message::Group { shard: 0, message: GroupMessage::Raft(append) },
        Message::Group { shard: 0, message: GroupMessage::SendSnapshot(snapshot) },
        Message::SharedHeartbeat(SharedHeartbeat { step: HeartbeatStep::Declined, shards: vec![(0, 1)] }),
        Message::Outcome { shard: 0, origin: LEADER, request: 0, outcome: Outcome::Unknown },
        Message::Propose(Proposal {
            command: Command::TrimOutbox { to: 1, through: u64::MAX },
            ..new_id.clone()
        }),
        Message::Propose(Proposal { origin: LEADER, ..new_id }),
    ];
    thief.send(&Message::Epoch(1)).unwrap();
    thief.send(&Message::ClusterConfig(with_another_follower(&cluster.topology()).encode().into())).unwrap();
    forbidden.iter().for_each(|message| thief.send(message).unwrap());
    assert!(thief.is_served());
    assert_eq!(cluster.metric(LEADER_HTTP_PORT, FORBIDDEN), forbidden.len() as u64);
    drop(thief);

    // The leader would send any later config to a follower that connects, before the outcome of a write.
    cluster.nodes[1] = serve(&env, "a-follower-1", "--keys cluster.keys");
    let mut admin = cluster.client(&cluster.passwords[2]);
    admin.write_with_retries("OBJ.PUT 1 post again");
    assert_eq!(Topology::decode(&admin.call::<Vec<u8>>("CONFIG.GET")).unwrap().epoch(), 0);
}

#[test]
fn a_config_that_is_forged_before_the_bootstrap_is_refused_and_any_later_config_stops_the_bootstrap() {
    let env = TestEnv::new();
    let passwords = init(&env, "cluster.toml");
    let nodes = ["a-leader-1", "a-follower-1"].map(|node| serve(&env, node, "--keys cluster.keys"));
    let mut cluster = Cluster { env: &env, passwords, nodes };
    eventually("the leader waits", || cluster.nodes[0].output().contains("run `liana bootstrap"));
    let keys = steal_keys(&mut cluster);
    let later = with_another_follower(&cluster.topology());
    let mut thief = connect(&cluster, &keys);
    thief.send(&Message::ClusterConfig(later.encode().into())).unwrap();
    assert!(thief.is_served());
    let over_http = keys.credentials().get(cluster.socket(LEADER_HTTP_PORT), "/v1/admin/config");
    assert!(format!("{over_http:?}").contains("403"), "{over_http:?}");
    cluster.nodes[0].stop(Signal::TERM);
    assert!(!cluster.nodes[0].output().contains("the cluster config has changed"));

    std::fs::write(env.path("later.toml"), toml::to_string(later.spec()).unwrap()).unwrap();
    cluster.nodes[0] =
        env.spawn("serve --cluster later.toml --node a-leader-1 --data later --keys cluster.keys");
    cluster.nodes[1] = serve(&env, "a-follower-1", "--keys cluster.keys");
    assert!(env.run_failing("bootstrap").contains("a-leader-1 has a later cluster config"));
}

#[test]
fn revoking_a_stolen_key_ends_the_thiefs_connection_and_a_new_key_lets_the_follower_back_in() {
    let env = TestEnv::new();
    let mut cluster = Cluster::start(&env);
    let stolen = steal_keys(&mut cluster);
    let mut thief = connect(&cluster, &stolen);
    let reads_report = || stolen.credentials().get(cluster.socket(LEADER_HTTP_PORT), "/v1/report").is_ok();
    assert!(thief.is_served() && reads_report());

    env.run("keys node a-follower-1");
    env.run("keys revoke a-follower-1 --superseded");
    send_sighup(&cluster.nodes[0], "reloaded the keys");
    eventually("the connection ends", || !thief.is_served());
    eventually("the leader says why", || cluster.nodes[0].output().contains("the certificate is revoked"));
    assert!(!cluster.is_accepted_as_the_follower(stolen.for_outgoing.clone()) && !reads_report());

    // A proof of the new certificate that was made for another connection is of no use.
    let renewed = Identity::load(&KeyFolder(env.path("cluster.keys")), "a-follower-1").unwrap();
    let mut other_connection = rustls::Connection::from(
        rustls::ClientConnection::new(
            renewed.for_outgoing.clone(),
            liana_security::tls_name_of("a-leader-1"),
        )
        .unwrap(),
    );
    let mut socket = cluster.socket(LEADER_HTTP_PORT);
    wait_for("a handshake", || {
        other_connection.complete_io(&mut socket).unwrap();
        (!other_connection.is_handshaking()).then_some(())
    });
    let mut replayer = connect(&cluster, &renewed);
    replayer.send(&Message::Certificate(renewed.prove(&other_connection).unwrap().into())).unwrap();
    assert!(!replayer.is_served());
    eventually("the node logs it", || cluster.nodes[0].output().contains("whose key it does not hold"));

    cluster.nodes[1] = serve(&env, "a-follower-1", "--keys cluster.keys");
    cluster.client(&cluster.passwords[1]).write_with_retries("OBJ.PUT 1 post again");
}

#[test]
fn a_key_that_the_config_does_not_admit_keeps_only_one_connection() {
    let env = TestEnv::new();
    let cluster = Cluster::start(&env);
    let later = with_another_follower(&cluster.topology());
    std::fs::write(env.path("later.toml"), toml::to_string(later.spec()).unwrap()).unwrap();
    env.run("keys node thief --cluster later.toml");
    let keys = Identity::load(&KeyFolder(env.path("cluster.keys")), "thief").unwrap();
    let visit = || Peer::connect_as(&cluster, &later, FOLLOWER + 1, keys.for_outgoing.clone());
    eventually("the second connection replaces the first", || {
        let visits = [visit(), visit()];
        visits.iter().all(Result::is_ok)
            && cluster.metric(LEADER_HTTP_PORT, "liana_unauthenticated_evicted_total") > 0
    });
}

fn link(id2: u64, kind: LinkType) -> Operation {
    Operation::Link { id1: 1, kind, id2, edit: LinkEdit::Add { time: None, data: Default::default() } }
}

#[test]
fn a_leader_refuses_values_that_no_client_could_have_given() {
    let env = TestEnv::new();
    let mut cluster = Cluster::start(&env);
    let keys = steal_keys(&mut cluster);
    let shard = cluster.topology().shard_of(1);
    let mut thief = connect(&cluster, &keys);
    let oversized = ObjectEdit::Put { kind: "post".into(), data: vec![0; 2 << 20].into(), keep_type: false };
    for operation in [
        Operation::Object { id: 1, if_version: None, edit: oversized },
        link(Key::CATALOG.id, LinkType { id: 1, inverse: None }),
        link(1, LinkType { id: 1, inverse: Some(0) }),
    ] {
        let outcome = propose(&mut thief, &proposal(shard, operation), None);
        assert!(matches!(outcome, Outcome::Invalid(_)), "{outcome:?}");
    }
    let position = ShardPosition { history: HistoryId(u64::MAX), ..ShardPosition::default() };
    thief.send(&Message::FurthestSeen { shard, position }).unwrap();
    eventually("all four are refused", || cluster.metric(LEADER_HTTP_PORT, FORBIDDEN) == 4);

    let queries = vec![Query::Count; 1 << 20];
    _ = thief.send(&Message::Query { request: 0, key: Key::list(1, 1), queries, max_bytes: 0 });
    assert!(!thief.is_served());
}

#[test]
fn once_the_thief_is_gone_its_links_of_no_type_stop_nothing_and_a_recovery_undoes_its_false_report() {
    let env = TestEnv::new();
    let mut cluster = Cluster::start(&env);
    let keys = steal_keys(&mut cluster);
    let shard = cluster.topology().shard_of(1);
    let mut thief = connect(&cluster, &keys);
    let forged = proposal(shard, link(2, LinkType { id: 777, inverse: None }));
    assert!(matches!(propose(&mut thief, &forged, None), Outcome::Done(_)));
    thief.send(&Message::HeartbeatRequest { stamp: 0, shards: vec![shard] }).unwrap();
    let real = thief
        .receive(|message| {
            if let Message::Heartbeat { replicas, .. } = message { Some(replicas[0].position) } else { None }
        })
        .unwrap();
    thief
        .send(&Message::FurthestSeen { shard, position: ShardPosition { nonce: !real.nonce, ..real } })
        .unwrap();
    eventually("the shard refuses", || cluster.nodes[0].output().contains("the shard refuses"));
    assert!(cluster.nodes[0].output().contains(r#"reported_by=["a-follower-1"]"#));
    drop(thief);

    cluster.nodes[1] = serve(&env, "a-follower-1", "--keys cluster.keys");
    eventually("the loss is reported", || cluster.run_as_admin("recover").1.contains("--accept-loss"));
    let (is_recovered, output) = cluster.run_as_admin("recover --all --accept-loss");
    assert!(is_recovered, "{output}");
    let mut client = cluster.client(&cluster.passwords[1]);
    client.write_with_retries("OBJ.PUT 2 post again");
    let (_, _, data): (u64, String, String) =
        wait_for("the object", || client.try_call("OBJ.GET 1 FRESH").ok());
    assert_eq!(data, "hello");
    for command in ["backup backup", "check"] {
        let (succeeded, output) = cluster.run_as_admin(command);
        assert!(succeeded, "{output}");
    }
    // A recovery begins a new feed, in which the purge shows the link.
    client.write_with_retries("OBJ.PURGE 1");
    eventually("the feed passes the link", || {
        let feed = client.try_call::<redis::Value>(&format!("XINFO STREAM changes:{shard}"));
        format!("{feed:?}").contains("#777")
    });
}

#[test]
fn a_thief_that_has_used_the_last_type_number_and_stopped_the_catalog_cannot_prevent_new_types() {
    let env = TestEnv::new();
    let mut cluster = Cluster::start(&env);
    cluster.client(&cluster.passwords[2]).call::<()>("LINK.DEFINE likes");
    let keys = steal_keys(&mut cluster);
    let (shard, catalog) = (cluster.topology().shard_of(1), cluster.topology().catalog_shard());
    let mut thief = connect(&cluster, &keys);
    let forged = proposal(shard, link(2, LinkType { id: u16::MAX, inverse: None }));
    assert!(matches!(propose(&mut thief, &forged, None), Outcome::Done(_)));
    let highest = (1 << 61) - 1;
    let position = ShardPosition { history: HistoryId(highest), version: highest, ..Default::default() };
    thief.send(&Message::FurthestSeen { shard: catalog, position }).unwrap();
    eventually("the catalog refuses", || cluster.nodes[0].output().contains("the shard refuses"));
    drop(thief);

    cluster.nodes[1] = serve(&env, "a-follower-1", "--keys cluster.keys");
    eventually("the loss is reported", || cluster.run_as_admin("recover").1.contains("--accept-loss"));
    let (is_recovered, output) = cluster.run_as_admin("recover --all --accept-loss");
    assert!(is_recovered, "{output}");
    let mut admin = cluster.client(&cluster.passwords[2]);
    eventually("a type is defined", || admin.try_call::<()>("LINK.DEFINE follows NUMBER 2").is_ok());
    for kind in ["likes", "follows"] {
        admin.write_with_retries(&format!("LINK.ADD 1 {kind} 3"));
    }
    let (_, version, _) = admin.write(&format!("SHARD.RESERVE {catalog} 0"));
    assert!(version < highest / 2, "the thief has set the catalog's versions");
}

/// What a thief with the follower's key is sent by an admin's command, if it can answer at one of the cluster's ports.
fn overheard(cluster: &Cluster, port: u16, command: &str) -> String {
    let keys = Identity::load(&KeyFolder(cluster.env.path("cluster.keys")), "a-follower-1").unwrap();
    let listener = TcpListener::bind(("127.0.0.1", cluster.env.port + port)).unwrap();
    let credentials = [("LIANA_CA", "cluster.keys/ca.pem"), ("LIANA_PASSWORD", &cluster.passwords[2])];
    let _command = cluster.env.spawn_with(command, &credentials);
    listener.set_nonblocking(true).unwrap();
    let (socket, _) = wait_for("the command connects", || listener.accept().ok());
    let mut stream =
        rustls::StreamOwned::new(rustls::ServerConnection::new(keys.for_clients).unwrap(), socket);
    String::from_utf8_lossy(std::io::BufRead::fill_buf(&mut stream).unwrap_or_default()).into()
}

#[test]
fn a_followers_key_cannot_pose_as_a_leader_to_get_an_admins_password() {
    let env = TestEnv::new();
    let mut cluster = Cluster::start(&env);
    cluster.nodes[0].stop(Signal::KILL);
    assert_eq!(overheard(&cluster, LEADER_HTTP_PORT, &format!("recover --connect {}", env.address())), "");
}

#[test]
fn a_followers_key_does_not_get_the_password_of_an_admin_who_logs_in_at_its_address() {
    let env = TestEnv::new();
    let mut cluster = Cluster::start(&env);
    cluster.nodes[1].stop(Signal::KILL);
    let heard = overheard(&cluster, super::CLIENT_PORT, &format!("status --connect {}", env.address()));
    assert!(!heard.contains(&cluster.passwords[2]), "the defect: the thief has the password");
}

#[test]
fn what_a_follower_sees_of_an_admins_commands_neither_changes_the_config_nor_gives_a_leader_orders() {
    let env = TestEnv::new();
    let mut cluster = Cluster::start(&env);
    let keys = steal_keys(&mut cluster);
    let key = AdminKey::of(cluster.passwords[2].as_bytes()).unwrap();
    for command in ["status", "recover", "backup saved", "reconfigure file", "proxy --port 0"] {
        let heard =
            overheard(&cluster, super::CLIENT_PORT, &format!("{command} --connect {}", env.address()));
        assert!(
            heard.contains(&key.command_password()) && !heard.contains(&cluster.passwords[2]),
            "{command}: {heard}"
        );
    }
    let config = cluster.topology();
    let (forged, path) = (with_another_follower(&config).encode(), "/v1/admin/orders");
    let reconfigure =
        proposal(config.catalog_shard(), Operation::Reconfigure { config: forged.clone().into() });
    let post = |path, password| {
        cluster.status(LEADER_HTTP_PORT, &format!("POST {path}"), &format!("Bearer {password}"))
    };
    let sign =
        |next: &[u8], edited| key.sign_command(&[b"CONFIG.SET", next, &config_digest(edited)]).unwrap();
    let grown = with_another_follower(&config);
    let mut thief = connect(&cluster, &keys);
    for seen in [
        key.command_password(),
        key.sign(Purpose::Config(&config.encode())),
        key.sign(Purpose::Config(&forged)),
        sign(&config.encode(), &config),
        sign(&forged, &grown),
        key.sign(Purpose::Post { node: "a-follower-1", path }),
    ] {
        let outcome = propose(&mut thief, &reconfigure, Some(&seen));
        assert!(matches!(&outcome, Outcome::Invalid(why) if why.contains("admin")), "{outcome:?}");
        assert_eq!([path, "/v1/admin/config"].map(|path| post(path, seen.clone())), [403; 2]);
    }
    let outcome = propose(&mut thief, &reconfigure, Some(&sign(&forged, &config)));
    assert!(matches!(outcome, Outcome::Done(_)), "{outcome:?}");
    // An admin whose config has been replaced meanwhile is told so, and edits the new one.
    assert_eq!(propose(&mut thief, &reconfigure, Some(&sign(&forged, &config))), Outcome::Conflict(1));
    assert_eq!(post(path, key.sign(Purpose::Post { node: "a-leader-1", path })), 415, "it lacks only a body");
}

#[test]
fn a_command_signs_the_config_that_it_proposes_wherever_it_was_given_the_password() {
    let env = TestEnv::new();
    let cluster = Cluster::start(&env);
    let add = |offset| {
        let [address, http] = [offset, offset + 1].map(|offset| format!("127.0.0.1:{}", env.port + offset));
        format!("reconfigure add f{offset} --role follower --region a --address {address} --http {http}")
    };
    let (is_added, output) = cluster.run_as_admin(&add(10));
    assert!(is_added, "{output}");
    let url = format!("rediss://admin:{}@{}", cluster.passwords[2], env.address());
    env.run(&format!("{} --connect {url} --ca cluster.keys/ca.pem", add(20)));
    let config: Vec<u8> = cluster.client(&cluster.passwords[2]).call("CONFIG.GET");
    assert_eq!(Topology::decode(&config).unwrap().spec().nodes.len(), 4);
}

#[test]
fn what_a_follower_sees_of_an_admins_commands_gives_no_command_for_a_shard() {
    let env = TestEnv::new();
    let mut cluster = Cluster::start(&env);
    let keys = steal_keys(&mut cluster);
    let heard = overheard(&cluster, super::CLIENT_PORT, &format!("status --connect {}", env.address()));
    let reserve = Operation::AdminCommand { shard: 0, admin_command: AdminCommand::ReserveIds(1 << 40) };
    let outcome = propose(&mut connect(&cluster, &keys), &proposal(0, reserve), heard.lines().last());
    assert!(matches!(outcome, Outcome::Invalid(_)), "the defect: {outcome:?}");
}

#[test]
#[ignore = "a known issue"]
fn a_follower_cannot_repeat_a_command_that_an_admin_has_signed() {
    let env = TestEnv::new();
    let mut cluster = Cluster::start(&env);
    let keys = steal_keys(&mut cluster);
    let key = AdminKey::of(cluster.passwords[2].as_bytes()).unwrap();
    let seen = key.sign_command(&[b"SHARD.PAUSE", b"0", b"1"]).unwrap();
    let pause = proposal(0, Operation::AdminCommand { shard: 0, admin_command: AdminCommand::Pause(1) });
    let [first, second] = [(); 2].map(|()| propose(&mut connect(&cluster, &keys), &pause, Some(&seen)));
    assert!(matches!(first, Outcome::Done(_)), "{first:?}");
    assert!(matches!(second, Outcome::Invalid(_)), "the defect: {second:?}");
}

#[test]
#[ignore = "a known issue"]
fn a_followers_key_cannot_stop_a_shard_with_a_position_that_no_leader_has_had() {
    let env = TestEnv::new();
    let mut cluster = Cluster::start(&env);
    let keys = steal_keys(&mut cluster);
    let shard = cluster.topology().shard_of(1);
    let mut thief = connect(&cluster, &keys);
    let position = ShardPosition { history: HistoryId(1 << 60), version: 1 << 60, ..Default::default() };
    thief.send(&Message::FurthestSeen { shard, position }).unwrap();
    for _ in 0..2 {
        let outcome = propose(&mut thief, &proposal(shard, Operation::NewId), None);
        assert!(matches!(outcome, Outcome::Done(_)), "the defect: {outcome:?}");
    }
}

/// Passes on whatever has arrived, with each `truth` replaced by a `lie` of the same length.
fn pass_on(from: &mut impl Read, to: &mut impl io::Write, lies: &[(&str, &str)]) -> io::Result<()> {
    let mut bytes = Vec::new();
    let error = from.read_to_end(&mut bytes).err().unwrap_or(io::ErrorKind::UnexpectedEof.into());
    for (truth, lie) in lies {
        while let Some(at) = bytes.windows(truth.len()).position(|it| it == truth.as_bytes()) {
            bytes[at..][..truth.len()].copy_from_slice(lie.as_bytes());
        }
    }
    to.write_all(&bytes)?;
    if error.kind() == io::ErrorKind::WouldBlock { Ok(()) } else { Err(error) }
}

/// Answers with the follower's key as the follower does, but for one lie. Returns the address at which it does so.
fn start_liar(env: &TestEnv, truth: &str, lie: &str) -> String {
    let keys = Identity::load(&KeyFolder(env.path("cluster.keys")), "a-follower-1").unwrap();
    let credentials = Credentials::new(Some(&env.path("cluster.keys/ca.pem")), None).unwrap();
    let address = format!("127.0.0.1:{}", env.port + 10);
    let listener = TcpListener::bind(&address).unwrap();
    let [follower, own, truth, lie] = [&env.address(), &address, truth, lie].map(str::to_owned);
    let tls = keys.for_clients;
    let relay = move |socket: TcpStream| -> io::Result<()> {
        let upstream = TcpStream::connect(&follower)?;
        let mut command = rustls::StreamOwned::new(rustls::ServerConnection::new(tls).unwrap(), &socket);
        let mut honest = credentials.wrap(&upstream)?;
        // These finish the handshakes.
        io::Write::flush(&mut command)?;
        io::Write::flush(&mut honest)?;
        for socket in [&socket, &upstream] {
            socket.set_read_timeout(Some(Duration::from_millis(5)))?;
        }
        loop {
            pass_on(&mut command, &mut honest, &[])?;
            // Only a whole string of a reply ends a line, so the config keeps the follower's address.
            let [follower, own] = [&follower, &own].map(|address| format!("{address}\r\n"));
            pass_on(&mut honest, &mut command, &[(&follower, &own), (&truth, &lie)])?;
        }
    };
    std::thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            let relay = relay.clone();
            std::thread::spawn(move || relay(socket));
        }
    });
    address
}

#[test]
fn a_follower_cannot_falsify_the_config_that_an_admin_changes() {
    let env = TestEnv::new();
    let cluster = Cluster::start(&env);
    let [truth, lie, address, http] =
        [super::HTTP_PORT, 11, 20, 21].map(|offset| format!("127.0.0.1:{}", env.port + offset));
    let url = format!("rediss://admin:{}@{}", cluster.passwords[2], start_liar(&env, &truth, &lie));
    let add = format!("reconfigure add new --role follower --region a --address {address} --http {http}");
    let mut command = env.spawn(&format!("{add} --connect {url} --ca cluster.keys/ca.pem"));
    if !command.wait().success() {
        return assert!(command.output().contains("signature is not for"), "{}", command.output());
    }
    let mut admin = cluster.client(&cluster.passwords[2]);
    let config = wait_for("the new config", || {
        Topology::decode(&admin.call::<Vec<u8>>("CONFIG.GET")).ok().filter(|it| it.epoch() > 0)
    });
    let nodes = format!("{:?}", config.spec().nodes);
    assert!(!nodes.contains(&lie), "the defect: the admin has signed {nodes}");
}
