//! Restores moments at which writes were on their way between shards, or clocks were wrong.
//!
//! No cluster serves in format 11 any more, so what a [`Race`] has left in that format is a fixture.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::time::Duration;

use liana_model::cluster::Topology;
use liana_model::format::Format;
use redis::Value;
use rustix::process::Signal;

use crate::backup::count;
use crate::backup_continuous::{await_covered, empty_server, now, restored_at, rfc3339, start_backup};
use crate::fixtures::{archive, fixture_program, tar};
use crate::harness::{Client, DevCluster, List, TestEnv, eventually, shift_clock, skew_clock};

const HOUR: u64 = 3_600_000;

/// Its name, and what leaves a backup in `place` in some format. That returns a moment, and other numbers that its check needs.
struct Race<const N: usize>(&'static str, fn(&TestEnv, u8) -> (u64, [u64; N]));

const CLEAR: Race<4> = Race("clear", |env, format| adds_race_a_clear(env, format, false));
const CLEAR_AND_ADD: Race<4> = Race("clear-and-add", |env, format| adds_race_a_clear(env, format, true));
const WHOLE_CLEAR_AND_ADD: Race<2> =
    Race("whole-clear-and-add", |env, format| add_races_a_whole_clear(env, format, "LINK.ADD"));
const WHOLE_CLEAR_AND_DELETE: Race<2> =
    Race("whole-clear-and-delete", |env, format| add_races_a_whole_clear(env, format, "LINK.DEL"));
const PARTITION: Race<1> = Race("partition", partition_during_a_stop_of_the_backup);
const STOP: Race<0> = Race("stop", stop_of_the_backup);
const STOP_OF_BOTH: Race<1> = Race("stop-of-both", stop_of_both);
const JUMP: Race<1> = Race("jump", jump_of_all_clocks);

const SERVED_FORMATS: [u8; 2] = [13, 14];

impl<const N: usize> Race<N> {
    fn in_format(&self, format: u8) -> (TestEnv, u64, [u64; N]) {
        let env = TestEnv::with_fault_injection();
        if format > Format::FLEET.0 {
            let (moment, numbers) = self.1(&env, format);
            return (env, moment, numbers);
        }
        tar(&env, "-xzf", &self.archive(), &[]);
        let (moment, numbers): (u64, Vec<u64>) =
            serde_json::from_slice(&fs::read(env.path("numbers.json")).unwrap()).unwrap();
        // A restore refuses the times that lie in its own future.
        shift_clock(&env.path("place"), moment.saturating_sub(now()) as i64 / 1_000_000 + 60);
        (env, moment, numbers.try_into().unwrap())
    }

    fn write_fixture(&self) {
        let mut env = TestEnv::with_fault_injection();
        env.program = Some(fixture_program());
        let (moment, numbers) = self.1(&env, Format::FLEET.0);
        fs::write(env.path("numbers.json"), serde_json::to_vec(&(moment, &numbers[..])).unwrap()).unwrap();
        tar(&env, "-czf", &self.archive(), &["place", "numbers.json"]);
    }

    fn archive(&self) -> std::path::PathBuf {
        archive(&format!("race-{}", self.0), Format::FLEET)
    }
}

#[test]
#[ignore = "it has been run once, with the program of commit d8c3579b as LIANA_FIXTURE_PROGRAM"]
fn save_the_races_of_format_11() {
    [CLEAR, CLEAR_AND_ADD].iter().for_each(Race::write_fixture);
    [WHOLE_CLEAR_AND_ADD, WHOLE_CLEAR_AND_DELETE].iter().for_each(Race::write_fixture);
    [PARTITION, STOP_OF_BOTH, JUMP].iter().for_each(Race::write_fixture);
    STOP.write_fixture();
}

/// Returns the exact moments that the refusal has named, the nearest first.
fn refuse_inexact(env: &TestEnv, moment: u64, doubt: &str) -> Vec<u64> {
    let (_server, mut db, connect) = empty_server(env);
    let refusal = env.run_failing(&format!("restore place {connect} --until {}", rfc3339(moment)));
    assert!(refusal.contains(doubt) && refusal.contains("--inexact"), "{refusal}");
    assert_eq!((db.data(1), db.call::<Vec<Value>>("LINK.TYPES")), (None, Vec::new()));
    let words = refusal.split_once("The nearest exact moment is").expect(&refusal).1.split_whitespace();
    let times = words.filter_map(|word| humantime::parse_rfc3339(word.trim_end_matches(['.', ','])).ok());
    times.map(|time| time.duration_since(std::time::UNIX_EPOCH).unwrap().as_micros() as u64).collect()
}

/// Two regions, each of which commits without the other.
fn two_regions(env: &TestEnv, format: u8) -> (DevCluster<'_>, [Client; 2]) {
    let flags = format!("--followers 1 --threads 1 --survive nothing --shards 2 --format {format}");
    let dev = DevCluster::start(env, &["a", "b"], 2, &flags);
    let mut clients = ["a", "b"].map(|region| dev.client(region));
    for db in &mut clients {
        db.call::<()>("LINK.DEFINE joined INVERSE members");
        db.call::<()>("LINK.DEFINE left INVERSE former");
    }
    (dev, clients)
}

fn ids_in(db: &mut Client, region: &str) -> Vec<u64> {
    let homes: Vec<(Value, String, Value)> = db.pipeline((0..200).map(|id| format!("LOCATE {id}")));
    (0..).zip(homes).filter(|(_, home)| home.1 == region).map(|(id, _)| id).collect()
}

/// Some of the ids whose own shard orders their links to `other`.
fn ordering<const N: usize>(ids: &[u64], other: u64) -> [u64; N] {
    let mut ids = ids.iter().copied().filter(|&id| Topology::ordering_id_first(id, other).0 == id);
    [(); N].map(|()| ids.next().unwrap())
}

/// Returns once the shard of `id` has decided a block that creates `id` and makes these writes. It waits for no reply.
fn begin_block(dev: &DevCluster, region: &str, id: u64, writes: &[String]) -> TcpStream {
    let address = dev.node(&format!("{region}-follower-1")).client.clone().unwrap();
    let mut socket = TcpStream::connect(address).unwrap();
    let writes = writes.join("\r\n");
    write!(socket, "MULTI\r\nOBJ.PUT {id} user new IFVERSION 0\r\n{writes}\r\nEXEC\r\n").unwrap();
    dev.client(region).await_data(id, "new");
    socket
}

/// Each link's id2 and data, by id2.
fn links(db: &mut Client, id: u64, kind: &str) -> Vec<(u64, String)> {
    let list: List = db.call(&format!("LINK.RANGE {id} {kind} 0 100"));
    let mut links = Vec::from_iter(list.2.into_iter().map(|(id2, _, data)| (id2, data)));
    links.sort_unstable();
    links
}

/// The milliseconds that the object has left to live.
pub fn time_left(db: &mut Client, id: u64) -> u64 {
    let shard = db.call::<(u16, Value, Value)>(&format!("LOCATE {id}")).0;
    let view = db.write(&format!("SHARD.READVIEW {shard}")).0;
    let (_, _, objects, _): (Value, Value, Vec<Vec<Value>>, Value) =
        db.call(&format!("SHARD.SCAN {shard} {view} 0"));
    match objects.iter().find(|fields| fields[0] == Value::Int(id as i64)).map(|fields| &fields[4..]) {
        Some(&[Value::Int(left)]) => left as u64,
        other => panic!("object {id} has the TTL {other:?}"),
    }
}

fn adds_race_a_clear(env: &TestEnv, format: u8, is_written_twice: bool) -> (u64, [u64; 4]) {
    let (dev, [mut a, mut b]) = two_regions(env, format);
    let group = ids_in(&mut a, "a")[0];
    let [old, again, new, twice, later] = ordering(&ids_in(&mut a, "b"), group);
    let join = |user, data| format!("LINK.ADD {user} joined {group} DATA {data}");
    let _backup = start_backup(env, "");
    b.write_all([join(old, "old"), join(again, "old")]);

    dev.fault("cut b-leader-1 a");
    let _first = begin_block(&dev, "b", new, &[join(new, "racing"), join(twice, "racing")]);
    a.write(&format!("LINK.CLEAR {group} members"));
    let moment = now();
    let writes = [join(again, "later"), join(twice, "later")];
    let _second = begin_block(&dev, "b", later, &writes[..1 + usize::from(is_written_twice)]);
    dev.fault("heal");
    let ids = |db: &mut Client| Vec::from_iter(links(db, group, "members").into_iter().map(|link| link.0));
    eventually("the purge spares the later links", || ids(&mut a) == [again, new, twice]);
    await_covered(env, "place", moment);
    (moment, [group, new, twice, later])
}

fn check_adds_that_race_a_clear(race: Race<4>, format: u8) {
    let (env, moment, [group, new, twice, later]) = race.in_format(format);
    let mut place = "place";
    if format == 11 {
        // Of the old link that was written again, nothing shows which write was spared. The racing ones are certain.
        refuse_inexact(&env, moment, ": 1 of the links,");
        place = "place --inexact";
    }
    let (_server, mut restored) = restored_at(&env, place, Some(moment));
    assert_eq!((restored.data(new), restored.data(later)), (Some("new".into()), None));
    assert_eq!(
        links(&mut restored, group, "members"),
        [(new, "racing".into()), (twice, "racing".into())],
        "the block is torn"
    );
}

#[test]
fn a_link_whose_inverse_was_on_its_way_outlives_a_clear() {
    for format in SERVED_FORMATS {
        check_adds_that_race_a_clear(CLEAR_AND_ADD, format);
    }
}

#[test]
fn a_link_whose_inverse_was_on_its_way_outlives_a_clear_in_format_11() {
    check_adds_that_race_a_clear(CLEAR, 11);
}

#[test]
fn a_link_that_raced_a_clear_and_was_written_again_outlives_it_in_format_11() {
    check_adds_that_race_a_clear(CLEAR_AND_ADD, 11);
}

/// The purge ends before the link's inverse arrives, so it leaves no mark.
fn add_races_a_whole_clear(env: &TestEnv, format: u8, later_write: &str) -> (u64, [u64; 2]) {
    let (dev, [mut a, _]) = two_regions(env, format);
    let local = ids_in(&mut a, "a");
    let (group, [user, note]) = (local[0], ordering(&ids_in(&mut a, "b"), local[0]));
    let _backup = start_backup(env, "");
    a.write(&format!("LINK.ADD {} joined {group}", local[1]));

    dev.fault("cut b-leader-1 a");
    let _first = begin_block(&dev, "b", user, &[format!("LINK.ADD {user} joined {group}")]);
    let shard = a.call::<(u16, Value, Value)>(&format!("LOCATE {group}")).0;
    a.write_all([format!("LINK.CLEAR {group} members"), format!("SHARD.PAUSE {shard} 3000")]);
    let moment = now();
    eventually("the purge ends", || count(&mut a, group, "members") == 0);
    std::thread::sleep(Duration::from_secs(1));
    let _second = begin_block(&dev, "b", note, &[format!("{later_write} {user} joined {group}")]);
    dev.fault("heal");
    await_covered(env, "place", moment);
    (moment, [user, group])
}

fn check_add_that_races_a_whole_clear(race: Race<2>, format: u8) {
    let (env, moment, [user, group]) = race.in_format(format);
    let (_server, mut restored) = restored_at(&env, "place", Some(moment));
    assert_eq!(restored.data(user), Some("new".into()));
    assert_eq!(count(&mut restored, group, "members"), 1, "the block is torn");
}

#[test]
fn a_link_that_raced_a_whole_clear_outlives_it_whatever_is_written_later() {
    for format in SERVED_FORMATS {
        check_add_that_races_a_whole_clear(WHOLE_CLEAR_AND_DELETE, format);
    }
    check_add_that_races_a_whole_clear(WHOLE_CLEAR_AND_ADD, 11);
}

#[test]
fn a_moment_of_format_11_is_refused_if_a_link_raced_a_whole_clear_and_was_deleted_later() {
    let (env, moment, [user, group]) = WHOLE_CLEAR_AND_DELETE.in_format(11);
    let exact = refuse_inexact(&env, moment, "may or may not have outlived a purge");
    assert!(exact[0].abs_diff(moment) < 1_000_000, "{exact:?}");
    for time in exact {
        let (_server, mut restored) = restored_at(&env, "place", Some(time));
        let members = links(&mut restored, group, "members");
        let is_whole = restored.data(user).is_some() == members.iter().any(|link| link.0 == user);
        assert!(is_whole, "the block is torn at {time}");
    }
    let (_server, mut restored) = restored_at(&env, "place --inexact", Some(moment));
    assert_eq!(restored.data(user), Some("new".into()));
}

fn partition_during_a_stop_of_the_backup(env: &TestEnv, format: u8) -> (u64, [u64; 1]) {
    let flags = format!("--followers 1 --threads 1 --survive node --shards 1 --format {format}");
    let dev = DevCluster::start(env, &["a"], 0, &flags);
    let (mut db, mut backup) = (dev.client("a"), start_backup(env, ""));
    db.write(&format!("OBJ.PUT 1 story text TTL {HOUR}"));
    assert!(backup.stop(Signal::TERM).success());
    (1..=3).for_each(|leader| dev.fault(&format!("isolate a-leader-{leader}")));
    // The next primary counts up to 20 s of this.
    std::thread::sleep(Duration::from_secs(40));
    dev.fault("heal");
    db.write_with_retries("SHARD.READVIEW 0");
    let (_backup, moment) = (start_backup(env, ""), now());
    let live = time_left(&mut db, 1);
    await_covered(env, "place", moment);
    (moment, [live])
}

#[test]
fn a_partition_during_a_stop_of_the_backup_shortens_no_restored_ttl_in_format_11() {
    let (env, moment, [live]) = PARTITION.in_format(11);
    refuse_inexact(&env, moment, "such as object 1, may have had less time left");
    let (began, (_server, mut restored)) = (now(), restored_at(&env, "place --inexact", Some(moment)));
    assert!(time_left(&mut restored, 1) + (now() - began) / 1000 > live - 3000);
}

#[test]
fn a_stop_of_the_cluster_after_the_moment_lengthens_no_restored_ttl() {
    let env = TestEnv::new();
    let mut server = env.serve("");
    let (mut db, mut backup) = (Client::connect(&env.address()), start_backup(&env, ""));
    db.write(&format!("OBJ.PUT 1 story text TTL {HOUR}"));
    assert!(backup.stop(Signal::TERM).success());
    std::thread::sleep(Duration::from_secs(10));
    let (live, moment) = (time_left(&mut db, 1), now());
    server.stop(Signal::TERM);
    std::thread::sleep(Duration::from_secs(10));
    let (_server, _backup) = (env.serve(""), start_backup(&env, ""));
    await_covered(&env, "place", moment);
    let (_server, mut restored) = restored_at(&env, "place", Some(moment));
    assert!(time_left(&mut restored, 1) < live + 1000, "the object has gained time");
}

fn stop_of_the_backup(env: &TestEnv, format: u8) -> (u64, [u64; 0]) {
    let (_dev, [mut db, _]) = two_regions(env, format);
    let mut backup = start_backup(env, "");
    db.write(&format!("OBJ.PUT 1 story text TTL {HOUR}"));
    assert!(backup.stop(Signal::TERM).success());
    std::thread::sleep(Duration::from_secs(15));
    let (_backup, moment) = (start_backup(env, ""), now());
    await_covered(env, "place", moment);
    (moment, [])
}

#[test]
fn a_stop_of_the_backup_lengthens_no_restored_ttl_in_format_11() {
    let (env, moment, []) = STOP.in_format(11);
    let (_server, mut restored) = restored_at(&env, "place", Some(moment));
    assert!(time_left(&mut restored, 1) < HOUR - 14_000, "the object has gained time");
}

#[test]
fn a_stop_of_both_the_cluster_and_the_backup_shortens_no_restored_ttl() {
    for (format, place) in [(11, "place --inexact"), (13, "place"), (14, "place")] {
        let (env, moment, [live]) = STOP_OF_BOTH.in_format(format);
        let (_server, mut restored) = restored_at(&env, place, Some(moment));
        assert!(time_left(&mut restored, 1) > live - 7000);
    }
}

#[test]
fn a_moment_of_format_11_is_refused_if_a_ttl_spans_a_pause_that_cannot_be_counted() {
    let (env, moment, _) = STOP_OF_BOTH.in_format(11);
    let (server, _, connect) = empty_server(&env);
    assert!(env.run_failing(&format!("restore place {connect}")).contains("--inexact"));
    drop(server);
    let exact = refuse_inexact(&env, moment, "such as object 1, may have had less time left");
    // That is when the backup stopped.
    assert!((15_000_000..25_000_000).contains(&(moment - exact[0])), "{exact:?}");
    let (_server, mut restored) = restored_at(&env, "place", Some(exact[0]));
    assert!(time_left(&mut restored, 1) > HOUR / 2);
}

fn stop_of_both(env: &TestEnv, format: u8) -> (u64, [u64; 1]) {
    let dev = DevCluster::start(
        env,
        &["a"],
        0,
        &format!("--followers 1 --survive nothing --shards 2 --format {format}"),
    );
    let (mut db, mut backup) = (dev.client("a"), start_backup(env, ""));
    db.write(&format!("OBJ.PUT 1 story text TTL {HOUR}"));
    assert!(backup.stop(Signal::TERM).success());
    dev.fault("kill a-leader-1");
    std::thread::sleep(Duration::from_secs(15));
    dev.fault("start a-leader-1");
    (0..2).for_each(|shard| _ = db.write_with_retries(&format!("SHARD.READVIEW {shard}")));
    let (moment, live) = (now(), time_left(&mut db, 1));
    // No row of the feed shows the age for a while after the moment either.
    std::thread::sleep(Duration::from_secs(10));
    let _backup = start_backup(env, "");
    await_covered(env, "place", moment);
    (moment, [live])
}

/// The cluster never has that link with that data. But nothing else has the whole block, and no write from after the moment.
#[test]
fn a_retype_that_was_on_its_way_moves_the_link_that_the_moment_has() {
    for format in SERVED_FORMATS {
        let env = TestEnv::new();
        let (dev, [mut a, mut b]) = two_regions(&env, format);
        let (note, [user, group]) = (ids_in(&mut a, "b")[0], *ids_in(&mut a, "a").first_chunk().unwrap());
        let _backup = start_backup(&env, "");
        a.write(&format!("LINK.ADD {user} joined {group} DATA early"));

        dev.fault("cut b-leader-1 a");
        let _block = begin_block(&dev, "b", note, &[format!("LINK.RETYPE {user} joined {group} left")]);
        assert_eq!(b.write(&format!("OBJ.UPDATE {note} acknowledged")).0, 1);
        let moment = now();
        a.write(&format!("LINK.ADD {user} joined {group} DATA late"));
        dev.fault("heal");
        eventually("the block is made", || links(&mut a, user, "left") == [(group, "late".into())]);
        await_covered(&env, "place", moment);

        let (_server, mut restored) = restored_at(&env, "place", Some(moment));
        assert_eq!(
            (restored.data(note), count(&mut restored, user, "joined")),
            (Some("acknowledged".into()), 0)
        );
        assert_eq!(links(&mut restored, user, "left"), [(group, "early".into())]);
    }
}

#[test]
fn a_retype_and_an_update_that_were_on_their_way_and_found_nothing_change_nothing() {
    for format in SERVED_FORMATS {
        let env = TestEnv::new();
        let (dev, [mut a, _]) = two_regions(&env, format);
        let (note, [user, group]) = (ids_in(&mut a, "b")[0], *ids_in(&mut a, "a").first_chunk().unwrap());
        let _backup = start_backup(&env, "");
        a.write_all([format!("OBJ.PUT {user} user early"), format!("LINK.ADD {user} joined {group}")]);

        dev.fault("cut b-leader-1 a");
        let writes = [format!("OBJ.UPDATE {user} never"), format!("LINK.RETYPE {user} joined {group} left")];
        let _block = begin_block(&dev, "b", note, &writes);
        let moment = now();
        a.write_all([format!("OBJ.DEL {user}"), format!("LINK.DEL {user} joined {group}")]);
        dev.fault("heal");
        await_covered(&env, "place", moment);

        let (_server, mut restored) = restored_at(&env, "place", Some(moment));
        assert_eq!([note, user].map(|id| restored.data(id).unwrap()), ["new", "early"]);
        assert_eq!(["joined", "left"].map(|kind| count(&mut restored, user, kind)), [1, 0]);
    }
}

#[test]
fn an_undo_brings_back_a_link_that_an_earlier_block_has_capped_because_of_the_mistake() {
    for format in SERVED_FORMATS {
        let env = TestEnv::new();
        let (dev, [mut a, _]) = two_regions(&env, format);
        let (note, user) = (ids_in(&mut a, "b")[0], ids_in(&mut a, "a")[0]);
        dev.client("b").call::<()>("LINK.DEFINE seen");
        let _backup = start_backup(&env, "");
        a.write(&format!("LINK.ADD {user} seen 1 TIME 1"));

        dev.fault("cut b-leader-1 a");
        let _block = begin_block(&dev, "b", note, &[format!("LINK.ADD {user} seen 3 TIME 3 KEEP 2")]);
        let from = now();
        a.write(&format!("LINK.ADD {user} seen 2 TIME 2"));
        dev.fault("heal");
        let mut ids = || Vec::from_iter(links(&mut a, user, "seen").into_iter().map(|link| link.0));
        eventually("the block is made", || ids() == [2, 3]);
        let to = now();
        await_covered(&env, "place", to);

        env.run(&format!(
            "undo place --from {} --to {} --connect {}",
            rfc3339(from),
            rfc3339(to),
            env.address()
        ));
        assert_eq!(count(&mut a, user, "seen"), 2);
        assert_eq!(links(&mut a, user, "seen"), [1, 3].map(|id| (id, String::new())));
    }
}

#[test]
fn an_undo_reverses_what_an_earlier_block_has_done_after_the_window_only_if_the_mistake_caused_it() {
    for format in SERVED_FORMATS {
        let env = TestEnv::new();
        let (dev, [mut a, mut b]) = two_regions(&env, format);
        let (note, local) = (ids_in(&mut a, "b")[0], ids_in(&mut a, "a"));
        let (user, bystander) = (local[0], local[1]);
        for kind in ["seen", "unread", "read"] {
            [&mut a, &mut b].into_iter().for_each(|db| db.call(&format!("LINK.DEFINE {kind}")));
        }
        let _backup = start_backup(&env, "");
        let unread = |id, data| format!("LINK.ADD {user} unread {id} DATA {data}");
        a.write_all([user, bystander].map(|id| format!("LINK.ADD {id} seen 1 TIME 1")));
        a.write_all([1, 2, 3].map(|id| unread(id, "good")));

        dev.fault("cut b-leader-1 a");
        let caps = [user, bystander].map(|id| format!("LINK.ADD {id} seen 3 TIME 3 KEEP 2"));
        let retypes = [1, 2, 3, 4].map(|id| format!("LINK.RETYPE {user} unread {id} read"));
        let _block = begin_block(&dev, "b", note, &[&retypes[..], &caps].concat());
        let from = now();
        a.write(&format!("LINK.ADD {user} seen 2 TIME 2"));
        a.write_all([1, 2, 4].map(|id| unread(id, "mistake")));
        let to = now();
        a.write(&format!("LINK.ADD {bystander} seen 2 TIME 2"));
        a.write_all([2, 3].map(|id| unread(id, "later")));
        dev.fault("heal");
        let seen = |db: &mut Client, id| Vec::from_iter(links(db, id, "seen").into_iter().map(|link| link.0));
        eventually("the block is made", || seen(&mut a, user) == [2, 3]);
        await_covered(&env, "place", to);

        env.run(&format!(
            "undo place --from {} --to {} --connect {}",
            rfc3339(from),
            rfc3339(to),
            env.address()
        ));
        await_covered(&env, "place", now());
        assert_eq!([user, bystander].map(|id| seen(&mut a, id)), [[1, 3], [2, 3]]);
        assert_eq!(
            links(&mut a, user, "read"),
            [(1, "good".into()), (2, "later".into()), (3, "later".into())]
        );
    }
}

/// The block's shard only checks a link, so it has no row by which the backup would notice the leap.
#[test]
fn a_block_that_was_decided_while_the_clocks_were_ahead_is_restored_whole() {
    let env = TestEnv::with_fault_injection();
    let regions = ["a", "b", "c"];
    let dev = DevCluster::start(&env, &regions, 2, "--followers 1 --threads 1 --survive nothing --shards 3");
    let mut a = dev.client("a");
    let [checked, early, late] = regions.map(|region| ids_in(&mut a, region)[0]);
    a.call::<()>("LINK.DEFINE seen");
    a.write(&format!("LINK.ADD {checked} seen 1"));
    assert!(start_backup(&env, "").stop(Signal::TERM).success());
    // Running nodes would outvote each other's steps for a while.
    let clocks = |seconds| {
        regions.iter().for_each(|region| dev.fault(&format!("kill {region}")));
        dev.cluster.nodes.iter().for_each(|node| shift_clock(&dev.data_folder(&node.name), seconds));
        regions.iter().for_each(|region| dev.fault(&format!("start {region}")));
    };

    clocks(3600);
    dev.cluster.nodes.iter().for_each(|node| dev.await_ready(&node.name));
    (0..3).for_each(|shard| _ = dev.client("a").write_with_retries(&format!("SHARD.READVIEW {shard}")));
    assert_eq!(count(&mut dev.client("a"), checked, "seen"), 1);
    ["b", "c"].iter().for_each(|region| dev.fault(&format!("cut a-leader-1 {region}")));
    let writes = [early, late].map(|id| format!("OBJ.PUT {id} user new\r\n")).concat();
    let mut socket = TcpStream::connect(env.address()).unwrap();
    write!(socket, "MULTI\r\nLINK.CHECK {checked} seen 1 EXISTS\r\n{writes}EXEC\r\n").unwrap();
    let reply = BufReader::new(socket).lines().nth(4).unwrap().unwrap();
    assert!(reply.starts_with("-UNKNOWN"), "{reply}");
    clocks(0);
    dev.fault("kill c-leader-1");
    dev.fault("heal");
    dev.client("b").await_data(early, "new");
    let moment = now();
    dev.fault("start c-leader-1");
    let _backup = start_backup(&env, "");
    await_covered(&env, "place", moment);

    let (_server, mut restored) = restored_at(&env, "place", Some(moment));
    assert_eq!([early, late].map(|id| restored.data(id).is_some()), [true; 2]);
}

#[test]
fn a_link_that_a_slow_clock_dates_before_a_clear_outlives_it() {
    for format in SERVED_FORMATS {
        let env = TestEnv::with_fault_injection();
        let (dev, [mut a, mut b]) = two_regions(&env, format);
        skew_clock(&dev.data_folder("b-leader-1"), -0.4);
        let group = ids_in(&mut a, "a")[0];
        let [old, new] = ordering(&ids_in(&mut a, "b"), group);
        let _backup = start_backup(&env, "");
        b.write(&format!("LINK.ADD {old} joined {group}"));

        dev.fault("isolate b");
        a.write(&format!("LINK.CLEAR {group} members"));
        let _block = begin_block(&dev, "b", new, &[format!("LINK.ADD {new} joined {group}")]);
        let moment = now();
        dev.fault("heal");
        await_covered(&env, "place", moment);

        let (_server, mut restored) = restored_at(&env, "place", Some(moment));
        assert_eq!(restored.data(new), Some("new".into()));
        assert_eq!(links(&mut restored, group, "members"), [(new, String::new())]);
    }
}

#[test]
fn a_cleared_link_does_not_stay_for_an_add_that_a_fast_clock_dates_later() {
    for format in SERVED_FORMATS {
        let env = TestEnv::with_fault_injection();
        let (dev, [mut a, mut b]) = two_regions(&env, format);
        let group = ids_in(&mut a, "a")[0];
        let [user] = ordering(&ids_in(&mut a, "b"), group);
        let _backup = start_backup(&env, "");
        b.write(&format!("LINK.ADD {user} joined {group} DATA old"));
        skew_clock(&dev.data_folder("b-leader-1"), 0.4);

        let shard = a.call::<(u16, Value, Value)>(&format!("LOCATE {group}")).0;
        a.write_all([format!("LINK.CLEAR {group} members"), format!("SHARD.PAUSE {shard} 30000")]);
        b.write(&format!("LINK.ADD {user} joined {group} DATA new"));
        let moment = now();
        await_covered(&env, "place", moment);

        // The add is within the skew of the moment, so the restore may lack it.
        let (_server, mut restored) = restored_at(&env, "place", Some(moment));
        assert_ne!(links(&mut restored, group, "members"), [(user, "old".into())]);
    }
}

/// The number is how long all this has taken, in milliseconds.
fn jump_of_all_clocks(env: &TestEnv, format: u8) -> (u64, [u64; 1]) {
    let slack = if format == 11 { 6000 } else { 0 };
    let flags = format!("--followers 1 --threads 1 --survive nothing --shards 2 --format {format}");
    let dev = DevCluster::start(env, &["a"], 0, &flags);
    let (mut db, began) = (dev.client("a"), now());
    db.write(&format!("OBJ.PUT 1 story full TTL {HOUR}"));
    // The clock of a process can be shifted only if its folder exists when it starts.
    fs::create_dir(env.path("place")).unwrap();
    let mut backup = start_backup(env, "");
    db.write(&format!("OBJ.PUT 2 story change TTL {HOUR}"));
    std::thread::sleep(Duration::from_millis(3000 + slack));
    let folders = dev.cluster.nodes.iter().map(|node| dev.data_folder(&node.name));
    folders.chain([env.path("place")]).for_each(|folder| shift_clock(&folder, 7200));
    let moment = now() + 2 * HOUR * 1000;
    await_covered(env, "place", moment);
    backup.stop(Signal::KILL);
    (moment, [(now() - began) / 1000])
}

#[test]
fn a_clock_that_jumps_ahead_shortens_no_restored_ttl() {
    for format in [11, 13, 14] {
        let (env, moment, [passed]) = JUMP.in_format(format);
        let (began, (_server, mut restored)) = (now(), restored_at(&env, "place", Some(moment)));
        for id in [1, 2] {
            let spent = HOUR - time_left(&mut restored, id);
            assert!(
                (1000..=passed + (now() - began) / 1000).contains(&spent),
                "format {format}: {id} has spent {spent} ms"
            );
        }
    }
}
