# An intruder on a follower learned an admin's password from any `liana` command

**Who found it.** A review of the limits that the documents admitted.

**How it showed.** A program with a follower's key answered at that follower's address, and `liana status` sent it the password. That allowed any config, recovery or discard. A continuous backup offered it at every connection.

**The cause.** The commands logged in as stock clients do.

**The fix.** An admin's new password is [the seed of an Ed25519 key](../../core/protocol/src/resp/admin_key.rs). The commands log in with its public half, and `users.toml` keeps that half's digest, so the file's form is unchanged.
A new config takes a signature of that config, from format 12 on. A post to `/v1/admin/` takes a signature of the route and the node's name, which the command sends only to the holder of that name's certificate.

**The tests.** `a_followers_key_does_not_get_the_password_of_an_admin_who_logs_in_at_its_address`, which was an expected failure, `what_a_follower_sees_of_an_admins_commands_neither_changes_the_config_nor_gives_a_leader_orders`, and `a_command_signs_the_config_that_it_proposes_wherever_it_was_given_the_password`.

**The cost.** An earlier password stays exposed until it is replaced. A node of the last release accepts a new one only from this release's commands. [Some powers are left](../limits-of-a-followers-key.md#it-sees-the-passwords-of-those-who-log-in-there).

## After a rollback

**This is open.** An independent test replaced an admin's password before the finalising, and rolled back. Stock clients and the old commands then got `WRONGPASS`, since the old nodes look for the digest of the password itself. The new commands still worked, and so did a password from the old `liana keys`.
We considered a second row with that digest. Under the user's name, the old `liana keys password retire` would drop one of the two. Under another name, the old `remove-user` would leave an admin's row behind, which is worse than a refusal.
One row with the password's own digest would make an old node refuse this release's commands, unless they fell back to sending the password. An intruder could then get it by answering `WRONGPASS`, which is this bug again.
