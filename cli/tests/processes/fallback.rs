//! A region is isolated while its follower streams from another region. The follower then falls back on its own region's
//! replica, which is behind. No client may see an item go back in time.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;

use liana_client::{Config, item};

use crate::harness::{DevCluster, TestEnv, eventually, scrape};

const FOLLOWER: &str = "c-follower-1";

/// One HTTP connection, which is kept open.
struct Http(BufReader<TcpStream>);

impl Http {
    fn connect(dev: &DevCluster) -> Http {
        Http(BufReader::new(TcpStream::connect(&dev.node(FOLLOWER).http).unwrap()))
    }

    /// Returns the object's data, or the error's code.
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

/// HTTP connections share the follower's record of its writes, so a new one is answered from what the follower wrote.
#[test]
fn after_a_fallback_no_connection_goes_back_and_a_new_one_gets_the_replicas_copy() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a", "b", "c"], 20, "--shards 3 --followers 1");
    let [unchanged, seen, written, deleted] = [1, 2, 3, 4];
    for id in [unchanged, seen, written, deleted] {
        dev.client("c").write_with_retries(&format!("OBJ.PUT {id} post before"));
    }
    dev.fault("cut a c-leader-1");
    dev.fault("cut b c-leader-1");
    let mut writer = dev.client("c");
    let mut reader = Http::connect(&dev);
    dev.client("a").write_with_retries(&format!("OBJ.PUT {seen} post during"));
    writer.write_with_retries(&format!("OBJ.PUT {written} post during"));
    eventually("the follower streams from another region", || reader.get(seen) == "during");
    dev.client("a").write_with_retries(&format!("OBJ.DEL {deleted}"));
    eventually("the writer sees the delete", || writer.data(deleted).is_none());

    dev.fault("isolate c");
    let mut new_client = dev.client("c");
    for id in [seen, written, deleted] {
        eventually("the follower falls back", || {
            let answer = dev.client("c").try_call(&format!("OBJ.GET {id}"));
            answer.is_ok_and(|(_, _, data): (u64, String, String)| data == "before")
        });
    }
    assert_eq!(new_client.data(written).unwrap(), "before");
    assert_eq!(writer.data(written).unwrap(), "during");
    assert_eq!(writer.data(deleted), None);
    assert_eq!(writer.data(seen).unwrap(), "before");
    assert_eq!(
        [unchanged, seen].map(|id| reader.get(id)),
        ["before", "during"],
        "the newer entry is still cached"
    );
    assert_eq!([seen, written].map(|id| Http::connect(&dev).get(id)), ["before", "during"]);
    eventually("the fallback is counted", || scrape(&dev.node(FOLLOWER).http, "liana_fallbacks_total") > 0);
    eventually("the node logs it", || dev.log(FOLLOWER).contains("fell back on an older one"));

    dev.fault("heal");
    eventually("the follower is current again", || {
        reader.get(seen) == "during" && reader.get(written) == "during"
    });
}

#[tokio::test]
async fn after_a_fallback_the_rust_client_does_not_go_back_on_a_fresh_read() -> liana_client::Result<()> {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a", "b", "c"], 20, "--shards 3 --followers 1");
    dev.client("c").write_with_retries("OBJ.PUT 1 post before");
    let config = Config::new(dev.node(FOLLOWER).client.as_ref().unwrap()).without_spreading();
    let client = liana_client::Client::connect(config).await?;
    dev.fault("cut a c-leader-1");
    dev.fault("cut b c-leader-1");
    dev.client("a").write_with_retries("OBJ.PUT 1 post during");
    dev.client("c").await_data(1, "during");
    assert_eq!(client.read(item::object(1)).fresh().await?.unwrap().data, b"during");

    dev.fault("isolate c");
    eventually("the follower falls back", || {
        dev.client("c")
            .try_call("OBJ.GET 1")
            .is_ok_and(|(_, _, data): (u64, String, String)| data == "before")
    });
    assert!(client.read(item::object(1)).await.ok().is_none_or(|post| post.unwrap().data == b"during"));
    Ok(())
}

#[test]
fn a_follower_serves_no_stale_copy_while_remote_leaders_hang() {
    let env = TestEnv::new();
    let dev = DevCluster::start(&env, &["a", "b", "c"], 20, "--shards 3 --followers 1");
    dev.client("c").write_with_retries("OBJ.PUT 1 post old");
    dev.fault("isolate c");
    dev.client("a").write_with_retries("OBJ.PUT 1 post new");
    // What the relay still holds for the old connections is then lost.
    eventually("the connections are closed", || {
        let log = dev.log("c-leader-1");
        ["a", "b"].iter().all(|region| {
            log.contains(&format!(r#"link down peer="{region}-leader-1" reason="it fell silent""#))
        })
    });
    dev.fault("pause a-leader-1");
    dev.fault("pause b-leader-1");
    dev.fault("heal");
    std::thread::sleep(std::time::Duration::from_secs(5));
    assert_eq!(dev.client("c").error_code("OBJ.GET 1"), "OVERLOADED");

    dev.fault("kill a-leader-1");
    dev.fault("kill b-leader-1");
    eventually("dead leaders hold no read", || dev.client("c").try_call::<redis::Value>("OBJ.GET 1").is_ok());
}
