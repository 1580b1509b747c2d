//! What real machines do to a node: misleading names, a log that nobody reads, new volumes, and limits.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;

use rustix::fs::{CWD, Mode, OFlags};
use rustix::process::Signal;

use crate::harness::{Client, Process, TestEnv, eventually, read_until_closed, scrape};

const LIANA: &str = env!("CARGO_BIN_EXE_liana");

/// Runs a script after `harness/machines.sh`. All that it starts ends with it.
fn run_on_machines(script: &str) {
    let env = TestEnv::new();
    let script = format!("LIANA='{LIANA}'\n{}{script}", include_str!("harness/machines.sh"));
    fs::write(env.path("script"), script).unwrap();
    let arguments = "--net --pid --mount-proc --kill-child bash script";
    assert!(Process::spawn_program("unshare".as_ref(), &env.path(""), arguments).wait().success());
}

/// Starts `liana ARGUMENTS` from a shell that has first run `setup`.
fn spawn_after(setup: &str, env: &TestEnv, arguments: &str) -> Process {
    fs::write(env.path("script"), format!("{setup} && exec '{LIANA}' {arguments}")).unwrap();
    Process::spawn_program("sh".as_ref(), &env.path(""), "script")
}

/// The leader's name has the addresses `own` on its own machine, and `others` on every other.
fn form_cluster(own: &str, others: &str, flags: &str) {
    run_on_machines(&format!(
        r#"
        for address in {own}; do echo "$address store.test" >>hosts-2; done
        for address in {others}; do echo "$address store.test" | tee -a hosts-1 >>hosts-3; done
        printf '10.9.0.3 cache.test\nfd00::3 cache.test\n' | tee -a hosts-1 >>hosts-3
        "$LIANA" init --survive nothing --shards 2 --leader a=store.test --follower a=cache.test
        [[ "{flags}" == --keys* ]] || rm -r cluster.keys
        serve() {{ on "$1" "$LIANA" serve --cluster cluster.toml --node "$2" --data "$2" --threads 1 --memory 32MiB {flags}; }}
        serve 2 a-leader-1 &
        serve 3 a-follower-1 &
        "$LIANA" bootstrap --cluster cluster.toml
        for address in 10.9.0.3 fd00::3; do for port in 7379 7380 7383; do true <>"/dev/tcp/$address/$port"; done; done
        "#
    ));
}

#[test]
fn a_cluster_forms_across_machines_however_they_resolve_a_name() {
    for (own, others, flags) in [
        ("10.9.0.2 fd00::2", "10.9.0.2", "--insecure"),
        ("10.9.0.2 fd00::2", "fd00::2", "--insecure"),
        ("fd00::2", "10.9.0.2 fd00::2", "--insecure"),
        ("10.9.0.2", "10.9.0.2 fd00::2", "--insecure"),
        ("127.0.1.1", "10.9.0.2", "--insecure"),
        ("10.9.0.99", "fd00::2", "--keys cluster.keys"),
        ("", "10.9.0.2", "--keys cluster.keys"),
    ] {
        form_cluster(own, others, flags);
    }
}

#[test]
fn the_commands_work_across_machines_with_a_dead_address_and_a_final_dot() {
    run_on_machines(
        r#"
        ip neighbour add fd00::99 lladdr 02:00:00:00:00:99 dev lan nud permanent
        printf 'fd00::99 cache.test.\n10.9.0.3 cache.test.\n' | tee hosts-1 >hosts-3
        "$LIANA" init --survive nothing --shards 2 --leader a=10.9.0.2 --follower a=cache.test. >users
        serve() { on "$1" "$LIANA" serve --cluster cluster.toml --node "$2" --data "$2" --threads 1 --memory 32MiB --keys cluster.keys; }
        serve 2 a-leader-1 &
        serve 3 a-follower-1 &
        "$LIANA" bootstrap --cluster cluster.toml
        export LIANA_CA=cluster.keys/ca.pem LIANA_PASSWORD=$(awk '$1 == "admin" { print $2 }' users)
        "$LIANA" check --connect cache.test.:7379
        "#,
    );
}

#[test]
fn a_node_without_keys_is_not_opened_across_machines_because_its_own_address_is_missing() {
    run_on_machines(
        r#"
        echo "10.9.0.99 store.test" >hosts-2
        "$LIANA" init --insecure --survive nothing --leader a=store.test --follower a=cache.test
        on 2 "$LIANA" serve --cluster cluster.toml --node a-leader-1 --data data --insecure 2>log && exit 1
        grep -e --bind log
        "#,
    );
}

#[test]
fn a_standalone_server_names_addresses_that_work_across_machines() {
    run_on_machines(
        r#"
        serve() { on "$1" "$LIANA" serve --data "data-$1" --bind :: --insecure --threads 1 --memory 32MiB "${@:2}"; }
        serve 2 &
        serve 3 --announce outer.test &
        for address in 10.9.0.2 '[fd00::2]'; do
            eventually "$LIANA" status --connect "$address:7379"
            "$LIANA" upgrade finalize --connect "$address:7379"
        done
        on 2 "$LIANA" status
        eventually on 3 "$LIANA" status
        for command in TOPOLOGY 'CLUSTER SLOTS' 'CLUSTER SLOTS local' 'CLUSTER SHARDS' 'CLUSTER NODES'; do
            for pair in 10.9.0.2=10.9.0.2 fd00::2=fd00::2 10.9.0.3=outer.test; do
                reply=$(ask "${pair%=*}" "$command")
                [[ $reply == *"${pair#*=}"* && $reply != *127.0.0.1* ]] || { echo "$reply"; exit 1; }
            done
        done
        "#,
    );
}

#[test]
fn a_server_whose_log_is_not_read_serves_and_ends_as_usual() {
    let env = TestEnv::new();
    assert!(Command::new("mkfifo").arg(env.path("log")).status().unwrap().success());
    let flags = OFlags::RDWR | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let mut pipe = fs::File::from(rustix::fs::openat(CWD, env.path("log"), flags, Mode::empty()).unwrap());
    while pipe.write(b"\n").is_ok() {}
    let serve = format!("serve --data data --threads 1 --port {}", env.port);
    let start = || spawn_after("exec >log 2>&1", &env, &serve);
    let write = || {
        eventually("the server listens", || TcpStream::connect(env.address()).is_ok());
        Client::connect(&env.address()).write_with_retries("OBJ.PUT 1 post hello");
    };

    let mut server = start();
    write();
    eventually("HTTP answers", || env.spawn(&format!("status --connect {}", env.address())).wait().success());
    assert_eq!(start().wait().code(), Some(1), "a second server fails, since the port is taken");
    let (connect, port) = (env.address(), env.port + 1);
    let mut proxy = spawn_after("exec >log 2>&1", &env, &format!("proxy --connect {connect} --port {port}"));
    eventually("the proxy listens", || TcpStream::connect(("127.0.0.1", port)).is_ok());
    Client::connect(&format!("127.0.0.1:{port}")).write("OBJ.PUT 2 post hello");
    assert!(proxy.stop(Signal::TERM).success());
    assert!(server.stop(Signal::TERM).success());

    let _server = start();
    write();
    let mut log = Vec::new();
    eventually("the lines that have waited arrive", || {
        _ = pipe.read_to_end(&mut log);
        ["starting", "ready: "].iter().all(|line| String::from_utf8_lossy(&log).contains(line))
    });
}

#[test]
fn lines_that_the_log_does_not_take_are_counted() {
    let env = TestEnv::new();
    let http = format!("127.0.0.1:{}", env.port + 1);
    let serve = format!("serve --data data --port {} --http-port {}", env.port, env.port + 1);
    let _server = spawn_after("exec 2>/dev/full", &env, &serve).await_ready();
    eventually("they are counted", || scrape(&http, "liana_log_dropped_lines_total") > 0);
}

#[test]
fn a_new_volume_counts_as_empty_and_keeps_its_own_folders() {
    let env = TestEnv::new();
    let folders =
        ["data", "saved"].map(|volume| ["lost+found", ".snapshot"].map(|it| env.path(volume).join(it)));
    folders.as_flattened().iter().for_each(|folder| fs::create_dir_all(folder).unwrap());
    let mut server = env.serve("");
    Client::connect(&env.address()).write("OBJ.PUT 1 post hello");
    env.run(&format!("backup saved --connect {}", env.address()));
    assert!(folders.as_flattened().iter().all(|folder| folder.is_dir()));

    server.stop(Signal::KILL);
    fs::remove_dir_all(env.path("data")).unwrap();
    let _server = env.serve("");
    env.run(&format!("restore saved --connect {}", env.address()));
    assert_eq!(Client::connect(&env.address()).data("1 FRESH").unwrap(), "hello");
}

#[test]
fn the_default_memory_fits_the_limits_of_the_process() {
    for limit in ["ulimit -v 2097152", "ulimit -d 2097152"] {
        let env = TestEnv::new();
        let serve = format!("serve --data data --threads 2 --port {}", env.port);
        let server = spawn_after(limit, &env, &serve).await_ready();
        assert!(server.output().contains("memory_mib=512"), "{limit}");
        Client::connect(&env.address()).write("OBJ.PUT 1 post hello");
    }
}

#[test]
fn the_probes_answer_the_default_check_of_haproxy() {
    let env = TestEnv::new();
    let _server = env.serve(&format!("--http-port {}", env.port + 1));
    for probe in ["", "health", "serving", "ready"] {
        eventually(probe, || {
            let mut socket = TcpStream::connect(("127.0.0.1", env.port + 1)).unwrap();
            socket.write_all(format!("OPTIONS /{probe} HTTP/1.0\r\n\r\n").as_bytes()).unwrap();
            read_until_closed(socket).starts_with("HTTP/1.0 200")
        });
    }
}
