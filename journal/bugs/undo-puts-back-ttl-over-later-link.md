# An undo put back a TTL, whose expiry deleted a later link

**It is fixed.**

**Found by** a review of the fixes of backups, which saw it once.

**How it showed.** The window had cancelled an object's TTL, and a link was added afterwards. The undo put the TTL back and listed nothing, and the expiry deleted that link.

**Cause.** [The rule for such objects](undo-erases-links-of-renewed-object.md) held only if the earlier deadline had already passed.

**Fix.** An object is left alone, and listed, if the undo would bring its purge closer and a client has set a link in its lists since. The links that an undo has brought back do not count.
At first they did if that undo had another `--type`, so a purged object stayed deleted. An independent test of the fix found that.

**Test.** `no_ttl_is_put_back_whose_purge_would_delete_a_later_link`.

**Cost.** Such an object keeps the state that the mistake gave it, even if that is absence.
