//! `liana import` of rows whose keys are hashed, by ordinary writes and in bulk.

use std::fs;

use liana_client::key_id;

use crate::harness::{Client, List, TestEnv};

/// Two keys that have the same id in the space `user`.
pub const COLLIDING_USERS: [&str; 2] = ["08c5073f1196a1fd", "3975b079517ec47b"];
const MINA: &str = "0b0e5f6c-3d1a-4c57-9a44-7f2d1c8e6b10";

#[test]
fn uuids_text_and_mixed_numbers_give_the_same_graph_with_and_without_bulk() {
    for mode in ["", "--bulk"] {
        let env = TestEnv::new();
        let _server = env.serve("");
        let import = |flags: &str, text: &str| {
            fs::write(env.path("rows"), text).unwrap();
            env.run(&format!("import --connect {} {mode} {flags} rows", env.address()))
        };
        import("--objects user --id-space user", &format!("id,name\n{MINA},Mina\n1,Old\n"));
        import("--objects post --id-space post", "{\"id\":1}\n{\"id\":113000000000000001}\n");
        import(
            "--links likes --inverse liked_by --id1-space user --id2-space post",
            &format!("id1,id2,time\n{MINA},113000000000000001,5\ndid:plc:é,113000000000000001,4\n"),
        );
        import("--links in --no-inverse --id1-space user --id2-space 3", "id1,id2,time\n1,1,9\n");

        let mut db = Client::connect(&env.address());
        let [mina, guest, old] = [MINA, "did:plc:é", "1"].map(|key| key_id("user", key));
        let post = key_id("post", "113000000000000001");
        assert_eq!(db.data(mina), Some(format!(r#"{{"id":"{MINA}","name":"Mina"}}"#)));
        assert_eq!(db.data(key_id("post", "1")).unwrap(), r#"{"id":1}"#);
        let mut links = |id, kind| db.call::<List>(&format!("LINK.RANGE {id} {kind} 0 9 FRESH")).2;
        assert_eq!(links(post, "liked_by"), [(mina, 5, String::new()), (guest, 4, String::new())]);
        assert_eq!(links(old, "in"), [(3_000_000_000_001, 9, String::new())]);
        assert_eq!(links(guest, "liana_key"), [(0, 0, "user:did:plc:é".into())]);
    }
}

#[test]
fn two_keys_never_share_an_id_whether_they_come_together_or_apart() {
    let env = TestEnv::new();
    let _server = env.serve("");
    let [first, second] = COLLIDING_USERS;
    let id = key_id("user", first);
    assert_eq!(id, key_id("user", second));
    fs::write(env.path("both.csv"), format!("id,data\n{first},first\n{second},second\n")).unwrap();
    fs::write(env.path("link.csv"), format!("id1,id2\n7,{second}\n")).unwrap();
    let assert_refused = |flags: &str| {
        let output = env.run_failing(&format!("import --connect {} {flags}", env.address()));
        assert!([first, second, "both hash to"].iter().all(|text| output.contains(text)), "{output}");
    };
    let mut db = Client::connect(&env.address());
    assert_refused("--objects user --id-space user both.csv --bulk");
    assert_eq!(db.data(format!("{id} FRESH")), None);
    assert_refused("--objects user --id-space user both.csv");
    assert_eq!(db.data(format!("{id} FRESH")).unwrap(), "first");
    for mode in ["", "--bulk", "--keep-existing"] {
        assert_refused(&format!("--links knows --no-inverse --id2-space user link.csv {mode}"));
    }
    assert_eq!(db.call::<List>("LINK.RANGE 7 knows 0 9 FRESH").1, 0);
}
