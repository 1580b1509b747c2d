# TypeScript's scans gave numbers in place of bigints

**Status: fixed.**

**How it showed.** Found by an independent test of the clients. A scanned id below 10^15 was a `number`, which equals no `bigint`, so a set of ids from other reads had none of them (`testing/defects/tools/typescript_scan_gives_numbers.py`).

**Cause.** The wire's parser gives small integers as numbers, and only `scans.ts` did not convert them. The shared cases compare text.

**Fix.** It converts them. The other three clients have one type of integer.

**Tests.** The driver of the shared cases fails if a scan gives a number.

**Cost.** One conversion for each field.
