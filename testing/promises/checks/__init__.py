"""Says which checks each kind of run makes.

The checks of every profile are in judge.py. This folder adds those of the drills, each with the lie that
shows that it can fail. A run fails if one of its `required` checks has no case, or passes after its lie.
"""

from collections import namedtuple

import judge

from checks import (
    archives,
    backups,
    balancing,
    collisions,
    conditions,
    contests,
    detours,
    excuses,
    feed,
    fleets,
    follow,
    isolation,
    loads,
    loss,
    moments,
    purges,
    repairs,
    sidecars,
    transactions,
    warm_restarts,
    writes,
)

Selection = namedtuple("Selection", "required optional")


def checks_in(*modules):
    return [check for module in modules for check in judge.CHECKS if check.__module__ == module.__name__]


def without(checks, *excepted):
    return [check for check in checks if check not in excepted]


GENERAL = checks_in(judge)
ISOLATION = without(checks_in(isolation), isolation.a_backup_holds_a_replaced_list_of_one_version)

# These need a certain client or profile, or a coincidence that a short run may lack.
INCIDENTAL = [
    judge.a_client_never_goes_back,
    judge.the_clients_relay_the_final_feed,
    judge.a_home_region_writes_while_another_is_away,
    judge.a_block_on_one_shard_is_one_step,
    judge.a_proxy_fails_no_read_when_one_follower_is_lost,
]
SPEED = [judge.most_writes_are_visible_within_a_second, judge.most_changes_reach_a_consumer_within_a_second]
DURING_A_LONG_FAULT = [
    judge.writes_resume_within_five_seconds,
    judge.a_region_that_is_cut_off_answers,
    writes.no_write_waits_for_the_heal,
]
AVAILABILITY = [
    *DURING_A_LONG_FAULT,
    judge.no_read_fails_in_a_healthy_cluster,
    judge.no_hidden_read_fails_in_a_healthy_cluster,
    judge.no_write_fails_in_a_healthy_cluster,
    judge.every_command_is_answered_within_five_seconds,
]
ISOLATION_ANSWERED = [isolation.most_atomic_reads_are_answered, isolation.a_scans_call_is_answered]
SERVED = [judge.a_valid_command_is_never_an_error, judge.an_acknowledged_write_is_saved_with_its_result]
WITH_TOOLS = without(
    checks_in(judge, writes, feed, purges, backups, follow),
    *INCIDENTAL,
    *SPEED,
    feed.trimmed_names_its_stream,
)
WITHOUT_THE_FINAL_FEED = [
    *without(checks_in(feed), feed.entry_ids_count_up),
    judge.every_command_is_answered_within_five_seconds,
    judge.nodes_and_tools_work,
]

SELECTIONS = {
    "general": Selection([], GENERAL),
    # A busy machine may be late or refuse, but must never give a wrong answer.
    "safety": Selection(
        without(GENERAL, *INCIDENTAL, *SPEED, *AVAILABILITY), [judge.a_block_on_one_shard_is_one_step]
    ),
    # Other runs show that these checks can fail, so only those that a wrong role would break are required.
    "secure": Selection(
        SERVED, without(GENERAL + ISOLATION, *SERVED, *SPEED, *AVAILABILITY, *ISOLATION_ANSWERED)
    ),
    "tools": Selection(WITH_TOOLS, INCIDENTAL + SPEED),
    "churn": Selection(without(WITH_TOOLS, *checks_in(follow), *DURING_A_LONG_FAULT), INCIDENTAL + SPEED),
    "everyday": Selection([*checks_in(conditions), judge.nodes_and_tools_work], []),
    "transactions": Selection([*checks_in(transactions), judge.nodes_and_tools_work], []),
    "isolation": Selection(ISOLATION, GENERAL),
    # Each lie needs a copy of the history, and this one takes gigabytes.
    "marathon": Selection([], checks_in(judge, isolation, backups, moments, purges, warm_restarts, writes)),
    "warm": Selection(checks_in(warm_restarts), GENERAL + ISOLATION),
    "cells": Selection(checks_in(repairs), GENERAL),
    "balance": Selection([*checks_in(balancing), repairs.a_leader_that_stays_away_is_replaced], GENERAL),
    "power": Selection([*checks_in(excuses), balancing.upto_shows_the_writes_up_to_its_version], GENERAL),
    "archive": Selection([*checks_in(archives), judge.nodes_and_tools_work], []),
    "bulk": Selection(
        [
            *checks_in(loads),
            conditions.a_like_has_one_winner_whose_data_stays,
            conditions.each_increment_counts_once_and_in_order,
            judge.nodes_and_tools_work,
        ],
        [],
    ),
    "contests": Selection(
        [
            *checks_in(loads, contests),
            loss.every_earlier_position_is_trimmed,
            conditions.each_increment_counts_once_and_in_order,
            judge.nodes_and_tools_work,
        ],
        [],
    ),
    "sidecar": Selection(
        [
            *checks_in(sidecars),
            conditions.each_increment_counts_once_and_in_order,
            judge.nodes_and_tools_work,
        ],
        [],
    ),
    "detours": Selection(checks_in(detours), GENERAL),
    "keys": Selection([*checks_in(collisions), judge.nodes_and_tools_work], []),
    "seats": Selection(checks_in(fleets), GENERAL),
    "moments": Selection(checks_in(backups, moments, purges), GENERAL),
    "retention": Selection(WITHOUT_THE_FINAL_FEED, []),
    "loss": Selection(checks_in(loss) + WITHOUT_THE_FINAL_FEED, []),
}
