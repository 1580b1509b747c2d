# Seven planted defects escaped the first seeds, and two stories had stopped testing their rules

**Status: fixed.** These were gaps in the tests, and no rule of the server was broken.

**How it showed.** At d587dc31, these defects passed the first 50 seeds. They also passed the story that was written for them, if there was one.

| Defect | Cause | The story that now catches it |
|---|---|---|
| `numbers-used-before-probe` | Since [restarted voters must hear every leader](former-voters-elect.md), the story's shard had no primary, and refused for that reason. | `in_an_older_format_a_fork_numbers_no_write_for_a_cursor_that_it_has_not_checked` waives that rule, and demands a primary. |
| `commit-not-inferred` | From format 10 on, the restarted voter learns the commit index in another way. | `a_voter_that_has_logged_a_whole_move_and_applied_none_of_it_does_not_campaign_in_the_old_group` also runs in format 9, and waives the same rule. |
| `format-follows-config` | The seeds upgrade from format 9, whose feed has the same rows as that of format 10. | `a_replica_that_has_not_heard_of_a_new_format_stores_its_entries_as_the_others_do` upgrades from format 8. |
| `format-of-entries-not-recorded` | It had no story. | The same story. |
| `bloom-misses-new-links`, `bloom-rules-out-unscanned-ids` | The same. | `a_link_is_found_while_its_lists_filter_is_built_and_if_it_is_added_afterwards` |
| `watermark-falls-on-move` | The same. | `a_follower_that_returns_to_its_regions_replica_shows_no_older_version` |

We did not wait to see whether the rest of the 2,000 seeds would catch the last four.

**Why it went unnoticed.** `make planted-defects` ran the stories in alphabetical order for each defect, and they take ten minutes of one core, so it was seldom run.
[The list](../../testing/sim/planted-defects.txt) now names a story for most defects. The script tries that one, then the seeds, and then all stories.

**Cost.** None.

**Afterwards.** At 04fcf210, `make planted-defects` caught all 133 defects in eight minutes on a busy machine: 119 by a story, and 14 by a seed below 150.
With the rule about hearing every leader switched off, 357 of 366 stories still passed. The other nine are about restored voters, so that rule hides no failure in the rest.

**Review.** The script still tries the same seeds and stories, and a wrong name only costs time. The two mended stories fail with their defects. But they no longer ran with the rule that a server really follows, so each now runs both ways.
