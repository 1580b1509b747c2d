# The HTTP API refused some large whole numbers that had a decimal point

**How it showed.** The test of the OpenAPI document draws random requests, and failed once on `"offset": 2145659921270385.0`.

**The cause.** By default, `serde_json` parses a float to within one unit in its last place, so that number got a fraction.

**The fix.** Its feature `float_roundtrip` parses exactly. A tolerance would have accepted real fractions.

**The test.** `a_large_whole_number_with_a_decimal_point_is_read_exactly`.

**The cost.** Floats parse more slowly. Nothing on the path of a command has one, but for such a number.

**Review.** The feature also changes how a cluster config is parsed, whose round trips order the regions. The two releases order them differently only if two round trips differ in their last digit, as 10.1 and 10.100000000000001 do.
With those, a2adec98 alone refuses a `liana reconfigure`, as "another cluster's". A mixed cluster took the change from the new program, and took further changes once the formerly old leader was the catalog's primary.
