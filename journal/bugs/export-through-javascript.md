# An export that passed through JavaScript wrote to the wrong ids, and cancelled TTLs

**Found by** an independent trial of a backfill.

**How it showed.** An edit of 8831546838943883096 created 8831546838943883000, and the import succeeded. The same backfill cancelled 100 of 100 TTLs, and overwrote over half of the edits that users made meanwhile.

**Cause.** JSON lines had ids as numbers, and an export had neither versions nor TTLs.

**Fix.** Ids and versions are strings, a TTL is `ttl_ms`, and `--if-unchanged` checks the versions. A backup's rows keep their frozen form.

| Question | Chosen | Not chosen |
|---|---|---|
| A link's time, and a TTL | A number below 2^53, and otherwise a string | Always a string, as over HTTP: it breaks every script that reads times, for no gain below 2^53. |
| A number that has been a float | It is refused if it prints as a float does, no float holds it, and the file shows no exact number. | To refuse each such number: one hashed id in 1,024 looks like that, so an old export of a million would lose a thousand rows. |
| An application's own `version` or `ttl_ms` | Without a flag, they are metadata only beside `data` alone, and a version only as a string of digits, or with a clock's 16 digits. | Always: a table with a column `ttl_ms` would have its objects purged. |
| CSV | A third column, if an object has a TTL | Always: it breaks readers of two columns. Never: the export would lose TTLs and exit with 0. |

**An edit that moves the data.** An independent test spread an export's data into its row, or renamed the field. The import succeeded, also with `--if-unchanged`, put `ttl_ms` into the data, and cancelled the TTL. The first fix refused a row that had both an export's version and a `ttl_ms`, so an edit that also dropped `version` still lost its TTL. No row can show whose `ttl_ms` it is.
Now any row in which one of the two would go into the data, or `ttl_ms` would be dropped, is refused until `--metadata` says whose they are. That costs a table with its own `ttl_ms` one flag.

**Names in capitals.** A second test wrote an export's JSON fields as `ID`, `VERSION`, `TTL_MS` and `DATA`. The id was found whatever its case, but the refusal looked only for the exact names, so the import cancelled the TTLs and succeeded. It now ignores case too, as it did for CSV.

**What is left.** In a CSV file without a header, nothing names the third column, so `import --no-header --data 2` drops the TTLs of an `export --no-header` unless it has `--ttl 3`. Rounding cannot be told if the result is printed in full, as Python's `int(float(id))` does, or below 10^16, or in a file that also has exact numbers. CSV is text, and only its forms such as `1.13E+17` are refused.

**Other outputs.** `liana changes` and HTTP have ids, times, counters and versions as strings.

**Tests.** [import_round_trips.rs](../../cli/tests/processes/import_round_trips.rs), and the unit tests in `files/reader.rs`.
