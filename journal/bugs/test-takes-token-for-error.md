# A test of the proxy took a token for an error

**Found by** CI. `a_deep_pipeline_is_not_refused_for_its_clients_own_pause_and_ends_at_quit` failed on the line `-q183vZ…`.

**Cause.** The test was wrong, and the proxy was right. It took every line that begins with a dash for an error. One of the lines is a write's token, and one token in 64 begins with a dash.

**Fix.** The proxy's tests skip the text of a bulk string before they look for errors. The workload and the limits are unchanged. No other test searches whole replies for a bare dash, and no command line takes a token.

**Test.** `an_error_is_told_from_a_token_that_begins_with_a_dash`.
