//! What to tell a client that sends one of Redis's commands that Liana does not have.

use super::error::{ParseError, invalid, quoted};

/// `keyword` is the command's `name` in capitals. The message starts as Redis's does, since clients look for that.
pub(super) fn unknown_command(name: &[u8], keyword: &[u8]) -> ParseError {
    let hint = alternative_to(keyword).unwrap_or("COMMAND lists those that Liana has");
    invalid(format!("unknown command {}; {hint}", quoted(name)))
}

fn alternative_to(keyword: &[u8]) -> Option<&'static str> {
    Some(match keyword {
        b"XREADGROUP" | b"XGROUP" | b"XACK" | b"XPENDING" | b"XCLAIM" | b"XAUTOCLAIM" => {
            "the change feed has no consumer groups; divide the streams among your consumers, use XREAD, and save \
             the last id of each stream"
        }
        b"XLEN" => "XINFO STREAM gives a stream's length",
        b"XREVRANGE" => "XINFO STREAM gives a stream's last entry, and XRANGE reads forwards",
        b"XADD" | b"XDEL" | b"XTRIM" | b"XSETID" => {
            "the change feed is read-only; every write adds to it, and --feed-age and --feed-size trim it"
        }
        b"SUBSCRIBE" | b"PSUBSCRIBE" | b"SSUBSCRIBE" | b"PUBLISH" | b"MONITOR" => {
            "follow changes with XREAD BLOCK on the streams changes:0, changes:1 and so on, or with `liana changes`"
        }
        b"SCAN" | b"KEYS" | b"RANDOMKEY" | b"DBSIZE" => {
            "list the items of a type with OBJ.SCAN or LINK.SCAN, or with `liana export`"
        }
        b"GET" | b"HGET" | b"HGETALL" | b"EXISTS" => "read an object with OBJ.GET id",
        b"MGET" => "read many items at once with READ",
        b"SET" | b"SETNX" | b"MSET" => "write an object with OBJ.PUT id type data",
        b"HSET" => "change some fields of an object with OBJ.MERGE id patch",
        b"DEL" | b"UNLINK" => "delete with OBJ.DEL, LINK.DEL, LINK.CLEAR or OBJ.PURGE",
        b"SADD" | b"ZADD" | b"LPUSH" | b"RPUSH" => "add to a list with LINK.ADD id1 type id2",
        b"INCR" | b"INCRBY" | b"DECR" | b"DECRBY" | b"HINCRBY" | b"ZINCRBY" => {
            "count with LINK.INCR id1 type id2 delta"
        }
        b"LTRIM" | b"ZREMRANGEBYRANK" => "cap a list with LINK.ADD id1 type id2 KEEP n",
        b"SMEMBERS" | b"ZRANGE" | b"ZREVRANGE" | b"LRANGE" => "read a list with LINK.RANGE",
        b"SCARD" | b"ZCARD" | b"LLEN" => "count a list with LINK.COUNT id1 type",
        b"EXPIRE" | b"PEXPIRE" | b"TTL" | b"SETEX" => {
            "make an object expire with OBJ.PUT id type data TTL ms"
        }
        b"EVAL" | b"EVALSHA" | b"SCRIPT" | b"FCALL" => {
            "there are no scripts; use MULTI, with IFVERSION or LINK.CHECK for conditions"
        }
        b"FLUSHALL" | b"FLUSHDB" => "for an empty graph, start `liana serve` on a new --data folder",
        b"SAVE" | b"BGSAVE" => "every acknowledged write is saved already; `liana backup` makes a copy",
        _ => return None,
    })
}
