//! Switches for the trials in the journal, read from `MERIDIAN_TRIAL=name=number,...`.

/// The number given for `$name`, or else `$default`.
#[macro_export]
macro_rules! trial {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<Option<u32>> = std::sync::LazyLock::new(|| {
            let all = std::env::var("MERIDIAN_TRIAL").ok()?;
            all.split(',').find_map(|one| one.strip_prefix(concat!($name, "="))?.parse().ok())
        });
        VALUE.unwrap_or($default)
    }};
}
