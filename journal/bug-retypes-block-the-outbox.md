# Blocks of large retypes hold up other clients' links

**How it shows.** In `retypes_block_the_outbox.py`, about two thirds of another client's links ended in `UNKNOWN`.

**The cause.** Their inverse writes wait in the same outbox, behind the megabytes that the retypes move.

**It is open.** No fix has been tried.
