//! A proxy's clients have their own users' rights, and never the proxy's or each other's.

use super::Cluster;
use crate::harness::{Client, TestEnv, eventually};
use crate::proxy::Proxy;

#[test]
fn each_connection_of_a_proxy_has_only_the_rights_of_its_own_password() {
    let env = TestEnv::new();
    let cluster = Cluster::start(&env);
    let [read, write, admin] = &cluster.passwords;
    let flags = "--ca cluster.keys/ca.pem --tls-cert cluster.keys/a-follower-1.node --tls-key cluster.keys/a-follower-1.node";
    let proxy = Proxy::start(&env, flags, &[("LIANA_PASSWORD", admin)]);
    let connect = || Client::connect_securely(&proxy.address, &env.path("cluster.keys/ca.pem"));
    let [mut reader, mut writer, mut boss] = [read, write, admin].map(|password| {
        let mut client = connect();
        client.call::<()>(&format!("AUTH {password}"));
        client.call::<()>("OBJ.GET 1");
        client
    });
    boss.call::<()>("LINK.DEFINE likes");
    writer.write("LINK.ADD 1 likes 2");

    let mut stranger = connect();
    for login in ["AUTH wrong".into(), "HELLO 2 AUTH default wrong".into(), format!("AUTH nobody {admin}")] {
        assert_eq!(stranger.error_code(&login), "WRONGPASS");
    }
    for command in ["OBJ.GET 1", "OBJ.DEL 1", "INFO", "PING", "HELLO 2", "MULTI"] {
        assert_eq!(stranger.error_code(command), "NOAUTH");
    }
    assert_eq!(writer.error_code("LINK.DEFINE hates"), "NOPERM");
    assert!(reader.block::<()>([format!("AUTH {admin}"), "OBJ.DEL 1".into()]).is_err());
    assert_eq!(reader.block::<()>(["OBJ.DEL 1"]).unwrap_err().code(), Some("EXECABORT"));
    assert_eq!(reader.error_code("AUTH wrong"), "WRONGPASS");
    boss.call::<()>(&format!("AUTH {read}"));
    for client in [&mut reader, &mut boss] {
        for command in ["OBJ.DEL 1", "CONFIG.GET", "CLIENT LIST"] {
            assert_eq!(client.error_code(command), "NOPERM");
        }
        assert_eq!(client.call::<(u64, String, String)>("OBJ.GET 1 FRESH").2, "hello");
    }

    let path = env.path("cluster.keys/users.toml");
    let mut users: toml::Table = std::fs::read_to_string(&path).unwrap().parse().unwrap();
    users["user"].as_array_mut().unwrap().retain(|user| user["role"].as_str() != Some("write"));
    std::fs::write(path, users.to_string()).unwrap();
    rustix::process::kill_process(cluster.nodes[1].pid(), rustix::process::Signal::HUP).unwrap();
    eventually("the removed user is closed", || {
        writer.try_call::<()>("OBJ.GET 1").is_err_and(|it| it.is_io_error())
    });
    assert_eq!(connect().error_code(&format!("AUTH {write}")), "WRONGPASS");
    reader.call::<()>("OBJ.GET 1");
}
