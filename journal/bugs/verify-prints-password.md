# `liana verify` printed a URL's password

**Who found it.** An independent test on real processes. A search for the same mistake found the rest.

**How it showed.** `liana verify --connect redis://admin:PASSWORD@HOST:PORT` quoted all of that in its error. So did `liana bench`, any command that was given a URL in the wrong place, and the Python and TypeScript clients.

**The cause.** They take a bare address. [The earlier fix](help-prints-password.md) covered only `status` and `recover`.

**The fix.** [One rule for the whole command line](../../cli/src/passwords.rs) refuses a login in every flag that takes a bare address, without quoting it. The parser's own errors show a URL's password as `***`. Both clients refuse an address with a login.

**The tests.** `no_command_prints_the_password_of_a_url_that_it_does_not_take`, and one in each client.

**The cost.** The command line is parsed twice.
