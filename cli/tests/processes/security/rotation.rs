//! Passwords, certificates and the authority are replaced while the nodes serve, by the steps in
//! `docs/operate/security.md`.

use std::fs;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use liana_security::{Identity, KeyFolder};

use super::{Cluster, HTTP_PORT, send_sighup};
use crate::harness::{Client, TestEnv, eventually};

/// Runs `steps` while one connection writes and reads without a pause, and while other connections are made afresh. No
/// request is retried, and none may fail. `steps` gets a function that waits until the load has made some progress.
fn under_load(cluster: &Cluster, password: &str, steps: impl FnOnce(&dyn Fn())) {
    let (is_done, rounds) = (AtomicBool::new(false), [const { AtomicU64::new(0) }; 2]);
    let repeat = |rounds: &AtomicU64, work: &mut dyn FnMut(u64)| {
        while !is_done.load(Relaxed) {
            work(rounds.fetch_add(1, Relaxed));
        }
    };
    std::thread::scope(|scope| {
        let mut lasting = cluster.client(password);
        let lasting_rounds = &rounds[0];
        let threads = [
            scope.spawn(move || {
                repeat(lasting_rounds, &mut |round| {
                    lasting.write(&format!("OBJ.PUT 2 post {round}"));
                    assert_eq!(lasting.data("2 FRESH").unwrap(), round.to_string());
                })
            }),
            scope.spawn(|| {
                repeat(&rounds[1], &mut |_| {
                    let commands = format!("AUTH {password}\r\nOBJ.GET 1 FRESH\r\nQUIT\r\n");
                    assert!(cluster.exchange(super::CLIENT_PORT, &commands).contains("hello"));
                    assert_eq!(
                        cluster.status(HTTP_PORT, "GET /v1/objects/1", &format!("Bearer {password}")),
                        200
                    );
                })
            }),
        ];
        let await_progress = || {
            for (rounds, thread) in rounds.iter().zip(&threads) {
                let before = rounds.load(Relaxed);
                eventually("the load goes on", || rounds.load(Relaxed) > before + 5 || thread.is_finished());
            }
        };
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| steps(&await_progress)));
        is_done.store(true, Relaxed);
        outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
    });
    assert!(cluster.nodes.iter().all(|node| !node.output().contains("link down")));
}

/// Makes the nodes reload one at a time, so that the load also runs while they differ.
fn change_keys_slowly(cluster: &Cluster, command: &str, await_progress: &dyn Fn()) {
    cluster.env.run(&format!("keys {command}"));
    for node in &cluster.nodes {
        send_sighup(node, "reloaded the keys");
        await_progress();
    }
}

#[test]
fn certificates_and_the_authority_rotate_under_load_without_a_failed_request_or_a_broken_connection() {
    let env = TestEnv::new();
    let cluster = Cluster::start(&env);
    let first_keys = Identity::load(&KeyFolder(env.path("cluster.keys")), "a-follower-1").unwrap();
    let first_authority = fs::read_to_string(env.path("cluster.keys/ca.pem")).unwrap();
    under_load(&cluster, &cluster.passwords[1], |await_progress| {
        for command in ["renew", "revoke a-leader-1 --superseded", "ca add", "ca switch", "ca retire"] {
            change_keys_slowly(&cluster, command, await_progress);
        }
    });

    let authority = fs::read_to_string(env.path("cluster.keys/ca.pem")).unwrap();
    assert!(authority.matches("BEGIN").count() == 1 && authority != first_authority);
    // This peer trusts the leader's new certificate, so the refusal comes from the leader.
    let new_keys = Identity::load(&KeyFolder(env.path("cluster.keys")), "a-follower-1").unwrap();
    let mut outdated = (*new_keys.for_outgoing).clone();
    outdated.client_auth_cert_resolver = first_keys.for_outgoing.client_auth_cert_resolver.clone();
    assert!(!cluster.is_accepted_as_the_follower(outdated.into()));
    let (_, keys) = cluster.run_as_admin("status --keys");
    assert!(keys.contains("all 2") && !keys.contains("Warning"), "{keys}");
    let console =
        format!("GET /v1/status HTTP/1.0\r\nAuthorization: Bearer {}\r\n\r\n", cluster.passwords[0]);
    eventually("the console reaches every node", || {
        cluster.exchange(HTTP_PORT, &console).contains(r#""problems":[]"#)
    });
}

#[test]
fn a_password_rotates_under_load_and_the_connections_of_a_retired_password_or_a_removed_user_end() {
    let env = TestEnv::new();
    let cluster = Cluster::start(&env);
    let old = cluster.change_keys("user app --role write");
    let mut straggler = cluster.client(&old);
    let mut new = String::new();
    under_load(&cluster, &old, |await_progress| {
        new = cluster.change_keys("password add app");
        await_progress();
    });
    straggler.call::<()>("PING");
    under_load(&cluster, &new, |await_progress| {
        change_keys_slowly(&cluster, "password retire app", await_progress)
    });
    assert!(straggler.try_call::<()>("PING").is_err());
    assert_eq!(cluster.anonymous_client().error_code(&format!("AUTH app {old}")), "WRONGPASS");
    assert_eq!(cluster.status(HTTP_PORT, "GET /v1/objects/1", &format!("Bearer {old}")), 401);

    let mut removed = cluster.client(&new);
    cluster.change_keys("remove-user app");
    assert!(removed.try_call::<()>("PING").is_err());
}

#[test]
fn an_admin_is_told_when_the_leader_has_not_loaded_its_password() {
    let env = TestEnv::new();
    let cluster = Cluster::start(&env);
    let password = env.run("keys password add admin");
    send_sighup(&cluster.nodes[1], "reloaded the keys");
    let mut admin = cluster.client(&password);
    assert!(
        admin.try_call::<()>("LINK.DEFINE likes").unwrap_err().to_string().contains("leader's users.toml")
    );
    assert!(cluster.run_as_admin("status").1.contains("different versions of users.toml"));

    send_sighup(&cluster.nodes[0], "reloaded the keys");
    admin.call::<()>("LINK.DEFINE likes");
    let head = format!(
        "Authorization: Bearer {}\r\nContent-Type: application/json\r\nContent-Length: 2",
        password.trim()
    );
    let response =
        cluster.exchange(HTTP_PORT, &format!("PUT /v1/link-types/tags HTTP/1.0\r\n{head}\r\n\r\n{{}}"));
    assert!(response.contains(" 200 "), "{response}");
}

#[test]
fn a_bad_file_is_reported_and_the_earlier_keys_stay_in_use() {
    let env = TestEnv::new();
    let cluster = Cluster::start(&env);
    super::init(&env, "other.toml");
    let read = |name: &str| fs::read_to_string(env.path(name)).unwrap();
    let mut open = cluster.client(&cluster.passwords[1]);
    for (file, bad) in [
        ("users.toml", String::new()),
        ("users.toml", "[[user]]\nname =".into()),
        ("ca.pem", String::new()),
        ("ca.pem", read("other.keys/ca.pem")),
        ("ca.crl", "garbage".into()),
        ("a-follower-1.node", read("cluster.keys/a-follower-1.node")[..700].into()),
        ("a-follower-1.node", read("cluster.keys/a-leader-1.node")),
    ] {
        let path = format!("cluster.keys/{file}");
        let good = read(&path);
        fs::write(env.path(&path), bad).unwrap();
        send_sighup(&cluster.nodes[1], "cannot reload the keys");
        fs::write(env.path(&path), good).unwrap();
        assert!(
            cluster.nodes[1]
                .output()
                .lines()
                .rfind(|line| line.contains("cannot reload"))
                .unwrap()
                .contains(file)
        );
        open.write("OBJ.PUT 1 post hello");
        cluster.client(&cluster.passwords[0]).data(1);
    }
    assert_eq!(cluster.metric(HTTP_PORT, "liana_keys_reload_failed"), 1);
    assert!(
        cluster.run_as_admin("status").1.contains("Warning: node a-follower-1: still uses its earlier keys")
    );
    send_sighup(&cluster.nodes[1], "reloaded the keys");
    assert_eq!(cluster.metric(HTTP_PORT, "liana_keys_reload_failed"), 0);
}

#[test]
fn a_certificate_that_will_soon_expire_gives_a_warning_and_one_that_has_expired_is_refused() {
    let env = TestEnv::new();
    let cluster = Cluster::start(&env);
    let expiry = || cluster.metric(HTTP_PORT, "liana_certificate_expiry_timestamp_seconds");
    let in_a_year = expiry();
    cluster.change_keys("renew --days 10");
    assert_eq!((in_a_year - expiry() + 3600) / 86_400, 355);
    eventually("a healthy cluster has a warning", || {
        let (is_healthy, text) = cluster.run_as_admin("status");
        is_healthy && text.contains("the certificate expires within 10 days")
    });

    let folder = KeyFolder(env.path("cluster.keys"));
    folder.renew(Duration::from_secs(3)).unwrap();
    let short_lived = Identity::load(&folder, "a-follower-1").unwrap();
    eventually("it expires", || Identity::load(&folder, "a-follower-1").is_err());
    assert!(!cluster.is_accepted_as_the_follower(short_lived.for_outgoing));
    send_sighup(&cluster.nodes[1], "the certificate has expired");
}

#[test]
fn a_standalone_server_survives_sighup_without_keys_and_reloads_them_if_it_has_some() {
    let env = TestEnv::new();
    let open = env.serve("");
    send_sighup(&open, "no keys to reload");
    Client::connect(&env.address()).write("OBJ.PUT 1 post hello");
    drop(open);

    env.run("init --survive nothing --leader local=127.0.0.1 --follower local=127.0.0.1");
    let closed = env.serve("--keys cluster.keys");
    let password = env.run("keys user app --role admin");
    send_sighup(&closed, "reloaded the keys");
    let mut client = Client::connect_securely(&env.address(), &env.path("cluster.keys/ca.pem"));
    client.call::<()>(&format!("AUTH {password}"));
    client.call::<()>("LINK.DEFINE likes");
}

#[tokio::test]
async fn the_rust_client_connects_with_a_bundle_whichever_authority_signs() {
    use liana_client::{Client, Config, item};

    let env = TestEnv::new();
    let cluster = Cluster::start(&env);
    cluster.change_keys("ca add");
    let bundle = fs::read(env.path("cluster.keys/ca.pem")).unwrap();
    let config = || Config::new(&env.address()).authority(bundle.clone()).password(&cluster.passwords[0]);
    let mut clients = vec![Client::connect(config()).await.unwrap()];
    for step in ["ca switch", "ca retire"] {
        cluster.change_keys(step);
        clients.push(Client::connect(config()).await.unwrap());
        for client in &clients {
            assert!(client.read(item::object(1)).await.unwrap().is_some());
        }
    }
}

#[test]
fn a_removed_user_cannot_finish_an_http_write_that_it_has_begun() {
    use std::io::{Read, Write};
    let env = TestEnv::new();
    let cluster = Cluster::start(&env);
    let credentials = liana_security::Credentials::new(Some(&env.path("cluster.keys/ca.pem")), None).unwrap();
    let mut stream = credentials.wrap(cluster.socket(HTTP_PORT)).unwrap();
    let body = r#"{"type":"post","data":"late"}"#;
    let head = format!(
        "Authorization: Bearer {}\r\nContent-Type: application/json\r\nContent-Length: {}",
        cluster.passwords[1],
        body.len()
    );
    write!(
        stream,
        "PUT /v1/objects/2 HTTP/1.1\r\n{head}\r\nExpect: 100-continue\r\nConnection: close\r\n\r\n"
    )
    .unwrap();
    // The node asks for the body only after it has checked the password.
    stream.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).unwrap();
    cluster.change_keys("remove-user write");
    _ = stream.write_all(body.as_bytes());
    assert_eq!(crate::harness::read_until_closed(stream), "");
    let object: redis::Value = cluster.client(&cluster.passwords[0]).call("OBJ.GET 2 FRESH");
    assert_eq!(object, redis::Value::Nil);
}

#[test]
fn a_revocation_counts_once_although_two_files_list_it() {
    let env = TestEnv::new();
    super::init(&env, "cluster.toml");
    env.run("keys revoke a-follower-1");
    let keys = Identity::load(&KeyFolder(env.path("cluster.keys")), "a-leader-1").unwrap();
    assert_eq!(keys.report.revoked, 1);
}
