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
        Query::After { position, low, limit } => Query::After { position, low, limit: limit + margin },
        _ => query.clone(),
    }
}

/// Returns the answer to `query`, given the source's answer to the [`widened`] one. It applies up to `margin` changes, as
/// far as they follow each other without a gap.
pub fn patched(query: &Query, margin: u64, answer: &[u8], changes: &[Change]) -> Bytes {
    let List { mut version, mut count, links, .. } = List::decode(answer);
    let mut known: BTreeMap<LinkPosition, &[u8]> = links.map(|link| (link.position, link.data)).collect();
    // How many of the list's links come before the known ones. Only a range needs that.
    let mut skipped = if let Query::Range { offset, .. } = query { offset.saturating_sub(margin) } else { 0 };
    let first = known.keys().next().copied();
    let is_skipped = {
        let skips_any = skipped > 0;
        move |position: LinkPosition| skips_any && first.is_none_or(|first| position < first)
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
            skipped = skipped.saturating_sub(is_skipped(position).into());
            known.remove(&position);
        }
        if let Some((position, data)) = added {
            count += 1;
            if is_skipped(*position) {
                skipped += 1;
            } else {
                known.insert(*position, data);
            }
        }
    }
    let links = known.into_iter().map(|(position, data)| Link { position, data });
    let selected: Vec<Link> = match *query {
        Query::Range { offset, limit } => {
            links.skip((offset - skipped) as usize).take(limit as usize).collect()
        }
        Query::After { position, low, limit } => links
            .filter(|link| link.position > position && link.position.time >= low)
            .take(limit as usize)
            .collect(),
        Query::ByIds(ref ids) => links.filter(|link| ids.binary_search(&link.position.id2).is_ok()).collect(),
        Query::Object | Query::Count => Vec::new(),
    };
    let mut bytes = Vec::new();
    selected.iter().for_each(|link| link.encode(&mut bytes));
    List { version, count, held: selected.len() as u64, links: Links(&bytes) }.encode().into()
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
        let mut bytes = Vec::new();
        selection.links().for_each(|link| link.encode(&mut bytes));
        List { held: selection.len, links: Links(&bytes), ..list }.encode()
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
