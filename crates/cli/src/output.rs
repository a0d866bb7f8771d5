//! Printing that doesn't panic.
//!
//! The standard macros panic if their reader has gone or their disk is full. That would end a cluster
//! under `meridian up`, or a recovery half way. These take their place in the whole crate.

use std::{
    fmt,
    io::{self, Write},
    sync::OnceLock,
};

static FAILURE: OnceLock<io::Error> = OnceLock::new();

macro_rules! print {
    ($($text:tt)+) => { $crate::output::answer(format_args!($($text)+)) };
}

macro_rules! println {
    () => { print!("\n") };
    ($($text:tt)+) => { print!("{}\n", format_args!($($text)+)) };
}

macro_rules! eprintln {
    ($($text:tt)+) => { $crate::output::remark(format_args!($($text)+)) };
}

pub fn answer(text: fmt::Arguments) {
    // A reader that has left, as `head` does, wants no more.
    if let Err(error) = io::stdout().write_fmt(text)
        && error.kind() != io::ErrorKind::BrokenPipe
    {
        FAILURE.get_or_init(|| error);
    }
}

pub fn remark(line: fmt::Arguments) {
    _ = writeln!(io::stderr(), "{line}");
}

/// Fails if part of the command's answer was lost.
pub fn check() -> anyhow::Result<()> {
    match FAILURE.get() {
        Some(error) => anyhow::bail!("the command was carried out, but can't print: {error}"),
        None => Ok(()),
    }
}
