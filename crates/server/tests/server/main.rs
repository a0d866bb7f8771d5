//! Real servers in this process, and clients that say exactly what a test tells them to.

mod forbidden;
mod given_up;
mod groups;
mod kit;
mod layers;
mod serving;
mod strangers;
