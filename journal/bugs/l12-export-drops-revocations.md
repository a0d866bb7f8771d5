# L12. An export reports success, and leaves out a player's revocations

State: fixed.

**How it showed.** A player whose layer had been revoked walked to and fro over a border during an export. The export said that it had succeeded, but lacked that revocation. After
an import, the player's old token showed the layer again.

**The cause.** Only a scan of a region showed revocations. The export chased an avatar that its scans had missed by scanning again, and gave up silently after eight tries.

**The fix.** A read by id, from a service or an operator, now brings the id's revocations too, whether or not its avatar is logged in. A read follows its object over any border, so
the export reads each missed id once, and never scans again. If a server can't say what is revoked, the export fails.

**The test** is `an_export_has_the_revocations_of_avatars_that_never_stop_crossing_borders`, in `cli/tests/operating/backup.rs`.

**The cost.** A `Reading` has one more field, which older clients skip. A region's log has one more kind of request. An export by this release from an older server fails as `FORBIDDEN` if an object slips past its scans, so use that server's own release.
