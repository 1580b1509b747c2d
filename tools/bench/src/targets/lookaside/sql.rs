//! The SQL statements. Each read takes arrays, and returns one serialized value (a blob) for each element, in order.

use crate::graph::{Id, List, Payloads};
use crate::net::postgres::Parameter::{Bytes, Null, Number, Numbers};
use crate::net::postgres::execute;
use crate::op::{Query, Read, Write};

/// A cached list, or *head*, holds the list's version, its count and this many of its newest links.
const HEAD_LINKS: u64 = 16;

/// Builds a statement that reads lists. An empty blob means a list that was never written.
macro_rules! lists {
    ($arrays:literal, $columns:literal, $links:literal) => {
        concat!(
            "SELECT (SELECT int8send(version) || int8send(count) || coalesce((",
            "SELECT string_agg(int8send(id2) || int8send(time) || int8send(length(data)) || data, '') FROM (",
            "SELECT id2, time, data FROM links WHERE list = q.list ",
            $links,
            ") chosen), '') FROM lists WHERE list = q.list) FROM unnest(",
            $arrays,
            ") q(",
            $columns,
            ")"
        )
    };
}

/// In the order of [`Fetch`], and then the writes.
pub const STATEMENTS: [&str; 8] = [
    "SELECT (SELECT int8send(version) || int8send(length(kind)) || kind || data FROM objects WHERE id = q.id) \
     FROM unnest($1::int8[]) q(id)",
    lists!("$1::int8[]", "list", "ORDER BY time DESC, id2 DESC LIMIT $2"),
    lists!("$1::int8[], $2::int8[]", "list, id2", "AND id2 = q.id2"),
    lists!(
        "$1::int8[], $2::int8[], $3::int8[], $4::int8[], $5::int8[], $6::int8[]",
        "list, time, id2, low, skip, most",
        "AND (time, id2) < (q.time, q.id2) AND time >= q.low ORDER BY time DESC, id2 DESC OFFSET q.skip LIMIT q.most"
    ),
    "INSERT INTO objects VALUES ($1, 1, $2, $3) \
     ON CONFLICT (id) DO UPDATE SET version = objects.version + 1, data = $3 RETURNING version",
    "DELETE FROM objects WHERE id = $1 RETURNING version + 1",
    "SELECT set_link($1, $2, $3, $4, $5, $6)",
    "SELECT retype_link($1, $2, $3)",
];
const PUT_OBJECT: usize = 4;
const DELETE_OBJECT: usize = 5;
const SET_LINK: usize = 6;
const RETYPE_LINK: usize = 7;

#[derive(Clone, Copy, PartialEq)]
pub enum Fetch {
    /// An object, which is then cached.
    Object,
    /// A list's head, which is then cached.
    Head,
    /// One link that is not in its list's head. It is not cached.
    Link,
    /// Links beyond their list's head. They are not cached.
    Range,
}

impl Fetch {
    pub const ALL: [Fetch; 4] = [Fetch::Object, Fetch::Head, Fetch::Link, Fetch::Range];

    pub fn is_cached(self) -> bool {
        matches!(self, Fetch::Object | Fetch::Head)
    }

    pub fn encode(self, out: &mut Vec<u8>, reads: &[Read]) {
        let columns = [1, 1, 2, 6][self as usize];
        let column = |index| Numbers(reads.iter().map(|read| arguments(read)[index]).collect());
        let limit = (self == Fetch::Head).then_some(Number(HEAD_LINKS));
        execute(out, self as usize, &(0..columns).map(column).chain(limit).collect::<Vec<_>>());
    }
}

fn arguments(read: &Read) -> [u64; 6] {
    const TOP: u64 = i64::MAX as u64;
    let key = read.key();
    match *read {
        Read::Object(_) | Read::List(_, Query::Count) => [key, 0, 0, 0, 0, 0],
        Read::List(_, Query::Link(id2)) => [key, id2.0, 0, 0, 0, 0],
        Read::List(_, Query::Range { offset, limit }) => [key, TOP, TOP, 0, offset, limit],
        Read::List(_, Query::Since { low, limit }) => [key, TOP, TOP, low, 0, limit],
        Read::List(_, Query::Page { after, limit }) => [key, after.time, after.id2.0, 0, 0, limit],
    }
}

/// Encodes a write, and returns the keys that it makes stale.
pub fn encode_write(out: &mut Vec<u8>, write: Write, payloads: &Payloads) -> Vec<u64> {
    let mut set_link = |list: List, id2: Id, time, data| {
        let inverse = list.inverse(id2).map(List::key);
        let ends =
            [Number(list.key()), Number(id2.0), time, data, inverse.map_or(Null, Number), Number(list.id1.0)];
        execute(out, SET_LINK, &ends);
        inverse
    };
    let also_stale = match write {
        Write::AddLink(list, link) => {
            set_link(list, link.id2, Number(link.time), Bytes(payloads.link(list.id1, link)))
        }
        Write::DeleteLink(list, id2) => set_link(list, id2, Null, Null),
        Write::RetypeLink(list, id2, to) => {
            let moved_to = to.of(list.id1).key();
            execute(out, RETYPE_LINK, &[Number(list.key()), Number(id2.0), Number(moved_to)]);
            Some(moved_to)
        }
        Write::PutObject { id, stamp } | Write::UpdateObject { id, stamp } => {
            let (stamp, body) = payloads.object(id, stamp);
            let (kind, data) = (id.kind().name().as_bytes(), [&stamp, body].concat());
            execute(out, PUT_OBJECT, &[Number(id.0), Bytes(kind), Bytes(&data)]);
            None
        }
        Write::DeleteObject(id) => {
            execute(out, DELETE_OBJECT, &[Number(id.0)]);
            None
        }
    };
    [write.verifying_read().key()].into_iter().chain(also_stale).collect()
}
