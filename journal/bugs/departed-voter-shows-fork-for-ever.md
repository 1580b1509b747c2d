# A departed voter's fork stopped the shard when the clocks went back later

- **Symptom.** A former voter had forked, and the present voters had rightly gone on. Twenty seconds later all clocks went back by 10 s, and its shards were reported lost.
- **Cause.** That leader [showed its copy](departed-voter-hides-loss.md) on every heartbeat, and the holders judged it each time by their present clocks. A leader that holds the shard judges its copy once.
- **Fix.** It stops when it has reached every holder for 10 s, and begins again if it loses one.
- **Test.** `a_fork_that_a_departed_voter_keeps_showing_is_no_loss_when_the_clocks_go_back`, which failed without the fix.
- **Cost.** None. A holder that reconnects after such a step of the clocks still takes the fork for a loss, as [with any fork that it cannot date](forks-stop-present-voters.md).

**Review.** The fix was only read. The 10 s run whether or not there is a fork to show, and do not begin again when the holders change. That [could hide a loss](departed-voter-stops-showing-too-soon.md), and [the reconnecting holder](judged-fork-is-shown-again.md) was a bug too. Their fix has replaced this one.
