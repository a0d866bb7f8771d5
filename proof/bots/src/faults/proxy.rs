//! A network between the servers that can be cut, with no root and with no help from them.

use std::{
    io::{self, Read, Write},
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError},
    thread,
};

use meridian_launcher::Port;
use meridian_world::HashSet;

/// The name of the threads that carry bytes.
pub const THREAD: &str = "proxy";

/// From one server to another, by their positions in the cluster.
pub type Way = (usize, usize);

/// A port for each ordered pair of servers, so that every byte's way is known.
///
/// A way that is cut holds its bytes and closes nothing, as a broken network does: neither end is
/// told, and whatever was sent arrives after the healing.
pub struct Proxy {
    /// Where each server really listens.
    servers: Vec<Port>,
    ports: Vec<(Way, SocketAddr)>,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    cut: Mutex<HashSet<Way>>,
    healed: Condvar,
}

impl Proxy {
    /// Opens the ports. They stay open until the process ends.
    pub fn start(servers: usize) -> anyhow::Result<Self> {
        let real = (0..servers).map(|_| Port::reserve()).collect::<Result<_, _>>()?;
        let mut proxy = Self { servers: real, ports: Vec::new(), shared: Arc::default() };
        let ways = (0..servers).flat_map(|from| (0..servers).map(move |to| (from, to)));
        for way in ways.filter(|(from, to)| from != to) {
            let (listener, shared) = (TcpListener::bind("127.0.0.1:0")?, proxy.shared.clone());
            proxy.ports.push((way, listener.local_addr()?));
            let callee = proxy.address_of(way.1);
            spawn(move || {
                for caller in listener.incoming().flatten() {
                    // If the other server is down, the caller is hung up on.
                    _ = join(caller, callee, way, &shared);
                }
            })?;
        }
        Ok(proxy)
    }

    /// Where server `from` must dial to reach each of the others.
    pub fn routes(&self, from: usize) -> impl Iterator<Item = (usize, SocketAddr)> {
        self.ports.iter().filter(move |(way, _)| way.0 == from).map(|&((_, to), port)| (to, port))
    }

    /// Where a server must listen for its peers.
    pub fn address_of(&self, server: usize) -> SocketAddr {
        self.servers[server].address()
    }

    /// Cuts exactly these ways, and heals the rest.
    pub fn cut(&self, ways: HashSet<Way>) {
        *self.shared.cut() = ways;
        self.shared.healed.notify_all();
    }
}

impl Shared {
    fn cut(&self) -> MutexGuard<'_, HashSet<Way>> {
        self.cut.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn wait_until_open(&self, way: Way) {
        drop(self.healed.wait_while(self.cut(), |cut| cut.contains(&way)));
    }
}

fn join(
    caller: TcpStream,
    callee: SocketAddr,
    (from, to): Way,
    shared: &Arc<Shared>,
) -> io::Result<()> {
    let callee = TcpStream::connect(callee)?;
    for (source, sink, way) in [(&caller, &callee, (from, to)), (&callee, &caller, (to, from))] {
        sink.set_nodelay(true)?;
        let (source, sink, shared) = (source.try_clone()?, sink.try_clone()?, shared.clone());
        spawn(move || carry(source, sink, way, &shared))?;
    }
    Ok(())
}

fn carry(mut source: TcpStream, mut sink: TcpStream, way: Way, shared: &Shared) {
    let mut buffer = vec![0; 256 << 10];
    loop {
        let count = source.read(&mut buffer).unwrap_or(0);
        // News of a hang-up is held like any other.
        shared.wait_until_open(way);
        if count == 0 || sink.write_all(&buffer[..count]).is_err() {
            _ = sink.shutdown(Shutdown::Both);
            return;
        }
    }
}

fn spawn(work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    thread::Builder::new().name(THREAD.into()).spawn(work).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn byte_from(mut stream: &TcpStream) -> io::Result<u8> {
        let mut byte = [0];
        stream.read_exact(&mut byte).map(|()| byte[0])
    }

    #[test]
    fn a_cut_holds_one_way_until_it_heals_and_leaves_the_other_open() {
        let proxy = Proxy::start(2).unwrap();
        let server = TcpListener::bind(proxy.address_of(1)).unwrap();
        let mut caller = TcpStream::connect(proxy.routes(0).next().unwrap().1).unwrap();
        let (mut callee, _) = server.accept().unwrap();

        proxy.cut([(0, 1)].into_iter().collect());
        caller.write_all(&[1]).unwrap();
        callee.write_all(&[2]).unwrap();
        assert_eq!(byte_from(&caller).unwrap(), 2);
        callee.set_read_timeout(Some(std::time::Duration::from_millis(100))).unwrap();
        assert!(byte_from(&callee).is_err());

        proxy.cut(HashSet::default());
        callee.set_read_timeout(None).unwrap();
        assert_eq!(byte_from(&callee).unwrap(), 1);
    }
}
