# A restarted voter that remembered a dead primary never dialled the other leaders

**Status: fixed.** No release had it.

**How it showed.** At a9dea504, seed 130002340 ended with "format 10 never reached every node". The catalog had no primary for the 60 s after the heal, and would never have got one. No data was lost.

**Cause.** A restarted voter may not campaign until [every leader has been heard](former-voters-elect.md#every-leader-must-be-heard), and it dials those that share no shard with it only while it has no primary.
But Raft forgets a primary only by campaigning, or on learning of a later term. This voter had followed a primary, which then lost power and the end of its log.
So the voter had the only log that could win. It refused the others their pre-votes, which kept the term as it was, and it neither dialled nor campaigned.

**Fix.** For that decision, a primary that has been silent for an election timeout counts as none. The rules for votes are unchanged.

**Test.** The story `a_restarted_voter_seeks_the_other_leaders_when_the_primary_that_it_followed_is_gone`.

**Cost.** Such a voter connects to every leader, as one that has had no primary since its start already did. No format changes.

**Review.** The other callers of `primary()` were only read. Those that judge whether a primary lives also check the election timer, and a vote in a later term makes Raft forget the primary.
The rest at worst send a request to a node that no longer leads. The changed condition decides only whom a voter dials.
