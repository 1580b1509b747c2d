//! Pipelines that a healthy cluster must serve whole, and in time.

use redis::{RedisResult, Value};

use crate::harness::{Client, TestEnv};

/// Sends the commands on a new connection before it reads any reply, and returns the errors.
fn errors_of(address: &str, commands: impl IntoIterator<Item = String>) -> Vec<String> {
    let mut connection = redis::Client::open(format!("redis://{address}")).unwrap().get_connection().unwrap();
    let mut pipeline = redis::pipe();
    for command in commands {
        let words = Vec::from_iter(command.split(' '));
        pipeline.cmd(words[0]).arg(&words[1..]);
    }
    let replies: Vec<RedisResult<Value>> = pipeline.ignore_errors().query(&mut connection).unwrap();
    replies.into_iter().filter_map(|reply| Some(reply.err()?.to_string())).collect()
}

/// A log entry has room for only some of the increments, and turns the others away.
#[test]
fn an_increment_of_a_large_link_is_not_overtaken_by_another_write_to_it() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE open");
    db.call::<()>("LINK.DEFINE closed");
    for owner in 1..=5 {
        db.write_all(
            (0..60).map(|id| format!("LINK.ADD {owner} open {id} TIME 0 DATA {}", "x".repeat(20_000))),
        );
        let pair =
            |id| [format!("LINK.INCR {owner} open {id} 1"), format!("LINK.RETYPE {owner} open {id} closed")];
        assert_eq!(errors_of(&env.address(), (0..60).flat_map(pair)), [""; 0]);
        let (_, _, links): crate::harness::List =
            db.call(&format!("LINK.TIMERANGE {owner} closed 1 1 100 FRESH"));
        assert_eq!(links.len(), 60);
    }
}
