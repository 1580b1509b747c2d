//! The work that a few bytes of an entry set off.

use super::*;

const BLOCKS: usize = 24;

/// Starts in `format`, and returns an id on shard 1 and enough on shard 0.
fn start(format: Format) -> (Network, Id, Vec<Id>) {
    let mut net = Network::new();
    net.format = format;
    let near = Vec::from_iter(net.ids_on(0).take(BLOCKS));
    let far = net.ids_on(1).find(|&id| id > near[BLOCKS - 1]).unwrap();
    (net, far, near)
}

fn mebibyte(id: Id) -> String {
    format!("{id:08}").repeat(1 << 17)
}

/// How many of the objects exist after each call of `step`, until all do.
fn progress(net: &mut Network, ids: &[Id], step: impl Fn(&mut Network)) -> Vec<usize> {
    let mut counts = Vec::new();
    while counts.last() != Some(&ids.len()) {
        assert!(counts.len() < BLOCKS, "{counts:?}");
        step(net);
        counts.push(ids.iter().filter(|&&id| net.data(id) == Some(mebibyte(id))).count());
    }
    net.assert_nothing_is_held();
    counts
}

#[test]
fn an_entry_makes_only_so_many_of_the_writes_that_it_frees_and_the_next_go_on_in_order() {
    for (format, expected) in [(Format::EXACT, &[24][..]), (Format::BOUNDED, &[8, 16, 24])] {
        let (mut net, far, near) = start(format);
        net.send(isolated(near.iter().map(|&id| put(id, "held")).chain([put(far, "held")])));
        near.iter().for_each(|&id| _ = net.send(put(id, &mebibyte(id))));
        net.deliver(0, 1);
        let next_entry = |net: &mut Network| {
            if !net.deliver(1, 0) {
                assert!(net.shards[0].state.has_put_off_work());
                net.pass(0, 0);
            }
        };
        assert_eq!(progress(&mut net, &near, next_entry), expected);
    }
}

#[test]
fn an_entry_makes_only_so_many_of_the_commits_that_it_is_sent() {
    for (format, expected) in [(Format::EXACT, &[24][..]), (Format::BOUNDED, &[8, 16, 24])] {
        let (mut net, far, near) = start(format);
        let absent = || object(far, ObjectEdit::Check(Expected::Version(0)));
        near.iter().for_each(|&id| _ = net.send(isolated([put(id, &mebibyte(id)), absent()])));
        net.deliver(0, 1);
        assert_eq!(progress(&mut net, &near, |net| assert!(net.deliver(1, 0))), expected);
    }
}
