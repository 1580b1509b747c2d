# Fitting other people's clients, databases and files

Troubles that users of similar systems have reported were tried on commit d155d02d. Each of the three below needed a decision. The designs that lost were weighed by reading, and not built.

## Clients that want to cache

rueidis 1.0.80 and valkey-go 1.0.81 send `CLIENT TRACKING ON OPTIN` as they connect, and give up if it fails.

| Option | Finding |
|---|---|
| Go on refusing it | Safe, but two stock clients need a setting. |
| Send invalidations | A follower would have to record who read what, on the path of every hit. A cached reply would also escape session tokens. |
| Accept it, and refuse `CLIENT CACHING` | This was the first idea. But rueidis ignores that error, and with a static TTL it caches the next reply anyway. |
| **Accept it, and close the connection on `CLIENT CACHING`** | The reply that would be cached never comes. `DoCache` fails with a bare EOF, which the protocol's page explains. |

Both clients then worked with their defaults, directly and through the proxy. With `role` and `redis_version` in `INFO`, so did GLIDE 2.7.0. The checks of Spring Boot 3.5.6 and HAProxy 2.6 passed against a follower.

## Silence on either side of `liana follow`

| Trial, with a network namespace whose cable is cut | Before | After, one run |
|---|---|---|
| The command's machine dies during the copy | No takeover in 900 s | 41 s |
| PostgreSQL vanishes, and returns at another address | 939 s | 40 s |

One flag sets keepalives and `tcp_user_timeout` on both ends. The stream differs in two ways. The command stops reading it during a long batch, such as a `TRUNCATE`, and Linux counts a closed window
against `tcp_user_timeout`. Such a batch would be cut off and repeated for ever, so PostgreSQL's end uses `wal_sender_timeout` instead. And a proxy or a frozen server keeps TCP alive, so the command also times the keepalives
that it asks for. Queries have no such limit, because the library's calls block, and creating a slot may rightly take hours.

**A failed copy left its slot**, which holds back PostgreSQL's log. Dropping it after an error would not cover a kill. So the copy runs on a temporary slot, which is copied to a lasting one at the end. That costs a second slot for a moment.
`FAILOVER` is set whenever a stream starts, which also covers the slots of earlier releases.

**The library ignores over twenty of libpq's options**, and `sslrootcert` too unless the mode verifies. Its other backend would need libpq on every machine. So the command parses the string itself, and passes on only what is implemented.

## A CSV file's delimiter and header

`csv-nose` 2.0 scores dialects by how uniform the table becomes. We read its source and did not take it. It also considers spaces, `/` and `#` as delimiters, guesses encodings, and finds titles by their number of
fields, which misses a title that a spreadsheet has padded. An import knows more than any such library: each row has an id. So the `csv` crate parses the first lines with each of four delimiters, and the header is the line that names the ids, or else
the fullest line above the first row.

Three small files were saved in 159 generated forms, some of them damaged on purpose. The forms that gave the expected graph rose from 64 to 88. The trial also showed two silent misreadings that we had not
known of: `TIME` and `DATA` in capitals were left out, so that links got the present time and no data, and a space after each comma went into the data.

Two ordinary forms stay refused, with their cause: an id with an exponent, and a quoted value in a file with tabs, which [may be text](bugs/import-drops-quotes.md).
