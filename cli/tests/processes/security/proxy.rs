//! A proxy's clients have their own users' rights, and never the proxy's or each other's.

use std::io::Write;
use std::net::TcpStream;

use rustix::process::{Signal, kill_process};

use super::{Cluster, init, send_sighup};
use crate::harness::{Client, TestEnv, eventually, read_until_closed, timed};
use crate::proxy::{METRICS_PASSWORD, Proxy, sweep};

const AUTHORITY: &str = "--ca cluster.keys/ca.pem";
const CERTIFICATE: &str =
    "--tls-cert cluster.keys/a-follower-1.node --tls-key cluster.keys/a-follower-1.node";

#[test]
fn each_connection_of_a_proxy_has_only_the_rights_of_its_own_password() {
    let env = TestEnv::new();
    let cluster = Cluster::start(&env);
    let [read, write, admin] = &cluster.passwords;
    let flags = "--ca cluster.keys/ca.pem --tls-cert cluster.keys/a-follower-1.node --tls-key cluster.keys/a-follower-1.node";
    let proxy = Proxy::start(&env, flags, &[("LIANA_PASSWORD", admin)]);
    let connect = || Client::connect_securely(&proxy.address, &env.path("cluster.keys/ca.pem"));
    let [mut reader, mut writer, mut boss] = [read, write, admin].map(|password| {
        let mut client = connect();
        client.call::<()>(&format!("AUTH {password}"));
        client.call::<()>("OBJ.GET 1");
        client
    });
    boss.call::<()>("LINK.DEFINE likes");
    let (_, _, token) = writer.write("LINK.ADD 1 likes 2");
    let plan = format!("PLAN QUIET RANGE 1 likes 0 9 COUNT @1 likes SESSION {token}");
    for client in [&mut reader, &mut cluster.client(read)] {
        assert_eq!(client.call::<((), Vec<(u64, (u64, u64))>)>(&plan).1, [(2, (0, 0))]);
    }

    let mut stranger = connect();
    for login in ["AUTH wrong".into(), "HELLO 2 AUTH default wrong".into(), format!("AUTH nobody {admin}")] {
        assert_eq!(stranger.error_code(&login), "WRONGPASS");
    }
    for command in ["OBJ.GET 1", "PLAN OBJ 1", "OBJ.DEL 1", "INFO", "PING", "HELLO 2", "MULTI"] {
        assert_eq!(stranger.error_code(command), "NOAUTH");
    }
    assert_eq!(writer.error_code("LINK.DEFINE hates"), "NOPERM");
    assert!(reader.block::<()>([format!("AUTH {admin}"), "OBJ.DEL 1".into()]).is_err());
    assert_eq!(reader.block::<()>(["OBJ.DEL 1"]).unwrap_err().code(), Some("EXECABORT"));
    assert_eq!(reader.error_code("AUTH wrong"), "WRONGPASS");
    boss.call::<()>(&format!("AUTH {read}"));
    for client in [&mut reader, &mut boss] {
        for command in ["OBJ.DEL 1", "CONFIG.GET", "CLIENT LIST"] {
            assert_eq!(client.error_code(command), "NOPERM");
        }
        assert_eq!(client.call::<(u64, String, String)>("OBJ.GET 1 FRESH").2, "hello");
    }

    let path = env.path("cluster.keys/users.toml");
    let mut users: toml::Table = std::fs::read_to_string(&path).unwrap().parse().unwrap();
    users["user"].as_array_mut().unwrap().retain(|user| user["role"].as_str() != Some("write"));
    std::fs::write(path, users.to_string()).unwrap();
    rustix::process::kill_process(cluster.nodes[1].pid(), rustix::process::Signal::HUP).unwrap();
    eventually("the removed user is closed", || {
        writer.try_call::<()>("OBJ.GET 1").is_err_and(|it| it.is_io_error())
    });
    assert_eq!(connect().error_code(&format!("AUTH {write}")), "WRONGPASS");
    reader.call::<()>("OBJ.GET 1");
}

#[test]
fn a_password_that_no_follower_checks_does_not_let_a_proxy_listen_beyond_loopback() {
    let env = TestEnv::new();
    init(&env, "cluster.toml");
    let _server = env.serve("--threads 1");
    let command =
        format!("proxy --connect {} --port {} --bind 0.0.0.0 {CERTIFICATE}", env.address(), env.port + 47);
    let mut proxy = env.spawn_with(&command, &[("LIANA_PASSWORD", "anything")]);
    eventually("it has started or refused", || !proxy.output().is_empty());
    assert!(!proxy.output().contains("ready"));
    assert!(!proxy.wait().success() && proxy.output().contains("--insecure"), "{}", proxy.output());
}

#[test]
fn a_new_login_through_a_proxy_has_the_role_that_its_user_has_now() {
    let env = TestEnv::new();
    let cluster = Cluster::start(&env);
    let password = &cluster.passwords[0];
    let proxy = Proxy::start(&env, AUTHORITY, &[("LIANA_PASSWORD", password)]);
    let log_in = || {
        let mut client = proxy.client();
        client.call::<()>(&format!("AUTH {password}"));
        client
    };
    assert_eq!(log_in().error_code("OBJ.DEL 1"), "NOPERM");
    let path = env.path("cluster.keys/users.toml");
    let users = std::fs::read_to_string(&path).unwrap();
    std::fs::write(path, users.replace("role = \"read\"", "role = \"write\"")).unwrap();
    send_sighup(&cluster.nodes[1], "reloaded the keys");
    eventually("the follower allows it", || cluster.client(password).try_call::<()>("OBJ.DEL 2").is_ok());
    eventually("the proxy allows it", || log_in().try_call::<()>("OBJ.DEL 1").is_ok());
}

#[test]
fn a_proxy_doubles_the_delay_with_each_wrong_password() {
    let env = TestEnv::new();
    let cluster = Cluster::start(&env);
    let proxy = Proxy::start(&env, AUTHORITY, &[("LIANA_PASSWORD", &cluster.passwords[0])]);
    let (mut client, login) = (proxy.client(), format!("AUTH {}", cluster.passwords[0]));
    client.call::<()>(&login);
    for least in [240, 490, 990] {
        let delay = timed(|| assert_eq!(client.error_code("AUTH wrong"), "WRONGPASS"));
        assert!(delay.as_millis() >= least, "{delay:?}");
    }
    client.call::<()>(&login);
}

#[test]
fn unfinished_handshakes_count_against_a_proxys_memory_and_close_no_client() {
    let env = TestEnv::new();
    init(&env, "cluster.toml");
    let _server = env.serve("--threads 1");
    let proxy = Proxy::start(&env, &format!("--memory 32MiB {CERTIFICATE}"), &[]);
    let connect = || Client::connect_securely(&proxy.address, &env.path("cluster.keys/ca.pem"));
    let mut client = connect();
    // One record of 16,000 bytes, which begins a hello of 65,520.
    let mut record = b"\x16\x03\x01\x3e\x80\x01\x00\xff\xf0".to_vec();
    record.resize(5 + 16_000, 0);
    let _strangers = Vec::from_iter((0..400).map(|_| {
        let mut socket = TcpStream::connect(&proxy.address).unwrap();
        socket.write_all(&record).unwrap();
        socket
    }));
    let mut latecomer = connect();
    // A quarter of the memory holds 290 of them.
    eventually("strangers have been closed", || proxy.metric("clients") < 320);
    assert!(proxy.metric("closed_clients_total{reason=\"memory\"}") > 80);
    client.put_a_megabyte(1, "x");
    assert!(latecomer.data("1 FRESH").is_some());
}

#[test]
fn no_command_prints_a_password_that_is_in_its_address() {
    let env = TestEnv::new();
    let url = format!("rediss://admin:sekrit@{}", env.address());
    for command in ["proxy --help", "backup --help", "status --help", "recover --help", "status", "recover"] {
        let mut process = env.spawn_with(command, &[("LIANA_CONNECT", &url)]);
        process.wait();
        assert!(
            process.output().contains("LIANA_") && !process.output().contains("sekrit"),
            "{}",
            process.output()
        );
    }
}

#[test]
fn no_command_prints_the_password_of_a_url_that_it_does_not_take() {
    let env = TestEnv::new();
    let commands = [
        "verify --connect ",
        "bench hits --address ",
        "proxy --http ",
        "init --survive nothing --leader a=127.0.0.1 --follower a=",
        "status ",
        "follow mapping.toml ",
    ];
    let outputs = commands.map(|command| {
        let mut process = env.spawn(&format!("{command}redis://admin:sekrit@{}", env.address()));
        assert!(!process.wait().success(), "{command}");
        process.output()
    });
    let is_hidden = |it: &String| it.contains("LIANA_PASSWORD") || it.contains("admin:***@");
    assert!(outputs.iter().all(|it| is_hidden(it) && !it.contains("sekrit")), "{outputs:#?}");
}

#[test]
fn idle_sockets_keep_no_client_out_of_a_proxy() {
    let env = TestEnv::new();
    let cluster = Cluster::start(&env);
    let password = &cluster.passwords[0];
    let flags = format!("{AUTHORITY} --max-clients 4 --threads 2");
    let proxy = Proxy::start(&env, &flags, &[("LIANA_PASSWORD", password)]);
    let ask = |mut socket: &TcpStream, command: &str| {
        socket.write_all(format!("{command}\n").as_bytes()).unwrap();
        std::io::BufRead::lines(std::io::BufReader::new(socket)).next().unwrap().unwrap()
    };
    let (mut idle, mut clients) = (Vec::new(), Vec::new());
    for _ in 0..4 {
        idle.extend((0..10).map(|_| TcpStream::connect(&proxy.address).unwrap()));
        let client = TcpStream::connect(&proxy.address).unwrap();
        assert_eq!(ask(&client, &format!("AUTH {password}")), "+OK");
        clients.push(client);
    }
    let refusal = crate::harness::read_until_closed(TcpStream::connect(&proxy.address).unwrap());
    assert!(refusal.starts_with("-ERR max number of clients"), "{refusal}");
    for mut client in clients {
        client.write_all(b"OBJ.GET 1\nQUIT\n").unwrap();
        assert!(crate::harness::read_until_closed(client).ends_with("hello\r\n+OK\r\n"));
    }
}

#[test]
fn a_proxy_does_not_check_a_password_that_is_pipelined_behind_many_wrong_ones() {
    let env = TestEnv::new();
    let cluster = Cluster::start(&env);
    let proxy = Proxy::start(&env, AUTHORITY, &[("LIANA_PASSWORD", &cluster.passwords[0])]);
    let mut socket = TcpStream::connect(&proxy.address).unwrap();
    let guesses = format!("{}AUTH {}\nQUIT\n", "AUTH wrong\n".repeat(6), cluster.passwords[1]);
    socket.write_all(guesses.as_bytes()).unwrap();
    assert_eq!(read_until_closed(socket).matches("-WRONGPASS").count(), 7);
}

#[test]
fn a_burst_of_logins_with_one_password_opens_few_links() {
    let env = TestEnv::new();
    let cluster = Cluster::start(&env);
    let proxy = Proxy::start(&env, AUTHORITY, &[("LIANA_PASSWORD", &cluster.passwords[0])]);
    let mut clients = Vec::from_iter((0..400).map(|_| TcpStream::connect(&proxy.address).unwrap()));
    let signal_follower = |signal| kill_process(cluster.nodes[1].pid(), signal).unwrap();
    signal_follower(Signal::STOP);
    for client in &mut clients {
        client.write_all(format!("PING\nAUTH {}\nQUIT\n", cluster.passwords[1]).as_bytes()).unwrap();
    }
    // The ping is refused in the turn that begins the login.
    clients.iter().for_each(|client| _ = client.peek(&mut [0]).unwrap());
    std::thread::sleep(std::time::Duration::from_millis(200));
    let sockets = std::fs::read_dir(format!("/proc/{}/fd", proxy.process.pid())).unwrap().count();
    signal_follower(Signal::CONT);
    assert!(sockets < 500, "{sockets}");
    assert!(clients.into_iter().all(|client| read_until_closed(client).ends_with("+OK\r\n+OK\r\n")));
}

#[test]
fn swept_readers_may_use_tls() {
    let env = TestEnv::new();
    let cluster = Cluster::start(&env);
    let password = &cluster.passwords[1];
    let proxy = Proxy::start(
        &env,
        &format!("{AUTHORITY} {CERTIFICATE}"),
        &[("LIANA_PASSWORD", password), ("LIANA_METRICS_PASSWORD", METRICS_PASSWORD)],
    );
    let authority = env.path("cluster.keys/ca.pem");
    sweep::readers_may_write_or_take_large_replies_or_outlast_the_gathering(&proxy, || {
        let mut client = Client::connect_securely(&proxy.address, &authority);
        client.call::<()>(&format!("AUTH {password}"));
        client
    });
}
