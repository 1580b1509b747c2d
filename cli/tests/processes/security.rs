//! Closed by default: certificates, passwords and roles.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::time::Duration;

use liana_model::cluster::{ClusterSpec, Topology};
use liana_protocol::peer::Hello;
use liana_security::{Credentials, Identity, KeyFolder};

use crate::harness::{Client, Dev, Process, Site, eventually, obtain};
use crate::limits::last_words;

/// A leader and a follower, made by `liana init`.
struct Cluster<'a> {
    site: &'a Site,
    /// By role: read, write and admin.
    passwords: [String; 3],
    nodes: [Process; 2],
}

fn init(site: &Site, file: &str) -> [String; 3] {
    let nodes = format!("--follower a={} --leader a=127.0.0.1:{}", site.address(), site.port + 2);
    let advice = site.run(&format!("init --cluster {file} --survive nothing {nodes}"));
    ["read", "write", "admin"].map(|role| {
        let line = advice.lines().find_map(|line| line.strip_prefix("  ")?.strip_prefix(role));
        line.unwrap().trim().to_owned()
    })
}

fn serve(site: &Site, node: &str, flags: &str) -> Process {
    site.spawn(&format!("serve --cluster cluster.toml --node {node} --data {node} {flags}"))
}

impl Cluster<'_> {
    fn start(site: &Site) -> Cluster<'_> {
        let passwords = init(site, "cluster.toml");
        let nodes = ["a-leader-1", "a-follower-1"].map(|node| serve(site, node, "--keys cluster.keys"));
        site.run("bootstrap");
        let cluster = Cluster { site, passwords, nodes };
        cluster.client(&cluster.passwords[1]).insist("OBJ.PUT 1 post hello");
        cluster
    }

    fn stranger(&self) -> Client {
        Client::connect_securely(&self.site.address(), &self.site.path("cluster.keys/ca.pem"))
    }

    fn client(&self, password: &str) -> Client {
        let mut client = self.stranger();
        client.call::<()>(&format!("AUTH {password}"));
        client
    }

    fn socket(&self, offset: u16) -> TcpStream {
        let socket = TcpStream::connect(("127.0.0.1", self.site.port + offset)).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        socket
    }

    /// Sends the bytes over TLS, and gives all that comes back.
    fn exchange(&self, offset: u16, bytes: &str) -> String {
        let pass = Credentials::new(Some(&self.site.path("cluster.keys/ca.pem")), None).unwrap();
        let mut stream = pass.wrap(self.socket(offset)).unwrap();
        stream.write_all(bytes.as_bytes()).unwrap();
        last_words(stream)
    }

    fn status(&self, offset: u16, request: &str, authorization: &str) -> u16 {
        let request = format!("{request} HTTP/1.0\r\nAuthorization: {authorization}\r\n\r\n");
        self.exchange(offset, &request).split(' ').nth(1).unwrap().parse().unwrap()
    }

    /// Dials the leader as the follower does, but with any keys. Returns whether it is greeted.
    fn is_taken_for_the_follower(&self, tls: Arc<rustls::ClientConfig>) -> bool {
        let spec: ClusterSpec =
            toml::from_str(&fs::read_to_string(self.site.path("cluster.toml")).unwrap()).unwrap();
        let (topology, mut socket) = (Topology::new(spec).unwrap(), self.socket(2));
        let line = Hello::new(&topology, 1).line(&topology, 0);
        socket.write_all(Hello::announce_tls(&line).as_bytes()).unwrap();
        let connection =
            rustls::ClientConnection::new(tls, liana_security::tls_name_of("a-leader-1")).unwrap();
        let mut stream = rustls::StreamOwned::new(connection, socket);
        stream.write_all(line.as_bytes()).and_then(|()| stream.read_exact(&mut [0; 7])).is_ok()
    }
}

#[test]
fn each_role_may_do_its_own_and_no_more() {
    let site = Site::new();
    let cluster = Cluster::start(&site);
    let commands = ["OBJ.GET 1", "OBJ.PUT 2 post x", "LINK.DEFINE likes"];
    for (rank, password) in cluster.passwords.iter().enumerate() {
        let mut db = cluster.client(password);
        commands[..=rank].iter().for_each(|command| db.call::<()>(command));
        commands[rank + 1..].iter().for_each(|command| assert_eq!(db.refusal(command), "NOPERM"));
        assert_eq!(db.data("2 FRESH").is_some(), rank > 0);
    }
}

#[test]
fn a_stranger_can_only_log_in_and_no_password_is_written_down() {
    let site = Site::new();
    let cluster = Cluster::start(&site);
    let (mut db, [read, _, admin]) = (cluster.stranger(), &cluster.passwords);
    for wrong in ["AUTH guess", &format!("AUTH admin {read}"), "HELLO 3 AUTH default guess"] {
        assert_eq!(db.refusal(wrong), "WRONGPASS");
    }
    for command in
        ["OBJ.GET 1", "OBJ.DEL 1", "LINK.COUNT 1 secret", "TOPOLOGY", "INFO", "PING", "HELLO 3", "WHAT"]
    {
        assert_eq!(db.refusal(command), "NOAUTH");
    }
    db.call::<()>(&format!("HELLO 2 AUTH default {read}"));
    assert_eq!(db.data(1).unwrap(), "hello");
    db.call::<()>(&format!("AUTH admin {admin}"));
    db.call::<()>("LINK.DEFINE likes");

    let mut written: Vec<_> = site.contents("").into_values().collect();
    written.extend(cluster.nodes.iter().map(|node| node.output().into_bytes()));
    for text in written.iter().map(|bytes| String::from_utf8_lossy(bytes)) {
        assert!(!cluster.passwords.iter().any(|password| text.contains(password)));
    }
}

#[test]
fn a_stranger_gets_little_room_and_little_time() {
    let site = Site::new();
    let cluster = Cluster::start(&site);
    let mut plain = cluster.socket(0);
    plain.write_all(b"PING\r\n").unwrap();
    assert!(last_words(plain).starts_with("-ERR this port takes only TLS"));
    assert!(cluster.exchange(0, "*2\r\n$4\r\nAUTH\r\n$20000\r\n").contains("at most 16384 bytes"));
    assert_eq!(last_words(cluster.socket(0)).trim_matches(|c: char| c.is_control()), "");
}

#[test]
fn a_large_reply_comes_whole_through_tls_before_the_connection_ends() {
    let site = Site::new();
    let cluster = Cluster::start(&site);
    cluster.client(&cluster.passwords[1]).write(&format!("OBJ.PUT 1 large {}", "x".repeat(1 << 20)));
    let commands = format!("AUTH {}\r\n{}QUIT\r\n", cluster.passwords[0], "OBJ.GET 1\r\n".repeat(50));
    let replies = cluster.exchange(0, &commands);
    assert!(replies.matches('x').count() == 50 << 20 && replies.ends_with("x\r\n+OK\r\n"));
}

#[test]
fn the_same_roles_guard_http_on_every_node() {
    let site = Site::new();
    let cluster = Cluster::start(&site);
    let [read, write, admin] = cluster.passwords.each_ref().map(|password| format!("Bearer {password}"));
    for (offset, request) in
        [(1, "GET /"), (1, "GET /v1/objects/1"), (1, "GET /metrics"), (3, "GET /metrics")]
    {
        assert_eq!(cluster.status(offset, request, ""), 401);
        assert_eq!(cluster.status(offset, request, "Bearer guess"), 401);
        assert!(![401, 403].contains(&cluster.status(offset, request, &read)), "{request}");
    }
    assert_ne!(cluster.status(1, "GET /ready", ""), 401);
    assert_eq!(cluster.status(1, "DELETE /v1/objects/1", &read), 403);
    assert_eq!(cluster.status(1, "DELETE /v1/objects/1", &write), 200);
    assert_eq!(cluster.status(1, "PUT /v1/link-types/likes", &write), 403);
    assert!(![401, 403].contains(&cluster.status(1, "PUT /v1/link-types/likes", &admin)));

    use base64::prelude::{BASE64_STANDARD, Engine};
    let basic =
        |user| format!("Basic {}", BASE64_STANDARD.encode(format!("{user}:{}", cluster.passwords[0])));
    assert_eq!(["read", "admin"].map(|user| cluster.status(1, "GET /metrics", &basic(user))), [200, 401]);
}

#[test]
fn the_programs_own_commands_get_in_with_a_password_and_the_console_asks_nodes_as_a_node() {
    let site = Site::new();
    let cluster = Cluster::start(&site);
    let succeeds = |command: &str, role: usize| {
        let pass = [("LIANA_CA", "cluster.keys/ca.pem"), ("LIANA_PASSWORD", &cluster.passwords[role])];
        site.spawn_with(&command.replace('@', &site.address()), &pass).wait().success()
    };
    eventually("all is well", || succeeds("status --connect @", 0));
    assert!(!succeeds("backup --connect @ refused", 1));
    for command in [
        "backup --connect @ copy",
        "bench load --address @ --users 200",
        "bench run --address @ --users 200 --rate 200 --warm-up 0 --seconds 1",
    ] {
        assert!(succeeds(command, 2), "{command}");
    }
    let request =
        format!("GET /v1/status HTTP/1.0\r\nAuthorization: Bearer {}\r\n\r\n", cluster.passwords[0]);
    eventually("the console hears every node", || cluster.exchange(1, &request).contains(r#""problems":[]"#));
}

#[tokio::test]
async fn the_rust_client_gets_in_over_tls_and_tells_each_refusal_apart() {
    use liana_client::{Client, Config, Error, item};

    let site = Site::new();
    let cluster = Cluster::start(&site);
    let authority = fs::read(site.path("cluster.keys/ca.pem")).unwrap();
    let connect = |seed: &str| Client::connect(Config::new(seed).authority(authority.clone()));
    let url = |password: &str| format!("rediss://read:{password}@{}", site.address());
    assert!(matches!(connect(&site.address()).await, Err(Error::NoAuth(_))));
    assert!(matches!(connect(&url("guess")).await, Err(Error::WrongPassword(_))));
    assert!(matches!(Client::connect(&url(&cluster.passwords[0])).await, Err(Error::Unavailable(_))));

    let reader = connect(&url(&cluster.passwords[0])).await.unwrap();
    assert!(reader.read(item::object(1)).await.unwrap().is_some());
    assert!(matches!(reader.delete_object(1).await, Err(Error::NoPermission(_))));
    for command in
        ["SHARD.READVIEW 0", "SHARD.SCAN 0 1 0", "SHARD.RESERVE 0 0", "OUTBOX.DRAIN 0 1", "SHARD.REPLICAS 0"]
    {
        assert_eq!(cluster.client(&cluster.passwords[1]).refusal(command), "NOPERM");
    }
}

#[test]
fn only_a_nodes_own_certificate_lets_it_link() {
    let site = Site::new();
    let cluster = Cluster::start(&site);
    init(&site, "other.toml");
    let keys = |folder, node| Identity::load(&KeyFolder(site.path(folder)), node).unwrap().for_outgoing;
    // It trusts the leader, so it is the leader that refuses.
    let mut foreign = (*keys("cluster.keys", "a-follower-1")).clone();
    foreign.client_auth_cert_resolver = keys("other.keys", "a-follower-1").client_auth_cert_resolver.clone();
    let nameless = Credentials::new(Some(&site.path("cluster.keys/ca.pem")), None).unwrap().tls.unwrap();

    assert!(!cluster.is_taken_for_the_follower(nameless));
    assert!(!cluster.is_taken_for_the_follower(foreign.into()));
    assert!(!cluster.is_taken_for_the_follower(keys("cluster.keys", "a-leader-1")));
    assert!(cluster.is_taken_for_the_follower(keys("cluster.keys", "a-follower-1")));
}

#[test]
fn a_node_without_keys_is_refused_by_one_with_and_a_leader_must_prove_itself_too() {
    let site = Site::new();
    init(&site, "cluster.toml");
    init(&site, "other.toml");
    for (leader, follower, complaints) in [
        ("--keys cluster.keys", "", ["does not use TLS", ""]),
        ("", "--keys cluster.keys", ["it uses TLS", ""]),
        ("--keys other.keys", "--keys cluster.keys", ["", "invalid peer certificate"]),
    ] {
        let nodes = [serve(&site, "a-leader-1", leader), serve(&site, "a-follower-1", follower)];
        for (node, complaint) in nodes.iter().zip(complaints) {
            eventually(complaint, || node.output().contains(complaint));
        }
        assert!(nodes.iter().all(|node| !node.output().contains("link up")));
    }
}

#[test]
fn a_node_listens_beyond_loopback_only_with_its_keys_or_when_told_to() {
    let site = Site::new();
    init(&site, "cluster.toml");
    fs::copy(site.path("cluster.keys/a-follower-1.node"), site.path("cluster.keys/a-leader-1.node")).unwrap();
    for (node, flags, clue) in [
        ("a-follower-1", "--bind 0.0.0.0", "--insecure"),
        ("a-leader-1", "--bind 0.0.0.0", "--insecure"),
        ("a-leader-1", "--keys cluster.keys", "is not the certificate of a-leader-1"),
    ] {
        let mut refused = serve(&site, node, flags);
        assert!(!refused.wait().success() && refused.output().contains(clue) && !site.path(node).exists());
    }
    let _open = serve(&site, "a-follower-1", "--bind 0.0.0.0 --insecure");
    Client::connect(&site.address()).call::<()>("PING");
}

#[test]
fn a_standalone_server_listens_beyond_loopback_only_when_told_that_it_is_insecure() {
    let site = Site::new();
    let refusal = site.fail(&format!("serve --data data --port {} --bind 0.0.0.0", site.port));
    assert!(refusal.contains("give --keys, or else --insecure") && !site.path("data").exists());

    let server = site.serve("--bind 0.0.0.0 --insecure");
    assert!(server.output().contains(&format!("clients on {}", site.address())));
    Client::connect(&site.address()).write("OBJ.PUT 1 post hello");
    site.run(&format!("status --connect {}", site.address()));
    // Linux has other addresses on its loopback interface, which a listener on 127.0.0.1 would refuse.
    if cfg!(target_os = "linux") {
        assert_eq!(Client::connect(&format!("127.0.0.2:{}", site.port)).data(1).unwrap(), "hello");
    }
}

#[test]
fn a_standalone_server_with_keys_needs_tls_and_a_password() {
    let site = Site::new();
    site.run("init --survive nothing --leader local=127.0.0.1 --follower local=127.0.0.1");
    let password = site.run("keys user app --role write");
    let server = site.serve("--bind 0.0.0.0 --keys cluster.keys");
    assert!(server.output().contains("console at https://"));

    let mut client = Client::connect_securely(&site.address(), &site.path("cluster.keys/ca.pem"));
    assert_eq!(client.refusal("OBJ.GET 1"), "NOAUTH");
    client.call::<()>(&format!("AUTH app {}", password.trim()));
    client.write("OBJ.PUT 1 post hello");

    let environment = [("LIANA_CA", "cluster.keys/ca.pem"), ("LIANA_PASSWORD", password.trim())];
    assert!(site.spawn_with(&format!("status --connect {}", site.address()), &environment).wait().success());
}

#[test]
fn a_user_and_a_certificate_that_are_made_later_work() {
    let site = Site::new();
    init(&site, "cluster.toml");
    fs::remove_file(site.path("cluster.keys/a-follower-1.node")).unwrap();
    site.run("keys node a-follower-1");
    let [old, new] = [(); 2].map(|()| site.run("keys user app --role write"));
    let _nodes = ["a-leader-1", "a-follower-1"].map(|node| serve(&site, node, "--keys cluster.keys"));
    site.run("bootstrap");
    let mut db = Client::connect_securely(&site.address(), &site.path("cluster.keys/ca.pem"));
    assert_eq!(db.refusal(&format!("AUTH app {old}")), "WRONGPASS");
    db.call::<()>(&format!("AUTH app {new}"));
    db.insist("OBJ.PUT 1 post hello");
}

#[test]
fn a_secure_dev_cluster_comes_through_a_cut() {
    let site = Site::new();
    let dev = Dev::start(&site, &["a", "b", "c"], 20, "--followers 1 --secure");
    let folder = site.path(Dev::DIR);
    let password =
        fs::read_to_string(folder.join("client.env")).unwrap().split('\'').nth(3).unwrap().to_owned();
    let [mut a, mut b] = ["a-follower-1", "b-follower-1"].map(|node| {
        let mut db = Client::connect_securely(
            dev.node(node).client.as_ref().unwrap(),
            &folder.join("cluster.keys/ca.pem"),
        );
        db.call::<()>(&format!("AUTH {password}"));
        db
    });
    let (post, _, _) = a.write("OBJ.ADD post first");
    dev.fault("isolate a");
    b.insist(&format!("OBJ.UPDATE {post} second"));
    obtain("the links break", || dev.log("a-leader-1").find("link down"));
    dev.fault("heal");
    a.comes_to_see(post, "second");
}
