//! `liana import` and `liana export`.

use std::fs;

use liana_client::item;
use rustix::process::Signal;

use crate::harness::{Client, List, Site, eventually};

#[test]
fn bad_rows_are_named_and_the_good_ones_are_loaded() {
    let site = Site::new();
    let _server = site.serve("");
    let (import, big) = (format!("import --connect {}", site.address()), "x".repeat(70_000));
    let rows = format!("at|who|what|note\n5|1|2|a\n6|x|2|b\n7|3\n8|4|2|{big}\n9|1|2|c\n");
    fs::write(site.path("likes.csv"), rows).unwrap();
    let import =
        format!("{import} --links likes likes.csv --delimiter | --id1 who --id2 3 --time at --data note");
    assert!(site.fail(&import).contains("--inverse"));

    let said = site.fail(&format!("{import} --inverse fans"));
    let named = |line| said.contains(&format!("likes.csv:{line}:"));
    assert_eq!((1..=6).filter(|&line| named(line)).collect::<Vec<_>>(), [3, 4, 5], "{said}");
    let (_, _, fans): List = Client::connect(&site.address()).call("LINK.RANGE 2 fans 0 10");
    assert_eq!(fans, [(1, 9, "c".into())]);
}

#[test]
fn an_import_that_was_killed_or_cut_short_can_be_run_again() {
    let site = Site::new();
    let _server = site.serve("");
    let (connect, mut db) = (format!("--connect {}", site.address()), Client::connect(&site.address()));
    db.call::<()>("LINK.DEFINE follows INVERSE fans");
    fs::write(site.path("all.csv"), (0..20_000).map(|fan| format!("{fan},1\n")).collect::<String>()).unwrap();
    let import = format!("import {connect} --links follows all.csv --no-header");
    let mut fans = || db.call::<(u64, u64)>("LINK.COUNT 1 fans").1;

    let mut first = site.spawn(&format!("{import} --in-flight 1"));
    eventually("some rows are in", || fans() > 0);
    assert!(!first.stop(Signal::KILL).success());
    site.run(&import);
    assert_eq!(fans(), 20_000);

    assert!(site.run(&format!("export {connect} --links fans fans.csv.gz")).contains("Exported 20,000"));
    let whole = fs::read(site.path("fans.csv.gz")).unwrap();
    fs::write(site.path("half.csv.gz"), &whole[..whole.len() / 2]).unwrap();
    assert!(
        site.fail(&format!("import {connect} --links fans half.csv.gz")).contains("cannot read the rest")
    );
    assert!(site.run(&format!("import {connect} --links fans fans.csv.gz")).contains("0 of them are new"));
}

#[tokio::test]
async fn import_reads_what_export_writes_whatever_the_bytes() -> liana_client::Result<()> {
    let site = Site::new();
    let _server = site.serve("");
    let (connect, db) =
        (format!("--connect {}", site.address()), liana_client::Client::connect(&site.address()).await?);
    let (every_byte, last): (Vec<u8>, _) = ((0..=255).collect(), i64::MAX as u64);
    let samples =
        [(0, &b""[..]), (1, b"\"a\",\r\n\n b\r"), (2, b"{ \"id\": 1.0 }"), (3, b"null"), (last, &every_byte)];
    db.define("link", None).await?;
    for (id, data) in samples {
        db.put_object(id, "thing", data).await?;
        db.add_link(last, "link", id).time(id).data(data).await?;
    }
    for (copy, file) in ["a.csv", "a.tsv.gz", "a.jsonl", "a.jsonl.gz"].into_iter().enumerate() {
        site.run(&format!("export {connect} --links link {file}"));
        site.run(&format!("import {connect} --links copy{copy} --no-inverse {file}"));
        let lists = (item::range(last, "link", 0, 9), item::range(last, &format!("copy{copy}"), 0, 9));
        let (original, copied) = db.read(lists).await?;
        assert_eq!(original.links, copied.links, "{file}");

        site.run(&format!("export {connect} --objects thing {file}"));
        for (id, _) in samples {
            db.delete_object(id).await?;
        }
        site.run(&format!("import {connect} --objects thing {file}"));
        for (id, data) in samples {
            assert_eq!(db.read(item::object(id)).await?.unwrap().data, data, "{file}");
        }
    }
    Ok(())
}

#[test]
fn a_second_table_with_the_same_ids_replaces_the_first_only_on_request() {
    let site = Site::new();
    let _server = site.serve("");
    let import = |kind: &str, data: &str| {
        fs::write(site.path("rows.csv"), format!("id,data\n1,{data}\n2,{data}\n")).unwrap();
        format!("import --connect {} --objects {kind} rows.csv", site.address())
    };
    let mut db = Client::connect(&site.address());
    let mut stored = || [1, 2].map(|id| db.data(format!("{id} FRESH")).unwrap());
    site.run(&import("user", "alice"));
    site.run(&import("user", "bob"));

    let said = site.fail(&import("post", "hello"));
    assert!(said.contains("type is 'user'") && said.contains("--replace-other-types"), "{said}");
    assert_eq!(stored(), ["bob", "bob"]);

    site.run(&format!("{} --replace-other-types", import("post", "hello")));
    assert_eq!(stored(), ["hello", "hello"]);
}
