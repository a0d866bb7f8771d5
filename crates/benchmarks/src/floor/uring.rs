//! One thread that wakes once a step, and does all its reads and writes in one system call.
//!
//! Each socket has one standing receive. The kernel defers its work until we enter the ring.

#![allow(unsafe_code, reason = "io_uring takes raw pointers")]

use std::{io, net::TcpStream, os::fd::AsRawFd, sync::atomic::Ordering::Relaxed};

use io_uring::{
    IoUring, cqueue, opcode,
    squeue::Entry,
    types::{Fixed, SubmitArgs, Timespec},
};

use super::{STEPS_PER_TICK, Service, moved};

const BUFFER_BYTES: usize = 256;
const BUFFERS: u16 = 16_384;
const MSG_DONTWAIT: i32 = 0x40;
const ETIME: i32 = 62;
const ENOBUFS: i32 = 105;
/// Completions of receives carry a socket's position; these are the others.
const SEND: u64 = u64::MAX;
const PROVIDE: u64 = u64::MAX - 1;

pub fn serve(streams: Vec<TcpStream>, service: &Service) -> io::Result<Vec<TcpStream>> {
    // Leaked, since standing receives outlive this function for a moment.
    let buffers = vec![0u8; BUFFER_BYTES * usize::from(BUFFERS)].leak().as_mut_ptr();
    let mut ring: IoUring =
        IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(32_768)?;
    ring.submitter().register_files(&streams.iter().map(AsRawFd::as_raw_fd).collect::<Vec<_>>())?;
    let receive = |position| opcode::RecvMulti::new(Fixed(position as u32), 0).build();
    // Inputs are never looked at, so it doesn't matter which buffers are given back.
    let provide = |count| opcode::ProvideBuffers::new(buffers, BUFFER_BYTES as i32, count, 0, 0);

    let mut entries: Vec<Entry> = vec![provide(BUFFERS).build().user_data(PROVIDE)];
    entries.extend((0..streams.len() as u64).map(|position| receive(position).user_data(position)));
    service.each_step(|first| {
        entries.extend((first..streams.len()).step_by(STEPS_PER_TICK as usize).map(|position| {
            let (frame, bytes) = (service.frame.as_ptr(), service.frame.len() as u32);
            let send = opcode::Send::new(Fixed(position as u32), frame, bytes);
            send.flags(MSG_DONTWAIT).build().user_data(SEND)
        }));
        // SAFETY: the buffers are never freed, and sends don't wait, so they end within the call.
        unsafe { ring.submission().push_multiple(&entries) }.map_err(io::Error::other)?;
        entries.clear();
        // The kernel finishes no more receives than we wait for, so wait for all, for no time.
        let no_time = Timespec::new();
        match ring.submitter().submit_with_args(32_768, &SubmitArgs::new().timespec(&no_time)) {
            Err(error) if error.raw_os_error() != Some(ETIME) => return Err(error),
            _ => {}
        }

        let mut buffers_used = 0;
        for done in ring.completion() {
            let result = usize::try_from(done.result())
                .map_err(|_| io::Error::from_raw_os_error(-done.result()));
            match done.user_data() {
                SEND => _ = service.bytes_written.fetch_add(moved(result)?, Relaxed),
                PROVIDE => _ = result?,
                position => {
                    if done.result() != -ENOBUFS {
                        service.bytes_read.fetch_add(moved(result)?, Relaxed);
                    }
                    buffers_used += u16::from(cqueue::buffer_select(done.flags()).is_some());
                    if !cqueue::more(done.flags()) {
                        entries.push(receive(position).user_data(position));
                    }
                }
            }
        }
        if buffers_used > 0 {
            entries.insert(0, provide(buffers_used).build().user_data(PROVIDE));
        }
        Ok(())
    })?;
    Ok(streams)
}
