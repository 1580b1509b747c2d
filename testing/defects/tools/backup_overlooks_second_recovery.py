"""Two of three disks are lost, and their shards are recovered from an older copy, between the start of a backup and its cut. The cluster has been
restored before, so its ids do not show the recovery. The backup exits with 0, and lacks writes that were acknowledged before it began."""

from recovered_in_backup import judge

judge()
