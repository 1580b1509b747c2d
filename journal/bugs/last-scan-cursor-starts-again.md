# A scan that was resumed from its last page began again

**Status: fixed.**

**How it showed.** Found by an independent test of the clients, and by one that followed the manual. A job that saved each page's cursor, and was run again, visited every item twice in TypeScript and Go. In Python, `cursor=None` for "nothing saved yet" visited nothing (`testing/defects/tools/last_scan_cursor_starts_again.py`).

**Cause.** An absent cursor meant both the start and the end, and the clients chose differently.

**Fix.** The last page's cursor is `end` in all four clients, and an absent one is always the start, as for the change feed. The protocol still ends with nil.

**What else was tried.** Keeping null for the end would have broken no program in three clients. But Go's zero value must mean the start, a cursor is promised to work in any client, and Python's silent scan of nothing would have stayed.

**Tests.** The shared case "a type is scanned in pages, from a cursor, and through a refusal".

**Cost.** A program that tests the last cursor for `None`, `null` or an empty string must compare it with the constant instead. The changelog says so.
