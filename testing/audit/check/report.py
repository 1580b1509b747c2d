"""Runs a scenario's checks, first on its history and then on a falsified copy."""

import gc
from collections import Counter

from . import availability, feed, loss, postgres, reads
from .corruptions import CORRUPTIONS
from .history import History, error_of, load


def checks_in(*modules):
    names = [module.__name__ for module in modules]
    return [check for check in CORRUPTIONS if check.__module__ in names]


def without(checks, *excepted):
    return [check for check in checks if check not in excepted]


OF_A_SHORT_FEED = [
    feed.consumers_agree,
    feed.no_page_skips_an_acknowledged_write,
    feed.trimmed_names_its_stream,
]
OF_A_FULL_LOAD = without(CORRUPTIONS, *checks_in(loss), feed.trimmed_names_its_stream)
CHECKS = {
    "region": OF_A_FULL_LOAD,
    "node": OF_A_FULL_LOAD,
    "upgrade": OF_A_FULL_LOAD,
    # It has none of the clients, long faults or quiet periods that these need.
    "churn": without(
        OF_A_FULL_LOAD,
        *checks_in(postgres),
        reads.fresh_and_maxage_hold,
        reads.followers_converge,
        availability.writes_resume,
        availability.a_region_that_is_cut_off_answers_reads,
    ),
    "retention": OF_A_SHORT_FEED,
    "loss": [
        *checks_in(loss),
        *OF_A_SHORT_FEED,
        reads.a_genuine_token_is_never_an_error,
        availability.every_command_is_answered_in_time,
    ],
}


def catches_corruption(check, history):
    undo = []

    def edit(container, key, value):
        undo.append((container, container.copy()))
        container[key] = value

    try:
        CORRUPTIONS[check](history, edit)
        return any(check(History(history.events)))
    finally:
        for container, original in reversed(undo):
            container.clear()
            container.update(original) if isinstance(container, dict) else container.extend(original)


def judge(check, history):
    """Returns the verdict, the number of cases, and the violations."""
    cases = list(check(history))
    violations = [case for case in cases if case]
    if violations:
        return "VIOLATED", len(cases), violations
    if not cases:
        return "UNTESTED", 0, []
    return "kept" if catches_corruption(check, history) else "CANNOT FAIL", len(cases), []


def summary(history):
    outcomes = Counter(error_of(event["replies"][-1]) or "acknowledged" for event in history.of("write"))
    kills = Counter(event["what"] for event in history.of("killed"))
    backups = Counter("failed" if event["status"] else "made" for event in history.of("backup"))
    return [
        f"faults: {', '.join(fault['kind'] for fault in history.of('fault'))}",
        f"writes and blocks: {dict(outcomes)}; backups: {dict(backups)}; killed: {dict(kills)}",
    ]


def report(scenario, folder):
    # A history is millions of small objects with no cycles, so collecting would only cost time.
    gc.disable()
    history = History(load(folder))
    lines, passed = [f"\n== {scenario}", *summary(history)], True
    for check in CHECKS[scenario]:
        verdict, cases, violations = judge(check, history)
        passed &= verdict == "kept"
        lines.append(f"{verdict:11} {cases:9,}  {check.__name__.replace('_', ' ')}")
        lines += [f"    ({len(violations)} in all) {violation[:600]}" for violation in violations[:3]]
    return "\n".join(lines), passed
