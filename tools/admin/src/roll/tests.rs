use liana_health::{Condition, FollowerReport, ReplicaReport};
use liana_model::cluster::{ClusterSpec, NodeSpec, Survive};

use super::*;

/// Three healthy regions of 20 leaders and 20 followers, with two copies of each shard.
fn healthy() -> View {
    let spec = ClusterSpec { shards: 60, copies: 2, ..ClusterSpec::uniform(3, 20, 20, Survive::Region) };
    let config = Topology::new(spec).unwrap();
    let answer = |(node, spec): (_, &NodeSpec)| {
        let NodeSpec { name, role, region, client, http, .. } = spec.clone();
        let replica = |shard| {
            let (group, name_of) = (config.group(shard), |&it: &_| config.node(it).name.clone());
            let fields = serde_json::json!({
                "shard": shard, "home": "", "group": group.replicas().count(), "condition": "current",
                "format": config.format(), "may_answer": true, "primary_term": (group.voters[0] == node).then_some(1),
                "voters": [Vec::from_iter(group.voters.iter().map(name_of))], "awaits_voters": false, "lag_ms": 0,
            });
            serde_json::from_value::<ReplicaReport>(fields).unwrap()
        };
        let mut report = Report {
            uptime_seconds: 1000,
            shards: config.shards().len(),
            has_history: true,
            replicas: config.shards().filter(|&shard| config.group(shard).has(node)).map(replica).collect(),
            follower: (role == Role::Follower).then(FollowerReport::default),
            ..Report::default()
        };
        (report.traffic.hits, report.traffic.misses) = (900.0, 100.0);
        (Member { name, role, region, client, http }, Ok(report))
    };
    View {
        asked_at: SystemTime::now(),
        during: Range::default(),
        answers: (0..).zip(config.nodes()).map(answer).collect(),
        config,
    }
}

fn answer<'a>(view: &'a mut View, node: &str) -> &'a mut Result<Report, String> {
    &mut view.answers.iter_mut().find(|it| it.0.name == node).unwrap().1
}

fn report<'a>(view: &'a mut View, node: &str) -> &'a mut Report {
    answer(view, node).as_mut().unwrap()
}

fn member(view: &View, node: &str) -> Member {
    view.answers.iter().find(|it| it.0.name == node).unwrap().0.clone()
}

fn largest_wave(view: &View, pending: &[&str]) -> Result<String, String> {
    waves::next(view, &pending.iter().map(|it| it.to_string()).collect(), |_, _| usize::MAX)
        .map(|it| names(&it))
}

/// The leaders that have the region's copies of the shard.
fn copies(view: &View, region: &str) -> [String; 2] {
    let leaders = view.config.group(0).replicas().map(|it| view.config.node(it));
    Vec::from_iter(leaders.filter(|it| it.region == region).map(|it| it.name.clone())).try_into().unwrap()
}

#[test]
fn no_wave_mixes_regions_or_roles_or_takes_the_last_follower_or_both_copies() {
    let view = healthy();
    let mut pending = BTreeSet::from_iter(view.answers.iter().map(|it| it.0.name.clone()));
    let mut waves = 0;
    while !pending.is_empty() {
        let wave = waves::next(&view, &pending, |_, _| usize::MAX).unwrap();
        assert!(
            wave.len() < 20 && wave.iter().all(|it| (&it.region, it.role) == (&wave[0].region, wave[0].role))
        );
        let shards = Vec::from_iter(
            wave.iter().flat_map(|it| &view.report(&it.name).unwrap().replicas).map(|it| it.shard),
        );
        assert_eq!(shards.len(), BTreeSet::from_iter(&shards).len(), "both copies of a shard stop");
        wave.iter().for_each(|it| assert!(pending.remove(&it.name)));
        waves += 1;
    }
    assert!(waves <= 18, "{waves}");
}

#[test]
fn a_copy_waits_for_the_other_to_catch_up_but_not_for_one_that_is_dead() {
    let mut view = healthy();
    let [first, second] = copies(&view, "r1");
    let lagging = report(&mut view, &second).replicas.iter_mut().find(|it| it.shard == 0).unwrap();
    lagging.condition = Condition::CatchingUp;
    assert!(largest_wave(&view, &[&first]).unwrap_err().contains("other copy"));

    let mut view = healthy();
    *answer(&mut view, &second) = Err("no answer".into());
    assert!(!largest_wave(&view, &[&first]).is_err_and(|reason| reason.contains("other copy")));
    assert_eq!(largest_wave(&view, &[&second]), Err(format!("{second}: no answer")));
}

#[test]
fn no_voter_stops_beside_one_that_is_behind_and_no_node_during_a_bulk_load() {
    let mut view = healthy();
    let voters =
        Vec::from_iter(view.config.group(0).voters.iter().map(|&it| view.config.node(it).name.clone()));
    for voter in &voters[1..=voters.len() / 2] {
        report(&mut view, voter).replicas[0].condition = Condition::CatchingUp;
    }
    assert!(largest_wave(&view, &[voters.last().unwrap()]).is_err());
    assert_eq!(largest_wave(&view, &[voters.last().unwrap(), "r2-follower-1"]).unwrap(), "r2-follower-1");
    report(&mut view, &voters[0]).replicas[0].load = Some(1);
    assert!(largest_wave(&view, &["r2-follower-1"]).unwrap_err().contains("bulk load"));
}

#[test]
fn a_node_is_back_only_as_a_new_process_that_has_caught_up() {
    let (mut view, elapsed) = (healthy(), Duration::from_secs(3));
    let leader = member(&view, "r0-leader-1");
    assert_eq!(waves::why_not_back(&view, &leader, elapsed), Some("has not restarted"));
    report(&mut view, &leader.name).uptime_seconds = 2;
    assert_eq!(waves::why_not_back(&view, &leader, elapsed), None);
    report(&mut view, &leader.name).replicas[0].may_answer = false;
    assert_eq!(waves::why_not_back(&view, &leader, elapsed), Some("has not caught up"));
}

#[test]
fn the_roll_waits_for_hits_and_clients_to_return_but_only_while_they_do() {
    let mut view = healthy();
    let (usual, wave) = (Reading::of(&view, "r0"), [member(&view, "r0-follower-1")]);
    let mut lack_with = |hits, misses| {
        let traffic = &mut report(&mut view, "r0-follower-1").traffic;
        (traffic.hits, traffic.misses) = (hits, misses);
        Reading::of(&view, "r0").lack(&usual, &wave)
    };
    assert_eq!(lack_with(800.0, 200.0), None);
    assert_eq!(
        lack_with(90.0, 10.0).unwrap().to_string(),
        "clients have not returned to a restarted follower"
    );
    let [cold, warmer] = [lack_with(0.0, 1000.0), lack_with(500.0, 500.0)].map(Option::unwrap);
    assert_eq!(cold.to_string(), "hits are down by 4.5 points");

    let began = Instant::now();
    let mut warming = Warming::new(began);
    let steps = [(&cold, 0), (&warmer, 19), (&cold, 38), (&warmer, 39)];
    let goes_on = steps.map(|(lack, seconds)| warming.goes_on(lack, began + Duration::from_secs(seconds)));
    assert_eq!(goes_on, [true, true, true, false]);
}

#[test]
fn a_restarted_node_that_falls_silent_or_starts_again_ends_the_roll() {
    let (mut view, mut restarted, node) = (healthy(), Restarted::default(), "r0-follower-1");
    let mut survey = |view: &mut View, second, uptime: Option<u64>| {
        let with_uptime = |uptime_seconds| Report { uptime_seconds, ..Report::default() };
        *answer(view, node) = uptime.map(with_uptime).ok_or("no answer".into());
        view.during = Duration::from_secs(second)..Duration::from_secs(second);
        if second == 0 {
            restarted.add(node, view);
        }
        restarted.check(view).map(|()| restarted.silent(view).is_some()).map_err(|error| error.to_string())
    };
    assert_eq!(survey(&mut view, 0, Some(1)), Ok(false));
    assert_eq!(survey(&mut view, 1, None), Ok(true));
    assert_eq!(survey(&mut view, 2, Some(3)), Ok(false));
    assert!(survey(&mut view, 3, Some(0)).unwrap_err().contains("started again"));
    assert!(survey(&mut view, 9, Some(4)).unwrap_err().contains("started again"));
    assert!(survey(&mut view, 9, None).unwrap_err().contains("gone down"));
}

#[test]
fn a_roll_that_is_continued_does_not_take_the_last_follower_beside_one_that_it_has_lost() {
    let mut view = healthy();
    (2..=20).for_each(|n| *answer(&mut view, &format!("r0-follower-{n}")) = Err("no answer".into()));
    assert!(
        largest_wave(&view, &["r0-follower-1", "r0-follower-2"]).unwrap_err().contains("no other follower")
    );
    assert_eq!(largest_wave(&view, &["r0-follower-1"]).unwrap(), "r0-follower-1");
}
