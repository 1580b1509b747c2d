# A returning leader's config dropped the record of a repair

**It is fixed in format 14.**

**Found by** an independent test of the operator's tools.

**How it showed.** After `liana recover --ignore-unreachable` and a repair, the absent leader returned with a later config. Up to half of all adds with `NX` were refused again, until another repair.

**Cause.** A config that is carried over takes [the recovered cluster's amendments](lost-config-undoes-settings.md), and a repair was not one.

**Fix.** It is.

**Tests.** `it_keeps_the_record_of_a_repair_too`.

**Cost.** One more amendment in the config.
