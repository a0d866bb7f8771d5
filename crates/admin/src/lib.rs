//! What one server shows its operators: health and metrics, over HTTP. Nothing here changes it.

mod http;
mod metrics;
mod monitor;

pub use http::Admin;
pub use monitor::{Monitor, Vitals};
