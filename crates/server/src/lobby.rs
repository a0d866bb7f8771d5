//! Callers whose connections have been accepted, and whose handshakes are put off.
//!
//! When a server is slow to speak, its clients all dial spares, and hang those up as soon as it does. If the others are
//! just as slow, greeting the spares would take them as long as four frames for every viewer.

use std::{collections::VecDeque, time::Duration};

use meridian_world::Moment;
use mio::net::TcpStream;

/// The doorway's room bounds it.
#[derive(Default)]
pub struct Lobby(VecDeque<(Moment, TcpStream)>);

impl Lobby {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn push(&mut self, now: Moment, tcp: TcpStream) {
        self.0.push_back((now, tcp));
    }

    /// Whether any caller has been here for so long a `wait`. Only a slow server has one.
    pub fn has_due(&self, now: Moment, wait: Option<Duration>) -> bool {
        self.0.front().is_some_and(|(since, _)| Some(now - *since) >= wait)
    }

    /// The next such caller. Those that have hung up meanwhile, here or in the kernel, are dropped.
    pub fn pop(&mut self, now: Moment, wait: Option<Duration>) -> Option<TcpStream> {
        loop {
            let (_, tcp) = self.0.pop_front_if(|(since, _)| Some(now - *since) >= wait)?;
            if !has_hung_up(&tcp) {
                return Some(tcp);
            }
        }
    }
}

/// A read would show that only after the caller's first message, which is the one that costs a signature.
#[cfg(target_os = "linux")]
fn has_hung_up(tcp: &TcpStream) -> bool {
    use rustix::event::{PollFd, PollFlags, Timespec, poll};
    poll(&mut [PollFd::new(tcp, PollFlags::RDHUP)], Some(&Timespec::default())) == Ok(1)
}

#[cfg(not(target_os = "linux"))]
fn has_hung_up(_: &TcpStream) -> bool {
    false
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::{io::Write, net};

    use super::*;

    #[test]
    fn a_caller_waits_its_time_and_one_that_has_hung_up_is_dropped_unread() {
        check_hanging_up(Some(Duration::from_secs(1)), Moment(0));
    }

    #[test]
    fn a_caller_that_has_hung_up_while_it_waited_in_the_kernel_is_dropped_unread() {
        check_hanging_up(None, Moment(1_000_000));
    }

    fn check_hanging_up(wait: Option<Duration>, accepted: Moment) {
        let listener = net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut lobby = Lobby::default();
        let [spare, player] = [(); 2].map(|()| {
            let mut caller = net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            caller.write_all(b"hello").unwrap();
            lobby.push(accepted, TcpStream::from_std(listener.accept().unwrap().0));
            caller
        });
        assert!(wait.is_none() || lobby.pop(Moment(999_999), wait).is_none());
        drop(spare);
        while !has_hung_up(&lobby.0[0].1) {
            std::thread::yield_now();
        }
        let next = lobby.pop(Moment(1_000_000), wait).unwrap();
        assert_eq!((next.peer_addr().unwrap(), lobby.len()), (player.local_addr().unwrap(), 0));
    }
}
