//! `liana check` finds what is wrong, and nothing else.

use liana_model::list::{Link, Links, List};
use rustix::process::Signal;

use crate::harness::{Dev, Site, with_churn};

const REGIONS: [&str; 3] = ["a", "b", "c"];

/// Rewrites values in a stopped leader's store, behind the back of its log.
fn tamper(site: &Site, region: &str, edit: impl Fn(&[u8]) -> Option<Vec<u8>>) {
    let (path, options) =
        (site.path(Dev::DIR).join(format!("{region}-leader-1/data/store")), Default::default());
    let store =
        rocksdb::DB::open_cf(&options, &path, rocksdb::DB::list_cf(&options, &path).unwrap()).unwrap();
    let rows = store.iterator(rocksdb::IteratorMode::Start).map(Result::unwrap);
    let edits: Vec<_> = rows.filter_map(|(key, value)| Some((key, edit(&value)?))).collect();
    assert_eq!(edits.len(), 1);
    edits.iter().for_each(|(key, value)| store.put(key, value).unwrap());
}

/// The list, if its only link is to this id.
fn list_of(state: &[u8], id2: u64) -> Option<(List<'_>, Link<'_>)> {
    let list = List::decode(state);
    let link = list.links.last().filter(|link| list.count == 1 && link.position.id2 == id2)?;
    Some((list, link))
}

fn with_other_data(state: &[u8], id2: u64) -> Option<Vec<u8>> {
    let ((list, link), mut bytes) = (list_of(state, id2)?, Vec::new());
    Link { data: b"planted", ..link }.encode(&mut bytes);
    Some(List { links: Links(&bytes), ..list }.encode())
}

#[test]
fn it_finds_a_planted_difference_of_each_kind_among_live_writes() {
    let site = Site::new();
    let (mut dev, check) =
        (Dev::start(&site, &REGIONS, 40, "--followers 1"), format!("check --connect {}", site.address()));
    for region in REGIONS {
        dev.client(region).call::<()>("LINK.DEFINE likes INVERSE fans");
    }
    let mut db = dev.client("a");
    db.write("OBJ.PUT 900 user original");
    db.load([901, 903, 905].map(|id| format!("LINK.ADD {id} likes {} TIME 5", id + 1)));
    db.load((1000..11_000).map(|fan| format!("LINK.ADD {fan} likes 999")));
    assert!(site.run(&check).contains("No differences"));
    dev.process.stop(Signal::TERM);

    tamper(&site, "b", |state| Some([state.strip_suffix(b"original")?, b"tampered"].concat()));
    for region in REGIONS {
        tamper(&site, region, |state| Some(List { count: 2, ..list_of(state, 902)?.0 }.encode()));
        tamper(&site, region, |state| {
            Some(List { version: list_of(state, 903)?.0.version, ..List::default() }.encode())
        });
        tamper(&site, region, |state| with_other_data(state, 906));
    }
    let dev = Dev::start(&site, &REGIONS, 40, "--followers 1");
    let said = with_churn(vec![dev.client("b"), dev.client("c")], || site.fail(&check));
    for finding in [
        "replicas differ: a-leader-1 and b-leader-1",
        "first at the object 900",
        "the list (901, likes) says 2, and has 1 links",
        "(903, likes, 904) has time 5 and data '', and (904, fans, 903) is missing",
        "(905, likes, 906) has time 5 and data 'planted', and (906, fans, 905) has time 5 and data ''",
        "differences were found: 4,",
    ] {
        assert!(said.contains(finding), "no \"{finding}\" in:\n{said}");
    }
}

#[test]
fn it_raises_no_alarm_under_load_and_gives_no_pass_without_every_replica() {
    let site = Site::new();
    let (dev, check) =
        (Dev::start(&site, &REGIONS, 80, "--followers 1"), format!("check --connect {}", site.address()));
    let followers = REGIONS.map(|region| dev.client(region)).into();
    let said: String = with_churn(followers, || (0..5).map(|_| site.run(&check)).collect());
    assert!(said.contains("looked at again"), "the load never parted a link from its inverse");

    dev.fault("kill c-leader-1");
    let said = site.fail(&check);
    assert!(
        said.contains("not compared: the replicas on c-leader-1") && said.contains("no difference was found")
    );
}
