# An HTTP request passed the limit on strings with the value `data`

It was found after [an earlier fix](http-error-echo.md).

In `{"items":[["range","1","data","..."]]}` the value `data` was taken for a field's name. One request of 7 MiB then took a follower from 50 to 215 MiB for a moment, outside every budget. A comma now ends a name, and the same request takes it to 78 MiB. `a_string_that_follows_the_value_data_is_not_data` fails without that.

**Cost.** None.
