# The Python client crashed on a very long number, and garbled a strided `memoryview`

It was found after [an earlier fix](python-batch-raises-after-writing.md).

A second review sent batches with odd values, and with sizes on both sides of the limit, through the Python and TypeScript clients. In Python, a number of over 4,300 digits crashed the process in hiredis,
or as an id made the batch raise after 1,000 writes, and a `memoryview` with a stride was saved as other bytes. All three are now refused (`test_arguments_that_hiredis_would_crash_on_or_garble_are_refused`), which costs a look at each word.
