"""A session writes to 32 shards. The server then goes back to an old disk, and only the session's token remembers the writes."""

from ignored_story import *

judge(
    "lost_writes::the_token_of_a_lost_write_is_refused_although_the_session_has_written_to_many_shards",
    "a read with the token gets the value from before the first write",
)
