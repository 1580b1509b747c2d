//! Answers a list at a newer version than the source has, from the source's answer and the [kept
//! changes](super::kept_items) that follow it.
//!
//! Each change moves a link's index by one at most. So the source is asked for a *margin* of that many more links at either
//! end, and the answer is cut from those once the changes have been applied.

use std::collections::BTreeMap;

use bytes::Bytes;
use liana_model::change::{Change, Effect};
use liana_model::list::{Link, LinkPosition, Links, List};
use liana_model::query::Query;

/// The query to send to the source.
pub fn widened(query: &Query, margin: u64) -> Query {
    match *query {
        Query::Range { offset, limit } => {
            Query::Range { offset: offset.saturating_sub(margin), limit: limit + offset.min(margin) + margin }
        }
        Query::FromEnd { offset, limit } => Query::FromEnd {
            offset: offset.saturating_sub(margin),
            limit: limit + offset.min(margin) + margin,
        },
        Query::Before { position, limit } => Query::Before { position, limit: limit + margin },
        Query::Since { time, max } => Query::Since { time, max: max + margin },
        Query::After { position, low, limit } => Query::After { position, low, limit: limit + margin },
        Query::Object | Query::Count | Query::ByIds(_) => query.clone(),
    }
}

/// Returns the answer to `query`, given the source's answer to the [`widened`] one. It applies up to `margin` changes, as
/// far as they follow each other without a gap.
pub fn patched(query: &Query, margin: u64, answer: &[u8], changes: &[Change]) -> Bytes {
    let List { mut version, mut count, held, links } = List::decode(answer);
    // Sorts in the order of the answer.
    let rank = |LinkPosition { time, id2 }| if query.is_reversed() { (time, id2) } else { (!time, !id2) };
    let mut known: BTreeMap<_, Link> = links.map(|link| (rank(link.position), link)).collect();
    // How many of the list's links the answer has only counted: those before a range, or the new ones.
    let mut counted = match *query {
        Query::Range { offset, .. } | Query::FromEnd { offset, .. } => offset.saturating_sub(margin),
        Query::Since { .. } => held,
        _ => 0,
    };
    let first = known.keys().next().copied();
    let skips_any = counted > 0;
    let is_counted = |position: LinkPosition| match *query {
        Query::Since { time, .. } => position.time > time,
        _ => skips_any && first.is_none_or(|first| rank(position) < first),
    };
    // A write's changes share a version, and none may be shown without the others.
    let cut_at = changes.get(margin as usize).map_or(u64::MAX, |change| change.version);
    for change in changes.iter().take_while(|change| change.version < cut_at) {
        let Effect::List { follows, removed, added } = &change.effect else { break };
        if *follows != version {
            break;
        }
        version = change.version;
        if let Some(position) = *removed {
            count = count.saturating_sub(1);
            counted = counted.saturating_sub(is_counted(position).into());
            known.remove(&rank(position));
        }
        if let Some((position, data)) = added {
            count += 1;
            if is_counted(*position) {
                counted += 1;
            } else {
                known.insert(rank(*position), Link { position: *position, data });
            }
        }
    }
    let links = known.into_values();
    let selected: Vec<Link> = match *query {
        Query::Range { offset, limit } | Query::FromEnd { offset, limit } => {
            links.skip((offset - counted) as usize).take(limit as usize).collect()
        }
        Query::Before { position, limit } => {
            links.filter(|link| link.position < position).take(limit as usize).collect()
        }
        Query::After { position, low, limit } => links
            .filter(|link| link.position > position && link.position.time >= low)
            .take(limit as usize)
            .collect(),
        Query::ByIds(ref ids) => links.filter(|link| ids.binary_search(&link.position.id2).is_ok()).collect(),
        Query::Object | Query::Count | Query::Since { .. } => Vec::new(),
    };
    let held = if let Query::Since { max, .. } = *query { counted.min(max) } else { selected.len() as u64 };
    let mut bytes = Vec::new();
    selected.iter().for_each(|link| link.encode(&mut bytes));
    List { version, count, held, links: Links(&bytes) }.encode().into()
}

#[cfg(test)]
mod tests {
    use liana_model::list::Capacity;
    use liana_model::{Key, mix64};

    use super::*;

    /// Sets or removes one link of a whole list.
    fn edit(state: &mut Bytes, random: u64) -> Change {
        let list = List::decode(state);
        let id2 = random % 40;
        let removed = list.links.map(|link| link.position).find(|position| position.id2 == id2);
        let is_add = removed.is_none() || mix64(random).is_multiple_of(3);
        let added = is_add.then(|| (LinkPosition { time: random / 40 % 20, id2 }, random.to_string().into()));
        let effect = Effect::List { follows: list.version, removed, added };
        let change = Change { key: Key::list(1, 1), version: list.version + 1, effect };
        *state = change.patch(state, Capacity::CACHE).unwrap();
        change
    }

    fn answer(query: &Query, state: &[u8]) -> Vec<u8> {
        let list = List::decode(state);
        let selection = query.select(&list).unwrap();
        List { held: selection.len, links: Links(&selection.encode()), ..list }.encode()
    }

    #[test]
    fn a_patched_answer_is_the_newer_lists_answer() {
        let mut draws = (0..).map(mix64);
        let mut below = |limit: u64| draws.next().unwrap() % limit;
        for _ in 0..3000 {
            let mut new = Bytes::new();
            (0..below(80)).for_each(|_| _ = edit(&mut new, below(1 << 30)));
            let old = new.clone();
            let changes = Vec::from_iter((0..below(8)).map(|_| edit(&mut new, below(1 << 30))));
            let margin = changes.len() as u64 + below(2);
            let position = LinkPosition { time: below(22), id2: below(40) };
            for query in [
                Query::Count,
                Query::Range { offset: below(40), limit: below(8) },
                Query::After { position, low: below(10), limit: below(8) },
                Query::by_ids([below(40), below(40), below(40)]),
                Query::FromEnd { offset: below(40), limit: below(8) },
                Query::Before { position, limit: below(8) },
                Query::Since { time: below(22), max: below(20) },
            ] {
                let from_source = answer(&widened(&query, margin), &old);
                assert_eq!(
                    patched(&query, margin, &from_source, &changes),
                    answer(&query, &new),
                    "{query:?}"
                );
                let after_gap = changes.get(1..).unwrap_or_default();
                assert_eq!(
                    patched(&query, margin, &from_source, after_gap),
                    answer(&query, &old),
                    "{query:?}"
                );
            }
        }
    }
}
