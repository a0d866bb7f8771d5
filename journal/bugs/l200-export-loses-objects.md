# L200. An export that meets a change of owner lacks objects, and has others twice

**State:** fixed.

**Found by** a model tester, on real processes. 0.2.0 was right. It came with the fix of [D26](d26-export-never-ends.md), whose test reads one page.

**How it showed.** A region of 20,000 objects changed owner during an export, which reported success. The file lacked some objects and had others twice, and `import` refused it.

**Cause.** A page was a range of positions in the owner's table. A snapshot has each record in the order in which it was encoded, and a record that is about to change is encoded first.
So a copy that came from a snapshot holds the same records in another order.

**Fix.** A page is a range of the records in the order of their ids, on which all copies agree. Only a copy that is read sorts them, by a heapsort of which each read does a bounded part (`region/src/id_order.rs`).
A page ends early, or is empty, where its copy has yet to sort. A copy keeps what it has sorted, so an export gets on however often the owner changes.

An export also checks what it has read, before it writes anything. A region's last page counts its objects, and the count is made by another pass than the pages. With that many objects and none twice, none is missing.

**Turned down.**

- Sorting at the mark, or at the first read. Either is one long step in a large region, and the first would stop all three copies at the same entry.
- Starting a region again when its copy's order differs. That is D26 again, for a region that takes longer to read than its owners last.
- Keeping every table in order of id. Each creation and handoff would pay for it.
- Reading the written file back. It can't be done for a pipe, and would not show an object that is only missing.

**The other paged reads** were read for the same fault, and have none.

| read | why it is safe |
| --- | --- |
| a cut's handoffs and rulings | They are listed from ordered maps |
| a scan | Its cursor names a scan that one process keeps, under a random number. Any other says so, and the session starts again without its old pages |
| bans | The cursor is a position in the keeper's log, and each keeper has a cursor of its own |
| handoffs and a census's claims | They are numbered in the log, and whatever is gathered from a table is sorted by id first |
| a Raft snapshot's parts | They carry a number that is random for each process |
| a feed's slices | The owner keeps what is left to send, and a mirror that was still filling asks a new owner for a new snapshot |
| salvage | It reads whole copies, and joins them by id |

**Test.** `any_copy_goes_on_from_anothers_page_though_it_came_from_a_snapshot`, in `crates/region/tests/cuts.rs`, and `pages_that_lack_an_object_or_repeat_one_make_no_export`, in `backup/src/assembly.rs`.

**Cost.** A copy that is read takes 16 bytes a record while it sorts, and 4 afterwards. By arithmetic, not measured: a region of a million records sends about 60 empty pages first, and a new owner up to 120.
