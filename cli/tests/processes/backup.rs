//! `liana backup` and `liana restore`.

use std::fs;

use rustix::process::Signal;

use crate::harness::{Client, Dev, List, Process, Site, eventually, with_churn};

const MARKER: u64 = i64::MAX as u64;

/// Another server in the same site, and its address.
fn second_server(site: &Site) -> (Process, String) {
    let port = site.port + 40;
    (site.spawn(&format!("serve --data second --port {port}")).ready(), format!("127.0.0.1:{port}"))
}

#[test]
fn a_backup_taken_under_load_fills_a_cluster_of_another_shape() {
    let site = Site::new();
    let dev = Dev::start(&site, &["a", "b", "c"], 60, "--followers 1");
    let mut db = dev.client("c");
    db.call::<()>("LINK.DEFINE likes INVERSE fans");
    db.load((100..10_100).map(|fan| format!("LINK.ADD {fan} likes 50 TIME {fan} DATA d{fan}")));
    db.write(&format!("OBJ.PUT {MARKER} user last"));
    let posts = db.load((0..200).map(|n| format!("OBJ.ADD post p{n}")));
    with_churn(vec![dev.client("a"), dev.client("b")], || {
        db.load(posts[100..].iter().map(|id| format!("OBJ.DEL {id}")));
        site.run(&format!("backup --connect {} copy", site.address()))
    });

    let (_server, address) = second_server(&site);
    site.run(&format!("restore --connect {address} copy"));
    site.run(&format!("check --connect {address}"));
    let mut restored = Client::connect(&address);
    let fans = |db: &mut Client| db.call::<List>("LINK.RANGE 50 fans 0 10000").2;
    assert_eq!(fans(&mut restored), fans(&mut db));
    assert!(posts.iter().chain(&[MARKER]).all(|id| restored.data(id) == db.data(id)));
    assert!(restored.call::<(u64, u64)>("LINK.COUNT 1 friend").1 > 0);
    let new = restored.load((0..2000).map(|_| "OBJ.ADD post new".into()));
    assert!(new.iter().all(|id| !posts.contains(id)));
}

#[test]
fn nothing_is_written_from_a_damaged_backup_or_to_a_cluster_in_use() {
    let site = Site::new();
    let (_server, (_second, address)) = (site.serve(""), second_server(&site));
    let (mut db, mut empty) = (Client::connect(&site.address()), Client::connect(&address));
    db.call::<()>("LINK.DEFINE likes");
    db.load((0..50).map(|id| format!("LINK.ADD {id} likes 1")));
    let (backup, restore) =
        (format!("backup --connect {}", site.address()), format!("restore --connect {address} copy"));
    site.run(&format!("{backup} copy"));
    assert!(site.fail(&format!("{backup} copy")).contains("already holds"));
    assert!(site.fail(&format!("{backup} data")).contains("not part of a backup"));

    for (path, whole) in site.contents("copy") {
        let mut flipped = whole.clone();
        flipped[whole.len() / 2] ^= 1;
        for damaged in [Some(&flipped[..]), Some(&whole[..whole.len() - 1]), None] {
            damaged.map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes)).unwrap();
            assert!(site.fail(&restore).contains("damaged or partial"), "{}", path.display());
        }
        fs::write(path, whole).unwrap();
    }
    empty.write("OBJ.PUT 9 user Ada");
    assert!(site.fail(&restore).contains("not empty"));
    assert_eq!((empty.call::<Vec<redis::Value>>("LINK.TYPES"), empty.data(MARKER)), (vec![], None));

    empty.write("OBJ.DEL 9");
    site.run(&restore);
    assert!(site.fail(&restore).contains("not empty"));
}

#[test]
fn an_interrupted_backup_or_restore_is_finished_by_running_it_again() {
    let site = Site::new();
    let (_server, (_second, address)) = (site.serve(""), second_server(&site));
    let (mut db, mut restored) = (Client::connect(&site.address()), Client::connect(&address));
    db.call::<()>("LINK.DEFINE follows INVERSE fans");
    site.run(&format!("backup --connect {} older", site.address()));
    db.load((0..20_000).map(|fan| format!("LINK.ADD {fan} follows 1")));
    site.run(&format!("backup --connect {} copy", site.address()));
    fs::rename(site.path("copy/SHA256SUMS"), site.path("copy/SHA256SUMS.partial")).unwrap();
    site.run(&format!("backup --connect {} copy", site.address()));

    let mut first = site.spawn(&format!("restore --connect {address} copy --in-flight 1"));
    eventually("some rows are in", || {
        restored.attempt::<(u64, u64)>("LINK.COUNT 1 fans").is_ok_and(|fans| fans.1 > 0)
    });
    assert!(!first.stop(Signal::KILL).success());
    assert!(site.fail(&format!("restore --connect {address} older")).contains("another backup"));
    assert!(site.fail(&format!("backup --connect {address} half")).contains("half restored"));

    site.run(&format!("restore --connect {address} copy"));
    assert_eq!((restored.call::<(u64, u64)>("LINK.COUNT 1 fans").1, restored.data(MARKER)), (20_000, None));
}
