# A client with floors has plans refused that read a stuck shard

**This is open.** Found by a review of the limits in the manual.

**How it shows.** In a region that is cut off, the Python client reads 40,000 objects that were written since, before and after its follower restarts. A plan of one list on another region's shard is then `UNAVAILABLE`, while a plain read of that list is answered. After 100 objects, so is the plan.

**Cause.** A plan's ids are not known beforehand, so it demands [the highest floor of all slots](../../docs/use/hedging.md) from every shard that it reads. The other two clients follow the same rule.

**No fix has been tried.** The client could send a refused plan again without the demand, and check each answer against its own slot's floor.

**Expected failure.** `tools/floors_refuse_plans_of_stuck_shard.py`. A client with floors is also refused a whole slot, by the `UPTO` that `after_a_fallback_without_a_detour_upto_binds_only_the_item_that_is_read` sends.
