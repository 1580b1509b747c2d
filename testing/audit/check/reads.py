"""What reads return: promises 2, 3, 4, 5 and 8, `FRESH`, `MAXAGE` and tokens."""

from collections import Counter, defaultdict

from .history import error_of, option
from .writes import Floors, versions_written

CONVERGENCE = 5


def at_least(history, read, floor):
    if history.model.version_seen(read, floor) < floor:
        where = f"{read.event['follower']} at {read.event['start']:.3f}"
        return f"{where} missed version {floor} of {read.item}, with options {read.options}"


def a_read_is_the_state_at_its_version(history):
    for read in history.answered_reads("read", "visit"):
        if read.reply:
            expected = history.model.reply_at(read.item, read.reply[0])
            yield None if read.reply == expected else f"{read.item} was {read.reply}, and not {expected}"


def a_token_shows_its_writes(history):
    covered = defaultdict(Counter)
    for write in history.writes:
        if write.results:
            versions = {}
            for item, version in versions_written(history, write):
                versions[item] = max(version, versions.get(item, 0))
            for token in {reply[2] for _, reply in write.results}:
                covered[token] |= versions
    for read in history.answered_reads("read"):
        if token := option(read.options, "SESSION"):
            yield at_least(history, read, covered[token][read.item])


def a_connection_sees_its_own_writes(history):
    floors = Floors(
        (write.acknowledged_at, (write.acknowledgments[0]["connection"], item), version)
        for write in history.writes
        for item, version in versions_written(history, write)
    )
    for read in history.answered_reads("read"):
        floor = floors.at((read.event["connection"], read.item), read.event["start"])
        if floor and not read.options:
            yield at_least(history, read, floor)


def a_connection_never_goes_back(history):
    seen, pipeline, in_pipeline = Counter(), None, Counter()
    for read in history.answered_reads("read"):
        if read.event is not pipeline:
            # The reads of one pipeline are concurrent, so they bind only the pipelines that follow.
            for key, version in in_pipeline.items():
                seen[key] = max(seen[key], version)
            pipeline, in_pipeline = read.event, Counter()
        if not read.options:
            key = read.event["connection"], read.item
            in_pipeline[key] = max(in_pipeline[key], history.model.version_seen(read, seen[key]))
            yield at_least(history, read, seen[key])


def fresh_and_maxage_hold(history):
    floors = Floors.of(history)
    for read in history.answered_reads("read"):
        if read.options[:1] in (["FRESH"], ["MAXAGE"]):
            age = (option(read.options, "MAXAGE") or 0) / 1000
            yield at_least(history, read, floors.at(read.item, read.event["start"] - age))


def followers_converge(history):
    floors = Floors.of(history)
    for read in history.reads("read", "visit"):
        since = read.event["start"] - CONVERGENCE
        # A connection from before a kill is found broken only when it is next used.
        if (
            read.options
            or error_of(read.reply) == "BROKEN"
            or history.faults_during(since, read.event["end"])
        ):
            continue
        if error_of(read.reply):
            yield f"{read.event['follower']} answered {read.reply} at {read.event['start']:.3f}"
        else:
            yield at_least(history, read, floors.at(read.item, since))


def every_follower_ends_with_the_state_of_the_feed(history):
    for read in history.reads("end state"):
        expected = history.model.reply_at(read.item, history.model.latest_version(read.item))
        yield None if read.reply == expected else f"{read.event['follower']} has {read.reply} for {read.item}"


def a_genuine_token_is_never_an_error(history):
    for read in history.reads("read", "old token"):
        if "SESSION" in read.options:
            yield f"{read.event['follower']}: {read.reply}" if error_of(read.reply) == "ERR" else None


def a_forged_or_foreign_token_is_refused(history):
    for read in history.reads("forgery"):
        error = error_of(read.reply)
        during_fault = error and history.faults_during(read.event["start"] - CONVERGENCE, read.event["end"])
        yield None if error in ("ERR", "BROKEN") or during_fault else f"{read.options} got {read.reply}"
