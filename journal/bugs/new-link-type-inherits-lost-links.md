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

**Found later.**

- [A link type's number was used again after a second recovery, or before format 10](second-loss-reuses-type-number.md)
