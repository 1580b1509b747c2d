# An identity file that was cut short named format 1

In one of 1,000 trials of damage (seed 714 at 13c6edfe), a leader would not start, although its other identity file was intact. The damaged one had been cut after ten bytes, so `format = 11` had become `format = 1`.
A release must refuse a format that it does not know whatever else the file holds, so no checksum was asked for. That was safe while formats had one digit.

Now [only whole lines count](../../server/node/src/disk/identity.rs). We first let the newer of the two files decide, but a folder must be refused if either names a format that is unknown.
`an_identity_that_is_cut_short_anywhere_is_restored_from_its_copy` tries every length.
