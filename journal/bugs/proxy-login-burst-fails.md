# A burst of logins at a new proxy failed

**Who found it.** An independent test of the clients.

**How it showed.** Of 8,000 clients with one password, over half got `UNAVAILABLE`.

**The cause.** Until some client had read with that password, each login shook hands for a link of its own.

**The fix.** At most 64 links check one password at a time. The first success opens the account's shared link, which then vouches for the logins that have waited.

**The test.** `a_burst_of_logins_with_one_password_opens_few_links`.

**The cost.** Thousands of clients that share one wrong password may get `UNAVAILABLE`, and not `WRONGPASS`. A burst of `INFO` still opens a link for each client.
