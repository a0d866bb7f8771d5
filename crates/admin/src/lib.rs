//! What one server shows its operators: its health, and an HTTP endpoint. Nothing here changes it.

mod http;
mod monitor;

pub use http::Admin;
pub use monitor::Monitor;
