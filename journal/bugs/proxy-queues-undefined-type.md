# Through a proxy, a block's command with an undefined type got `QUEUED`

**Status: fixed for types. [Tokens, regions and roles](proxy-feed-lacks-own-write.md) are open.**

**Who found it.** A review of the limits that the documents admitted.

**The cause.** The proxy's list of types may be out of date, so it could not refuse such a command, and only `EXEC` brought the follower's error.

**The fix.** A command with a type that the proxy does not know is sent to a follower at once, between `MULTI` and `DISCARD`, and its reply is the client's. The block's later commands wait for that.
A pipeline of many such commands would miss its deadline, so one that has waited for a second still gets `QUEUED`.

**Tests.** `a_blocks_command_with_an_undefined_type_gets_its_error_at_once_as_at_a_follower`, which was an expected failure, and `a_block_with_a_type_that_the_proxy_has_yet_to_learn_is_made_once`.

**The cost.** One round trip for each type in a block that the proxy has yet to learn, and for each command with an undefined one. Other blocks pay nothing.
