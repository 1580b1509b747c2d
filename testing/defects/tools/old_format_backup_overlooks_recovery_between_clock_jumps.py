"""Every clock of a cluster in format 9 is ahead when a backup begins, right while the shards are recovered from an older copy, and ahead
again before the backup's cut. The backup exits with 0, and lacks acknowledged writes."""

from clocks_ahead_in_backup import *

judge_with_clocks_ahead(is_ahead_again=True)
