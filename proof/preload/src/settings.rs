//! The environment variables by which the bench says what to slow. The bench includes this file.

/// `FACTOR MONOTONIC_NS REALTIME_NS`: time runs so many times more slowly, starting from these
/// readings of the two clocks. All the processes of a run share them, so their clocks agree.
pub const SLOW_TIME: &str = "MERIDIAN_SLOW_TIME";

/// A whole number: each thread's work takes so many times as long, in real time.
pub const SLOW_WORK: &str = "MERIDIAN_SLOW_WORK";

/// The path of a file. While it exists, it holds the microseconds that each fsync takes.
pub const SLOW_DISK: &str = "MERIDIAN_SLOW_DISK";
