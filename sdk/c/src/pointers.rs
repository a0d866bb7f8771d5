//! Reading what C passes in. Every pointer is checked for null here, and copied before it is kept.

use std::{
    ffi::{CStr, c_char},
    slice,
};

use crate::status::Problem;

const NULL: &CStr = c"a pointer that is needed is null";

/// # Safety
/// `pointer` is null or valid.
pub unsafe fn one<'a, T>(pointer: *const T) -> Result<&'a T, Problem> {
    // SAFETY: the caller's promise.
    unsafe { pointer.as_ref() }.ok_or(Problem::invalid(NULL))
}

/// # Safety
/// `pointer` is null, or has `count` items.
pub unsafe fn many<'a, T>(pointer: *const T, count: usize) -> Result<&'a [T], Problem> {
    match count {
        0 => Ok(&[]),
        _ if pointer.is_null() => Err(Problem::invalid(NULL)),
        // SAFETY: the caller's promise.
        _ => Ok(unsafe { slice::from_raw_parts(pointer, count) }),
    }
}

/// Null counts as empty.
///
/// # Safety
/// `pointer` is null, or its string ends with a zero byte.
pub unsafe fn text<'a>(pointer: *const c_char) -> Result<&'a str, Problem> {
    // SAFETY: the caller's promise.
    let text = if pointer.is_null() { c"" } else { unsafe { CStr::from_ptr(pointer) } };
    text.to_str().map_err(|_| Problem::invalid(c"a string is not UTF-8"))
}

/// Writes a result, without reading what was there.
///
/// # Safety
/// `pointer` is null, or may be written.
pub unsafe fn put<T>(pointer: *mut T, value: T) -> Result<(), Problem> {
    if pointer.is_null() {
        return Err(Problem::invalid(NULL));
    }
    // SAFETY: the caller's promise.
    unsafe { pointer.write(value) };
    Ok(())
}
