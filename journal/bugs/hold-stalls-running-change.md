# A running drain hung once another command had used `--no-wait`

**Found by** an independent test of an operator's work. The drain waited for ever, and printed nothing.

**Cause.** A hold stops the moves of every change, and the command went on waiting for them.

**Fix.** Once its moves under way have ended, the command fails, gives that reason, and names `liana reconfigure resume`.
To refuse `--no-wait` during a change was rejected, since a change that is stuck may need a new leader to be recorded in that way.

**Test.** The process test `a_running_change_says_so_when_another_command_holds_its_moves`.
