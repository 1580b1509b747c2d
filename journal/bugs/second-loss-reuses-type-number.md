# A link type's number was used again after a second recovery, or before format 10

It was found after [an earlier fix](new-link-type-inherits-lost-links.md).

- **Symptom.** A number was used again if a second recovery could not reach the shard that had stored it (`second_loss_of_catalog_reuses_type_number.py`), and after any recovery before format 10 (`old_format_reuses_type_numbers.py`).
- **Fix.** One rule covers both: a recovered catalog defines no new type until its primary has asked every shard for its highest type, and has committed the answer. Only format 10 can ask, so in an older format `LINK.DEFINE` tells the
  operator to finalise. The refusal is made before the proposal, so no entry of an older format is applied differently. A type that exists can be defined again as always.
- **Tests.** `a_catalog_that_is_lost_again_waits_for_the_shard_that_has_stored_a_later_type`, `a_catalog_that_was_recovered_in_an_older_format_defines_no_new_type`, and the planted defect *type-defined-before-shards-report*.
- **Cost.** Two commands, an outcome, a refusal and a row in format 10. After a recovery of the catalog, a shard that is away holds up new types. A cluster whose catalog has ever been recovered, even from a complete copy, gets no new type before it has finalised format 10.

**Review.** A reviewer read the rule, and found no fault. 3,000 new damage seeds passed, in which 17 catalogs were given their link types back.

**Review.** A second reviewer lost the catalog twice on real processes, with the lost type stored only as an inverse, on a leader that was paused and not dead. `LINK.DEFINE` was refused while it was away, also after a restart of the catalog's leader, and none of eight later types had a list.
