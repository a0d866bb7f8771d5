//! Frames are decoded as a client would decode them, and held to the rule.

mod arrivals;
mod bursts;
mod dressed_crowds;
mod early_turns;
mod events;
mod exactness;
mod extra_frames;
mod hidden_motion;
mod late_children;
mod late_events;
mod lives;
mod lost_children;
mod moves;
mod neighbours;
mod partings;
mod passers;
mod portions;
mod properties;
mod rationing;
mod respawns;
mod riders;
mod rows;
mod stage;
mod subscriptions;
