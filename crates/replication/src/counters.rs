//! How often the rare paths were taken.

macro_rules! counters {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// Totals since the process started, over all its regions.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
        pub struct Counters {
            $($(#[$doc])* pub $name: u64,)*
        }

        impl Counters {
            /// Every counter with its name, for metrics and coverage reports.
            pub fn named(&self) -> impl Iterator<Item = (&'static str, u64)> + use<> {
                [$((stringify!($name), self.$name)),*].into_iter()
            }
        }
    };
}

counters! {
    /// Times a replica here became the leader.
    leaderships,
    /// Times a leader stepped down because no majority answered it.
    quorums_lost,
    /// Attempts to hand leadership to the server that should have it.
    transfers,
    /// Of those, the ones given up because they took too long.
    transfers_abandoned,
    /// Times a leader overwrote entries held here that were never committed.
    suffixes_overwritten,
    /// Snapshots taken to shorten a log.
    snapshots_taken,
    /// Snapshots received in place of a log.
    snapshots_installed,
    /// Learners that a leader here made voters.
    voters_added,
    /// Voters that a leader here removed.
    voters_removed,
    /// Votes taken up again after an orderly stop.
    seats_taken,
    /// Copies deleted because they now belong on other servers.
    copies_deleted,
    /// Recoveries begun here after a majority had restarted.
    recoveries_begun,
    /// Of those, the ones that a refusal or a further fault ended.
    recoveries_abandoned,
    /// Of those begun, the ones that brought the region back.
    recoveries_completed,
    /// Recoveries that an operator forced here.
    recoveries_forced,
    /// Copies set aside because an operator had forced recovery from another.
    copies_overruled,
    /// Copies set aside because they were restarted alone, from a disk that proved to be an old one.
    old_disks_found,
    /// Messages with entries that were dropped because the disk was too far behind.
    appends_shed,
}
