# After a restore, a client's new reader of the feed silently missed the additional shards

**How it showed.** A cluster of two shards was replaced by one of six at the same address. A Python or TypeScript client that had used the first opened a new reader from `now`, as it would after `Trimmed`. The reader returned 63 of the next 200 changes, and no error.

**Cause.** It took the cluster's id and number of shards from the client's last search for followers, which could be a minute old. Its positions were the new cluster's, so no server refused them. Its cursor also named the old cluster, and could not be resumed.

**Fix.** A reader asks for `INFO` when it opens, as the Rust client's does.

**Test.** "A new reader reads every shard of the cluster that is there now", in `test_retries.py` and `retries.test.ts`.

**Cost.** One more round trip to open a reader.

**Review.** Both tests were seen to fail without the fix. The scripted tests that now answer one more `INFO` assert what they did before.
