//! One client, or one follower, cannot exhaust a node.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::time::Duration;

use liana_model::cluster::Topology;

use crate::harness::{
    Client, DevCluster, List, Process, TestEnv, eventually, peak_mebibytes, read_until_closed,
};

const ITEM: &str = r#"{"read":"object","id":"1"}"#;

fn connect(address: &str) -> TcpStream {
    let socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    socket
}

#[test]
fn a_connection_over_the_limit_is_refused_until_another_closes() {
    let env = TestEnv::new();
    let _server = env.serve("--max-clients 2");
    let mut clients = [(); 2].map(|()| Client::connect(&env.address()));
    for client in &mut clients {
        client.call::<()>("PING");
    }
    assert!(read_until_closed(connect(&env.address())).starts_with("-OVERLOADED"));
    drop(clients);
    eventually("there is room", || Client::connect(&env.address()).try_call::<()>("PING").is_ok());
}

#[test]
fn idle_connections_on_every_port_leave_the_store_the_files_that_it_needs() {
    const FILE_LIMIT: u32 = 256;
    let env = TestEnv::new();
    let serve = format!("serve --data data --port {}", env.port);
    let _server = Process::spawn_with_file_limit(&env.path("."), &serve, FILE_LIMIT).await_ready();
    let mut db = Client::connect(&env.address());
    let topology = Topology::decode(&db.call::<Vec<u8>>("CONFIG.GET")).unwrap();
    let peer_port = topology.node(0).peer.clone().unwrap();

    for address in [env.address(), db.http_addresses("follower").remove(0), peer_port] {
        let _idle: Vec<_> = (0..FILE_LIMIT).map(|_| connect(&address)).collect();
        // Enough to make RocksDB start several new logs and tables.
        for id in 0..12 {
            db.write(&format!("OBJ.PUT {id} large {}", "x".repeat(1 << 20)));
        }
    }
}

#[test]
fn a_command_that_is_too_long_is_refused_before_it_has_fully_arrived() {
    let env = TestEnv::new();
    let _server = env.serve("--max-request 1KiB");
    let mut socket = connect(&env.address());
    socket.write_all(b"PING\r\n*2\r\n$4\r\nECHO\r\n$2000\r\n").unwrap();
    assert_eq!(
        read_until_closed(socket),
        "+PONG\r\n-ERR Protocol error: a command may be at most 1024 bytes\r\n"
    );
}

#[test]
fn items_beyond_the_limit_on_replies_are_refused_and_the_connection_stays_usable() {
    let env = TestEnv::new();
    let _server = env.serve("--max-replies 4MiB");
    let mut db = Client::connect(&env.address());
    db.put_a_megabyte(1, "x");
    for _miss_and_then_hit in 0..2 {
        assert_eq!(db.error_code(&format!("READ{}", " OBJ 1".repeat(8))), "OVERLOADED");
    }
    db.call::<()>("READ OBJ 1 OBJ 1");
}

#[test]
fn an_idle_connection_is_closed_on_either_port_and_a_busy_one_is_not() {
    let env = TestEnv::new();
    let _server = env.serve("--idle-timeout 2");
    let mut db = Client::connect(&env.address());
    let idle = connect(&env.address());
    let idle_http = connect(&db.http_addresses("follower")[0]);
    let waiter = std::thread::spawn(|| [idle, idle_http].map(read_until_closed));
    eventually("the idle ones are closed", || db.call::<String>("PING") == "PONG" && waiter.is_finished());
    waiter.join().unwrap();
    for _ in 0..30 {
        std::thread::sleep(Duration::from_millis(100));
        db.call::<()>("PING");
    }
}

#[test]
fn idle_connections_are_closed_even_if_they_are_more_than_one_tick_reviews() {
    let env = TestEnv::new();
    let _server = env.serve("--idle-timeout 1 --threads 1");
    for idle in Vec::from_iter((0..300).map(|_| connect(&env.address()))) {
        assert_eq!(read_until_closed(idle), "");
    }
}

#[test]
fn clients_that_do_not_read_or_do_not_finish_cost_bounded_memory_and_others_are_served() {
    let env = TestEnv::new();
    let server = env.serve("--client-memory 128MiB");
    let mut db = Client::connect(&env.address());
    db.put_a_megabyte(1, "x");
    db.data(1);
    // Together these clients ask for 100 GiB of replies, and send 1.5 GiB of unfinished commands.
    let unfinished = [&b"*2\r\n$4\r\nECHO\r\n$16000000\r\n"[..], &vec![0; 15 << 20]].concat();
    let mut greedy_clients = Vec::new();
    for (round, bytes) in [b"OBJ.GET 1\r\n".repeat(1000), unfinished].iter().cycle().take(200).enumerate() {
        greedy_clients.push(connect(&env.address()));
        _ = greedy_clients[round].write_all(bytes);
        db.write(&format!("OBJ.PUT 2 small {round}"));
        assert_eq!(db.data(2).unwrap(), round.to_string());
    }
    assert!(peak_mebibytes(server.pid()) < 800, "{} MiB", peak_mebibytes(server.pid()));
}

#[test]
fn large_http_answers_are_refused_while_others_are_still_unread() {
    let env = TestEnv::new();
    let _server = env.serve("--client-memory 48MiB");
    let mut db = Client::connect(&env.address());
    db.put_a_megabyte(1, "x");
    let http = db.http_addresses("follower").remove(0);
    let body = format!(r#"{{"items":[{}]}}"#, [ITEM; 20].join(","));
    let ask = || {
        let mut socket = connect(&http);
        let mut status = [0; "HTTP/1.0 200".len()];
        let head = format!("Content-Type: application/json\r\nContent-Length: {}", body.len());
        write!(socket, "POST /v1/read HTTP/1.0\r\n{head}\r\n\r\n{body}").unwrap();
        socket.read_exact(&mut status).unwrap();
        (String::from_utf8_lossy(&status[9..]).into_owned(), socket)
    };
    let unread = [ask(), ask(), ask()];
    assert_eq!(unread.each_ref().map(|(status, _)| status), ["200", "200", "429"]);
    drop(unread);
    eventually("there is room again", || ask().0 == "200");
}

#[test]
fn large_http_requests_are_refused_while_another_is_unfinished_and_that_one_times_out() {
    let env = TestEnv::new();
    let _server = env.serve("--client-memory 8MiB --idle-timeout 8");
    let mut db = Client::connect(&env.address());
    let http = db.http_addresses("follower").remove(0);
    let body = format!(r#"{{"items":[{ITEM}]{}}}"#, " ".repeat(5 << 20));
    let begin = |unsent: usize| {
        let mut socket = connect(&http);
        let head = format!("Content-Type: application/json\r\nContent-Length: {}", body.len());
        // A request that is refused may not be read to its end.
        _ = write!(socket, "POST /v1/read HTTP/1.0\r\n{head}\r\n\r\n{}", &body[..body.len() - unsent]);
        socket
    };
    let status = |mut socket: TcpStream| {
        let mut line = [0; "HTTP/1.0 200".len()];
        _ = socket.read_exact(&mut line);
        String::from_utf8_lossy(&line[9..]).into_owned()
    };
    let first = begin(1);
    // If the server read both requests at the same time, it might refuse both.
    std::thread::sleep(Duration::from_secs(2));
    let mut statuses = [first, begin(1)].map(status);
    statuses.sort();
    assert_eq!(statuses, ["400", "429"], "there is room for only one, which stalls");
    assert_eq!(status(begin(0)), "200");
}

#[test]
fn a_batch_of_ranges_beyond_the_cached_heads_of_their_lists_is_answered_correctly() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE likes");
    db.write_all((0..50 * 70).map(|n| format!("LINK.ADD {} likes {n} TIME {n}", n % 50)));
    // Only the head of each list is cached, so each count hits and the range after it does not.
    db.pipeline::<()>((0..50).map(|id| format!("LINK.COUNT {id} likes")));
    let items: String = (0..50).map(|id| format!(" COUNT {id} likes RANGE {id} likes 69 1")).collect();
    let answers: Vec<redis::Value> = db.call(&format!("READ{items}"));
    for (id, pair) in (0..).zip(answers.chunks(2)) {
        let (version, count, links): List = redis::from_redis_value_ref(&pair[1]).unwrap();
        assert_eq!((count, links), (70, vec![(id, id, String::new())]));
        assert_eq!(redis::from_redis_value_ref::<(u64, u64)>(&pair[0]).unwrap(), (version, 70));
    }
}

#[test]
fn a_client_that_reads_late_gets_every_answer() {
    let env = TestEnv::new();
    let server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.put_a_megabyte(1, "x");
    db.data(1);
    let mut late = connect(&env.address());
    late.write_all(&[b"OBJ.GET 1\r\n".repeat(1000), b"QUIT\r\n".into()].concat()).unwrap();
    for _ in 0..100 {
        db.write("OBJ.PUT 2 small x");
    }
    assert_eq!(std::io::copy(&mut late, &mut std::io::sink()).unwrap() >> 20, 1000);
    assert!(peak_mebibytes(server.pid()) < 500, "{} MiB", peak_mebibytes(server.pid()));
}

#[test]
fn a_client_that_sends_a_long_pipeline_before_it_reads_is_not_left_stuck() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut client = connect(&env.address());
    client.set_write_timeout(Some(Duration::from_secs(60))).unwrap();
    let echo = format!("ECHO {}\r\n", "x".repeat(1000));
    client.write_all((echo.repeat(30_000) + "QUIT\r\n").as_bytes()).unwrap();
    assert_eq!(
        read_until_closed(client).len(),
        30_000 * "$1000\r\n\r\n".len() + 30_000_000 + "+OK\r\n".len()
    );
}

#[test]
fn small_commands_that_each_rewrite_a_megabyte_are_shed_and_use_bounded_memory() {
    let env = TestEnv::new();
    let server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.write(&format!(r#"OBJ.PUT 1 large {{"text":"{}"}}"#, "x".repeat(1_000_000)));
    let mut merger = connect(&env.address());
    merger.write_all(&[b"OBJ.MERGE 1 '{\"n\":1}'\r\n".repeat(5000), b"QUIT\r\n".into()].concat()).unwrap();
    assert!(read_until_closed(merger).starts_with("*3\r\n:1\r\n"));
    assert!(!server.output().contains("malformed"));
    assert!(peak_mebibytes(server.pid()) < 1000, "{} MiB", peak_mebibytes(server.pid()));
}

#[test]
fn pipelined_merges_deep_inside_a_large_object_are_slowed_down_and_all_carried_out() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    let nested = |core: &str| format!("{}{core}{}", r#"{"a":"#.repeat(60), "}".repeat(60));
    let ones = "1,".repeat(500_000);
    db.write(&format!("OBJ.PUT 1 deep {}", nested(&format!(r#"{{"ones":[{ones}1]}}"#))));
    let merges = format!("OBJ.MERGE 1 '{}'\r\n", nested(r#"{"n":1}"#)).repeat(4);
    let mut merger = connect(&env.address());
    merger.write_all((merges + "QUIT\r\n").as_bytes()).unwrap();
    assert_eq!(read_until_closed(merger).matches("*3\r\n:1\r\n").count(), 4);
}

#[test]
fn nothing_after_a_quit_is_carried_out_though_the_client_hung_up_while_it_waited() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut client = connect(&env.address());
    client.write_all(b"LINK.DEFINE likes\r\nQUIT\r\nLINK.ADD 1 likes 2\r\n").unwrap();
    client.shutdown(Shutdown::Write).unwrap();
    assert_eq!(read_until_closed(client), "+OK\r\n+OK\r\n");
}

#[test]
fn a_paused_follower_costs_its_leader_bounded_memory_and_catches_up_when_it_resumes() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a"], 0, "--survive nothing --leader-memory 64MiB");
    let mut db = dev.client("a");
    let mut paused = dev.client_of("a-follower-2");
    db.put_a_megabyte(1, "x");
    paused.await_data(1, &"x".repeat(1 << 20));
    dev.fault("pause a-follower-2");
    for _ in 0..1500 {
        db.put_a_megabyte(1, "y");
    }
    db.write("OBJ.UPDATE 1 last");
    assert!(peak_mebibytes(dev.pid("a-leader-1")) < 1000, "{} MiB", peak_mebibytes(dev.pid("a-leader-1")));
    dev.fault("resume a-follower-2");
    paused.await_data(1, "last");
}

#[test]
fn a_thousand_deep_offsets_in_one_read_cost_one_walk_of_the_list() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE likes");
    db.write_all((1..=150_000).map(|n| format!("LINK.ADD 1 likes {n} TIME {n}")));
    let offsets = (0..1000).map(|n| 149_999 - n / 2 * 150);
    let items: String = offsets.clone().map(|offset| format!(" RANGE 1 likes {offset} 1")).collect();
    let answers: Vec<List> = db.call(&format!("READ{items}"));
    assert!(answers.iter().map(|(_, _, links)| links[0].0).eq(offsets.map(|offset| 150_000 - offset)));
}

#[test]
fn a_pipeline_of_large_writes_to_a_far_shard_is_slowed_down_and_not_refused() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a", "b"], 200, "--survive nothing --followers 1");
    let (id, ..) = dev.client("a").write("OBJ.ADD large x HOME b");
    let mut pipeline = redis::pipe();
    for _ in 0..48 {
        pipeline.cmd("OBJ.UPDATE").arg(id).arg(vec![0u8; 1 << 20]);
    }
    let mut client = connect(&env.address());
    client.write_all(&[pipeline.get_packed_pipeline(), b"QUIT\r\n".into()].concat()).unwrap();
    let replies = read_until_closed(client);
    assert_eq!(replies.matches("*3\r\n:1\r\n").count(), 48, "{replies}");
}

#[test]
fn a_server_fits_its_threads_into_a_limit_on_tasks_or_says_that_it_cannot() {
    let env = TestEnv::new();
    let serve = |limit| {
        let arguments = format!("serve --data data --port {} --threads 32", env.port);
        Process::spawn_with_task_limit(&env.path(""), &arguments, limit)
    };
    let mut refused = serve(40);
    assert_eq!(refused.wait().code(), Some(1));
    assert!(refused.output().contains("raise the limit on its tasks"));

    // The second start has shards to open.
    for is_new in [1, 0] {
        let _server = serve(100).await_ready();
        assert_eq!(Client::connect(&env.address()).write("OBJ.PUT 1 post hello").0, is_new);
    }
}
