# Two keys that were chosen to collide stopped `liana follow` for all tables

**Who found it.** A review of the limits that the documents admitted.

**How it showed.** A user who knew an id space's name found two keys with one id in minutes, and signed up with both. The command stopped, and stopped again at each start, until an operator changed the row and copied the tables again.

**The cause.** A collision was an error of the whole batch.

**The fix.** The second key's rows are [left out](../../tools/postgres/src/left_out.rs), and all else goes on. The log names both keys. `--status`, `--wait` and `--compare` fail until a new copy finds no such key, so nobody moves the writes to a copy that lacks rows.

A batch merges changes by id, so it cannot take one key's out again. When a claim fails, nothing of the batch has been written. The command saves the key's hash in the checkpoint and starts the stream again, whose decoder then drops that key's changes.
Each keeps its place in the stream, so the batch ends where it did.

| What we first meant to do | Why not |
|---|---|
| End a batch wherever two keys share an id | A checkpoint of the last release can name a batch that has both, and one update can move a row from one key to the other. |
| Keep the keys in memory, and find them again after a restart | A batch can end between a claim and its row. The next process would then write the row unclaimed, over the first key's object. |
| Take a renamed row's unchanged large value from its old id, as for any row | That is the first key's value. The tables are copied again instead. |

**The tests.** `two_keys_that_were_chosen_to_collide_do_not_hold_up_other_rows`, which was the expected failure, and `a_row_that_moves_to_a_colliding_key_and_on_takes_no_value_of_the_first_keys_row`. Two older tests demanded the stop. They now demand the three failures, and still that the first key's object is untouched.

**The cost.** A batch with a new collision is a second or two late. A user who can rename a row with a large value to and from such a key can cause new copies, during which changes wait. A row that is too large still stops the command.
