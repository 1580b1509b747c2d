# After a recovery of the catalog, a new link type listed a lost type's links

- **Symptom.** The catalog was recovered empty, and an application defined its types in another order. `friend` then listed the blocked people.
- **Cause.** Lists know their types by number, and a new type's number was the catalog's length plus one.
- **Fix.** From format 10 on, a recovery of the catalog reserves every number up to 10,000, which is all that a first history can have used. So it needs no report from any node, and covers data of older formats.
  Each shard records the highest number above that which it has stored, and a later recovery reserves a thousand more than the highest reported. `LINK.DEFINE … NUMBER n` gives a reserved number a name, since the lost types' links would otherwise be out of reach for good.
- **Tests.** `a_catalog_that_has_lost_its_link_types_gives_their_numbers_only_to_those_who_ask`, the planted defect *type-numbers-used-again*, and unit tests of the catalog and of the shards' record.
  A damage seed that loses the link types now defines a new type, gives the lost ones back, and goes on. It still ends if that happens twice, or in an older format.
- **Cost.** A new operation and a new row in format 10. A recovered catalog is 20 KB larger. Defining the lost types again in their old order no longer brings their lists back: the operator must name their numbers.
- **Not chosen.** Numbers from a hash of the name would come back in any order, but 16 bits collide too often.
- **Left.** The followers' cached catalogs could supply the lost names, but the recovery does not ask for them.

**Review.** The script was run again, and held. Two further cases showed on real processes, and are now fixed too.

## A second loss, and the older formats

- **Symptom.** A number was used again if a second recovery could not reach the shard that had stored it (`second_loss_of_catalog_reuses_type_number.py`), and after any recovery before format 10 (`old_format_reuses_type_numbers.py`).
- **Fix.** One rule covers both: a recovered catalog defines no new type until its primary has asked every shard for its highest type, and has committed the answer. Only format 10 can ask, so in an older format `LINK.DEFINE` tells the
  operator to finalise. The refusal is made before the proposal, so no entry of an older format is applied differently. A type that exists can be defined again as always.
- **Tests.** `a_catalog_that_is_lost_again_waits_for_the_shard_that_has_stored_a_later_type`, `a_catalog_that_was_recovered_in_an_older_format_defines_no_new_type`, and the planted defect *type-defined-before-shards-report*.
- **Cost.** Two commands, an outcome, a refusal and a row in format 10. After a recovery of the catalog, a shard that is away holds up new types. A cluster whose catalog has ever been recovered, even from a complete copy, gets no new type before it has finalised format 10.

**Review.** A reviewer read the rule, and found no fault. 3,000 new damage seeds passed, in which 17 catalogs were given their link types back.
