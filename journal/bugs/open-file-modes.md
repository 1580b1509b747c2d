# Other users of the machine can read the data, and run programs through `liana dev`

**How it showed.** The user nobody read the key of the control port, and had a script run as root (`dev_control_file_lets_other_users_run_programs`). Data
folders and backups had the modes 0755 and 0644.

**Cause.** All were created with the default mode.

**Fix.** The control file, exports and a backup's files get 0600, and new data folders and backup folders 0700. A data folder that exists loses the rights of
users outside its group.

**Test.** `security::defaults::only_their_owner_can_read_a_data_folder_a_backup_an_export_and_the_key_of_liana_dev`.

**Cost.** A job that copies backups as another user needs `chmod` first.

**Review.** The script held again, and a new data folder had the mode 0700.

**Further review.** With a umask of 0, no other user could enter the keys, a data folder or a backup.
