# Rotating and revoking keys while the cluster serves

Nodes read their keys only at a start, SIGHUP killed them, and certificates lasted until the year 4096. One leaked key meant new keys for the whole
cluster, and an outage.

## Reloading

A node holds its files as one `Identity`, which a reload replaces whole or not at all. A thread of its own reads the files. Each event loop looks for new
keys once in each iteration, which is one atomic load, and a hit does no new work.

We chose SIGHUP over watching the files. A rotation changes several files, and a watcher would load them half copied. Each rotation has steps that must reach
every node before the next step begins, so `liana status --keys` shows what each node has loaded.

The first design missed two ways in which a hangup could still kill a node. The signal could come before its handler was installed, so the handler now comes
before the cluster file is read. And a node whose terminal has closed cannot write its log, which the logging library reports with a call that panics.

## Connections that are open

A revocation must end the connections that use the certificate. But a rotation also ends with the old certificates being distrusted, and real nodes still have
connections that began with them.

| Option | What happens |
|---|---|
| Check certificates only in the handshake. | A thief keeps an open connection for ever. |
| Close a connection whose certificate is distrusted, and dial again. | Every link breaks at the end of a CA rotation, and each write in flight ends in `UNKNOWN`. |
| Open a second connection, and move the traffic to it. | The logic assumes one ordered connection for each peer, and resets its streams when that changes. |
| **Present the new certificate on the open connection.** | The node signs a TLS exporter value with its new key, as in RFC 9261. The link never breaks, and a thief cannot do the same. |

With the proof switched off, which is the second option, the rotation test fails with `UNKNOWN`. At first the proof left on the next tick, and the test needed a sleep between steps. The proof now leaves with the next packet.

Expiry does not end an open connection. A timer that did so would turn one forgotten renewal, or one wrong clock, into the loss of every link at once.

## Revocation

We considered a list of certificates' fingerprints. But anyone can turn an ECDSA signature into a second valid one, which changes the fingerprint, so the list must hold
serial numbers. A standard revocation list (CRL) does that, rustls checks it in both directions, and `openssl crl` can read it. It needs a record of the
certificates that were issued, which also lets `liana keys renew` work without a cluster file.

## Wrong passwords

Locking out a user or an address lets a stranger lock out real clients, since many share one address. Passwords have 160 random bits, so the delay only has to
bound the noise. It therefore belongs to the connection: the session pauses, as it does for any other reason, and no thread waits.

The first version delayed each guess in turn. That broke the promise of an answer within five seconds for a pipeline of guesses, which the fuzzer asserts. Capping the
delay alone would have let a pipeline guess at full speed. So a login that cannot have its whole delay in time is refused without a look at its password.

## The trial

We ran `liana dev --secure --regions virginia,oregon,frankfurt --threads 1`, which has nine nodes, on a busy machine with 32 cores. The load was
`liana bench run --users 5000 --rate 2000 --seconds 30` together with `liana verify --clients 1`. Each step was applied to the nodes in a random order, 0.3 s apart.

| Steps during the run | Renders | Failed | On time | Promises violated | Links broken |
|---|---|---|---|---|---|
| `password add`, `renew`, `revoke --superseded` for all nine, `ca add` | 60,191 | 0 | 100% | 0 | 0 |
| `password retire`, `ca switch`, `ca retire` | 59,905 | 0 | 100% | 0 | 0 |

The load was restarted between the two runs, as an application would be, to give it the new password and both CAs.
