# One message of a follower takes a leader to gigabytes

**How it showed.** A `Query` of 60 million one-byte queries was decoded into 3 GB (`follower_key_message_exhausts_leader`).

**Cause.** A follower's message could have 128 MiB, and one byte can take forty once decoded.

**Fix.** A follower's message has at most 17 MiB. A limit on length alone would still allow 700 MB, so the decoder also counts the bytes that are not data, and
stops at 128 KiB of them, or at 2 MiB in a `Subscribe`.

**Test.** `a_follower_may_send_the_largest_real_messages_and_none_that_would_take_far_more_memory`, and
`security::hostile_follower::a_leader_refuses_values_that_no_client_could_have_given`.

**Cost.** One counter in the decoder.

**Review.** The script held again, and the codec's test fails once the limit on structure is raised.

**Further review.** A thief flooded a leader with `--memory 256MiB` with writes of one byte, 1 MiB and 16 MiB, with queries and with requests for heartbeats, and read no answer. The leader peaked at 373 MiB.
