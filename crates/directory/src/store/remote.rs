//! The embedded store over TCP: one line of JSON asks, and one answers.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Read},
    net::{Shutdown, SocketAddr, TcpListener, TcpStream, ToSocketAddrs},
    os::fd::OwnedFd,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use meridian_socket::{ClientTls, ServerTls};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{
    Commit, Embedded, Entry, MAX_ANSWER_BYTES, PATIENCE, Revision, Store, WAIT,
    channel::{Channel, tls_for},
};
use crate::{Error, document, lock_folder};

/// The first byte of what a directory with a secret says to a plain request.
const TLS_ALERT: u8 = 21;
/// A server keeps three open.
const MAX_CONNECTIONS: usize = 4096;
/// How many of those may have yet to show that they hold the secret, and for how long.
const MAX_STRANGERS: usize = 256;
const HANDSHAKE_TIME: Duration = Duration::from_secs(4);
/// The store ends a connection that has been idle for this long, since a machine that loses power closes nothing.
const IDLE_TIME: Duration = Duration::from_secs(60);
/// A store that is only short of CPU is given up to this long.
const MOST_PATIENCE: Duration = PATIENCE.saturating_mul(8);
const CHECK_DISK: &str = "it runs, but can't save; make room on its disk, or mend that";

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    Read(String),
    Commit(Commit),
    Wait(String, Revision),
}

struct Connection(BufReader<Channel>);

impl Connection {
    fn tcp(&self) -> &TcpStream {
        self.0.get_ref().tcp()
    }

    /// Whether the other end has neither closed it nor said anything unasked.
    fn is_quiet(&self) -> bool {
        let tcp = self.tcp();
        let peeked = tcp.set_nonblocking(true).and_then(|()| tcp.peek(&mut [0]));
        peeked.is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock)
            && tcp.set_nonblocking(false).is_ok()
    }

    fn send(&mut self, body: &impl Serialize) -> io::Result<()> {
        self.0.get_mut().send((document::encode_in(document::STORE_FORMAT, body) + "\n").as_bytes())
    }

    fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        if self.0.fill_buf()?.first() == Some(&TLS_ALERT) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "it speaks only TLS"));
        }
        let mut line = String::new();
        match self.0.by_ref().take(MAX_ANSWER_BYTES).read_line(&mut line)? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            _ => document::decode("its answer", &line).map_err(io::Error::other),
        }
    }
}

/// Serves the embedded store until it is dropped.
pub struct EmbeddedService {
    address: SocketAddr,
    is_stopping: Arc<AtomicBool>,
    acceptor: Option<JoinHandle<()>>,
    lock: File,
}

impl EmbeddedService {
    /// Opens or creates the store in `folder`, and listens at `address`.
    ///
    /// With a `secret` it serves only those who hold it. Without, whoever can reach its port.
    pub fn start(
        folder: &Path,
        address: SocketAddr,
        secret: Option<&[u8; 32]>,
    ) -> Result<Self, Error> {
        let lock = lock_folder(folder)?;
        let store = Arc::new(Embedded::open(folder)?);
        let cannot_listen = |problem| Error::CannotListen { address: address.to_string(), problem };
        let listener = TcpListener::bind(address).map_err(cannot_listen)?;
        let address = listener.local_addr().map_err(cannot_listen)?;
        let is_stopping = Arc::new(AtomicBool::new(false));
        let acceptor = thread::spawn({
            let is_stopping = is_stopping.clone();
            let tls = secret.map(|secret| tls_for(secret).0);
            move || {
                accept(&listener, tls.as_ref(), &store, &is_stopping);
                // A child process that is just being started shares the socket, so closing it won't do.
                _ = TcpStream::from(OwnedFd::from(listener)).shutdown(Shutdown::Both);
            }
        });
        Ok(Self { address, is_stopping, acceptor: Some(acceptor), lock })
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }
}

impl Drop for EmbeddedService {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::SeqCst);
        // A connection is the only way to end an `accept`.
        if TcpStream::connect_timeout(&self.address, PATIENCE).is_ok() {
            let _ = self.acceptor.take().map(JoinHandle::join);
        }
        // Such a child shares the lock too.
        _ = self.lock.unlock();
    }
}

fn accept(
    listener: &TcpListener,
    tls: Option<&ServerTls>,
    store: &Arc<Embedded>,
    is_stopping: &AtomicBool,
) {
    let mut open: Vec<Caller> = Vec::new();
    for stream in listener.incoming().take_while(|_| !is_stopping.load(Ordering::SeqCst)) {
        open.retain(|caller| !caller.thread.is_finished());
        // If the newest were turned away instead, strangers could keep everyone out.
        let is_stranger = |caller: &Caller| !caller.is_known.load(Ordering::SeqCst);
        if open.iter().filter(|caller| is_stranger(caller)).count() >= MAX_STRANGERS {
            drop(open.iter().position(is_stranger).map(|oldest| open.remove(oldest)));
        }
        if open.len() < MAX_CONNECTIONS {
            open.extend(stream.and_then(|stream| Caller::serve(stream, tls, store.clone())));
        }
    }
}

/// An accepted connection and its thread. Dropping it ends both.
struct Caller {
    tcp: TcpStream,
    /// Whether it has shown that it holds the secret, or none is asked for.
    is_known: Arc<AtomicBool>,
    thread: JoinHandle<()>,
}

impl Caller {
    fn serve(tcp: TcpStream, tls: Option<&ServerTls>, store: Arc<Embedded>) -> io::Result<Self> {
        let mut channel = Channel::accepted(tcp.try_clone()?, tls)?;
        let is_known = Arc::new(AtomicBool::new(tls.is_none()));
        let thread = thread::Builder::new().spawn({
            let is_known = is_known.clone();
            move || {
                _ = channel.tcp().set_nodelay(true);
                if channel.shake_hands(Instant::now() + HANDSHAKE_TIME).is_err() {
                    return drop(channel.tcp().shutdown(Shutdown::Both));
                }
                is_known.store(true, Ordering::SeqCst);
                let mut connection = Connection(BufReader::new(channel));
                _ = answer(&mut connection, &store);
                _ = connection.tcp().shutdown(Shutdown::Both);
            }
        })?;
        Ok(Self { tcp, is_known, thread })
    }
}

impl Drop for Caller {
    fn drop(&mut self) {
        _ = self.tcp.shutdown(Shutdown::Both);
    }
}

fn answer(connection: &mut Connection, store: &Embedded) -> io::Result<()> {
    fn told<T>(result: Result<T, Error>) -> Result<T, String> {
        result.map_err(|error| error.to_string())
    }
    connection.tcp().set_read_timeout(Some(IDLE_TIME))?;
    loop {
        match connection.receive()? {
            Request::Read(prefix) => connection.send(&told(store.read(&prefix)))?,
            Request::Commit(commit) => connection.send(&told(store.commit(commit)))?,
            Request::Wait(key, seen) => connection.send(&told(store.wait(&key, seen)))?,
        }
    }
}

/// The embedded store, from another process.
pub(crate) struct Remote {
    address: String,
    tls: Option<ClientTls>,
    /// Each with the time of its last use.
    idle: Mutex<Vec<(Connection, Instant)>>,
    /// How long an answer may take. A request that is given up costs the store a new connection, and then the whole
    /// ledger. So if this didn't stretch, hundreds of servers could keep a slow store from ever answering in time.
    patience: Mutex<Duration>,
}

impl Remote {
    pub fn new(address: &str, secret: Option<&[u8; 32]>) -> Self {
        let tls = secret.map(|secret| tls_for(secret).1);
        Self { address: address.to_owned(), tls, idle: Mutex::default(), patience: PATIENCE.into() }
    }

    fn connect(&self) -> io::Result<Connection> {
        let mut stream = Err(io::ErrorKind::AddrNotAvailable.into());
        for address in self.address.to_socket_addrs()? {
            stream = stream.or_else(|_| TcpStream::connect_timeout(&address, PATIENCE));
        }
        let stream = stream?;
        stream.set_nodelay(true)?;
        stream.set_write_timeout(Some(PATIENCE))?;
        Ok(Connection(BufReader::new(Channel::dialled(stream, self.tls.as_ref())?)))
    }

    fn take_idle(&self) -> Option<Connection> {
        let mut idle = self.idle.lock();
        idle.retain(|(it, used_at)| used_at.elapsed() < IDLE_TIME / 2 && it.is_quiet());
        idle.pop().map(|(connection, _)| connection)
    }

    fn ask<T: DeserializeOwned>(&self, request: &Request) -> Result<T, Error> {
        let (asked_at, patience) = (Instant::now(), *self.patience.lock());
        let exchange = || -> io::Result<_> {
            let mut connection = self.take_idle().map_or_else(|| self.connect(), Ok)?;
            let waits = matches!(request, Request::Wait(..));
            let timeout = if waits { WAIT + patience } else { patience };
            connection.tcp().set_read_timeout(Some(timeout))?;
            connection.send(request)?;
            let answer: Result<T, String> = connection.receive()?;
            self.idle.lock().push((connection, Instant::now()));
            if 4 * asked_at.elapsed() < patience {
                *self.patience.lock() = PATIENCE.max(patience / 2);
            }
            Ok(answer)
        };
        let (problem, advice) = match exchange() {
            Ok(Ok(answer)) => return Ok(answer),
            Ok(Err(refusal)) => (refusal, CHECK_DISK),
            // That is how a read's timeout shows.
            Err(problem) if problem.kind() == io::ErrorKind::WouldBlock => {
                self.idle.lock().clear();
                *self.patience.lock() = MOST_PATIENCE.min(2 * patience);
                (format!("no answer came in {patience:?}"), crate::error::IS_IT_RUNNING)
            }
            Err(problem) => {
                self.idle.lock().clear();
                let advice = self.advice(&problem);
                (problem.to_string(), advice)
            }
        };
        Err(Error::Unreachable { address: self.address.clone(), problem, advice })
    }

    fn advice(&self, problem: &io::Error) -> &'static str {
        match (&self.tls, problem.kind()) {
            (None, io::ErrorKind::InvalidData) => {
                "if it has a secret, as with `meridian up --tls`, write its address as \
                 tls://HOST:PORT and give --secret-file"
            }
            (Some(_), io::ErrorKind::InvalidData) => {
                "it doesn't hold the secret in --secret-file; copy that file from a server"
            }
            _ => crate::error::IS_IT_RUNNING,
        }
    }
}

impl Store for Remote {
    fn read(&self, prefix: &str) -> Result<Vec<Entry>, Error> {
        self.ask(&Request::Read(prefix.to_owned()))
    }

    fn commit(&self, commit: Commit) -> Result<Option<Revision>, Error> {
        self.ask(&Request::Commit(commit))
    }

    fn wait(&self, key: &str, seen: Revision) -> Result<bool, Error> {
        self.ask(&Request::Wait(key.to_owned(), seen))
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    const SECRET: [u8; 32] = [1; 32];

    #[test]
    fn one_that_has_stopped_gives_up_its_folder_though_a_child_process_shares_its_files() {
        let folder = tempfile::tempdir().unwrap();
        let start = || EmbeddedService::start(folder.path(), "127.0.0.1:0".parse().unwrap(), None);
        let _shared = start().unwrap().lock.try_clone().unwrap();
        start().unwrap();
    }

    #[test]
    fn a_connection_that_the_store_has_ended_does_not_make_it_look_down() {
        let folder = tempfile::tempdir().unwrap();
        let start =
            |address| EmbeddedService::start(folder.path(), address, Some(&SECRET)).unwrap();
        // No other test takes ports at this address.
        let service = start("127.0.0.98:0".parse().unwrap());
        let address = service.address();
        let member = Remote::new(&address.to_string(), Some(&SECRET));
        member.read("").unwrap();
        drop(service);
        let _service = start(address);
        member.read("").unwrap();
    }

    #[test]
    fn a_store_that_is_slow_to_answer_every_request_is_soon_waited_for() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let member = Remote::new(&listener.local_addr().unwrap().to_string(), None);
        let answer_slowly = |tcp| {
            let mut connection = Connection(BufReader::new(Channel::Plain(tcp)));
            connection.receive::<Request>()?;
            thread::sleep(PATIENCE + PATIENCE / 4);
            connection.send(&Ok::<_, String>(Vec::<Entry>::new()))
        };
        thread::spawn(move || {
            listener
                .incoming()
                .flatten()
                .for_each(|tcp| drop(thread::spawn(move || answer_slowly(tcp))))
        });
        assert!((0..4).any(|_| member.read("").is_ok()));
    }

    #[test]
    fn strangers_in_mid_handshake_keep_nobody_out_and_are_dropped_however_they_trickle() {
        let folder = tempfile::tempdir().unwrap();
        let anywhere = "127.0.0.1:0".parse().unwrap();
        let service = EmbeddedService::start(folder.path(), anywhere, Some(&SECRET)).unwrap();
        let begin_handshake = |_| {
            let mut tcp = TcpStream::connect(service.address()).unwrap();
            tcp.write_all(b"\x16\x03\x01\x3f\xff").map(|()| tcp).unwrap()
        };
        let mut strangers = Vec::from_iter((0..MAX_STRANGERS + 10).map(begin_handshake));
        let member = Remote::new(&service.address().to_string(), Some(&SECRET));
        let deadline = Instant::now() + Duration::from_secs(30);
        while !strangers.is_empty() || member.read("").is_err() {
            assert!(Instant::now() < deadline, "{} strangers are left", strangers.len());
            strangers.retain_mut(|tcp| tcp.write_all(&[0]).is_ok());
            thread::sleep(Duration::from_millis(200));
        }
    }
}
