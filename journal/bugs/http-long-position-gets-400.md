# A position in the feed that was too long got the wrong HTTP status

It was found after [an earlier fix](http-error-echo.md).

A string that was too long got the status 400, although the OpenAPI document allows any string as a position in the feed. The test of that document found it in one random run of twelve. Such a string now gets 422, as any other invalid position does.

**Cost.** None.
