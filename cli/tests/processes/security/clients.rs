//! What clients may do with each role, and with no role, over RESP and HTTP.

use std::fs;
use std::io::Write;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use super::{CLIENT_PORT, Cluster, HTTP_PORT, LEADER_HTTP_PORT};
use crate::harness::{TIMEOUT, TestEnv, eventually, read_until_closed};

#[test]
fn each_role_may_run_its_own_commands_and_those_of_lower_roles() {
    let env = TestEnv::new();
    let cluster = Cluster::start(&env);
    let commands = ["OBJ.GET 1", "OBJ.PUT 2 post x", "LINK.DEFINE likes"];
    for (rank, password) in cluster.passwords.iter().enumerate() {
        let mut db = cluster.client(password);
        for command in commands[..=rank].iter() {
            db.call::<()>(command);
        }
        for command in commands[rank + 1..].iter() {
            assert_eq!(db.error_code(command), "NOPERM");
        }
        assert_eq!(db.data("2 FRESH").is_some(), rank > 0);
    }
}

#[test]
fn an_anonymous_client_can_only_log_in_and_no_password_reaches_a_file_or_a_log() {
    let env = TestEnv::new();
    let cluster = Cluster::start(&env);
    let mut db = cluster.anonymous_client();
    let [read, _, admin] = &cluster.passwords;
    for wrong in ["AUTH guess", &format!("AUTH admin {read}"), "HELLO 3 AUTH default guess"] {
        assert_eq!(db.error_code(wrong), "WRONGPASS");
    }
    for command in
        ["OBJ.GET 1", "OBJ.DEL 1", "LINK.COUNT 1 secret", "TOPOLOGY", "INFO", "PING", "HELLO 3", "WHAT"]
    {
        assert_eq!(db.error_code(command), "NOAUTH");
    }
    db.call::<()>(&format!("HELLO 2 AUTH default {read}"));
    assert_eq!(db.data(1).unwrap(), "hello");
    db.call::<()>(&format!("AUTH admin {admin}"));
    db.call::<()>("LINK.DEFINE likes");

    let mut written: Vec<_> = env.contents("").into_values().collect();
    written.extend(cluster.nodes.iter().map(|node| node.output().into_bytes()));
    for text in written.iter().map(|bytes| String::from_utf8_lossy(bytes)) {
        assert!(!cluster.passwords.iter().any(|password| text.contains(password)));
    }
}

#[test]
fn an_anonymous_client_must_use_tls_keep_its_commands_small_and_log_in_soon() {
    let env = TestEnv::new();
    let cluster = Cluster::start(&env);
    let mut plain = cluster.socket(CLIENT_PORT);
    plain.write_all(b"PING\r\n").unwrap();
    assert!(read_until_closed(plain).starts_with("-ERR this port takes only TLS"));
    assert!(cluster.exchange(CLIENT_PORT, "*2\r\n$4\r\nAUTH\r\n$20000\r\n").contains("at most 16384 bytes"));
    assert_eq!(read_until_closed(cluster.socket(CLIENT_PORT)).trim_matches(|c: char| c.is_control()), "");
}

#[test]
fn a_large_reply_comes_whole_through_tls_before_the_connection_ends() {
    let env = TestEnv::new();
    let cluster = Cluster::start(&env);
    cluster.client(&cluster.passwords[1]).write(&format!("OBJ.PUT 1 large {}", "x".repeat(1 << 20)));
    let commands = format!("AUTH {}\r\n{}QUIT\r\n", cluster.passwords[0], "OBJ.GET 1\r\n".repeat(50));
    let replies = cluster.exchange(CLIENT_PORT, &commands);
    assert!(replies.matches('x').count() == 50 << 20 && replies.ends_with("x\r\n+OK\r\n"));
}

#[test]
fn the_same_roles_guard_http_on_every_node() {
    let env = TestEnv::new();
    let cluster = Cluster::start(&env);
    let [read, write, admin] = cluster.passwords.each_ref().map(|password| format!("Bearer {password}"));
    for (offset, request) in [
        (HTTP_PORT, "GET /"),
        (HTTP_PORT, "GET /v1/objects/1"),
        (HTTP_PORT, "GET /metrics"),
        (LEADER_HTTP_PORT, "GET /metrics"),
    ] {
        assert_eq!(cluster.status(offset, request, ""), 401);
        assert_eq!(cluster.status(offset, request, "Bearer guess"), 401);
        assert!(![401, 403].contains(&cluster.status(offset, request, &read)), "{request}");
    }
    assert_ne!(cluster.status(HTTP_PORT, "GET /ready", ""), 401);
    assert_eq!(cluster.status(HTTP_PORT, "DELETE /v1/objects/1", &read), 403);
    assert_eq!(cluster.status(HTTP_PORT, "DELETE /v1/objects/1", &write), 200);
    assert_eq!(cluster.status(HTTP_PORT, "PUT /v1/link-types/likes", &write), 403);
    assert!(![401, 403].contains(&cluster.status(HTTP_PORT, "PUT /v1/link-types/likes", &admin)));

    use base64::prelude::{BASE64_STANDARD, Engine};
    let basic =
        |user| format!("Basic {}", BASE64_STANDARD.encode(format!("{user}:{}", cluster.passwords[0])));
    assert_eq!(
        ["read", "admin"].map(|user| cluster.status(HTTP_PORT, "GET /metrics", &basic(user))),
        [200, 401]
    );
}

#[test]
fn over_http_blocks_and_purges_need_the_write_role_and_plans_and_the_feed_need_the_read_role() {
    let env = TestEnv::new();
    let cluster = Cluster::start(&env);
    let [read, write, _] = cluster.passwords.each_ref().map(|password| format!("Bearer {password}"));
    for request in ["POST /v1/write", "POST /v1/ids", "DELETE /v1/lists/1/likes", "POST /v1/objects/1/purge"]
    {
        assert_eq!(cluster.status(HTTP_PORT, request, &read), 403, "{request}");
        assert!(![401, 403].contains(&cluster.status(HTTP_PORT, request, &write)), "{request}");
    }
    for request in ["POST /v1/plan", "POST /v1/changes/read", "GET /v1/changes/0", "GET /v1/changes/0/info"] {
        assert_eq!(cluster.status(HTTP_PORT, request, ""), 401, "{request}");
        assert!(![401, 403].contains(&cluster.status(HTTP_PORT, request, &read)), "{request}");
    }
}

#[test]
fn the_tools_log_in_with_a_password_and_the_console_reaches_other_nodes_with_its_certificate() {
    let env = TestEnv::new();
    let cluster = Cluster::start(&env);
    let succeeds = |command: &str, role: usize| {
        let credentials = [("LIANA_CA", "cluster.keys/ca.pem"), ("LIANA_PASSWORD", &cluster.passwords[role])];
        env.spawn_with(&command.replace('@', &env.address()), &credentials).wait().success()
    };
    eventually("the cluster is healthy", || succeeds("status --connect @", 0));
    assert!(!succeeds("backup --connect @ refused", 1));
    cluster.client(&cluster.passwords[2]).call::<()>("LINK.DEFINE suggested");
    fs::write(env.path("tonight.csv"), "id1,id2\n1,2\n").unwrap();
    for flags in ["", "--replace-lists"] {
        assert!(succeeds(&format!("import --connect @ --links suggested tonight.csv {flags}"), 1), "{flags}");
    }
    for command in [
        "backup --connect @ copy",
        "import --connect @ --bulk --links loaded --inverse loaded_by tonight.csv",
        "bench load --address @ --users 200",
        "bench run --address @ --users 200 --rate 200 --warm-up 0 --seconds 1",
    ] {
        assert!(succeeds(command, 2), "{command}");
    }
    let request =
        format!("GET /v1/status HTTP/1.0\r\nAuthorization: Bearer {}\r\n\r\n", cluster.passwords[0]);
    eventually("the console reaches every node", || {
        cluster.exchange(HTTP_PORT, &request).contains(r#""problems":[]"#)
    });
}

#[tokio::test]
async fn the_rust_client_logs_in_over_tls_and_tells_each_refusal_apart() {
    use liana_client::{Client, Config, Error, item};

    let env = TestEnv::new();
    let cluster = Cluster::start(&env);
    let authority = fs::read(env.path("cluster.keys/ca.pem")).unwrap();
    let connect = |seed: &str| Client::connect(Config::new(seed).authority(authority.clone()));
    let url = |password: &str| format!("rediss://read:{password}@{}", env.address());
    assert!(matches!(connect(&env.address()).await, Err(Error::NoAuth(_))));
    assert!(matches!(connect(&url("guess")).await, Err(Error::WrongPassword(_))));
    assert!(matches!(Client::connect(&url(&cluster.passwords[0])).await, Err(Error::Unavailable(_))));

    let reader = connect(&url(&cluster.passwords[0])).await.unwrap();
    assert!(reader.read(item::object(1)).await.unwrap().is_some());
    assert!(matches!(reader.delete_object(1).await, Err(Error::NoPermission(_))));
    for command in [
        "SHARD.READVIEW 0",
        "SHARD.SCAN 0 1 0",
        "SHARD.RESERVE 0 0",
        "OUTBOX.DRAIN 0 1",
        "SHARD.PAUSE 0 0",
        "SHARD.FENCE 0 1 0",
        "SHARD.HISTORY 0",
        "SHARD.LOAD 0 0 STATUS",
        "SHARD.SETTLE 0 FORMAT 99",
        "SHARD.CHANGES 0 0",
        "SHARD.OPENCUT 0 0",
        "SHARD.READCUT 0 0 0",
        "SHARD.REPLICAS 0",
        "SLOWLOG GET",
        "SLOWLOG RESET",
        "CLIENT LIST",
    ] {
        assert_eq!(cluster.client(&cluster.passwords[1]).error_code(command), "NOPERM");
    }
}

#[test]
fn with_a_rediss_url_every_connection_of_a_tool_begins_with_tls() {
    use std::io::Read;
    let env = TestEnv::new();
    super::init(&env, "cluster.toml");
    let listener = std::net::TcpListener::bind(env.address()).unwrap();
    let environment = [("SSL_CERT_FILE", "cluster.keys/ca.pem"), ("LIANA_PASSWORD", "secret")];
    let address = env.address();
    let _backup =
        env.spawn_with(&format!("backup backup --connect {address},rediss://{address}"), &environment);
    // One connection is the client's, and the other looks for lost shards.
    let connections = [(); 2].map(|()| listener.accept().unwrap().0);
    for mut connection in &connections {
        let mut first = [0];
        connection.read_exact(&mut first).unwrap();
        assert_eq!(first, [0x16]);
    }
}

#[test]
fn a_command_that_has_the_revocation_list_sends_no_password_to_a_revoked_follower() {
    let env = TestEnv::new();
    let cluster = Cluster::start(&env);
    // The nodes are not told of these changes, as a thief's would not be.
    env.run("keys ca add");
    let (succeeded, output) = cluster.run_as_admin("export --objects post before.csv");
    assert!(succeeded, "{output}");
    env.run("keys revoke a-follower-1");
    let (succeeded, output) = cluster.run_as_admin("export --objects post after.csv");
    assert!(!succeeded && output.contains("Revoked"), "{output}");
}

#[tokio::test]
async fn a_client_that_has_only_the_authoritys_file_refuses_a_revoked_follower_and_no_other() {
    use liana_client::{Client, Config};

    let env = TestEnv::new();
    let cluster = Cluster::start(&env);
    let read = |name: &str| fs::read(env.path("cluster.keys").join(name)).unwrap();
    let config = || Config::new(&env.address()).authority(read("ca.pem")).password(&cluster.passwords[0]);
    env.run("keys revoke a-leader-1");
    env.run("keys ca add");
    assert!(Client::connect(config()).await.is_ok());

    let keys = liana_security::KeyFolder(env.path("cluster.keys"));
    assert_eq!(liana_security::Identity::load(&keys, "a-follower-1").unwrap().report.revoked, 1);

    let older_lists = read("ca.crl");
    env.run("keys revoke a-follower-1");
    for config in [config(), config().revocations(older_lists.clone())] {
        let error = Client::connect(config).await.err().expect("the revoked follower is refused");
        assert!(error.to_string().contains("Revoked"), "{error}");
    }
    fs::write(env.path("cluster.keys/ca.crl"), older_lists).unwrap();
    let (_, output) = cluster.run_as_admin("status");
    assert!(output.contains("Revoked"), "{output}");
}

/// After an orderly close, the kernel goes on trying to deliver the writes that it holds, even when their keys have expired.
#[tokio::test]
async fn the_rust_client_resets_the_connections_that_it_gives_up_with_or_without_revocation_lists() {
    use liana_client::{Client, Config};
    use tokio::io::AsyncReadExt;

    let env = TestEnv::new();
    super::init(&env, "cluster.toml");
    let read = |name: &str| fs::read(env.path("cluster.keys").join(name)).unwrap();
    let mute_follower = tokio::net::TcpListener::bind(env.address()).await.unwrap();
    let config = Config::new(&env.address()).authority(read("ca.pem"));
    for config in [config.clone(), config.revocations(read("ca.crl"))] {
        let end = async { mute_follower.accept().await?.0.read_to_end(&mut Vec::new()).await };
        let (_, end) = tokio::join!(Client::connect(config), end);
        assert_eq!(end.map_err(|error| error.kind()), Err(std::io::ErrorKind::ConnectionReset));
    }
}

#[test]
fn connections_on_the_beat_get_their_hits_and_misses_over_tls() {
    const READERS: u64 = 32;
    let env = TestEnv::new();
    let cluster = Cluster::start_with(&env, "--threads 1");
    let readers = Vec::from_iter((0..READERS).map(|_| cluster.client(&cluster.passwords[0])));
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        for (first_id, mut db) in (1000..).zip(readers) {
            let is_over = &is_over;
            scope.spawn(move || {
                db.call::<()>("CLIENT SLACK 4000");
                let began = Instant::now();
                for id in (first_id..).step_by(READERS as usize) {
                    assert_eq!([db.data(1), db.data(id)], [Some("hello".into()), None]);
                    if is_over.load(Relaxed) || began.elapsed() > TIMEOUT {
                        break;
                    }
                }
            });
        }
        eventually("all are on the beat", || {
            cluster.metric(HTTP_PORT, "liana_client_connections_batched") == READERS
        });
        is_over.store(true, Relaxed);
    });
}
