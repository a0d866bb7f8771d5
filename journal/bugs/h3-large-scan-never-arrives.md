# H3. A large scan or frame never arrives, and is asked for again for ever

State: fixed.

**How it showed.** An export never ended if one region held 55,000 objects with all the data that they may have, or if 16 MB had to cross a link of 4 Mbit/s. A viewer that read steadily at 200 kB/s
was closed as `TOO_SLOW` again and again, and its set never filled.

**The causes.** A scan was one message, from the region's owner to the client, and the SDKs take at most 256 MiB, or 100 in Node. A frame was bounded in objects, and not in bytes. A server closed a client that had had a backlog for 15 s,
however fast it shrank. And a client sees nothing of a message until it has all of it, so a long one looked like a dead server.

**The fix.**

- A region is still scanned at one moment, which is cheap because the objects share their data with it. Its owner keeps a large scan for the session that asked, which fetches it a megabyte at a time
  (`host/src/scans.rs`, `session/src/scans.rs`). Each page is an ordinary request, so the gateway retries it. If the owner changes, the scan starts again, and the client sees nothing of that.
- A client with the new feature `PARTS` is sent that scan in pages, as it reads them, and any message of over 16 KiB in parts. All four SDKs have the feature. Parts are needed as well as bounds,
  because some things can't be cut: a group must enter in one frame, and may have over a megabyte.
- After the first frame, objects that enter together are cut into frames of about 256 KiB of data.
- A client is closed only when it has read nothing for 15 s. The kernel may hold megabytes for it, and says nothing until a third has gone, so the server asks the kernel how much is left.

**The tests** are in `node/src/front/large_tests.rs` and `session/src/scans.rs`. Others are `objects_with_much_data_enter_in_frames_of_a_bounded_size_however_full_the_set_is` in `view/tests/view/arrivals.rs`,
`a_reader_is_seen_to_make_progress_while_the_kernel_takes_nothing_new` in `socket/tests/loopback.rs`, and those of parts in both SDKs.

**The cost.** A large scan takes a commit for each megabyte if its region is on another server, and a step for each megabyte to the client. A long message is copied once more at each end. The protocol has one more feature, and a region's log one more kind of request.

**What remains.** A client without the feature still gets a scan as one message. A link of under 100 kbit/s can't carry a part within the 1.5 s of silence that a client allows.
