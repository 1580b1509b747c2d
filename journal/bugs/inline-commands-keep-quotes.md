# An inline command's quotes were saved as data

**How it showed.** `redis-cli --pipe` sends a text file's lines as they are. `OBJ.PUT 1 person '{"name":"Ada"}'` was acknowledged, and saved with its single quotes.

**Cause.** An inline command was only split at blanks, so that its words could be slices of the input.

**Fix.** A line with a quote is copied out by `unquote`. Every other command is still parsed in place. An unbalanced quote closes the connection, as in Redis, since the next line may be the rest of a value.
The libraries that split a shell's words have other rules: a backslash escapes outside quotes, and `\x41` is no byte.

**Test.** `an_inline_command_is_unquoted_and_an_open_quote_ends_the_connection`. Of 20,000 random lines of `ECHO` with quotes, escapes and blanks, Redis 8.8 and Liana echoed the same bytes for 13,097, closed the connection
with the same error for 5,048, and both refused the rest for their number of arguments.

**Cost.** Bare JSON such as `{"n":1}` used to work in an inline command, and now needs single quotes, as in Redis.
