//! Servers and their directory in virtual time, with old ledgers, woken processes and repeated orders.

mod cluster;
mod disputes;
mod drills;
mod faults;
mod names;
mod orders;
mod store;
