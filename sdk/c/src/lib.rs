//! The C library for game engines. `docs/building/c.md` is the guide, and `include/meridian.h` is generated
//! from this crate, as are the C# package's declarations.
//!
//! Each client has a thread that runs the Rust SDK, so a session outlives a loading screen. The
//! game's thread shares no lock with it: requests go through one queue, and whole frames come back
//! through another. A poll applies those to the game's own copy of the set, which therefore stands
//! still between polls.

#![expect(unsafe_code, reason = "C passes pointers")]

mod api;
mod cadence;
mod change;
mod client;
mod events;
mod glide;
mod hints;
mod inbox;
mod instances;
mod journal;
mod lag;
mod members;
mod network;
mod options;
mod pointers;
mod rules;
mod scene;
mod status;
mod talk;
mod values;
