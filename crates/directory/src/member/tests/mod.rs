//! Servers and their directory in virtual time, with old ledgers, woken processes and repeated orders.

mod cluster;
mod drills;
mod faults;
mod names;
mod orders;
mod phases;
mod sizes;
mod store;
