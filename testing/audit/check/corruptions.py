"""For each check, a way to falsify a recorded history so that the check must fail.

Each function changes events in place, through `edit`, which lets the caller undo the change.
"""

import json

from . import availability, backups, feed, loss, postgres, purges, reads, writes
from .history import error_of, option, sides_of, value_of

REFUSAL = {"error": "UNAVAILABLE falsified"}


def entries(history, wanted):
    """Yields the entries of the whole feed whose fields are wanted, each with the list that holds it."""
    for event in history.of("whole feed"):
        for _, page in event["replies"][0] or []:
            for entry in page:
                if wanted(dict(zip(entry[1][::2], entry[1][1::2], strict=True))):
                    yield page, entry


def drop_entry(history, edit, wanted):
    page, entry = next(entries(history, wanted))
    edit(page, slice(None), [other for other in page if other is not entry])


def acknowledged(history, wanted=lambda write: True):
    return next(write for write in history.writes if write.results and wanted(write))


def lose_a_write(history, edit):
    block = acknowledged(history, lambda write: len(write.commands) > 1 and write.name.startswith("Writer"))
    drop_entry(history, edit, lambda fields: fields.get("data") == value_of(block.commands[-1]))


def lose_an_inverse(history, edit):
    drop_entry(history, edit, lambda fields: fields["type"] == "a_liked_by")


def refuse_a_saved_write(history, edit):
    for attempt in acknowledged(history, lambda write: value_of(write.commands[0])).attempts:
        edit(attempt["replies"], -1, REFUSAL)


def repeat_an_entry(history, edit):
    page, entry = next(entries(history, lambda fields: fields["op"] == "put" and fields["type"] == "a_thing"))
    edit(page, slice(None), [*page, entry])


def reverse_a_block(history, edit):
    def repeats_a_side(write):
        sides = [sides_of(command)[0] for command in write.commands if value_of(command)]
        return len(set(sides)) < len(sides)

    write = acknowledged(history, repeats_a_side)
    edit(write.attempts[0], "commands", write.commands[::-1])


def send_a_write_later(history, edit):
    write = acknowledged(history, lambda write: value_of(write.commands[0]))
    edit(write.attempts[0], "start", float("inf"))


def answer_a_retry_differently(history, edit):
    write = acknowledged(history, lambda write: write.acknowledgments[1:] and len(write.commands) == 1)
    edit(write.acknowledgments[1]["replies"][0], 1, 7)


def change_a_condition(history, edit):
    command = acknowledged(history, lambda write: "IFVERSION" in write.commands[0]).commands[0]
    edit(command, command.index("IFVERSION") + 1, 7)


def answer_reads(kind, wanted, answer, skip=0):
    """Changes one in every `skip + 1` of the wanted reads of lists."""

    def corrupt(history, edit):
        found = [
            (event["replies"], index)
            for event in history.of(kind)
            for index, command in enumerate(event["commands"])
            if command[0] == "LINK.RANGE" and wanted(command) and not error_of(event["replies"][index])
        ]
        for replies, index in found[:: skip + 1]:
            edit(replies, index, answer(replies[index]))

    return corrupt


def stale(wanted, kind="read"):
    """A few reads get the state before any write, which is a true state but an old one."""
    return answer_reads(kind, wanted, lambda _: [0, 0, []], skip=50)


def is_plain(command):
    return len(command) == 5


def answer_all(kind, reply):
    def corrupt(history, edit):
        for event in history.of(kind):
            edit(event["replies"], -1, reply)

    return corrupt


def set_field(kind, name, value):
    return lambda history, edit: edit(history.of(kind)[0], name, value)


def skip_in_a_page(history, edit):
    """One consumer misses the middle of a page that other consumers read too."""
    for event in history.of("feed")[:300]:
        for _, page in [] if error_of(event["replies"][0]) else event["replies"][0] or []:
            edit(page, slice(1, -1), []) if len(page) > 2 else None


def stop_a_purge(history, edit):
    person, _, _, _ = next(purges.people(history))
    for page, entry in list(
        entries(history, lambda fields: (fields["op"], fields["id"]) == ("unlink", str(person)))
    ):
        edit(page, slice(None), [other for other in page if other is not entry])


def drop_from_backups(wanted):
    def corrupt(history, edit):
        for event in history.of("restored"):
            for index, (command, reply) in enumerate(zip(event["commands"], event["replies"], strict=True)):
                if reply and wanted(command):
                    edit(event["replies"], index, [0, 0, []] if command[0] == "LINK.RANGE" else None)
                    break

    return corrupt


def revive_a_purged_link(history, edit):
    person, created, _, _ = next(purges.people(history))
    command = next(command for command in created.commands[1:] if command[1] == person)
    for read in history.reads("restored"):
        if read.item == (person, "a_follows"):
            edit(read.reply, 2, [[command[3], option(command, "TIME"), value_of(command)]])


def change_a_row(history, edit):
    edit(history.of("tables")[0]["rows"][0], 2, -1)


def follow_an_old_value(history, edit):
    *_, (_, entry) = entries(history, lambda fields: (fields["op"], fields["type"]) == ("link", "pg_pair"))
    edit(entry[1], entry[1].index("data") + 1, json.dumps({"n": -1}))


def exit_every_time(history, edit):
    for event in history.of("killed"):
        edit(event, "status", 1)


def keep_the_old_cache(history, edit):
    before = {read.item: read.reply for read in history.reads("before loss")}
    for event in history.of("recovered")[:1]:
        edit(
            event,
            "replies",
            [before[read.item] for read in history.reads("recovered") if read.event is event],
        )


CORRUPTIONS = {
    writes.acknowledged_writes_are_saved: lose_a_write,
    writes.refused_writes_never_appear: refuse_a_saved_write,
    writes.every_change_was_asked_for_once: repeat_an_entry,
    writes.blocks_are_atomic: lose_a_write,
    writes.a_block_keeps_the_order_of_its_writes: reverse_a_block,
    writes.write_order_respects_real_time: send_a_write_later,
    writes.both_sides_of_a_link_have_one_order: lose_an_inverse,
    writes.a_retry_gets_the_first_result: answer_a_retry_differently,
    writes.a_condition_held_when_its_write_took_effect: change_a_condition,
    reads.a_read_is_the_state_at_its_version: answer_reads(
        "read", is_plain, lambda reply: [reply[0], reply[1] + 1, reply[2]], skip=10**9
    ),
    reads.a_token_shows_its_writes: stale(lambda command: "SESSION" in command),
    reads.a_connection_sees_its_own_writes: stale(is_plain),
    reads.a_connection_never_goes_back: stale(is_plain),
    reads.fresh_and_maxage_hold: stale(lambda command: "FRESH" in command or "MAXAGE" in command),
    reads.followers_converge: stale(is_plain),
    reads.every_follower_ends_with_the_state_of_the_feed: stale(is_plain, "end state"),
    reads.a_genuine_token_is_never_an_error: lambda history, edit: [
        answer_all(kind, {"error": "ERR falsified"})(history, edit) for kind in ("read", "old token")
    ],
    reads.a_forged_or_foreign_token_is_refused: answer_all("forgery", None),
    availability.writes_resume: answer_all("write", REFUSAL),
    availability.a_region_that_is_cut_off_answers_reads: answer_all("visit", REFUSAL),
    availability.every_command_is_answered_in_time: set_field("write", "end", float("inf")),
    availability.the_cluster_heals_by_itself: set_field("healed", "status", 1),
    feed.entry_ids_count_up: repeat_an_entry,
    feed.consumers_see_the_final_feed: skip_in_a_page,
    feed.a_feed_within_its_retention_is_never_trimmed: answer_all("feed", {"error": "TRIMMED falsified"}),
    feed.consumers_agree: skip_in_a_page,
    feed.no_page_skips_an_acknowledged_write: skip_in_a_page,
    feed.trimmed_names_its_stream: answer_all("feed", {"error": "TRIMMED falsified"}),
    purges.a_purge_deletes_old_links_and_spares_new_ones: stop_a_purge,
    backups.a_backup_holds_what_was_acknowledged_before_it: drop_from_backups(lambda _: True),
    backups.a_backup_holds_all_of_a_block_or_none: drop_from_backups(lambda command: command[0] == "OBJ.GET"),
    backups.a_backup_holds_no_part_of_a_purge: revive_a_purged_link,
    backups.restored_links_agree_with_their_inverses: revive_a_purged_link,
    postgres.follow_loses_nothing: change_a_row,
    postgres.follow_never_returns_to_an_older_value: follow_an_old_value,
    postgres.follow_never_stops_by_itself: exit_every_time,
    loss.a_lost_shard_refuses_and_is_named: answer_all("lost", None),
    loss.no_cache_outlives_its_history: keep_the_old_cache,
    loss.every_earlier_position_is_trimmed: answer_all("old position", None),
}
