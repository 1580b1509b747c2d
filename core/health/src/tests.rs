use liana_model::Key;
use liana_model::cluster::{ClusterSpec, Role, Survive, Topology};
use liana_model::recovery::Loss;

use super::*;

/// One leader in each of three regions. The one shard is at home in the first, and has its primary there.
fn cluster() -> Vec<(Member, Result<Report, String>)> {
    let leader = |region: &str| {
        let name = format!("{region}-leader");
        let http = format!("{name}:1");
        let primary_term = (region == "east").then_some(1);
        let replica = ReplicaReport {
            awaited_decider: None,
            purges: None,
            shard: 0,
            home: "east".into(),
            group: 3,
            condition: Condition::Current,
            format: Default::default(),
            may_answer: true,
            primary_term,
            voters: vec![["east", "west", "south"].map(|region| format!("{region}-leader")).into()],
            awaits_voters: false,
            history: Default::default(),
            is_recovered: false,
            is_closed_for_load: false,
            load: None,
            lacks_room: false,
            is_leaving: false,
            has_left: false,
            lag_ms: 90,
        };
        let report = Report { shards: 1, replicas: vec![replica], has_history: true, ..Report::default() };
        (Member { name, role: Role::Leader, region: region.into(), client: None, http }, Ok(report))
    };
    ["east", "west", "south"].map(leader).into()
}

fn report(answer: &mut (Member, Result<Report, String>)) -> &mut Report {
    answer.1.as_mut().unwrap()
}

#[test]
fn an_unreachable_leader_leaves_its_shards_under_replicated() {
    let mut cluster = cluster();
    assert_eq!(Status::new(&cluster).problems, [""; 0]);
    cluster[2].1 = Err("no answer".into());
    assert_eq!(Status::new(&cluster).problems, ["shard 0: under-replicated", "node south-leader: no answer"]);
}

#[test]
fn a_replica_that_is_leaving_does_not_stand_in_for_one_that_is_missing() {
    let mut cluster = cluster();
    report(&mut cluster[2]).replicas[0].is_leaving = true;
    assert_eq!(Status::new(&cluster).problems, ["shard 0: under-replicated"]);
}

#[test]
fn a_replica_that_is_kept_only_for_its_quarantined_copies_holds_up_neither_health_nor_an_upgrade() {
    let mut cluster = cluster();
    let mut kept = report(&mut cluster[2]).replicas[0].clone();
    (kept.condition, kept.may_answer, kept.is_leaving, kept.lag_ms) =
        (Condition::CatchingUp, false, true, 60_000);
    for answer in &mut cluster {
        report(answer).format = liana_model::format::Format::EXACT;
        report(answer).known_formats = liana_model::format::Formats::KNOWN;
        report(answer).replicas[0].format = report(answer).format;
    }
    let mut former = cluster[2].clone();
    former.0.name = "former-leader".into();
    report(&mut former).replicas = vec![kept];
    cluster.push(former);
    let status = Status::new(&cluster);
    assert_eq!((status.problems, status.upgrade.behind), (vec![], vec![]));
}

#[test]
fn a_wrong_clock_is_named_beside_the_problem_that_it_may_have_caused() {
    let mut cluster = cluster();
    report(&mut cluster[1]).clock_offset_ms = 60_000;
    report(&mut cluster[1]).replicas[0].condition = Condition::CatchingUp;
    assert_eq!(
        Status::new(&cluster).nodes[1].problem.as_deref(),
        Some("its clock is ahead of the other nodes' clocks; some replicas are not current")
    );
}

#[test]
fn an_empty_node_that_has_not_learned_the_latest_config_is_named() {
    let mut cluster = cluster();
    report(&mut cluster[0]).epoch = 7;
    assert_eq!(Status::new(&cluster).warnings, [""; 0], "a node that has data also knows its peers");
    cluster[2].1 = Ok(Report { shards: 1, ..Report::default() });
    let warnings = Status::new(&cluster).warnings;
    assert!(
        matches!(&warnings[..], [only] if only.starts_with("node south-leader: has an outdated cluster config"))
    );
}

#[test]
fn shards_that_grow_too_large_or_too_few_are_a_warning() {
    let warns = |cluster: &[_], sign: &str| Status::new(cluster).warnings.iter().any(|it| it.contains(sign));
    let mut cluster = cluster();
    for (gib, is_large) in [(7, false), (8, true)] {
        cluster.iter_mut().for_each(|node| report(node).graph_bytes = gib << 30);
        assert_eq!(warns(&cluster, "they hold 8 GiB each"), is_large);
        assert_eq!(warns(&cluster, "outgrowing"), is_large);
    }
    cluster.iter_mut().for_each(|node| report(node).graph_bytes = 0);
    let leader = cluster[0].clone();
    cluster.extend([leader.clone(), leader.clone(), leader]);
    assert!(warns(&cluster, "a region has 4 leaders"));
}

#[test]
fn of_two_nodes_that_claim_a_shard_the_later_term_is_believed() {
    let mut cluster = cluster();
    report(&mut cluster[1]).replicas[0].primary_term = Some(2);
    let status = Status::new(&cluster);
    assert_eq!(status.shards[0].primary.as_deref(), Some("west-leader"));
    assert_eq!((status.shards[0].state, status.problems.len()), (ShardState::Away, 0));
}

#[test]
fn a_stuck_node_is_not_believed_when_it_says_that_it_is_the_primary() {
    let mut cluster = cluster();
    report(&mut cluster[0]).age_ms = 60_000;
    assert_eq!(Status::new(&cluster).problems, ["shard 0: no primary", "node east-leader: stuck"]);
}

#[test]
fn one_replica_that_refuses_makes_its_shard_lost_even_while_another_claims_to_be_the_primary() {
    let mut cluster = cluster();
    report(&mut cluster[2]).replicas[0].condition = Condition::Lost(Loss::Divergence);
    let status = Status::new(&cluster);
    assert_eq!(status.shards[0].state, ShardState::Lost);
    assert!(status.problems[0].starts_with("shard 0: lost, because a node has seen committed writes"));
}

#[test]
fn empty_voters_await_a_bootstrap_only_if_no_node_has_a_history() {
    let mut cluster = cluster();
    for answer in &mut cluster {
        report(answer).replicas[0].condition = Condition::Lost(Loss::Majority);
        report(answer).has_history = false;
    }
    let problems = Status::new(&cluster).problems;
    assert!(problems.len() == 1 && problems[0].contains("liana bootstrap"));

    report(&mut cluster[1]).has_history = true;
    assert!(Status::new(&cluster).problems[0].contains("liana recover"));
}

#[test]
fn a_recovered_shard_is_a_problem_until_it_takes_writes() {
    let mut cluster = cluster();
    report(&mut cluster[0]).replicas[0].awaits_voters = true;
    assert_eq!(
        Status::new(&cluster).problems,
        ["shard 0: recovered, but no writes until its voters are rebuilt"]
    );
}

#[test]
fn lost_shards_are_all_named_in_few_words() {
    assert_eq!(name_shards(&[3]), "shard 3");
    assert_eq!(name_shards(&[0, 1, 2, 3, 4, 7, 8, 11]), "shards 0-4, 7, 8, 11");
}

#[test]
fn a_shard_whose_running_replicas_have_all_restarted_says_what_ends_the_wait() {
    let mut cluster = cluster();
    cluster[2].1 = Err("no answer".into());
    for answer in &mut cluster[..2] {
        let replica = &mut report(answer).replicas[0];
        replica.condition = Condition::CatchingUp;
        replica.may_answer = false;
    }
    let problem = &Status::new(&cluster).problems[0];
    assert!(problem.starts_with("shard 0: no replica may answer") && problem.contains("--trust-disk"));

    report(&mut cluster[0]).replicas[0].may_answer = true;
    assert_eq!(Status::new(&cluster).problems[0], "shard 0: no primary");
}

#[test]
fn hundreds_of_nodes_with_one_problem_make_one_line() {
    let mut cluster = cluster();
    cluster.extend(vec![(cluster[1].0.clone(), Err("no answer".into())); 500]);
    let problems = Status::new(&cluster).problems;
    assert!(problems.len() == 1 && problems[0].starts_with("500 nodes"));
}

#[test]
fn one_slow_read_in_fifty_shows_at_p99_and_not_at_the_median() {
    let mut latencies = Latencies::default();
    assert_eq!(latencies.quantile_ms(0.5), None);
    latencies.record(80, 980);
    latencies.record(60_000, 20);
    assert!(latencies.quantile_ms(0.5).unwrap() <= 0.1);
    assert!((50.0..=100.0).contains(&latencies.quantile_ms(0.99).unwrap()));
}

/// The status of a cluster in which one node has had this many reads, some of which were late in that stage.
fn with_late_reads(reads: u64, late: u64, stage: Stage) -> Status {
    let mut cluster = cluster();
    let traffic = &mut report(&mut cluster[0]).traffic;
    traffic.read_latencies.record(80, reads - late);
    traffic.read_latencies.record(300_000, late);
    traffic.late_reads[stage as usize] = late;
    Status::new(&cluster)
}

#[test]
fn late_reads_are_a_problem_once_they_reach_the_99th_percentile() {
    assert_eq!(with_late_reads(1000, 10, Stage::Leader).problems, [""; 0]);
    assert_eq!(with_late_reads(1, 1, Stage::Leader).problems, [""; 0]);
    let problems = with_late_reads(1000, 11, Stage::Leader).problems;
    assert_eq!(problems, ["node east-leader: reads are late, waiting for a leader"]);
}

#[test]
fn a_node_that_sheds_commands_still_says_what_its_reads_wait_for() {
    let mut cluster = cluster();
    report(&mut cluster[0]).traffic.failures = 5.0;
    assert_eq!(Status::new(&cluster).problems, ["node east-leader: requests are failing"]);

    let traffic = &mut report(&mut cluster[0]).traffic;
    traffic.read_latencies.record(300_000, 100);
    traffic.late_reads[Stage::Leader as usize] = 100;
    let both = "node east-leader: requests are failing; reads are late, waiting for a leader";
    assert_eq!(Status::new(&cluster).problems, [both]);
}

#[test]
fn reads_that_wait_for_the_freshness_that_they_asked_for_are_noted_and_are_no_problem() {
    let status = with_late_reads(1000, 500, Stage::Freshness);
    assert!(status.problems.is_empty() && status.notes[0].contains("FRESH"));
}

#[test]
fn an_item_is_hot_when_it_is_seen_again_and_again_and_cools_when_it_is_not() {
    let mut samples = ReadSamples::default();
    for second in 0..5 {
        samples.add(second * 1000, Key::object(1), 100);
        samples.add(second * 1000, Key::object(100 + second), 1000);
    }
    assert_eq!(samples.hottest(5000, 10), [(Key::object(1), 100.0)]);
    assert_eq!(samples.hottest(20_000, 10), []);
}

#[test]
fn an_upgrade_waits_for_every_node_and_a_node_that_was_left_behind_is_a_problem() {
    use liana_model::format::{Format, Formats};

    let new = Format::COMPACT_FEED;
    let mut cluster = cluster();
    for answer in &mut cluster[..2] {
        report(answer).known_formats = Formats { oldest: Format::FIRST, newest: new };
    }
    let status = Status::new(&cluster);
    assert_eq!(status.problems, [""; 0], "mixed releases are healthy");
    assert_eq!(status.upgrade.obstacles(new), ["node south-leader: cannot use format 9"]);

    for answer in &mut cluster[..2] {
        report(answer).format = new;
    }
    report(&mut cluster[0]).replicas[0].format = new;
    let status = Status::new(&cluster);
    assert_eq!(status.upgrade.behind, ["west-leader", "south-leader"]);
    assert_eq!(
        status.problems,
        ["node south-leader: cannot use the cluster's format, 9; run a newer release"]
    );
}

#[test]
fn a_leader_that_restarted_voters_wait_for_is_named_although_it_looks_healthy() {
    let mut cluster = cluster();
    report(&mut cluster[2]).replicas.clear();
    for voter in &mut cluster[..2] {
        report(voter).replicas[0].condition = Condition::CatchingUp;
        report(voter).missing_peers = vec!["south-leader".into()];
    }
    let problems = Status::new(&cluster).problems;
    assert!(problems.iter().any(|line| line.starts_with("node south-leader: out of reach")), "{problems:?}");
}

#[test]
fn two_leaders_that_answer_and_cannot_connect_to_each_other_are_a_problem() {
    let mut cluster = cluster();
    report(&mut cluster[1]).missing_peers = vec!["south-leader".into()];
    report(&mut cluster[2]).missing_peers = vec!["west-leader".into()];
    assert_eq!(
        Status::new(&cluster).problems,
        ["pair south-leader and west-leader: these leaders cannot connect to each other; see their logs"]
    );
    cluster[2].1 = Err("no answer".into());
    assert!(!Status::new(&cluster).problems.concat().contains("connect"));
}

#[test]
fn a_node_may_stop_only_if_a_majority_of_current_voters_that_reach_each_other_is_left() {
    type Answer = (Member, Result<Report, String>);
    let reasons = |stopping: &[&str], change: fn(&mut [Answer])| {
        let mut cluster = cluster();
        let follower = Member {
            name: "follower".into(),
            role: Role::Follower,
            http: "follower:1".into(),
            ..cluster[0].0.clone()
        };
        cluster.push((follower, Ok(Report::default())));
        change(&mut cluster);
        reasons_not_to_stop(&cluster, &Vec::from_iter(stopping.iter().map(|&name| name.to_owned())))
            .join("; ")
    };
    let no_majority = "shard 0: no majority of current voters would be left";
    assert_eq!(reasons(&["east-leader"], |_| ()), "");
    assert_eq!(reasons(&["east-leader", "west-leader"], |_| ()), no_majority);
    assert_eq!(reasons(&["south-leader"], |it| it[2].1 = Err("no answer".into())), "");
    assert_eq!(reasons(&["west-leader"], |it| it[2].1 = Err("no answer".into())), no_majority);
    assert_eq!(
        reasons(&["west-leader"], |it| report(&mut it[2]).replicas[0].condition = Condition::CatchingUp),
        no_majority
    );
    assert_eq!(
        reasons(&["east-leader"], |it| report(&mut it[2]).missing_peers = vec!["west-leader".into()]),
        no_majority
    );
    assert_eq!(
        reasons(&["east-leader"], |it| it[0].1 = Err("no answer".into())),
        "shard 0: no writes even now"
    );
    assert!(
        reasons(&["west-leader"], |it| report(&mut it[0]).replicas[0].voters.clear()).contains("release")
    );
    assert_eq!(reasons(&["south-leader"], |it| report(&mut it[2]).disk_is_nearly_full = true), "");
    assert_eq!(
        reasons(&["west-leader"], |it| report(&mut it[2]).disk_is_nearly_full = true),
        "shard 0: no majority of voters with room on their disks would be left"
    );
    for (stopping, reason) in [(&["west-leader"][..], ""), (&["east-leader", "west-leader"], no_majority)] {
        assert_eq!(
            reasons(stopping, |it| it.iter_mut().for_each(|it| report(it).disk_is_nearly_full = true)),
            reason
        );
    }
    assert_eq!(reasons(&["south-leader"], |it| report(&mut it[2]).disk_wait_ms = 9000), "");
    assert!(reasons(&["west-leader"], |it| report(&mut it[2]).disk_wait_ms = 2000).contains("disks keep up"));
    fn slow_down(cluster: &mut [Answer], waits: [u64; 3]) {
        cluster.iter_mut().zip(waits).for_each(|(it, wait)| report(it).disk_wait_ms = wait);
    }
    assert_eq!(reasons(&["west-leader"], |it| slow_down(it, [3000, 3000, 3000])), "");
    assert_eq!(reasons(&["west-leader"], |it| slow_down(it, [3000, 3000, 5000])), no_majority);
    assert_eq!(reasons(&["follower"], |_| ()), "no follower that serves would be left");
}

#[test]
fn the_leaders_that_hold_up_an_election_are_named_with_their_remedies() {
    let mut cluster = cluster();
    cluster.iter_mut().for_each(|answer| report(answer).known_formats = liana_model::format::Formats::KNOWN);
    report(&mut cluster[1]).format = liana_model::format::Format::EXACT;
    report(&mut cluster[1]).elections.awaited = ["east-leader".into(), "south-leader".into()].into();
    report(&mut cluster[1]).elections.slow_witnesses = ["south-leader".into()].into();
    assert_eq!(Status::new(&cluster).problems, [""; 0]);
    cluster[0].1 = Err("no answer".into());
    let problems = Status::new(&cluster).problems.join("\n");
    assert!(problems.contains("run `liana reconfigure excuse east-leader`"), "{problems}");
    assert!(problems.contains("node south-leader: holds up an election"), "{problems}");
}

#[test]
fn the_status_fails_while_a_shard_has_too_few_voters_for_what_it_must_survive() {
    let mut cluster = cluster();
    cluster.iter_mut().for_each(|node| report(node).survive = Some(Survive::Region));
    assert_eq!(Status::new(&cluster).problems, [""; 0]);
    cluster[1].0.region = "east".into();
    assert_eq!(Status::new(&cluster).problems, ["shard 0: too few voters to survive the loss of a region"]);
    cluster.iter_mut().for_each(|node| report(node).survive = Some(Survive::Node));
    assert_eq!(Status::new(&cluster).problems, [""; 0]);
    report(&mut cluster[0]).replicas[0].voters[0].pop();
    assert_eq!(Status::new(&cluster).problems, ["shard 0: too few voters to survive the loss of a node"]);
}

#[test]
fn an_excuse_is_judged_by_the_present_voters_and_not_by_those_of_a_moves_target() {
    let mut spec = ClusterSpec { shards: 1, ..ClusterSpec::uniform(1, 3, 1, Survive::Node) };
    for (node, name) in spec.nodes.iter_mut().zip(["east-leader", "west-leader", "successor"]) {
        node.name = name.into();
    }
    let (config, mut cluster) = (Topology::new(spec).unwrap(), cluster());
    report(&mut cluster[0]).replicas[0].condition = Condition::CatchingUp;
    (cluster[1].1, cluster[2].1) = (Err("no answer".into()), Err("no answer".into()));
    let is_lost = |gone: &[&str], cluster: &[_]| lost_without(gone, cluster, &config).contains(&0);
    assert!(is_lost(&["west-leader", "south-leader"], &cluster) && !is_lost(&["south-leader"], &cluster));
    report(&mut cluster[0]).damage.rebuilding = 1;
    assert!(is_lost(&["south-leader"], &cluster) && !is_lost(&["r0-follower-1"], &cluster));
}
