//! `LINK.REPLACE` and `liana import --replace-lists`. The simulator's seeds race the command with other writes and with faults.

use std::fs;

use crate::backup::count;
use crate::backup_continuous::{await_covered, now, rfc3339, start_backup};
use crate::harness::{Client, List, TestEnv, eventually};

fn start(env: &TestEnv) -> Client {
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE picks");
    db.call::<()>("LINK.DEFINE fans INVERSE likes");
    db
}

/// Each link's time is its id2.
fn replace(id1: u64, ids: impl Iterator<Item = u64>) -> String {
    let links = Vec::from_iter(ids.map(|id2| format!(" {id2} {id2} d{id2}")));
    format!("LINK.REPLACE {id1} picks {}{}", links.len(), links.concat())
}

fn picks(db: &mut Client, id1: u64) -> Vec<u64> {
    db.call::<List>(&format!("LINK.RANGE {id1} picks 0 10000")).2.iter().rev().map(|link| link.0).collect()
}

#[test]
fn a_list_of_up_to_ten_thousand_links_is_replaced_at_one_version() {
    let env = TestEnv::new();
    let server = env.serve("");
    let mut db = start(&env);
    db.write_all((0..10_001).map(|id2| format!("LINK.ADD 1 picks {id2}")));
    assert_eq!(db.error_code(&replace(1, 0..1)), "ERR");
    db.write("LINK.DEL 1 picks 10000");
    assert_eq!(picks(&mut db, 1).len(), 10_000);

    let mut length = 10_000;
    for ids in [9500..10_500, 10_000..10_003, 0..70, 0..0] {
        let (had, version, _) = db.write(&replace(1, ids.clone()));
        assert_eq!((had, db.call::<(u64, u64)>("LINK.COUNT 1 picks").0), (length, version));
        assert_eq!(picks(&mut db, 1), Vec::from_iter(ids.clone()));
        length = ids.count() as u64;
    }
    let version = db.call::<(u64, u64)>("LINK.COUNT 1 picks").0;
    assert_eq!(db.write(&replace(1, 0..0)).1, version, "it has found nothing");

    let first = db.write(&format!("{} ONCE key", replace(1, 5..205)));
    db.write("LINK.DEL 1 picks 5");
    assert_eq!(db.write(&format!("{} ONCE key", replace(1, 5..205))).1, first.1);
    drop(server);
    let _server = env.serve("");
    assert_eq!(picks(&mut Client::connect(&env.address()), 1), Vec::from_iter(6..205));
    env.run(&format!("check --connect {}", env.address()));
}

#[test]
fn a_bad_replacement_changes_nothing() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = start(&env);
    db.write(&replace(1, 0..3));
    let large = format!(
        "LINK.REPLACE 1 picks 65{}",
        (0..65).map(|id2| format!(" {id2} 0 {}", "x".repeat(65_536))).collect::<String>()
    );
    let few = [
        "1 fans 0",
        "1 undefined 0",
        "1 picks",
        "1 picks 2 7 7 a",
        "1 picks 1 7 7 a 8 8 b",
        "1 picks 2 7 1 a 7 2 b",
    ];
    for command in few.map(|it| format!("LINK.REPLACE {it}")).into_iter().chain([replace(1, 0..1001), large])
    {
        assert_eq!(db.error_code(&command), "ERR", "{command:.60}");
    }
    assert_eq!(db.block::<()>([replace(1, 0..0)]).unwrap_err().code(), Some("EXECABORT"));
    assert_eq!(picks(&mut db, 1), [0, 1, 2]);
}

#[test]
fn a_replacement_outlasts_an_unfinished_clear() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = start(&env);
    db.write_all((0..5000).map(|id2| format!("LINK.ADD 1 picks {id2}")));
    db.write_all(["LINK.CLEAR 1 picks".into(), replace(1, 4900..5100)]);
    eventually("the clear ends", || {
        !env.run(&format!("status --connect {}", env.address())).contains("PURGE")
    });
    assert_eq!(picks(&mut db, 1), Vec::from_iter(4900..5100));
}

#[test]
fn a_replacement_is_undone_and_a_later_one_is_left_alone() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = start(&env);
    let _backup = start_backup(&env, "");
    db.write_all([1, 2].map(|id1| replace(id1, 0..100)));
    let from = now();
    db.write_all([1, 2].map(|id1| replace(id1, 90..110)));
    let to = now();
    db.write(&replace(2, 105..120));
    await_covered(&env, "place", to);
    env.run(&format!("undo place --from {} --to {} --connect {}", rfc3339(from), rfc3339(to), env.address()));
    eventually("the list is back", || count(&mut db, 1, "picks") == 100);
    assert_eq!([1, 2].map(|id1| picks(&mut db, id1)), [0..100, 105..120].map(Vec::from_iter));

    let restored = TestEnv::new();
    let _restored_server = restored.serve("");
    env.run(&format!("restore place --until {} --connect {}", rfc3339(to), restored.address()));
    assert_eq!(picks(&mut Client::connect(&restored.address()), 2), Vec::from_iter(90..110));
}

#[test]
fn an_import_replaces_the_lists_that_its_files_name_wherever_their_rows_lie() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = start(&env);
    db.write_all((1..=4).map(|id1| replace(id1, 50..53)));
    let import =
        |flags: &str| format!("import --links picks --replace-lists {flags} --connect {}", env.address());
    let write = |name, rows: &str| fs::write(env.path(name), format!("id1,id2,time\n{rows}")).unwrap();
    write("a.csv", "1,1,1\n2,1,1\n1,2,9\n0,7,7\n");
    write("b.csv", "2,51,3\n1,2,2\n");
    write("invalid.csv", "3,1,1\n3,x,1\n");
    write("long.csv", &(0..1001).map(|id2| format!("4,{id2},1\n")).collect::<String>());
    for (file, problem) in [("invalid.csv", "invalid.csv:3"), ("long.csv", "the list of 4 has over 1000")] {
        let output = env.run_failing(&import(&format!("a.csv {file}")));
        assert!(output.contains(problem) && output.contains("nothing was imported"), "{output}");
    }
    assert!(env.run_failing(&import("a.csv").replace("picks", "fans")).contains("inverse"));
    assert_eq!(picks(&mut db, 1), [50, 51, 52]);

    assert!(env.run(&import("a.csv b.csv --rate 1000")).contains("Replaced 3 lists"));
    let mut db = Client::connect(&env.address());
    eventually("all are visible", || {
        [0, 1, 2, 3].map(|id1| picks(&mut db, id1)) == [vec![7], vec![1, 2], vec![1, 51], vec![50, 51, 52]]
    });
    assert_eq!(db.call::<List>("LINK.GET 1 picks 2").2[0].1, 2, "the later of two rows counts");

    db.write_all((0..10_001).map(|id2| format!("LINK.ADD 2 picks {id2}")));
    assert!(env.run_failing(&import("b.csv")).contains("the list of 2: "));
}

#[test]
fn an_import_that_replaces_lists_records_its_hashed_keys() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let mut db = start(&env);
    fs::write(env.path("a.csv"), "id1,id2\nann,7\n").unwrap();
    env.run(&format!(
        "import --links picks --replace-lists --id1-space user a.csv --connect {}",
        env.address()
    ));
    let id = liana_client::key_id("user", "ann");
    eventually("it is visible", || (count(&mut db, id, "picks"), count(&mut db, id, "liana_key")) == (1, 1));
}
