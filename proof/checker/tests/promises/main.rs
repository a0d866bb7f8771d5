//! The checker can fail: each test spoils a good history, and the checker must name the promise.

mod distance;
mod events;
mod flicker;
mod format;
mod groups;
mod journal;
mod layers;
mod lives;
mod lost_children;
mod misses;
mod pins;
mod players;
mod recovered;
mod rules;
mod safety;
mod story;
mod timing;
mod values;
