"""As backup_overlooks_second_recovery.py, in format 9, where the tool cannot ask for a shard's history."""

from recovered_in_backup import judge

judge(9)
