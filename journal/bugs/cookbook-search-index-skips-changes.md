# The cookbook's search index skipped changes after an error

**How it showed.** A post with half an emoji made SQLite raise. The page of changes was rolled back, and the next call saved a cursor beyond it.

**Cause.** The iterator outlived the transaction, and had already moved on.

**Fix.** `catch_up` opens the feed from the saved cursor each time, and text that SQLite cannot hold is replaced.

**Test.** `test_the_search_index_skips_no_change_after_an_error` in `docs/test_cookbook.py`.

**Cost.** None.

**Review.** An independent reviewer ran the reproduction again, and it held. No new attack was tried.

**Review.** A second reviewer ran the recipe over some 60,000 posts while the server was killed 14 times and the index 7 times, with posts of broken UTF-8, half an emoji, a NUL, deep nesting and a huge number. The index ended equal to the graph.
