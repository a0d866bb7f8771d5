//! One server's admin port: its health and metrics, and an operator's way to the directory.

mod cluster;
mod connections;
mod door;
mod http;
mod metrics;
mod monitor;
mod operators;
mod recovery;

pub use cluster::cluster_routes;
pub use door::Door;
pub use http::Admin;
pub use monitor::{Monitor, Vitals};
pub use operators::Operators;
