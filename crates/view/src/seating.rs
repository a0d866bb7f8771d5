//! Which viewers are served together, and when.
//!
//! The [stagger] gives each a turn in the tick. Those of one cell and turn are a [neighbourhood](neighbourhoods), which
//! sits in [rows](row). A block of neighbourhoods is a [district](districts).

pub(crate) mod districts;
pub(crate) mod neighbourhoods;
pub(crate) mod riding;
pub(crate) mod row;
pub(crate) mod stagger;
