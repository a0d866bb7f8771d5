//! Coverage-guided fuzzing with libFuzzer. Only `scripts/fuzz --guided` builds this.
//!
//! libFuzzer is called from inside each target's test, and isn't a program's `main` as it is under
//! cargo-fuzz. So one target serves both fuzzers, and a private decoder stays private.

use std::{
    cell::Cell,
    env,
    ffi::{CString, c_char, c_int},
    fs,
    path::Path,
    ptr,
};

type Decode<'a> = &'a dyn Fn(&[u8]) -> bool;
type TestOneInput = unsafe extern "C" fn(*const u8, usize) -> c_int;

thread_local! {
    /// The decoder that [`run`] was given. libFuzzer's callback has no argument to carry it.
    static DECODE: Cell<*const ()> = const { Cell::new(ptr::null()) };
}

#[expect(unsafe_code, reason = "libFuzzer has only a C interface")]
unsafe extern "C" {
    fn LLVMFuzzerRunDriver(
        argc: *mut c_int,
        argv: *mut *const *const c_char,
        callback: TestOneInput,
    ) -> c_int;
    fn LLVMFuzzerTestOneInput(data: *const u8, size: usize) -> c_int;
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    // SAFETY: libFuzzer calls this only from within `run`, on its thread, while its `decode` lives.
    #[expect(unsafe_code, reason = "a borrowed closure can't be kept in a static")]
    let decode = unsafe { *DECODE.get().cast::<Decode>() };
    crate::held_bytes(input.len(), || _ = decode(input));
});

/// Fuzzes `decode` for `FUZZ_SECONDS`, and ends the process. The inputs that reached new code are
/// kept under `FUZZ_CORPUS`, for the next run to start from, and so is any that fails.
pub(crate) fn run(name: &str, valid: &[impl AsRef<[u8]>], decode: Decode) {
    let setting = |name| env::var(name).expect("scripts/fuzz sets it");
    let corpus = Path::new(&setting("FUZZ_CORPUS")).join(name.replace(' ', "-"));
    fs::create_dir_all(&corpus).expect("the corpus can be written");
    for (number, input) in valid.iter().enumerate() {
        fs::write(corpus.join(format!("valid-{number}")), input).expect("so can its files");
    }
    let arguments = [
        name.to_owned(),
        format!("-max_total_time={}", setting("FUZZ_SECONDS")),
        format!("-artifact_prefix={}-", corpus.display()),
        "-timeout=10".to_owned(),
        corpus.display().to_string(),
    ]
    .map(|argument| CString::new(argument).expect("no argument has a zero byte"));
    let pointers: Vec<_> = arguments.iter().map(|it| it.as_ptr()).chain([ptr::null()]).collect();
    let (mut argc, mut argv) = (arguments.len() as c_int, pointers.as_ptr());
    DECODE.set(ptr::from_ref(&decode).cast());
    // SAFETY: `argv` holds `argc` C strings and a null, all of which outlive the call.
    #[expect(unsafe_code, reason = "libFuzzer has only a C interface")]
    unsafe {
        LLVMFuzzerRunDriver(&mut argc, &mut argv, LLVMFuzzerTestOneInput)
    };
}
