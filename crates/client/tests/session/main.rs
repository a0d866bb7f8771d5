//! Stories of a session, whose servers are played by the test.

mod dialling;
mod flow;
mod moving;
mod old_servers;
mod parting;
mod requests;
mod sleeping;
mod stage;
