//! Without any setting, neither another user of the machine nor a web page gets at the graph.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;

use crate::harness::{Client, TestEnv, eventually, read_until_closed};

#[track_caller]
fn assert_private(env: &TestEnv, name: &str) {
    assert_eq!(fs::metadata(env.path(name)).unwrap().permissions().mode() & 0o077, 0, "{name}");
}

#[test]
fn only_their_owner_can_read_a_data_folder_a_backup_an_export_and_the_key_of_liana_dev() {
    let env = TestEnv::new();
    let mut server = env.serve("");
    env.run(&format!("backup backup --connect {}", env.address()));
    env.run(&format!("export graph.jsonl --objects post --connect {}", env.address()));
    ["data", "backup", "graph.jsonl"].into_iter().for_each(|name| assert_private(&env, name));
    server.stop(rustix::process::Signal::TERM);

    let _dev =
        env.spawn(&format!("dev --dir dev --regions a --survive nothing --port {}", env.port)).await_ready();
    eventually("the control port is open", || env.path("dev/control").exists());
    assert_private(&env, "dev/control");
}

#[test]
fn a_server_without_keys_refuses_foreign_host_names_on_every_address() {
    let env = TestEnv::new();
    let _server = env.serve("--bind 0.0.0.0 --insecure --http-host liana");
    let address = Client::connect(&env.address()).http_addresses("follower").remove(0);
    for (host, status) in [("rebound.example", " 403 "), ("localhost", " 200 "), ("liana:7380", " 200 ")] {
        let mut socket = TcpStream::connect(&address).unwrap();
        write!(socket, "GET /v1/topology HTTP/1.0\r\nHost: {host}\r\n\r\n").unwrap();
        assert!(read_until_closed(socket).contains(status), "{host}");
    }
}

#[test]
#[ignore = "a known issue"]
fn a_reader_cannot_tell_a_purged_key_from_one_that_never_was() {
    use crate::import_keys::{import_user, purge};
    let env = TestEnv::new();
    let _server = env.serve("");
    let (mut db, id) =
        (crate::harness::Client::connect(&env.address()), |key| liana_client::key_id("user", key));
    env.run(&import_user(&env, &env.address(), "mina"));
    purge(&mut db, id("mina"));
    let guards =
        ["mina", "nobody"].map(|key| crate::backup::count(&mut db, id(key) - (1 << 62), "liana_key"));
    assert_eq!(guards[0], guards[1], "the defect");
}
