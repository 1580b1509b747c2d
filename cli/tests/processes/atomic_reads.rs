//! `ATOMIC`, at a follower and through a proxy.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use redis::Value;

use crate::harness::{Client, DevCluster, TestEnv};
use crate::proxy::{self, Proxy};

type Objects = Vec<(u64, String, u64)>;

#[test]
fn no_reply_has_part_of_a_block_where_plain_reads_do() {
    let env = TestEnv::new();
    let cluster = DevCluster::start(&env, &["a", "b", "c"], 20, "--followers 2 --threads 1 --shards 6");
    let proxy = Proxy::start(&env, "", &[]);
    let read = String::from("READ") + &(1..=8).map(|id| format!(" OBJ {id}")).collect::<String>();
    let put_all = |client: &mut Client, number: u64| {
        let options = |id| if id == 1 { format!("ISOLATED ONCE {number}") } else { String::new() };
        while client
            .block::<Value>((1..=8).map(|id| format!("OBJ.PUT {id} note {number} {}", options(id))))
            .is_err()
        {}
    };
    put_all(&mut cluster.client("a"), 0);
    let is_torn = |objects: &Objects| objects.iter().any(|it| it.2 != objects[0].2);
    let [is_done, has_torn] = [(); 2].map(|()| AtomicBool::new(false));
    std::thread::scope(|threads| {
        for mut client in [cluster.client("a"), proxy.client()] {
            let (read, is_done, has_torn) = (&read, &is_done, &has_torn);
            threads.spawn(move || {
                let mut newest = client.call::<Objects>(&format!("{read} FRESH ATOMIC"))[0].2;
                while !is_done.load(Relaxed) {
                    let plain: Objects = client.call(read);
                    has_torn.fetch_or(is_torn(&plain), Relaxed);
                    let atomic: Objects = client.call(&format!("{read} ATOMIC"));
                    assert!(!is_torn(&atomic), "{atomic:?}");
                    assert!(
                        plain.iter().all(|it| (newest..=atomic[0].2).contains(&it.2)),
                        "{plain:?} {atomic:?}"
                    );
                    newest = atomic[0].2;
                }
            });
        }
        let mut writer = cluster.client("b");
        (1..=30).for_each(|number| put_all(&mut writer, number));
        is_done.store(true, Relaxed);
    });
    assert!(has_torn.into_inner(), "no plain read was torn, so the atomic ones prove nothing");
}

#[test]
fn an_atomic_reply_is_that_of_the_plain_command() {
    let env = TestEnv::new();
    let (_cluster, proxy) = proxy::start(&env);
    for mut client in [Client::connect(&env.address()), proxy.client()] {
        client
            .block::<Value>(["OBJ.PUT 2 post x ISOLATED", "LINK.ADD 1 likes 2", "LINK.ADD 1 likes 3"])
            .unwrap();
        let wide = String::from("READ") + &(0..1000).map(|id| format!(" OBJ {id}")).collect::<String>();
        let plan = "PLAN QUIET RANGE 1 likes 0 9 OBJ @1 COUNT @1 liked_by MERGE @1 liked_by 9999999999999 0 5 VERSIONS";
        for command in ["READ OBJ 2 OBJ 3 COUNT 1 likes LINK 1 likes 3 OBJ 2", plan, &wide] {
            let plain: Value = client.call(command);
            assert_eq!(client.call::<Value>(&format!("{command} atomic TIMEOUT 4000")), plain, "{command}");
        }
        for command in [
            "OBJ.GET 2 ATOMIC",
            "READ OBJ 2 ATOMIC ATOMIC",
            "READ OBJ 2 WATERMARKS",
            "READ COUNT 1 nothing ATOMIC",
        ] {
            assert_eq!(client.error_code(command), "ERR", "{command}");
        }
    }
}

#[test]
fn an_atomic_read_sees_the_writes_that_are_pipelined_before_it() {
    let env = TestEnv::new();
    let (_cluster, proxy) = proxy::start(&env);
    for (first, mut client) in [(100, Client::connect(&env.address())), (200, proxy.client())] {
        let commands = |id| {
            [format!("LINK.ADD 1 likes {id}"), format!("PLAN LINK 1 likes {id} COUNT @1 liked_by ATOMIC")]
        };
        for reply in
            client.pipeline::<Value>((first..first + 40).flat_map(commands)).into_iter().skip(1).step_by(2)
        {
            let (_, counts): (Value, Vec<Value>) = redis::from_redis_value(reply).unwrap();
            let (_, (_, count)): (u64, (u64, u64)) = redis::from_redis_value(counts[0].clone()).unwrap();
            assert_eq!(count, 1);
        }
    }
}
