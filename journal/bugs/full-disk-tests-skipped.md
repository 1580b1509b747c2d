# The tests of full disks passed without running

- **How it showed.** By reading. Where no tmpfs could be mounted, as in the project's own workflow, four tests printed a note and passed. So did the trials of power cuts without a loop device.
- **Cause.** They need root, and were written to be kind to a developer who lacks it.
- **Fix.** They fail instead, and the workflow runs the tests as root. Outside CI, `make` leaves them out for another user, and says so.
- **Test.** Those tests themselves, run with `CI=true` by a user who may not mount.
- **Cost.** None.

**Review.** An independent reviewer read the change, and found that the Makefile's list names exactly the four tests that mount.
