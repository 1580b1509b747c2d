# `liana follow` left PostgreSQL refusing updates during a copy

**Who found it.** A comparison of the changelog with the guide.

**How it showed.** A table lost its replica identity while the copy waited. PostgreSQL refused its updates, as it does for any such table in a publication, and the command did not take it out.

**The cause.** Only the stream's monitor looked for that.

**The fix.** A thread with a session of its own looks once a second, for as long as the command runs.

**The test.** `a_table_that_refuses_writes_is_unpublished_while_the_copy_waits`, in [refusals.rs](../../cli/tests/processes/follow/refusals.rs).

**The cost.** One more session.

**What is left.** The refusals last for that second, and for as long as the command is not running. [It is a known issue](../../docs/known-issues.md).
PostgreSQL's own plugin, `pgoutput`, sends an update only if a publication had the table's updates when it was made, and that is the very condition under which PostgreSQL refuses it. We tried each way around that on PostgreSQL 15:

| Attempt | Result |
|---|---|
| Publish only inserts while the command is stopped | The updates of that time are never sent, even once they are published again. |
| Stream without a publication | `pgoutput` refuses to start. |
| A trigger before each update, which changes the publication | The update is still refused. |
| An event trigger, which acts in the schema change itself | Only a superuser may create one, and the manual's user is none. |
| The plugin `test_decoding` | It gets the updates with no publication. But it would turn the refusal into a wrong copy, as below. |

## `test_decoding` is no fix

We read a slot of that plugin with `psql`, on PostgreSQL 15. No write was refused, but the stream lacks what the command needs:

| The table's replica identity | Statement | What the slot gave |
|---|---|---|
| Its primary key, `id` | Change `id` from 1 to 11 | The old key and the new row |
| Its primary key | Change another column | The new row |
| None | Change `id` from 2 to 12 | Only the new row |
| None | Delete a row | `DELETE: (no-tuple-data)` |
| An index on another column | Change `id` from 4 to 14 | Only the new row |

Nothing in the stream says that the identity has changed, so the third and fifth cases look like the second. Objects 2 and 4 would stay in Liana. `pgoutput` names the identity's columns before the rows.
The slot also gave a role with only `REPLICATION` the rows of an unmapped table, so the whole database's changes would travel to the command.
