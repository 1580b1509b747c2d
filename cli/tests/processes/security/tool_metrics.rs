//! The metrics of a proxy and of a backup are no more open than their cluster.

use std::net::TcpStream;

use liana_security::Credentials;

use super::Cluster;
use crate::harness::TestEnv;

#[test]
fn the_metrics_of_a_proxy_and_a_backup_need_their_own_password() {
    let env = TestEnv::new();
    let cluster = Cluster::start(&env);
    let (admin, http) = (&*cluster.passwords[2], format!("127.0.0.1:{}", env.port + 20));
    let get = |path, password: Option<&str>| {
        let credentials = Credentials { tls: None, password: password.map(Into::into), admin_key: None };
        credentials.get(TcpStream::connect(&http).unwrap(), path).unwrap_or_else(|error| error.to_string())
    };
    for tool in
        [format!("proxy --port {} --http", env.port + 21), "backup place --continuous --metrics".into()]
    {
        for own in ["", "secret"] {
            let command = format!("{tool} {http} --connect {} --ca cluster.keys/ca.pem", env.address());
            let variables = [("LIANA_PASSWORD", admin), ("LIANA_METRICS_PASSWORD", own)];
            let _process = env.spawn_with(&command, &variables).await_ready();
            for wrong in [None, Some(""), Some("guess"), Some(admin)] {
                assert!(get("/metrics", wrong).ends_with("401 Unauthorized"), "{tool}: {wrong:?}");
            }
            assert_eq!(get("/metrics", Some("secret")).contains("# TYPE liana_"), own == "secret");
            assert!(tool.starts_with("backup") || get("/ready", None) == "ready\n");
        }
    }
}
