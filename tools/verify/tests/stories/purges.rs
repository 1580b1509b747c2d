//! Tests the checker of purges.

use liana_verify::history::*;

use crate::story::*;

const PROMISE: &str = "purges finish";

/// A person with 100 links is purged, and the link to 7 is added again. `damage` changes what is found in the end.
fn purge_with(damage: impl FnOnce(&mut Remains)) -> Story {
    let new_links = [7].into();
    let mut trial =
        PurgeTrial { person: 1, is_whole_person: true, old_links: 100, result: 1, new_links, remains: None };
    damage(trial.remains.insert(trial.expected_remains()));
    let mut story = Story::new();
    story.history.purges.push(trial);
    story
}

#[test]
fn a_purge_that_leaves_only_the_newer_link_is_valid_and_survives_the_history_file() {
    let story = purge_with(|_| {});
    story.assert_valid();
    let file = tempfile::NamedTempFile::new().unwrap();
    story.history.save(file.path()).unwrap();
    assert_eq!(History::load(file.path()).unwrap(), story.history);
}

#[test]
fn a_purge_that_stops_is_caught() {
    purge_with(|remains| remains.links.extend(90..=100)).assert_violates(PROMISE);
    purge_with(|remains| remains.inverses.extend([100])).assert_violates(PROMISE);
    purge_with(|remains| remains.one_way_links = 100).assert_violates(PROMISE);
    purge_with(|remains| remains.has_object = true).assert_violates(PROMISE);
}

#[test]
fn a_purge_that_deletes_a_newer_link_is_caught() {
    purge_with(|remains| remains.links.clear()).assert_violates(PROMISE);
    purge_with(|remains| remains.inverses.clear()).assert_violates(PROMISE);
}
