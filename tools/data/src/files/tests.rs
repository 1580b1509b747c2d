//! A file as people save it gives the clean file's rows, or an error that names the cause.

use clap::Parser;

use super::{Columns, Dialect, Lines, Reader};
use crate::row::{Row, RowType};

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    row_type: RowType,
    #[command(flatten)]
    dialect: Dialect,
    #[command(flatten)]
    columns: Columns,
}

/// The rows, or else the first error.
fn read(flags: &str, text: &str) -> Result<Vec<Row>, String> {
    let flags = Flags::parse_from(["import"].into_iter().chain(flags.split_whitespace()));
    let lines = Lines::new("file", std::io::Cursor::new(text.to_owned())).unwrap();
    let reader = Reader::new(lines, &flags.dialect, flags.row_type.is_links(), &flags.columns);
    let mut reader = reader.map_err(|error| format!("{error:#}"))?;
    std::iter::from_fn(|| reader.next().transpose())
        .map(|row| row.map_err(|error| format!("{error:#}"))?.1)
        .collect()
}

#[track_caller]
fn assert_refused(flags: &str, text: &str, cause: &str) {
    let outcome = read(flags, text);
    assert!(outcome.as_ref().is_err_and(|error| error.contains(cause)), "{text}: {outcome:?}");
}

fn object(ttl: Option<u64>) -> Result<Vec<Row>, String> {
    Ok(vec![Row::Object { id: 1, data: "x".into(), ttl }])
}

#[test]
fn empty_columns_change_nothing_and_unnamed_values_are_refused() {
    for text in ["id,data,\n1,x,\n", "id,,data,,\n1,,x, ,\n", ",id,data\n,1,x\n"] {
        assert_eq!(read("--objects t", text), object(None), "{text}");
    }
    assert_eq!(read("--objects t", "id,data,,ttl_ms,\n1,x,,9,\n"), object(Some(9)));
    assert_refused("--objects t", "id,data,\n1,x,y\n", "no name");
    assert_refused("--objects t", "id,data,ttl_ms,\n1,x,9,y\n", "no name");
}

#[test]
fn an_id_without_a_name_counts_as_a_column() {
    assert_eq!(read("--objects t", ",data\n1,x\n"), object(None));
    assert_eq!(read("--objects t --id 2", "data,,\nx,1,\n"), object(None));
    let both = Row::Object { id: 1, data: r#"{"data":"x","title":"a"}"#.into(), ttl: None };
    assert_eq!(read("--objects t", ",title,data\n1,a,x\n"), Ok(vec![both]));
}

#[test]
fn every_fields_name_may_have_any_letter_case() {
    for (flags, text, ttl) in [
        ("", r#"{"ID":1,"Data":"x"}"#, None),
        ("", r#"{"Id":1,"DATA_BASE64":"eA=="}"#, None),
        ("", r#"{"id":1,"Version":"1798776000000001","TTL_MS":9,"data":"x"}"#, Some(9)),
        ("--data DATA", r#"{"id":1,"ttl_ms":9,"data":"x"}"#, Some(9)),
        ("--ttl LEFT", r#"{"id":1,"Left":9,"Data":"x"}"#, Some(9)),
        ("--id clé --data É", r#"{"CLÉ":1,"é":"x"}"#, None),
        ("", "ID,Data,TTL_ms\n1,x,9\n", Some(9)),
    ] {
        assert_eq!(read(&format!("--objects t {flags}"), text), object(ttl), "{text}");
    }
    assert_refused(
        "--objects t",
        "{\"id\":1,\"Data\":\"x\"}\n{\"id\":2,\"Data\":\"x\",\"a\":1}",
        "only some lines",
    );
}

#[test]
fn a_rows_own_version_in_capitals_stays_in_its_data() {
    let own = Row::Object { id: 1, data: r#"{"Data":"x","Version":"3"}"#.into(), ttl: None };
    assert_eq!(read("--objects t", r#"{"Id":1,"Version":"3","Data":"x"}"#), Ok(vec![own]));
}

#[test]
fn nothing_of_a_joined_files_start_becomes_a_row() {
    for header in
        ["id,name", "\u{feff}id,name", "\u{feff}\"id\",\"name\"", "ID,Name", "id, name", "# id,name"]
    {
        assert_refused(
            "--objects t --id-space a",
            &format!("id,name\nada,A\n{header}\nbo,B\n"),
            "repeats the header",
        );
    }
    assert_refused("--links t", "id1,id2\n1,2\nid2,id1\n2,1\n", "another order");
    assert_refused("--objects t --id-space a --no-header", "ada,A\n\u{feff}bo,B\n", "byte order mark");
    assert_refused("--objects t", "{\"id\":1}\n\u{feff}{\"id\":2}\n", "byte order mark");
    assert_eq!(read("--objects t --id-space a", "id,name\nid,Ida\n").map(|rows| rows.len()), Ok(1));
}

#[test]
fn no_ttl_is_dropped_unless_a_flag_says_so() {
    assert_refused("--objects t --no-header --data 2", "1,x,9\n", "--ttl 3");
    assert_refused("--objects t --data data", "id,data,\n1,x,9\n", "--ttl 3");
    assert_eq!(read("--objects t --no-header --data 2 --ttl 3", "1,x,9\n"), object(Some(9)));
    assert_eq!(read("--objects t --no-header --data 2 --metadata false", "1,x,9\n"), object(None));
    assert_eq!(read("--objects t --no-header --data 2", "1,x,text\n"), object(None));

    assert_refused("--objects t --data data --ttl expiry", r#"{"id":1,"expires":9,"data":"x"}"#, "'expiry'");
    assert_refused("--objects t --data data --ttl ttl_ms", r#"{"id":1,"ttl":9,"data":"x"}"#, "'ttl_ms'");
    assert_eq!(read("--objects t --ttl ttl_ms", r#"{"id":1,"data":"x"}"#), object(None));
    assert_eq!(read("--objects t --ttl left", r#"{"id":1,"left":null,"data":"x"}"#), object(None));
}

#[test]
fn a_null_time_is_zero_in_either_format() {
    let link = Ok(vec![Row::Link { id1: 1, id2: 2, time: Some(0), data: vec![] }]);
    assert_eq!(read("--links t", r#"{"id1":1,"id2":2,"time":null}"#), link);
    assert_eq!(read("--links t --time at", r#"{"id1":1,"id2":2,"at":null}"#), link);
    assert_eq!(read("--links t --null NULL", "id1,id2,time\n1,2,NULL\n"), link);
}
