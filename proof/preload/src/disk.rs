//! Makes each fsync wait its turn at a slow disk.

use std::{env, ffi::c_int, fs, sync::Mutex, thread, time::Duration};

use crate::{original, settings::SLOW_DISK};

/// The disk does one thing at a time, for all of a process's threads.
static DISK: Mutex<()> = Mutex::new(());

fn wait_for_disk() {
    let setting = env::var_os(SLOW_DISK).and_then(|path| fs::read_to_string(path).ok());
    if let Some(microseconds) = setting.and_then(|text| text.parse().ok()) {
        let _turn = DISK.lock();
        thread::sleep(Duration::from_micros(microseconds));
    }
}

#[unsafe(no_mangle)]
extern "C" fn fsync(file: c_int) -> c_int {
    wait_for_disk();
    // SAFETY: that is the function's type in C.
    unsafe { original!(c"fsync", extern "C" fn(c_int) -> c_int)(file) }
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(file: c_int) -> c_int {
    wait_for_disk();
    // SAFETY: that is the function's type in C.
    unsafe { original!(c"fdatasync", extern "C" fn(c_int) -> c_int)(file) }
}
