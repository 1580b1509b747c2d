# The Go client sent a `ReplaceLinks` of over 16 MiB

**Status: fixed.**

**How it showed.** Found by an independent test of the clients and connectors. The follower hung up, the client tried for ten seconds, and then reported `ErrUnknown` (`testing/defects/tools/go_sends_replace_of_over_16_mib.py`).

**Cause.** The check of a command's size counts strings. `ReplaceLinks` alone kept its data as `[]byte`.

**Fix.** It copies the data into strings, as every other write does. So a caller that reuses its buffer can no longer change an attempt that it has left, either.

**Tests.** `TestAListOfOver16MiBIsNotSent`, which fails without the fix.

**Cost.** One copy of the data.
