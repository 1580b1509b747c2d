"""Every clock of a cluster in format 9 is ahead when a backup begins. Before its cut, the clocks are put right, every node restarts, and the
shards are recovered from an older copy, so they start below the lost versions. The backup exits with 0, and lacks acknowledged writes."""

from clocks_ahead_in_backup import *

judge_with_clocks_ahead(is_ahead_again=False)
