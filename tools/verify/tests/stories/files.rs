//! Tests the history file and the `--faults` file.

use liana_verify::history::*;

use crate::story::*;

#[test]
fn a_saved_history_loads_as_it_was() {
    let mut story = three_likes();
    story.fault(FaultKind::OldDisk, "east-leader", SECOND);
    story.read(LIKES, list(1, 1, &[[1, 1, 1]])).session(&[0]);
    story.read(PROFILE, Ok(None));
    story.read(PROFILE, fail(FailureCode::ConnectionLost));
    story.handshake(Ok(()));
    let file = tempfile::NamedTempFile::new().unwrap();
    story.history.save(file.path()).unwrap();
    assert_eq!(History::load(file.path()).unwrap(), story.history);
}

#[test]
fn faults_are_read_in_unix_time_with_slack() {
    let setup = Story::new().history.setup;
    let faults =
        Fault::parse_all("# a power cut\n1010 1020.5 kill east,west-leader,east-unwatched\n", &setup, SECOND)
            .unwrap();
    let Fault { inject_started, injected, heal_started, healed, .. } = faults[0];
    assert_eq!(
        [inject_started, injected, heal_started, healed],
        [9_000_000, 11_000_000, 19_500_000, 21_500_000]
    );
    for bad in ["1010 1020 kill mars", "1010 1020 tickle east", "1020 1010 kill east", "soon"] {
        assert!(Fault::parse_all(bad, &setup, 0).is_err(), "{bad}");
    }
}
