# The HTTP API refused some large whole numbers that had a decimal point

**How it showed.** The test of the OpenAPI document draws random requests, and failed once on `"offset": 2145659921270385.0`.

**The cause.** By default, `serde_json` parses a float to within one unit in its last place, so that number got a fraction.

**The fix.** Its feature `float_roundtrip` parses exactly. A tolerance would have accepted real fractions.

**The test.** `a_large_whole_number_with_a_decimal_point_is_read_exactly`.

**The cost.** Floats parse more slowly. Nothing on the path of a command has one, but for such a number.
