# One Python history checker in place of two

**The problem.** `testing/audit` and `testing/promises` each had a RESP client, a cluster driver, faults and a model of the feed. A new command or a changed rule had to be taught to both. Commit d155d02d has both.

| Option | Result |
|---|---|
| Move the audit's folder under the other | It loses no check, and removes no duplicate. |
| Delete the audit | It loses the only independent checks of backups, `liana follow`, a short feed and promise 9. |
| **Port what only the audit did** to the other's recorder and model | Chosen. The audit's six scenarios became *drills*, and those with a whole feed now get all the general checks and clients too. |

The cost is independence: two checkers that were written apart could not share a blind spot. The simulator's checker and `liana verify` still share no code with this one.

## Where each check went

The scenarios `region` and `node` are the profiles `tools` and `tools-node`. The other four keep their names.

| The audit's check | Now |
|---|---|
| `acknowledged_writes_are_saved` | `an_acknowledged_write_is_saved_with_its_result`, `a_write_that_found_nothing_was_right` |
| `refused_writes_never_appear` | `a_refused_write_never_appears` |
| `blocks_are_atomic` | `a_block_is_atomic`, with `a_link_and_its_inverse_have_one_order` for the inverses |
| `both_sides_of_a_link_have_one_order` | `a_link_and_its_inverse_have_one_order` |
| `write_order_respects_real_time` | `even_an_unanswered_write_respects_real_time`, since `versions_rise_in_real_time` judges only acknowledged writes |
| `a_condition_held_when_its_write_took_effect` | `a_condition_decides_rightly` |
| `a_connection_sees_its_own_writes` | `a_connection_sees_its_writes_even_pipelined` |
| `fresh_and_maxage_hold` | `fresh_is_linearizable`, and `maxage_holds`, which allows a drill no skew |
| `followers_converge` | `no_stale_answer_five_seconds_after_a_write_or_a_heal`, `no_read_fails_in_a_healthy_cluster` |
| `every_follower_ends_with_the_state_of_the_feed` | `every_follower_ends_with_the_last_state`, which now also reads the items of a drill's refused writes |
| `a_forged_or_foreign_token_is_refused` | `bad_input_is_refused_and_the_connection_stays_usable`, with the same forged and foreign tokens |
| `a_genuine_token_is_never_an_error` | The same in `loss`, and `a_valid_command_is_never_an_error` elsewhere |
| `writes_resume` | `no_write_waits_for_the_heal`, since `writes_resume_within_five_seconds` overlooks a write that hangs until the heal |
| `a_region_that_is_cut_off_answers_reads` | `a_region_that_is_cut_off_answers` |
| `every_command_is_answered_in_time` | `every_command_is_answered_within_five_seconds`, and `a_lost_shard_refuses_and_is_named` for its probes |
| `the_cluster_heals_by_itself` | `nodes_and_tools_work`, which allows 30 s in place of 60, and excuses no complaint in a drill |
| `consumers_see_the_final_feed`, `a_feed_within_its_retention_is_never_trimmed` | `a_consumer_sees_the_final_feed`, `a_valid_command_is_never_an_error` |
| `every_change_was_asked_for_once`, `a_retry_gets_the_first_result`, `a_read_is_the_state_at_its_version`, `a_token_shows_its_writes`, `a_connection_never_goes_back` | The same names in `judge.py` |
| `a_block_keeps_the_order_of_its_writes`, the other four of the feed, the one of purges, the four of backups, the three of `liana follow` and the three of a loss | The same names in `checks/` |

As in the audit, a drill fails if one of these has no case, or still passes after its lie.

## A wrong guess

We expected the checks of backups to carry over unchanged. The first run of `tools` found a restored link whose data that link had never had in the cluster.
A block that retyped a link was committed before the backup's cut, and its part had not been delivered. The backup made that part on its own copy. In the cluster, another block replaced the link first.
So the backup had all of one block and none of the other, as promised, but its state is no prefix of the feed. The audit's clients never sent a retype or an update, so they could not show this.
The checks now accept exactly that: a state which a retype or an update in a block that was under way can have made from a state of that time.

The check that 99% of changes reach a waiting consumer in a second, which the audit lacked, then failed in `tools-node`. It assumed that consumers catch up in the first 5 s, but with the benchmark's graph they read full pages for 10 s.
In the drills that load that graph, it now counts from when the last page of the set-up was read.
