# A shard that has run on old disks stays lost when the right ones are put back

**It is open.** It is a refusal, and loses nothing.

**Found by** an independent check of recorded histories.

**How it showed.** In four regions, a shard's three voters start on old disks by mistake, and it refuses, rightly. With the right disks back it still refuses, although promise 9 says that it serves again by itself. After empty disks it does.

**Cause.** The learner sees that the old voters lack its writes, and saves that verdict for good. The right disks take it from the learner when they return.

**Not tried.** The obvious fix is to drop the verdict once the voters again have the learner's position. That is unsafe: the old disks may have acknowledged writes of their own before anyone noticed, and the verdict is then the only trace of those.
A safe rule needs proof that their branch had no write, saved beside the verdict, and that is a change of format in the code that keeps losses from being silent.

**Test.** `right_disks_put_back_stay_lost.py` is an expected failure.
