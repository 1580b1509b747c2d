# An undo did not bring back a link that a late `KEEP` had deleted

**It is fixed.**

**Found by** an independent test of the fleet, once.

**How it showed.** An undo to a moment under load lacked an incremented link that a restore of that moment had, and listed nothing. That data was not kept. Its load had blocks with `KEEP` on such lists, and the test below gives the same symptom.

**Cause.** A block was decided before the window, and its part arrived within it. `KEEP` found the window's links, and so deleted an older one. The undo looked only at the changes that were decided in the window.

**Fix.** It also takes the items that such a part has changed in the window, if its effect depends on what it finds. They get the state that a restore gives them.

**Test.** `an_undo_brings_back_a_link_that_an_earlier_block_has_capped_because_of_the_mistake`.

**Cost.** None.
