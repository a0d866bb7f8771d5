# A folder with old copies is called free, and a damaged copy whole

**State:** fixed.

**Found by** a reading of the code in a model-run check of 0.3.0. Both then showed on real processes.

**How it showed.** `status` and `drain` said that a drained server's folder may be deleted while that server was silent, and might have copies that a recovery had set aside. And `--replace` took a file that was salvaged from a damaged log, so it would have deleted every object whose creation was lost.

**Cause.** A server with no report counted as one that reports no such copies. Any remnant of a region counted as a copy of it.

**Fix.** Only a running server's folder is called free, and `salvage` is named for any other. A region counts as lacking unless some copy of it is whole. Copies of different ages may lack an object between them, so a salvaged file also says how new it is, and `--replace` spares whatever is older.

**Test.** `a_silent_servers_folder_is_not_said_to_be_free_to_delete_as_it_may_have_old_copies`, and `with_another_region_damaged_on_each_server_nothing_is_lost_and_salvage_reads_the_rest`.

**Cost.** An operator must run `salvage` on a dead server's folder to learn that it is free.
