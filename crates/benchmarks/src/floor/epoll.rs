//! One thread that wakes once a step, with a system call for each read and each write.

use std::{
    io::{self, Read, Write},
    net::TcpStream,
    os::fd::AsRawFd,
    sync::atomic::Ordering::Relaxed,
    time::Duration,
};

use mio::{Events, Interest, Poll, Token, unix::SourceFd};

use super::{Service, due, moved};

pub fn serve(streams: Vec<TcpStream>, service: &Service) -> io::Result<Vec<TcpStream>> {
    let mut poll = Poll::new()?;
    for (position, stream) in streams.iter().enumerate() {
        let mut source = SourceFd(&stream.as_raw_fd());
        poll.registry().register(&mut source, Token(position), Interest::READABLE)?;
    }
    let (mut events, mut buffer) = (Events::with_capacity(streams.len()), vec![0; 1 << 16]);
    service.each_step(|first| {
        poll.poll(&mut events, Some(Duration::ZERO))?;
        for event in &events {
            let mut stream = &streams[event.token().0];
            service.bytes_read.fetch_add(moved(stream.read(&mut buffer))?, Relaxed);
        }
        for mut stream in due(&streams, first) {
            service.bytes_written.fetch_add(moved(stream.write(&service.frame))?, Relaxed);
        }
        Ok(())
    })?;
    Ok(streams)
}
