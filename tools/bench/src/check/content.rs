//! Checks an answer against the generated graph. These rules hold whichever writes, of any load generator, the answer
//! reflects.

use super::{Observation, Round, WrongAnswer, require};
use crate::graph::{EPOCH_MS, Graph, List, is_deletable_rank, rank_at};
use crate::op::{Answer, Link, Query, Read};

pub fn check(graph: &Graph, read: &Read, answer: &Answer, round: &Round) -> Result<Observation, WrongAnswer> {
    match (*read, answer) {
        (Read::Object(id), Answer::Absent) => {
            // A new object may be named by a link before it has reached this follower.
            require(id.is_created_by_run(), WrongAnswer::MissingObject)?;
            Ok(Observation { version: 0, state: 0 })
        }
        (Read::Object(id), Answer::Object { version, kind, data }) => {
            require(*version > 0, WrongAnswer::Malformed)?;
            require(&round.bytes[kind.clone()] == id.kind().name().as_bytes(), WrongAnswer::Payload)?;
            let stamp =
                graph.payloads.stamp_of(id, &round.bytes[data.clone()]).ok_or(WrongAnswer::Payload)?;
            Ok(Observation { version: *version, state: stamp })
        }
        (Read::List(list, query), &Answer::List { version, count, .. }) => {
            let links = round.answers.links_of(answer);
            require(version > 0 || count == 0, WrongAnswer::Count)?;
            require(links.windows(2).all(|pair| pair[0].position > pair[1].position), WrongAnswer::Order)?;
            links.iter().try_for_each(|link| check_link(graph, list, query, link, round.bytes))?;
            // Links made by runs are newer than all generated ones, so they come first.
            let generated = &links[links.partition_point(|link| link.position.time > EPOCH_MS)..];
            check_count(graph, list, query, count, links.len() as u64, generated.len() as u64)?;
            check_none_missing(graph, list, query, links.len() as u64, generated)?;
            Ok(Observation { version, state: count })
        }
        _ => Err(WrongAnswer::Malformed),
    }
}

fn check_link(graph: &Graph, list: List, query: Query, link: &Link, bytes: &[u8]) -> Result<(), WrongAnswer> {
    let position = link.position;
    let asked_for = match query {
        Query::Count => false,
        Query::Range { .. } => true,
        Query::Since { low, .. } => position.time >= low,
        Query::Page { after, .. } => position < after,
        Query::Link(id2) => position.id2 == id2,
    };
    let written = graph.find(list, position.id2).map_or(position.time > EPOCH_MS, |found| found == position);
    require(
        asked_for && written && position.id2.is(list.link_type.points_at()),
        WrongAnswer::UnexpectedLink,
    )?;
    require(&bytes[link.data.clone()] == graph.payloads.link(list.id1, position), WrongAnswer::Payload)
}

fn check_count(
    graph: &Graph,
    list: List,
    query: Query,
    count: u64,
    returned: u64,
    generated: u64,
) -> Result<(), WrongAnswer> {
    let length = graph.length(list);
    require(count >= returned.max(length.permanent.into()), WrongAnswer::Count)?;
    match query {
        Query::Range { offset, limit } => {
            require(returned == limit.min(count.saturating_sub(offset)), WrongAnswer::Count)?;
            // An answer that reaches past the links added by runs reveals how many of the counted links are
            // generated.
            let reaches = offset == 0 && (generated > 0 || returned == count);
            let older = count - (returned - generated);
            require(
                !reaches || (length.permanent.into()..=length.all.into()).contains(&older),
                WrongAnswer::Count,
            )
        }
        Query::Since { limit, .. } | Query::Page { limit, .. } => {
            require(returned <= limit, WrongAnswer::UnexpectedLink)
        }
        Query::Count | Query::Link(_) => Ok(()),
    }
}

/// Generated links must follow each other by rank, and only deletable links may be left out.
fn check_none_missing(
    graph: &Graph,
    list: List,
    query: Query,
    returned: u64,
    generated: &[Link],
) -> Result<(), WrongAnswer> {
    let ranks = || generated.iter().map(|link| rank_at(link.position.time));
    let (mut next, low, limit) = match query {
        Query::Count => return Ok(()),
        Query::Link(id2) => {
            let may_lack = || graph.find(list, id2).is_none_or(|link| is_deletable_rank(rank_at(link.time)));
            return require(returned == 1 || may_lack(), WrongAnswer::MissingLink);
        }
        _ if list.link_type.is_inverse() => return Ok(()),
        Query::Range { offset: 0, limit } => (0, 0, limit),
        // Newer links shift the offsets down, and deleted links shift them up, so the first rank has only an upper
        // bound.
        Query::Range { offset, limit } => match ranks().next() {
            Some(first) => (first.min(offset + offset / 7 + 1), 0, limit),
            None => return Ok(()),
        },
        Query::Since { low, limit } => (0, low, limit),
        Query::Page { after, limit } => (rank_at(after.time) + 1, 0, limit),
    };
    let next_permanent = |rank| rank + u64::from(is_deletable_rank(rank));
    for rank in ranks() {
        require(rank <= next_permanent(next), WrongAnswer::MissingLink)?;
        next = rank + 1;
    }
    let next = next_permanent(next);
    let ended = || next >= graph.length(list).all.into() || graph.link(list, next).time < low;
    require(returned == limit || ended(), WrongAnswer::MissingLink)
}
