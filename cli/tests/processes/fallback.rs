//! A region is cut off while its follower streams from another, so the follower falls back on its own region's replica.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;

use crate::harness::{Dev, Site, eventually, scrape};

const FOLLOWER: &str = "c-follower-1";

/// One HTTP connection, which is kept open.
struct Http(BufReader<TcpStream>);

impl Http {
    fn connect(dev: &Dev) -> Http {
        Http(BufReader::new(TcpStream::connect(&dev.node(FOLLOWER).http).unwrap()))
    }

    /// The object's data, or the error's code.
    fn get(&mut self, id: u64) -> String {
        write!(self.0.get_mut(), "GET /v1/objects/{id} HTTP/1.1\r\nhost: localhost\r\n\r\n").unwrap();
        let head = (&mut self.0).lines().map(Result::unwrap).take_while(|line| !line.is_empty());
        let length = head.filter_map(|line| line.strip_prefix("content-length: ")?.parse().ok()).last();
        let mut body = vec![0; length.expect("an answer has a length")];
        self.0.read_exact(&mut body).unwrap();
        let json: serde_json::Value = serde_json::from_slice(&body).unwrap();
        json.get("data").unwrap_or(&json["code"]).as_str().unwrap().to_owned()
    }
}

#[test]
fn each_connection_is_refused_only_what_it_saw_newer_and_http_also_what_the_follower_wrote() {
    let site = Site::new();
    let dev = Dev::start(&site, &["a", "b", "c"], 20, "--shards 3 --followers 1");
    let [unchanged, seen, written] = [1, 2, 3];
    for id in [unchanged, seen, written] {
        dev.client("c").insist(&format!("OBJ.PUT {id} post before"));
    }
    dev.fault("cut a c-leader-1");
    dev.fault("cut b c-leader-1");
    let (mut writer, mut reader) = (dev.client("c"), Http::connect(&dev));
    dev.client("a").insist(&format!("OBJ.PUT {seen} post during"));
    writer.insist(&format!("OBJ.PUT {written} post during"));
    eventually("the follower streams from afar", || reader.get(seen) == "during");

    dev.fault("isolate c");
    let mut stranger = dev.client("c");
    for id in [seen, written] {
        eventually("it falls back", || {
            let answer = dev.client("c").attempt(&format!("OBJ.GET {id}"));
            answer.is_ok_and(|(_, _, data): (u64, String, String)| data == "before")
        });
    }
    assert_eq!(stranger.data(written).unwrap(), "before");
    assert_eq!(writer.refusal(&format!("OBJ.GET {written}")), "UNAVAILABLE");
    assert_eq!(writer.data(seen).unwrap(), "before");
    assert_eq!([unchanged, seen].map(|id| reader.get(id)), ["before", "during"], "its entry is still cached");
    assert_eq!([seen, written].map(|id| Http::connect(&dev).get(id)), ["before", "UNAVAILABLE"]);
    eventually("it is counted", || scrape(&dev.node(FOLLOWER).http, "liana_fallbacks_total") > 0);
    assert!(dev.log(FOLLOWER).contains("fell back on an older one"));

    dev.fault("heal");
    eventually("it is current again", || reader.get(seen) == "during" && reader.get(written) == "during");
}
