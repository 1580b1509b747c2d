# What can grow in the proxy

These are the collections that input or an outage can grow, found by reading every field of `tools/proxy`. *Counted* means that its allocation counts against the thread's `--memory`, beyond which the largest connections and links are closed.

## For each connection

| Collection | Bound | Counted |
|---|---|---|
| `Port::input` | One command, and 64 KiB while the connection is paused | Yes |
| `Backlog` | 8 MiB, and it grows only while the thread has memory to spare | Yes |
| `Intake::arrivals` | One for each millisecond in which some of that input came | Yes, newly |
| `Queue`, and `Port::output` | No command is taken beyond 32 MiB or 16,384 unanswered ones. Answers are kept up to 96 MiB, and the next reply may have 96 MiB of its own. | Yes |
| A read's parts and positions | 1,000 items, or a round of 20,000 reads and 31,000 ids of `LINK` | Yes; the positions newly |
| A read's raw answers | Those of its reply. A plan keeps 256 KiB, and those of ids that still await one. | Yes |
| A plan's steps, run and items | 32 steps and 20,000 reads. No round is made while the connection has 32,768 parts or 32 MiB, except the next reply's. | Yes; the steps newly |
| An atomic read's ids and floors | 1,000, and one for each slot | Yes, newly |
| `Pacing::backlog`, `OwnWrites::{blocked_reads, unanswered}` | One for each command of the queue | Yes, newly |
| `Order::{parked, latest_of}` | One for each unanswered command, and for each of its subjects | Yes |
| `Order::reads_from_now` | One for each unanswered `XREAD` | No; it is small beside that command |
| `OwnWrites::{by_slot, by_shard, recent}` | 200 slots, and one entry for each shard number, of which there are 65,536 | Yes |
| `Block` | The limits of a block | Yes |
| The name, a pending login and its account | One command. A stranger's has 16 KiB. | Yes; the login newly |
| TLS | 44 KiB | Yes |

## For each link

| Collection | Bound | Counted |
|---|---|---|
| `Port::input` | One reply, which the follower's `--max-replies` bounds | Yes, and newly as it arrives |
| `Port::output`, `held`, `expected`, `WriteLoad` | What the connections have in flight. What closed connections have left goes with the link, after 6 s of silence. | Yes |
| `Tickets` | The same. Its tables never shrank, and were counted by their length. | Yes, newly by capacity |
| `probes` | One for each probe of those 6 s | No |
| `newly_ticketed` | The replies of one read of the socket | No |

## For each thread

| Collection | Bound | Counted |
|---|---|---|
| Connections, their tasks and places in the sweep, and strangers | `--max-clients` | Each connection |
| Links, `shared_links` and chores | One for each connection, and 258 for each follower and each password that a follower has accepted. An unused one is closed after ten minutes. | Each link; its own size newly |
| `checks` | One for each login under way | No |
| `held_links`, `Woken` | One for each link, or each swept connection | No |
| `Floors` | 24 bytes for each slot | No; it is fixed |
| The directory, the followers' health and the link types | The cluster's own limits | No |
| The metrics' labels | The error codes that followers send, and the threads | No |
| `Relay::read` | The items of one command | No |
