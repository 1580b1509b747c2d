"""What must be answered: promises 6 and 7, the deadline of 5 s, and healing without an operator."""

from .history import error_of

DEADLINE = 5
LONGEST_WRITE = 2


def writes_resume(history):
    for fault in history.of("fault"):
        for event in history.of("write") if fault["survivable"] else []:
            error = error_of(event["replies"][-1])
            # A write must have had time to succeed while the fault lasted.
            is_due = fault["in_force"] + DEADLINE <= event["start"] <= fault["until"] - LONGEST_WRITE
            if is_due and event["follower"] not in fault["nodes"] and error != "BROKEN":
                has_succeeded, took = error in (None, "CONFLICT"), event["end"] - event["start"]
                if has_succeeded and event["end"] <= fault["until"]:
                    yield None
                elif not (has_succeeded and is_held_by_a_backup(history, event)):
                    yield f"{fault['kind']}: {error or 'success'} after {took:.2f} s"


def is_held_by_a_backup(history, write):
    """A backup makes blocks wait while it begins. They must still succeed, and within the deadline.

    One that succeeds after the fault shows nothing about promise 6, so it does not count as a case.
    """
    return len(write["commands"]) > 1 and any(
        backup["start"] <= write["end"] and write["start"] <= backup["end"] for backup in history.of("backup")
    )


def a_region_that_is_cut_off_answers_reads(history):
    for fault in history.of("fault"):
        for read in history.reads("visit") if fault["kind"] == "isolate region" else []:
            is_due = fault["in_force"] <= read.event["start"] <= fault["until"]
            if is_due and read.event["follower"] in fault["nodes"]:
                yield f"{read.event['follower']}: {read.reply}" if error_of(read.reply) else None


def every_command_is_answered_in_time(history):
    for event in history.of("read", "visit", "write", "feed", "forgery", "lost"):
        took = event["end"] - event["start"]
        yield None if took <= DEADLINE else f"{event['commands'][0]} took {took:.2f} s at {event['follower']}"


def the_cluster_heals_by_itself(history):
    for event in history.of("healed"):
        yield f"a minute after '{event['kind']}': {event['output']}" if event["status"] else None
