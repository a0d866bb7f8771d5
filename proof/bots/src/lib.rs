//! Bots that play a script against a cluster over real sockets. docs/testing/benchmarking.md is the guide.
//!
//! A [`Bench`] is one run. Its conductor deals the script out to worker processes, on this machine
//! or on others, and injects the faults. Each worker plays its share and records a part of the
//! history. Then the checker judges the whole, and its verdict is among the [`Figures`].

mod assignment;
mod attackers;
mod bench;
mod calls;
mod caps;
mod casts;
mod causes;
mod clock;
mod conductor;
mod cores;
mod crew;
mod distances;
mod fault_costs;
mod faults;
mod figures;
mod founding;
mod link;
mod machines;
mod meter;
mod metrics;
mod narrow_links;
mod pace;
mod page;
mod parcels;
mod passes;
mod preload;
mod rig;
mod scraper;
mod tally;
mod target_cluster;
mod thread_meter;
mod usage_log;
mod witnesses;
mod worker;

pub use attackers::{Attack, AttackTally, Cheat, Verdict};
pub use bench::{Bench, play};
pub use calls::CallFigures;
pub use caps::{caps_for, check_outfits};
pub use causes::{Cause, Servers, Stages};
pub use conductor::{Progress, Stage, Watcher};
pub use cores::ServerCores;
pub use crew::Hiring;
pub use distances::{Distances, LinkProfile, NarrowShare};
pub use fault_costs::{FaultCosts, Throughput};
pub use faults::{FaultPlan, proxy::carry_links};
pub use figures::{BotFigures, Figures, NetworkFigures, StolenCpu, short};
pub use founding::create_world;
pub use link::{FirstRefusal, Phase, Pulse};
pub use machines::MachineFigures;
pub use meter::{Meter, Usage};
pub use metrics::{LoadSample, MirrorSizes};
pub use page::Page;
pub use passes::Credentials;
pub use preload::{restart_in_slowed_time, slowdown};
pub use rig::{Limits, RigOptions, Sizing, join};
pub use tally::Tally;
pub use target_cluster::{ClusterOptions, TargetCluster};
pub use witnesses::Witnesses;
pub use worker::work;

/// One thread that carries bytes between sockets, while the caller's own goes on with its work.
fn background_runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()
}

/// Maps items whose work is mostly waiting, with a thread for `each` so many of them.
fn map_on_threads<T: Send, R: Send>(
    items: &mut [T],
    each: usize,
    work: impl Fn(&mut T) -> R + Sync,
) -> Vec<R> {
    std::thread::scope(|scope| {
        let chunks = items.chunks_mut(each.max(1));
        let threads = Vec::from_iter(
            chunks.map(|chunk| scope.spawn(|| Vec::from_iter(chunk.iter_mut().map(&work)))),
        );
        threads.into_iter().flat_map(|it| it.join().expect("the work doesn't panic")).collect()
    })
}

/// A temporary folder for a history. It is in memory where there is room, so that writing it
/// doesn't compete with the servers' fsyncs.
pub fn history_folder() -> std::io::Result<tempfile::TempDir> {
    const MEMORY: &str = "/dev/shm";
    const ROOM_BYTES: u64 = 16 << 30;
    let mut folder = tempfile::Builder::new();
    folder.prefix("meridian-history-");
    match rustix::fs::statvfs(MEMORY) {
        Ok(room) if room.f_bavail * room.f_frsize >= ROOM_BYTES => folder.tempdir_in(MEMORY),
        _ => folder.tempdir(),
    }
}
