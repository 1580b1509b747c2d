use std::io::{Read as _, Write as _};
use std::net::TcpListener;
use std::time::{Duration, Instant};

use liana_protocol::resp::{ReplyReader, Unreadable};

use crate::graph::{Id, LinkType};
use crate::net::ConnectionPool;
use crate::op::{Answer, Answers, Query, Read};
use crate::targets::liana::protocol::{encode_reads, parse_push, parse_reads};

#[test]
fn a_round_is_one_read_command() {
    let mut out = Vec::new();
    encode_reads(
        &mut out,
        &[Read::Object(Id(7)), Read::List(LinkType::Feed.of(Id(8)), Query::Count)],
        b"t",
        None,
    );
    let words: Vec<_> = str::from_utf8(&out).unwrap().lines().filter(|line| !line.starts_with('$')).collect();
    assert_eq!(words, ["*8", "READ", "OBJ", "7", "COUNT", "8", "feed", "SESSION", "t"]);
}

#[test]
fn a_reply_is_incomplete_until_its_last_byte() {
    let reply = b"*4\r\n$-1\r\n*3\r\n:5\r\n$4\r\npost\r\n$2\r\nhi\r\n*2\r\n:6\r\n:9\r\n\
                  *3\r\n:6\r\n:9\r\n*1\r\n*3\r\n:1\r\n:2\r\n$0\r\n\r\n";
    let mut answers = Answers::default();
    for length in 0..reply.len() {
        let parsed = parse_reads(&mut ReplyReader::new(&reply[..length]), &mut answers);
        assert_eq!(parsed.err(), Some(Unreadable::Incomplete), "at {length}");
    }
    assert!(matches!(parse_reads(&mut ReplyReader::new(reply), &mut answers), Ok(Ok(()))));
    use Answer::{Absent, List, Object};
    assert!(matches!(
        answers.items[..],
        [Absent, Object { version: 5, .. }, List { count: 9, .. }, List { .. }]
    ));
    assert_eq!(answers.links[0].position.time, 2);
}

#[test]
fn a_ticket_where_none_can_come_is_malformed() {
    let answers = &mut Answers::default();
    assert_eq!(
        parse_reads(&mut ReplyReader::new(b"*1\r\n:1\r\n"), answers).err(),
        Some(Unreadable::Malformed)
    );
    let push = b">3\r\n+ticket\r\n:1\r\n:2\r\n";
    assert_eq!(parse_push(&mut ReplyReader::new(push), answers).err(), Some(Unreadable::Malformed));
}

#[test]
fn a_broken_connection_returns_its_requests_and_is_opened_again() {
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut pool = ConnectionPool::open(server.local_addr().into_iter()).unwrap();
    let began = Instant::now();
    let wait_until = |pool: &mut ConnectionPool<u8>, done: fn(&ConnectionPool<u8>) -> bool| {
        while !done(pool) {
            assert!(began.elapsed() < Duration::from_secs(20));
            pool.send();
            pool.wait(Duration::from_millis(10)).unwrap();
        }
    };
    pool.all[0].request(1).push(b'?');
    drop(server.accept().unwrap());
    wait_until(&mut pool, |pool| !pool.all[0].is_up());
    assert_eq!((pool.all[0].lost(), pool.all[0].lost()), (Some(1), None));

    wait_until(&mut pool, |pool| pool.all[0].is_up());
    pool.all[0].request(2).push(b'?');
    pool.send();
    let (mut accepted, _) = server.accept().unwrap();
    accepted.read_exact(&mut [0]).and_then(|()| accepted.write_all(b"!")).unwrap();
    wait_until(&mut pool, |pool| pool.all[0].reply().is_some());
    assert_eq!(pool.all[0].reply(), Some((&2, &b"!"[..])));
}
