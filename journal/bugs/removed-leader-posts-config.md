# A removed leader's key could install a cluster config

**How it showed.** In a review of [the posting of configs](cut-off-node-never-told.md), a leader was replaced, and its key then posted a forged config to its successor, which adopted it.
No release had this bug.

**Cause.** The route took any valid certificate of a leader. The port for peers refuses a removed node by name, even before its certificate is revoked, and HTTP did not.

**Fix.** A node checks each such request against the removed nodes of its present config. A node that has missed the removal cannot know of it, so revoke the certificate all the same.

**Test.** `neither_a_followers_key_nor_a_removed_leaders_can_post_a_config`. **Cost.** None.
