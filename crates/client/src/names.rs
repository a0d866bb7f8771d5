//! The accounts that requests name. Their length is the caller's to choose, so it must be checked and counted.

use meridian_world::{Edit, MAX_ACCOUNT_BYTES, Refusal};

/// The owner that an edit gives to its object.
pub(crate) fn owner_in(edit: &Edit) -> Option<&str> {
    let owner = match edit {
        Edit::Create(_, data) | Edit::Login(_, data) => &data.extras().rules.owner,
        _ => edit.extras_patch()?.rules.owner.as_ref()?,
    };
    Some(owner.as_ref()?.as_str())
}

/// A name that is far too long would cost the session, and not only be refused.
pub(crate) fn check_name(name: &str) -> Result<(), Refusal> {
    if name.len() > MAX_ACCOUNT_BYTES { Err(Refusal::BadRule) } else { Ok(()) }
}
