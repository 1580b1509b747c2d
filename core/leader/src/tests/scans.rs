//! What a read view holds, and that a page which takes longer than its command is not read in vain.

use liana_model::command::{AdminCommand, Operation};
use liana_model::scan::{Cursor, Scan};
use liana_model::type_scan::{ScanPosition, ScannedType, TypeScan};
use liana_protocol::peer::{ConnectionEvent, Message};

use super::cluster::*;

/// Returns a cluster in which the request 1 has waited for its page for five seconds.
fn with_slow_page() -> (Cluster, Scan) {
    let mut cluster = Cluster::one_region();
    let open = Operation::AdminCommand { shard: 0, admin_command: AdminCommand::OpenReadView };
    let read_view = cluster.write(open).result;
    let scan = Scan { shard: 0, read_view, cursor: Cursor::START, digest: false, purged: false };
    cluster.hold_reads();
    cluster.send(FOLLOWER, LEADER, Message::Scan { request: 1, scan });
    cluster.wait(5000);
    (cluster, scan)
}

fn answered_requests(cluster: &mut Cluster) -> Vec<u64> {
    let request_of = |message| match message {
        Message::Scanned { request, page: Ok(_) } => Some(request),
        _ => None,
    };
    cluster.take_messages(FOLLOWER).into_iter().filter_map(request_of).collect()
}

#[test]
fn a_retry_takes_over_the_read_of_a_slow_page() {
    let (mut cluster, scan) = with_slow_page();
    cluster.send(FOLLOWER, LEADER, Message::Scan { request: 2, scan });
    cluster.finish_held_reads();
    assert_eq!(answered_requests(&mut cluster), [2]);
}

#[test]
fn a_retry_gets_a_page_that_came_too_late_without_another_read() {
    let (mut cluster, scan) = with_slow_page();
    cluster.finish_held_reads();
    cluster.hold_reads();
    cluster.send(FOLLOWER, LEADER, Message::Scan { request: 2, scan: Scan { digest: true, ..scan } });
    cluster.send(FOLLOWER, LEADER, Message::Scan { request: 3, scan });
    assert_eq!(answered_requests(&mut cluster), [1, 3]);
}

/// A replica that is behind applies many entries in one flush, and its view must still have each earlier write. Exports and
/// backups rely on that.
#[test]
fn a_read_view_has_the_writes_that_are_applied_in_the_same_flush() {
    let mut cluster = Cluster::one_region();
    let open = Operation::AdminCommand { shard: 0, admin_command: AdminCommand::OpenReadView };
    let write = Message::Propose(cluster.proposal(FOLLOWER, put(cluster.an_id(), "recent")));
    cluster.handle(LEADER, FOLLOWER, ConnectionEvent::Message(write));
    let read_view = cluster.write(open).result;

    let scan = Scan { shard: 0, read_view, cursor: Cursor::START, digest: false, purged: false };
    cluster.send(FOLLOWER, LEADER, Message::Scan { request: 1, scan });
    let messages = cluster.take_messages(FOLLOWER);
    assert!(
        matches!(messages.last(), Some(Message::Scanned { page: Ok(page), .. }) if page.items.len() == 1)
    );
}

#[test]
fn the_view_of_a_stopped_reader_stays_open_until_the_disk_is_nearly_full() {
    let mut cluster = Cluster::one_region();
    let open = Operation::AdminCommand { shard: 0, admin_command: AdminCommand::OpenReadView };
    let read_view = cluster.write(open).result;
    let scan = Scan { shard: 0, read_view, cursor: Cursor::START, digest: false, purged: false };
    for is_nearly_full in [false, false, false, true] {
        cluster.drive(LEADER, |leader| leader.set_disk_is_nearly_full(is_nearly_full));
        cluster.wait(liana_model::scan::KEEP_OPEN_WHILE_IDLE_INTERVAL);
        cluster.send(FOLLOWER, LEADER, Message::Scan { request: 1, scan });
        assert_eq!(answered_requests(&mut cluster).is_empty(), is_nearly_full);
    }
}

#[test]
fn pages_of_a_type_that_are_always_late_are_short_and_still_show_each_link_once() {
    let mut cluster = Cluster::one_region();
    let ids = Vec::from_iter(cluster.ids_on(0).take(4));
    for (&id, links) in ids.iter().zip([2, 0, 200, 3]) {
        cluster.write(put(id, "post"));
        (0..links).for_each(|id2| _ = cluster.write(add_link(id, LIKES, id2)));
    }
    let (reader, prefix) = (cluster.leader(LEADER).store().reader(), cluster.replica(LEADER, 0).prefix());
    let pages = |is_late: bool| {
        let (mut pages, mut next) = (Vec::new(), Some(ScanPosition::default()));
        while let Some(from) = next {
            let scan = TypeScan { shard: 0, kind: ScannedType::Link(LIKES.id), from, limit: 1000 };
            let page = reader.type_page(prefix, &scan, &|| is_late).unwrap();
            assert!(page.next.is_none_or(|next| next > from));
            pages.push(page.items);
            next = page.next;
        }
        pages
    };
    let (timely, late) = (pages(false), pages(true));
    assert_eq!(Vec::from_iter(timely.iter().map(Vec::len)), [205]);
    assert!(late.iter().all(|items| items.len() <= 64));
    assert_eq!(late.concat(), timely.concat());
}
