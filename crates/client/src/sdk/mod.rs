//! The SDK: a shell of tokio tasks around one [`Session`](crate::Session).

mod client;
mod driver;
mod moves;
mod news;
mod socket;

pub use client::Client;
pub use news::{Listener, News, Observer};
