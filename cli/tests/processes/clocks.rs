//! Wall clocks that are wrong, and that jump.

use crate::harness::{Client, DevCluster, List, TestEnv, eventually, shift_clock};

const YEAR: i64 = 365 * 24 * 3600;

#[test]
fn versions_rise_and_sessions_retries_and_failover_work_whatever_the_clocks_say() {
    let env = TestEnv::with_fault_injection();
    let regions = ["a", "b", "c"];
    let dev = DevCluster::start(&env, &regions, 10, "--followers 1");
    let mut dbs = regions.map(|region| dev.client(region));
    let (post, mut newest, _) = dbs[0].write("OBJ.ADD post 0");
    let first_try = dbs[1].write("OBJ.ADD post once ONCE key");

    let offsets = [600, -600, YEAR, 0, -20 * YEAR, 3, -3600];
    for round in 0..2 * offsets.len() {
        for (number, node) in dev.cluster.nodes.iter().enumerate() {
            shift_clock(&dev.data_folder(&node.name), offsets[(round + number) % offsets.len()]);
        }
        if round == offsets.len() {
            dev.fault("kill a-leader-1");
        }
        let (_, version, token) =
            dbs[round % 3].write_with_retries(&format!("OBJ.UPDATE {post} {round} ONCE {round}"));
        assert!(version > newest);
        newest = version;
        let written = round.to_string();
        assert_eq!(dbs[(round + 1) % 3].data(format!("{post} SESSION {token}")).unwrap(), written);
        assert_eq!(dbs[(round + 2) % 3].data(format!("{post} FRESH")).unwrap(), written);
        for db in &mut dbs {
            db.await_data(post, &written);
        }

        let retry = dbs[1].write_with_retries("OBJ.ADD post once ONCE key");
        assert_eq!(
            (retry.0, retry.1),
            (first_try.0, first_try.1),
            "a clock jump made the shard forget a ONCE key"
        );
    }

    // Each of those clocks may have been outvoted. So now all of them jump together, and a link's default time shows that
    // the primary has followed them.
    dbs[1].call::<()>("LINK.DEFINE likes");
    for offset in [2 * YEAR, -20 * YEAR] {
        dev.cluster.nodes.iter().for_each(|node| shift_clock(&dev.data_folder(&node.name), offset));
        eventually("links are dated by the shifted clocks", || {
            (error_of_a_new_links_time(&mut dbs[1], post) - offset).abs() < YEAR / 2
        });
        let (_, version, token) = dbs[0].write_with_retries(&format!("OBJ.UPDATE {post} {offset}"));
        assert!(version > newest);
        newest = version;
        assert_eq!(dbs[1].data(format!("{post} SESSION {token}")).unwrap(), offset.to_string());
        assert_eq!(dbs[2].data(format!("{post} FRESH")).unwrap(), offset.to_string());
        let retry = dbs[1].write_with_retries("OBJ.ADD post once ONCE key");
        assert_eq!((retry.0, retry.1), (first_try.0, first_try.1));
    }
}

/// Adds a link, and returns by how many seconds its default time is ahead of the true time.
fn error_of_a_new_links_time(db: &mut Client, id: u64) -> i64 {
    db.write_with_retries(&format!("LINK.ADD {id} likes {id}"));
    let (_, _, links): List = db.call(&format!("LINK.GET {id} likes {id}"));
    links[0].1 as i64 / 1000 - std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64
}

#[test]
fn one_wrong_clock_is_reported_and_dates_no_link() {
    let env = TestEnv::with_fault_injection();
    let dev = DevCluster::start(&env, &["a", "b", "c"], 10, "--followers 1");
    let mut db = dev.client("a");
    db.call::<()>("LINK.DEFINE likes");
    let (post, _, _) = db.write("OBJ.ADD post 0 HOME a");
    let status = || {
        let mut status = env.spawn(&format!("status --connect {}", env.address()));
        (status.wait().success(), status.output())
    };

    for (offset, direction) in [(YEAR, "ahead of"), (-YEAR, "behind")] {
        shift_clock(&dev.data_folder("a-leader-1"), offset);
        let problem = format!("a-leader-1: its clock is {direction}");
        eventually(
            "the status names the node",
            || matches!(status(), (false, text) if text.contains(&problem)),
        );
        eventually("the node logs it", || {
            dev.log("a-leader-1").contains(&format!("s {direction} the other nodes"))
        });
        assert!(error_of_a_new_links_time(&mut db, post).abs() < 3600);
    }
    shift_clock(&dev.data_folder("a-leader-1"), 0);
    eventually("the status passes again", || status().0);
}

#[test]
fn the_wrong_clock_of_an_imports_machine_dates_no_link() {
    let env = TestEnv::with_fault_injection();
    let dev = DevCluster::start(&env, &["a", "b", "c"], 0, "--followers 1 --shards 6");
    std::fs::write(env.path("links.csv"), "id1,id2\n1,2\n").unwrap();
    shift_clock(&env.path("import"), YEAR);
    shift_clock(&dev.data_folder("a-follower-1"), YEAR);
    for (kind, flag) in [("replaced", "--replace-lists"), ("bulk", "--bulk"), ("plain", "")] {
        env.run(&format!("import --connect {} --links {kind} --no-inverse links.csv {flag}", env.address()));
        let list: List = Client::connect(&env.address()).call(&format!("LINK.GET 1 {kind} 2 FRESH"));
        let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        assert!(list.2[0].1.abs_diff(now) < 3_600_000, "{kind}");
    }
}

#[test]
fn a_leader_whose_clock_is_past_every_certificates_expiry_still_makes_new_connections() {
    let env = TestEnv::with_fault_injection();
    let dev = DevCluster::start(&env, &["a", "b", "c"], 0, "--followers 1 --secure");
    shift_clock(&dev.data_folder("a-leader-1"), 2 * YEAR);
    let connections = || dev.log("a-leader-1").matches(r#"link up peer="a-follower-1""#).count();
    eventually("the follower has connected", || connections() > 0);
    let before = connections();
    dev.fault("kill a-follower-1");
    dev.fault("start a-follower-1");
    eventually("the follower connects again", || connections() > before);
}

/// The follower takes the correction for a stop of two years, until a leader tells it the time.
#[test]
fn a_follower_whose_slow_clock_is_corrected_while_it_is_cut_off_connects_again() {
    let env = TestEnv::with_fault_injection();
    let dev = DevCluster::start(&env, &["a", "b", "c"], 0, "--followers 1 --secure");
    shift_clock(&dev.data_folder("a-follower-1"), -2 * YEAR);
    eventually("the clock is outvoted", || dev.log("a-follower-1").contains("s behind the other nodes"));
    let count =
        |event: &str| dev.log("a-follower-1").matches(&format!(r#"link {event} peer="a-leader-1""#)).count();
    // A new connection makes the follower take note of its slow clock.
    dev.fault("kill a-leader-1");
    let ups = count("up");
    dev.fault("start a-leader-1");
    eventually("the follower connects", || count("up") > ups);

    ["a", "b", "c"].iter().for_each(|region| dev.fault(&format!("kill {region}-leader-1")));
    shift_clock(&dev.data_folder("a-follower-1"), 0);
    let ups = count("up");
    dev.fault("start a-leader-1");
    eventually("the follower connects again", || count("up") > ups);
}

/// Nobody can outvote a standalone server's clock, so it sets a link's default time.
#[test]
fn a_lone_clock_that_was_ahead_is_reported_and_harms_no_version_given_time_or_key() {
    let env = TestEnv::with_fault_injection();
    let server = env.serve("");
    let mut db = Client::connect(&env.address());
    db.call::<()>("LINK.DEFINE likes");
    let first_try = db.write_with_retries("OBJ.ADD post once ONCE key");
    drop(server);
    shift_clock(&env.path("data"), YEAR);

    let server = env.serve("");
    let mut db = Client::connect(&env.address());
    assert!(error_of_a_new_links_time(&mut db, 9) > YEAR / 2);
    let (_, ahead, _) = db.write_with_retries("LINK.ADD 1 likes 2 TIME 5");
    assert!(!server.output().contains("ahead of the clock"));
    drop(server);
    shift_clock(&env.path("data"), 0);

    let server = env.serve("");
    let mut db = Client::connect(&env.address());
    assert!(db.write_with_retries("LINK.ADD 1 likes 3 TIME 6").1 > ahead);
    let (_, _, links): List = db.call("LINK.RANGE 1 likes 0 2");
    assert_eq!(Vec::from_iter(links.iter().map(|link| (link.0, link.1))), [(3, 6), (2, 5)]);
    assert!(error_of_a_new_links_time(&mut db, 9).abs() < 3600);
    let retry = db.write_with_retries("OBJ.ADD post once ONCE key");
    assert_eq!((retry.0, retry.1), (first_try.0, first_try.1));
    eventually("the server warns", || server.output().contains("s ahead of the clock"));
}
