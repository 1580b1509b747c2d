# A repair filled the surviving leaders' disks

**Status: fixed,** as far as writes go on. An independent test of the operator's tools found it.

**How it showed.** One of four leaders died while the disks were 64% full. The repair made the others nearly full, and writes were refused until an operator acted (`testing/defects/operate/repair_fills_disks_and_stops_writes.py`).

**Cause.** The controller began more copies than fitted, and [their receivers took them all](copies-fill-disks.md). The room that a leader reported was up to 5 s old, so copies that had arrived since counted nowhere.

**Fix.** The receiver's check, and a leader now reports its present room.

**What failed.** The receiver's check alone left 23 of 100 writes refused. A disk had ended 2 MiB beyond the mark at which writes resume, and had been nearly full for a moment. The check now also counts the chunks that a table's writer holds in memory, whose effect by itself we have not measured.

**What is left.** In the script, the controller still begins six copies on a leader with room for two, and the others [wait](copies-fill-disks.md#what-is-left). The likely cause, which we have not confirmed, is that the planner redirects every shard that is already moving, however few may move at once.

**Cost.** None.

**Tests.** `a_repair_goes_by_the_room_that_the_leaders_have_now`, and the script.
