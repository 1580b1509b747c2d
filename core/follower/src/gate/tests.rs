//! Each rule of the gate, for one object in a shard whose watermark is 100.

use liana_model::Now;
use liana_model::Watermark;
use liana_model::cluster::{ClusterSpec, Survive, Topology};
use liana_model::format::Format;
use liana_model::object::Object;
use liana_model::token::Token;
use liana_protocol::resp::Freshness;

use super::*;

const NOW: Now = Now { steady: 10_000, wall_us: 9_000_000 };
const AGE: Millis = 60_000;

fn shard() -> ShardFreshness {
    let watermark = Watermark { version: 100, wall_us: NOW.wall_us - 2_000_000, age: AGE };
    ShardFreshness { watermark, ..ShardFreshness::default() }
}

fn facts(freshness: &ShardFreshness) -> Facts<'_> {
    let (key, now) = (Key::object(1), NOW.steady);
    Facts { shard: 0, key, freshness, now, latest_load: 0, is_lost: false, fallbacks: None }
}

fn object(version: Version, deadline: Option<Millis>) -> Vec<u8> {
    Object { version, kind: b"post", data: b"" }.encode_with_deadline(deadline, Format::STRICT)
}

/// What the reader would have seen.
fn show(demand: &Demand, bytes: &[u8], as_of: Version, origin: Origin) -> Result<SeenVersion, Denial> {
    Ok(may_show(demand, &facts(&shard()), ItemState { bytes, as_of, origin })?.seen(0, Key::object(1)))
}

#[test]
fn each_option_waits_for_a_watermark_that_meets_it() {
    let topology = Topology::new(ClusterSpec::uniform(3, 1, 1, Survive::Region)).unwrap();
    let judge = |options: Freshness, is_removed| {
        let mut demand = Demand::default();
        demand.add_options(&options, 0, &topology, is_removed, NOW);
        may_read(&demand, &facts(&shard()), Witnesses::default())
    };
    let session = |shard, version| {
        let mut token = Token::default();
        token.cover(shard, version);
        Freshness { session: Some(token), ..Freshness::default() }
    };
    let up_to = |version| Freshness { up_to: Some(version), ..Freshness::default() };
    let max_age = |age| Freshness { max_age: Some(age), ..Freshness::default() };
    for met in [session(0, 100), session(1, 101), up_to(100), max_age(2000), Freshness::default()] {
        assert_eq!(judge(met, false), Ok(()));
    }
    for unmet in [session(0, 101), up_to(101), max_age(1999), Freshness { fresh: true, ..up_to(1) }] {
        assert_eq!(judge(unmet, false), Err(Wait::Watermark.into()));
    }
    assert_eq!(
        judge(Freshness::default(), true),
        Err(Wait::Watermark.into()),
        "a removed follower only ages"
    );
}

#[test]
fn a_read_with_no_options_is_denied_only_by_a_loss_a_hold_a_load_or_a_fallback() {
    let judge = |demand: &Demand, facts: Facts| may_read(demand, &facts, Witnesses::default());
    let (any, well) = (Demand::default(), shard());
    assert_eq!(judge(&any, Facts { is_lost: true, ..facts(&well) }), Err(Refusal::ShardLost.into()));

    let held = ShardFreshness { reads_held: NOW.steady..NOW.steady + 1, ..shard() };
    assert_eq!(judge(&any, facts(&held)), Err(Wait::Stream.into()));
    let taken = |at| Demand { taken_at: Some(at), ..any.clone() };
    assert_eq!(judge(&taken(NOW.steady), facts(&held)), Err(Wait::Stream.into()));
    assert_eq!(judge(&taken(NOW.steady - 1), facts(&held)), Ok(()));

    assert_eq!(judge(&any, Facts { latest_load: 1, ..facts(&well) }), Err(Wait::Load.into()));
    assert_eq!(judge(&Demand { shown_load: 1, ..any.clone() }, facts(&well)), Err(Wait::Load.into()));
    assert_eq!(judge(&any, Facts { latest_load: 1, key: Key::CATALOG, ..facts(&well) }), Ok(()));

    let fallen = ShardFreshness { has_fallen_back: true, ..shard() };
    let having_seen = |version| Demand { seen: SeenVersion::written(0, version), ..Demand::default() };
    assert_eq!(judge(&having_seen(100), facts(&fallen)), Ok(()));
    for demand in [having_seen(101), Demand { sees_all_writes: true, ..any }] {
        assert_eq!(judge(&demand, facts(&fallen)), Err(Wait::NewerState.into()));
    }
}

#[test]
fn a_state_is_refused_if_its_reader_may_have_seen_a_newer_one_but_an_absence_may_be_repeated() {
    let having_seen = |seen| Demand { seen, ..Demand::default() };
    let (present, absent) =
        (having_seen(SeenVersion::written(0, 150)), having_seen(SeenVersion::absent(0, 150)));
    for (demand, bytes) in [(&present, object(90, None)), (&present, Vec::new()), (&absent, object(90, None))]
    {
        assert_eq!(show(demand, &bytes, 100, Origin::Cache), Err(Refusal::GoesBack.into()));
    }
    assert_eq!(show(&absent, &[], 100, Origin::Cache), Ok(SeenVersion::exactly_absent(0, 100)));
    assert_eq!(show(&present, &object(150, None), 150, Origin::Kept), Ok(present.seen));
}

#[test]
fn an_overdue_object_is_absent_by_the_watermark_that_it_came_with() {
    let (any, overdue) = (Demand::default(), object(90, Some(AGE - expiry::OVERDUE_AFTER - 1)));
    assert_eq!(show(&any, &overdue, 100, Origin::Cache), Ok(SeenVersion::exactly_absent(0, 100)));
    assert_eq!(show(&any, &overdue, 95, Origin::Stream { age: AGE - 1 }), Ok(SeenVersion::written(0, 90)));
    assert_eq!(show(&any, &overdue, 100, Origin::Hedge { asked_at: 95 }), Err(Wait::Source.into()));
}

#[test]
fn a_hedges_answer_is_shown_only_if_the_stream_could_have_given_it() {
    let (any, hedge) = (Demand::default(), Origin::Hedge { asked_at: 95 });
    assert_eq!(show(&any, &object(100, None), 120, hedge), Ok(SeenVersion::written(0, 100)));
    assert_eq!(show(&any, &object(101, None), 120, hedge), Err(Wait::Source.into()));
    assert_eq!(show(&any, &[], 100, hedge), Ok(SeenVersion::absent(0, 100)));
    assert_eq!(show(&any, &[], 101, hedge), Err(Wait::Source.into()));

    let dated = Demand { dates_absences: true, ..any };
    assert_eq!(show(&dated, &[], 95, hedge), Ok(SeenVersion::exactly_absent(0, 95)));
    assert_eq!(show(&dated, &[], 96, hedge), Err(Wait::Source.into()));
}

#[test]
fn an_absence_is_never_dated_below_a_version_that_its_reader_was_told() {
    let date = |seen| {
        let demand = Demand { seen, dates_absences: true, ..Demand::default() };
        let state = ItemState { bytes: &[], as_of: 100, origin: Origin::Cache };
        may_show(&demand, &facts(&shard()), state).map(|visible| visible.absent_at())
    };
    let (told, idle_delete) = (SeenVersion::exactly_absent(0, 150), SeenVersion::absent(0, 160));
    assert_eq!(date(SeenVersion::exactly_absent(0, 90)), Ok(Some(100)));
    assert_eq!(date(told), Ok(Some(150)));
    assert_eq!(date(idle_delete), Ok(Some(100)));
    assert_eq!(date(told.and(idle_delete)), Err(Refusal::GoesBack.into()));
}
