# A year of five digits stopped `liana follow`

**How it showed.** In `follow_stops_at_five_digit_year.py`, the date 20245-01-01 was "not a timestamp", and only a whole new copy got past it.

**The cause.** `chrono` wants a sign before such a year, and its range ends before PostgreSQL's does.

**The fix.** The parser reads the same day in the first 400 years, after which the calendar repeats, and adds the whole cycles. `liana import` and links' times use it too.

**The test.** `a_year_may_have_more_than_four_digits`, in [time.rs](../../tools/data/src/sql/time.rs).

**The cost.** None.

**Review.** An independent reviewer ran the reproduction again, and it held.

**Review.** A second reviewer copied the years 10000, 20245, 294276 and 44 BC, and `infinity`. The command carried on.

**Review.** A third streamed 300 links with times between the years 10000 and 292,000, next to leap days and the ends of years, from a database with another time zone and date style. Each time equalled PostgreSQL's own, and `--compare` found no difference.
