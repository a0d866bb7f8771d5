//! Who is in the cluster, and where each region's replicas belong.

mod map;

pub use map::{Map, Member, Servers, Standing};
