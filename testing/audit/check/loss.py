"""Promise 9, and what holds after `liana recover`."""

from .history import error_of


def a_lost_shard_refuses_and_is_named(history):
    for event in history.of("lost"):
        for command, reply in zip(event["commands"], event["replies"], strict=True):
            yield (
                None if error_of(reply) == "UNAVAILABLE" else f"{command} got {reply} at {event['follower']}"
            )
    for event in history.of("lost status"):
        yield None if event["status"] and "lost" in event["output"].lower() else event["output"]


def no_cache_outlives_its_history(history):
    reads = history.reads("recovered")
    before = {read.item: read.reply for read in history.reads("before loss")}
    fresh = {read.item: read.reply for read in reads if read.options}
    for read in reads:
        # Only an item that the recovery changed can show a stale cache.
        if not read.options and before[read.item] != fresh[read.item]:
            is_right = read.reply == fresh[read.item] and not error_of(read.reply)
            yield None if is_right else f"{read.event['follower']} has {read.reply} for {read.item}"


def every_earlier_position_is_trimmed(history):
    for event in history.of("old position"):
        for command, reply in zip(event["commands"], event["replies"], strict=True):
            yield None if error_of(reply) == "TRIMMED" else f"{command} got {reply}"
