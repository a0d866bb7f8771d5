//! How a row's viewers are sent the changes of the objects that they hold.
//!
//! A change is first a [debt](debts). The seats' [plans] say which debts a turn pays, and the [choice] lists those. The
//! [composer] writes them into one [script] for each of the clients' [lists], from the district's [tracks].

pub(crate) mod choice;
mod composer;
pub(crate) mod debts;
pub(crate) mod lists;
pub(crate) mod plans;
pub(crate) mod script;
pub(crate) mod tracks;
