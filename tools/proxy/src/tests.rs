//! A relay against followers whose replies the test dictates.

use liana_client::{Directory, Listed};
use liana_protocol::resp::{Frame, Framing};

use crate::in_memory::{InMemory, LinkId};

fn start() -> InMemory {
    let followers = ["one", "two"].map(|name| Listed { name: name.into(), address: String::new() });
    InMemory::new(Directory::new("here", 4, followers.into()), None, &[], 32 << 20, 0)
}

/// Replies to the links' own commands. Returns the one read that has been sent, and its link.
fn next_read(proxy: &mut InMemory) -> (LinkId, String) {
    let mut reads = Vec::new();
    for link in proxy.links() {
        let mut commands = proxy.serve_link(link, b"");
        while !commands.is_empty() {
            let mut words = Frame::new();
            let length = Framing::split(&commands, &mut words).unwrap();
            let reply: &[u8] = match words[0] {
                b"INFO" => b"$11\r\nregion:here\r\n",
                b"HELLO" | b"CLIENT" => b"+OK\r\n",
                _ => {
                    reads.push((link, String::from_utf8(words.join(&b' ')).unwrap()));
                    b""
                }
            };
            drop(words);
            commands = [&commands[length..], &proxy.serve_link(link, reply)].concat();
        }
    }
    assert_eq!(reads.len(), 1, "{reads:?}");
    reads.remove(0)
}

/// Expects that read, and answers it with these lines. Returns its link.
#[track_caller]
fn answer(proxy: &mut InMemory, expected: &str, lines: &str) -> LinkId {
    let (link, read) = next_read(proxy);
    assert_eq!(read, expected);
    proxy.take_replies(link, format!("{lines} ").replace(' ', "\r\n").as_bytes());
    link
}

const ATOMIC: &str = "READ OBJ 1 OBJ 2 ATOMIC WATERMARKS";
const NEW: &str = "*3 :50 $1 t $3 new";

/// The reply to [`ATOMIC`]. Object 1 has long been idle, and object 2 has that version.
fn atomic_reply(version: u64) -> String {
    format!("*3 *3 :7 $1 t $1 x *3 :{version} $1 t $1 y *6 :1 :7 :7 :2 :{version} :{version}")
}

/// Shows version 50 of object 2, and then has an atomic read answered with version 40. Returns the link of that.
fn lag_behind(proxy: &mut InMemory) -> LinkId {
    proxy.serve_client(Some(b"OBJ.GET 2\n"));
    answer(proxy, "OBJ.GET 2", NEW);
    proxy.serve_client(Some(b"READ OBJ 1 OBJ 2 ATOMIC\n"));
    proxy.replies.clear();
    answer(proxy, ATOMIC, &atomic_reply(40))
}

#[track_caller]
fn expect_version_50(proxy: &mut InMemory) {
    proxy.serve_client(Some(b""));
    let reply = String::from_utf8_lossy(&proxy.replies).replace("\r\n", " ");
    assert_eq!(reply, "*2 *3 :7 $1 t $1 x *3 :50 $1 t $1 y ");
}

#[test]
fn an_atomic_read_that_lags_demands_nothing_of_the_shards_that_do_not() {
    let proxy = &mut start();
    let link = lag_behind(proxy);
    assert_eq!(answer(proxy, "OBJ.GET 2 UPTO 50", NEW), link);
    assert_eq!(answer(proxy, ATOMIC, &atomic_reply(50)), link);
    expect_version_50(proxy);
}

#[test]
fn an_atomic_read_carries_the_floor_itself_if_its_follower_cannot_catch_up() {
    let proxy = &mut start();
    lag_behind(proxy);
    answer(proxy, "OBJ.GET 2 UPTO 50", "-UNAVAILABLE");
    answer(proxy, &format!("{ATOMIC} UPTO 50"), &atomic_reply(50));
    expect_version_50(proxy);
}

#[test]
fn the_region_is_named_although_no_follower_answers() {
    let proxy = &mut start();
    proxy.serve_client(Some(b"INFO region\n"));
    assert_eq!(String::from_utf8_lossy(&proxy.replies), "$23\r\n# Region\r\nregion:here\r\n\r\n");
}
