# Gaps in the tests

- The stories that were ported from format 11 (`inquiries`, much of `outbox_numbers`, `pipelines` and `placements`) and `a_former_sole_voter_that_knows_of_no_outsider_…` run only in format 13, although the outbox of format 12 differs.
- No planted defect sends a message of format 13 to a node of format 12, and none drops a command that is within its `TIMEOUT`. No seed uses `TIMEOUT`, or stops a seat with a signal.
- `follow::faults::a_position_is_confirmed_only_once_liana_has_saved_it` failed once, with eight tests on three cores. It was not traced.
- Fourteen stories turn off the signs of lost time, which a server cannot do, so that they reach the rules behind those signs.
- `stale_bookkeeping_undoes_later_writes.py` would pass without testing anything if a compaction came before it names its first table.
- No story of [lost blocks](lost-blocks.md) ends in an audit, and only the first is tried against *lost-block-passes-for-new*.
- The simulator's list of the messages that format 11 lacks is kept by hand. It does not look into a proposal's command.
- The controller runs in one simulator seed in 50, and `make test` runs only a few seeds of `--fleet`.
- The simulator's model has no [limit on unfinished purges](bugs/unfinished-purges-refuse-others.md), so a story that passes it fails a check of versions.
