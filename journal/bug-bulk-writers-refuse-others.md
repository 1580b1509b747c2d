# Bulk writers get another client's writes refused

**How it shows.** In `bulk_writers_get_other_writes_refused.py`, a client's small writes get `OVERLOADED` beside three busy connections. The script held in one run on a busy machine, but 2 of its 48 small writes were still refused.

**The cause.** A shard's writes wait in one queue, in the order of their arrival. Only reads are admitted in turns.

**It is open.** No fix has been tried. Each connection could have a queue of its own, and be served in turns by bytes.
