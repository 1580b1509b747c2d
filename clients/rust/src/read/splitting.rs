//! Splits a batch into `READ` commands, keeping together the queries of each *subject*, which is one object or list.

use redis::Value;

use super::item::Query;
use crate::reply;

/// The most items that one `READ` may have.
pub const MAX_ITEMS: usize = 1000;

/// A query, with its follower and its index in the batch.
#[derive(Clone, Copy)]
pub struct Routed<'q> {
    pub follower: usize,
    pub batch_index: usize,
    pub query: &'q Query,
}

/// Splits queries that are sorted by follower, and also by subject if they are more than [`MAX_ITEMS`]. The queries of
/// one subject stay in one command, and so see one version, unless they alone are too many.
pub fn commands<'r, 'q>(mut rest: &'r [Routed<'q>]) -> Vec<&'r [Routed<'q>]> {
    let mut commands = Vec::new();
    while let Some(first) = rest.first() {
        let mut end = rest.partition_point(|routed| routed.follower == first.follower);
        if end > MAX_ITEMS {
            let is_boundary = |&at: &usize| rest[at - 1].query.subject() != rest[at].query.subject();
            end = (1..=MAX_ITEMS).rfind(is_boundary).unwrap_or(MAX_ITEMS);
        }
        commands.extend(rest.split_off(..end));
    }
    commands
}

/// Returns all the queries of the subjects whose replies differ in version. The queries must be sorted by subject.
pub fn torn<'q>(routed: &[Routed<'q>], replies: &[Value]) -> Vec<Routed<'q>> {
    let version = |routed: &Routed| reply::version(&replies[routed.batch_index]);
    let groups = routed.chunk_by(|a, b| a.query.subject() == b.query.subject());
    let is_torn = |group: &&[Routed]| group.iter().any(|routed| version(routed) != version(&group[0]));
    groups.filter(is_torn).flatten().copied().collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::item;

    fn routed<'q>(queries: impl IntoIterator<Item = &'q Query>) -> Vec<Routed<'q>> {
        let route = |(batch_index, query)| Routed { follower: 0, batch_index, query };
        queries.into_iter().enumerate().map(route).collect()
    }

    #[test]
    fn a_list_is_cut_only_if_it_alone_has_too_many_queries() {
        let [a, b, c] = ["a", "b", "c"].map(|kind| item::count(1, kind).query);
        let routed = routed([vec![&a; 600], vec![&b; 600], vec![&c; 1100]].concat());
        let lengths: Vec<_> = commands(&routed).iter().map(|command| command.len()).collect();
        assert_eq!(lengths, [600, 600, 1000, 100]);
    }

    #[test]
    fn only_a_list_whose_replies_disagree_is_read_again() {
        let [a, b] = ["a", "b"].map(|kind| item::count(1, kind).query);
        let replies = [5, 5, 6, 7].map(|version| Value::Array(vec![Value::Int(version)]));
        let again = torn(&routed([&a, &a, &b, &b]), &replies);
        assert_eq!(again.iter().map(|routed| routed.batch_index).collect::<Vec<_>>(), [2, 3]);
    }
}
