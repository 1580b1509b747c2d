# A saved cache outlives its container

**This is open.** Found by a review of the limits in the manual.

**How it shows.** A follower in a namespace of processes saves its cache in a folder of the host. An object in it is purged, and a file that is dated ten days back still has its data. Without the namespace, that file is gone in seconds.

**Cause.** [The sweeper](purged-data-outlives-deadline.md) ends with the container, and the host's `systemd-tmpfiles` does not know the folder.

**No fix has been tried.** Nothing of Liana's runs there any more, so the host must delete the files. A container's own `/dev/shm`, which is the default, goes with it.

**Expected failure.** `known/saved_cache_outlives_its_container.py`. It is among the heavy ones, since a follower gives up saving after 4 s.
