# A recovered catalog used the epochs of lost configs again

**It is fixed.** The skip that is described here belongs to format 12, and format 13 [does without it](#in-format-13). An independent test of the operator's tools found it, on real processes. One case, [across the finalising](#back-to-before-the-finalising), needed a recovery in format 12, and ended with [its retirement](../retiring-format-12.md).

**How it showed.** The catalog's region was cut off, changed the config, and lost its leaders. One of its followers returned after the recovery, with the later epoch. It ignored every config up to that epoch, so it ran on after its removal and served stale data. It also held up the next cold start.

**Cause.** Configs are compared by their epochs alone. A recovery moved every other counter past the lost history, but not this one.

**Fix.** If a follower is silent and every leader answers, the recovered catalog [skips 100,000 epochs](../../core/model/src/cluster/aftermath.rs). The follower then takes its config like any later one.

**Test.** `a_follower_that_returns_with_a_lost_config_takes_the_recovered_one`, which fails with the program of a11d24e7.

**Cost.** Epochs and terms have more digits afterwards. No format changes.

## With a silent leader

A silent leader's config may be the only one that knows where a shard has moved, and a leader deletes the replicas that a later config does not give it. So with `--ignore-unreachable` the recovered config only records that the skip is due. The controller makes it once every leader is heard, excused or leaving.

If that leader does return with a lost config, the config spreads, and is then ahead of the catalog's own. The catalog took only the epoch after its own, so every later change was a conflict, for ever. We found that by reading. The controller now makes the skip once that has lasted 5 s. A first fix let the catalog take any such change. But a command that read its config from a returning follower then committed that lost config, which may give the only copies away.

A follower whose lost config has added a node or finalised an upgrade cannot take one that lacks that. It now stops when it sees the skipped epoch, and says what to do. So does a follower that only the lost config had added. The recovery knows nothing of that one, and so may skip nothing, as an independent test showed. So a leader also tells any stranger that its recovered shards are lost (`a_follower_of_which_the_recovery_knew_nothing_serves_no_lost_data`).

**Tests.** `a_follower_takes_the_recovered_config_although_a_leader_was_silent_in_the_recovery`, `the_config_can_be_changed_after_a_leader_that_was_silent_in_the_recovery_has_spread_a_lost_one` and `followers_stop_if_their_lost_config_has_added_a_node`. Each fails with the program of 6c20c262. The lost finalising has none.

**Cost.** One more field in format 12's config. A leader that neither returns nor is excused or removed holds up the skip.

**What that left.** In format 11 the config has no room for the record, and the previous release's replicas take no other epoch than the next.

In any format, a silent leader's lost config can have added a node, and the recovered one can reach its epoch before it returns. That leader then takes no later config, and after a reboot it waits for a node that the cluster does not know.
The test is `a_silent_leader_whose_lost_config_has_added_a_node_stops_or_takes_the_recovered_one`. A leader that holds the catalog did take the config, from its replica.
We did not let a leader stop as a follower does. With no skip, it cannot tell a recovered config from that of [restored first leaders](former-voters-elect.md#the-first-leaders-cannot-be-stopped), and it may have a shard's only copy.

The same disks, restored and recovered twice, skip to the same epoch, so a follower that was away keeps a config from in between. An independent test of this fix showed that.

## In format 13

A config [names the catalog's history](../config-lineage.md#configs), which ends both of those cases.

**Tests.** The stories in `config_lineage`, the planted defects `configs-compared-by-epoch` and `overlooked-config-not-carried-over`, and on real processes the test above and `a_follower_takes_the_recovered_config_although_the_same_disks_were_recovered_before`. Both were expected failures.

## Back to before the finalising

An independent test put whole machines back to images from before the finalising. They are then recovered in format 12, which skips epochs and names no history, while a node that was away has a lost config in format 13.

- **A follower kept that config,** since it could neither go back to format 12 nor see a later history. It lacked the record of the recovery, so it refused none of 40 `NX`, where its neighbour refused 11. Commands that read its config failed, and `liana status` found nothing wrong. A follower now also takes a skip of epochs for a recovery, and stops. A leader does not, since the skip may be that of restored first leaders.
- **A silent leader spread that config, until format 12 was retired.** The catalog then refuses every change of it, because it names a lost history, and only one more recovery ends that. To let a catalog whose history began in format 12 take such a base was tried, and is not enough: the controller skips no epochs for a config that names a history, so each change is then a conflict.

Neither showed without the finalising. The tests are `a_follower_stops_if_the_finalising_in_its_config_has_been_lost` and `the_config_can_be_changed_after_a_silent_leader_has_brought_back_a_lost_finalising`, which now go from format 13 to 14.

**What format 12 may have left.** A recovery in it beside a silent leader recorded no shard as unrepaired. So `NX` can misjudge a link until `liana check --repair`, even once that leader has brought format 13 back.
