# A start loaded up to a gigabyte of MANIFEST into memory

- **How it showed.** With a MANIFEST of 900 MiB, a server with `--memory 512MiB` took 1,005 MiB to start (`long_manifest_exhausts_memory.py`).
- **Cause.** The inspection kept every edit, and the number of every table that had ever existed, for a repair that might follow.
- **Fix.** It keeps neither, and a repair copies the file. The engine also [renews the MANIFEST](new-manifest-looks-damaged.md) once it has grown by 64 MiB.
- **Test.** `a_start_does_not_load_a_long_manifest_into_memory`.
- **Cost.** None of its own.

**Review.** An independent reviewer also tore the last edit of the 900 MiB. The start took 51 MiB, and kept every object.
