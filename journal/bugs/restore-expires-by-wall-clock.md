# A restore purged live objects after a server's clock had been ahead

**Who found it.** An independent test of restores.

**How it showed.** A standalone server's clock was an hour ahead for eight seconds. Then 100 objects were put with a TTL of 30 minutes. Six seconds after a restore, the new server had none of them.

**Cause.** The restore took the difference of two wall times off each TTL.

**Fix.** From format 12 on, [the feed has the shard's age](../restores-without-clocks.md), and the restore goes by that. For the changes of format 11, it counts only [the time that cannot have been a jump](restored-ttl-grows-by-pause.md).

**Test.** `a_clock_that_jumps_ahead_shortens_no_restored_ttl`, in both formats. The previous release left an object 1 ms of an hour.

**Cost.** An object of format 11 can live longer, by the time that is not counted.
