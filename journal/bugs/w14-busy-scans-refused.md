# W14. Scans were refused with no fault, if there had been many

State: fixed.

**How it showed.** A service scanned a region of 100 kB again and again, 32 times at once. Of 10,624 scans, 10,106 were refused as `UNAVAILABLE`. Everybody else's large scans of that owner's regions were too, and so an export could fail.

**Cause.** It came with the fix for [H3](h3-large-scan-never-arrives.md). An owner has room for 256 scans that go in pages. It kept each for 10 s after its last page had gone, and refused the rest.

**Fix.** Finished scans make room. If all 256 are still being fetched, the session is told to start its scan again, as after a change of owner, and the client only waits.

**Tests.** Both tests in `host/src/scans.rs`.
