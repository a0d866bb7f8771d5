//! The bounds on a server's queues, and on the work of one step, with the order that they must keep.

/// The most regions of a new world. Each region keeps count of its handoffs with each other, so the memory and the
/// time to start grow with the square of their number. A world that was made larger still opens.
pub const MAX_NEW_WORLD_REGIONS: usize = 4096;

// From a client to its regions.

/// The longest message from a client that has said Hello.
pub const MAX_MESSAGE_BYTES: usize = 4 << 20;
/// The same for a service's Watch. That has room for 900,000 attached objects with the longest ids.
pub const MAX_WATCH_BYTES: usize = 16 << 20;
/// A backlog taken in at once would go through gateway, owner and disk as one lump, with each
/// waiting for the other. In pieces, they all work at the same time.
pub const CHANGES_PER_STEP: usize = 16_384;
/// A late step takes in changes for up to so many steps.
pub const MAX_STEPS_OF_INTAKE: usize = 3;
/// A writer with fewer than this waiting is never pushed back.
pub const LIGHT_WRITER_REQUESTS: usize = 64;
/// One server begins no more deals of heavy writers while so many parts are between their pledge and their end.
pub const DEAL_PARTS_AT_ONCE: usize = 2048;
/// So many requests waiting for running regions are an overload. Merged moves count as one.
pub const BACKLOG_REQUESTS: usize = 1 << 17;
/// With so many, heavy writers are not read at all.
pub const MAX_WAITING_REQUESTS: usize = 2 * BACKLOG_REQUESTS;
/// The most requests in one batch for a region.
pub const MAX_BATCH_REQUESTS: usize = 8192;
/// So much of heavy writers' data may be on its way from one gateway to one owner. The same goes for
/// all the objects that one server is handing off. It takes a tenth of a second at 100 Mbit/s.
pub const CHANGE_WINDOW_BYTES: usize = 1 << 20;
/// An entry takes no more commands once it has this much. They wait for the next.
pub const FULL_ENTRY_BYTES: usize = 2 << 20;
/// The same for so much work, and for a batch too. The unit is a visit to one record, and this takes up to 25 ms.
pub const FULL_ENTRY_WORK: usize = 128 * crate::MAX_GROUP_OBJECTS;
/// Heavy writers' requests for so much may be on their way from one gateway to one owner.
pub const WINDOW_WORK: usize = 16 * FULL_ENTRY_WORK;
/// An owner with so much yet to do takes only one batch at a time from each gateway, for each region.
pub const MAX_WAITING_WORK: usize = 2 * WINDOW_WORK;
/// A region takes no more heavy batches for a lane to another that holds so much: 2 MiB, or 16,384 small objects.
pub const FULL_LANE_FREIGHT: usize = WINDOW_WORK / 3;
/// One server has new handoffs on their way in about so many lanes, shared equally between the targets' owners.
/// A backlog may have twice as many, since it goes in fewer entries.
pub const LANES_IN_FLIGHT: usize = 4096;
/// Each owner's share is at least this.
pub const FEWEST_LANES_IN_FLIGHT: usize = 256;
/// About so many records are on their way from one server to another.
pub const RECORDS_IN_FLIGHT: usize = 16_384;
/// So little work for one region never waits for room, at its gateway or at its owner.
pub const LIGHT_WORK: usize = FULL_ENTRY_WORK / 16;
/// One gateway asks one owner for so much at a time, in reads and in pages of scans and cuts.
pub const ANSWER_WINDOW_BYTES: usize = 4 << 20;
/// With more operations waiting, a loss is likely from a full queue, which repeats would keep full.
pub const MAX_REPEATED_OPERATIONS: usize = 8192;
/// Commands beyond this, for one region's next entries, are dropped. Their senders try again later.
pub const MAX_WAITING_COMMAND_BYTES: usize = 32 << 20;
/// The same for a region that is between two owners.
pub const MAX_KEPT_COMMAND_BYTES: usize = 4 << 20;
/// A backlog of entries is applied so much at a time, which is a few milliseconds of work. So changes and
/// heartbeats go on meanwhile. The unit is what one byte of plain moves takes.
pub const EFFORT_PER_TURN: usize = 256 << 10;

// Between threads and servers.

/// Batches that may wait between two of a server's threads.
pub const QUEUED_BATCHES: usize = 4096;
/// The views wait for a front that is this far behind, which is about two steps. Frames that are
/// written later are fresher than frames that have waited.
pub const QUEUED_BATCHES_OF_FRAMES: usize = 4;
/// Packets for a peer that is this far behind are dropped.
pub const MAX_PEER_BACKLOG_BYTES: usize = 32 << 20;
/// While any peer is this far behind, an owner takes on no more work than it must.
pub const LAGGING_PEER_BYTES: usize = MAX_PEER_BACKLOG_BYTES / 8;
/// A larger scan goes in pages of about this size, between servers and to a client.
pub const SCAN_PAGE_BYTES: usize = 1 << 20;
/// One connection has so many regions' scans on their way, or waiting to be sent. Its other scans have yet to begin.
pub const SCANS_AT_ONCE: usize = 16;
/// The lists of the scans that an owner keeps for other servers take about this much memory at most.
pub const KEPT_SCAN_BYTES: usize = 512 << 20;
/// A page of a cut has about this much, which is a millisecond or two of its owner's time.
pub const CUT_PAGE_BYTES: usize = 512 << 10;
/// A region's first page is small, so that a client can ask many regions at once before it knows their sizes.
pub const FIRST_CUT_PAGE_BYTES: usize = 16 << 10;
/// One read of a journal gives about this much, and about so many entries at most. Those take its owner a millisecond or two.
pub const JOURNAL_READ_BYTES: usize = 128 << 10;
/// See [`JOURNAL_READ_BYTES`].
pub const JOURNAL_READ_ENTRIES: usize = 1000;

// From a view to its client.

/// Objects that enter a set together are cut into frames with about this much of their data.
pub const MAX_ENTERING_BYTES: usize = 256 << 10;
/// A client sees nothing of a message until it has all of it, and takes 1.5 s of silence for a
/// failure. So a longer one goes in parts.
pub const MESSAGE_PART_BYTES: usize = 16 << 10;
/// The same for a link that may be narrow. Each packet then brings a whole part, however many are lost.
pub const SHORT_PART_BYTES: usize = 1 << 10;
/// A client this far behind gets no more frames until it has caught up, and then the newest state.
pub const MAX_CLIENT_BACKLOG_BYTES: usize = 32 << 10;
/// While a server's clients have this much yet to read, it takes no login, and their sets fill in small portions.
pub const FULL_CLIENT_BACKLOGS_BYTES: usize = 512 << 20;
/// The kernel's buffer for each client. It is small, so that a slow reader soon shows as a backlog.
pub const SEND_BUFFER_BYTES: usize = 64 << 10;
/// The views that set out in one second, while they could stay, have about this many objects in their
/// sets, counting 3,000 more for each view: 375 views in a city, and about 100 in a crowd. A server that is half busy
/// takes as many.
pub const MOVED_OBJECTS_PER_S: usize = 1_500_000;
/// The most clients that are asked to move in one step. Each costs two servers a handshake.
pub const REDIRECTS_PER_STEP: usize = 10;

const _: () = {
    // No one step's intake is an overload by itself.
    assert!(MAX_STEPS_OF_INTAKE * CHANGES_PER_STEP < BACKLOG_REQUESTS);
    // Repeats stop long before the queues are full.
    assert!(MAX_REPEATED_OPERATIONS < BACKLOG_REQUESTS);
    // Answers alone don't fill a link's queue, though light writers have twice the window.
    assert!(4 * ANSWER_WINDOW_BYTES <= MAX_PEER_BACKLOG_BYTES);
    // Whatever was kept for a new owner fits in its first entries, and any entry fits on a link.
    assert!(2 * MAX_KEPT_COMMAND_BYTES < MAX_WAITING_COMMAND_BYTES);
    assert!(MAX_WAITING_COMMAND_BYTES <= MAX_PEER_BACKLOG_BYTES);
};
