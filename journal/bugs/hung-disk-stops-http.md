# A slow disk stopped a node's HTTP port whenever the config changed

In the check of the promises, a read over HTTP took 15.8 s while every disk stalled, although a follower reads no disk. The Redis port went on serving.
The main thread serves HTTP, and it also saved each new config, with up to three syncs. That hardly mattered while only operators changed the config, but the controller does so by itself.

[The save](../../server/node/src/lifecycle.rs) now runs on another thread, as that of a leader's record already did. `followers_hung_disk_stops_http.py` hangs a follower's syncs and changes the config.
Neither of its two requests was answered before, and both are now. The original run was not replayed, so this is only its likely cause.
