//! Frames are decoded as a client would decode them, and held to the rule.

mod arrivals;
mod exactness;
mod moves;
mod rationing;
mod stage;
