"""A leader with over a hundred shards goes back to an old disk. Only another shard's cursor shows the loss, and it can be reached."""

from ignored_story import *

judge(
    "outbox_numbers::a_shard_on_an_old_disk_does_not_serve_while_its_probe_waits_for_its_turn",
    "a FRESH read gets the old value 5 s after the restart",
)
