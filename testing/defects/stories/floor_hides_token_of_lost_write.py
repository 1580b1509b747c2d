"""A session writes to one shard, and 100 s later to another. The server then goes back to an old disk, and only the session's token remembers the writes."""

from ignored_story import *

judge(
    "lost_writes::the_token_of_a_lost_write_is_refused_although_the_session_wrote_elsewhere_much_later",
    "a read with the token gets the value from before the first write",
)
