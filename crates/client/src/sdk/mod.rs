//! The SDK: a shell of tokio tasks around one [`Session`](crate::Session).

mod client;
mod clock;
mod driver;
mod moves;
mod news;
mod socket;
mod tcp;

pub use client::Client;
pub use news::{Listener, News, Observer};
