# H48. A server that is upgraded too soon can't go back

**State:** fixed. It was never released.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** One server of a 0.2.0 cluster was started with the new program. It converted its folder at once, and 0.2.0 then refused that folder. With two of three servers, every region stopped.

**Cause.** A server waits for its cluster by the directory's format, which had not risen with those of the folder and the links. Only a comment asked for that.

**Fix.** The directory's format is 7.

**Test.** `crates/cli/src/version.rs` lists which formats go together, and the program doesn't compile with any other three.

**Cost.** Operators' commands must be upgraded with the servers, as the guide says.
