//! One real etcd for all the tests, and the stories that only it has.

use std::{
    io::{self, Read, Write},
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    process::{Child, Command, Stdio},
    sync::LazyLock,
    thread,
    time::{Duration, Instant},
};

use meridian_world::{RegionId, ServerId};

use super::cluster::temporary_folder;
use crate::{
    Owned, Report,
    coordinator::tests::profile,
    document,
    store::{Commit, Etcd, Revision, Store},
};

/// A shell ends etcd and deletes its folder once the tests' process has ended.
const WARDEN: &str = r#"etcd --data-dir "$0" "$@" & read -r _; kill -9 $!; wait; rm -r "$0""#;

static ETCD: LazyLock<(SocketAddr, Child)> = LazyLock::new(|| {
    // No other test takes ports at this address.
    let ports = [(); 2].map(|()| TcpListener::bind("127.0.0.97:0").unwrap());
    let addresses = ports.map(|port| port.local_addr().unwrap());
    let [clients, peers] = addresses.map(|address| format!("http://{address}"));
    let mut command = Command::new("sh");
    command.args(["-c", WARDEN]).arg(temporary_folder().keep());
    command.args(["--listen-client-urls", &clients, "--advertise-client-urls", &clients]);
    command.args(["--listen-peer-urls", &peers, "--initial-advertise-peer-urls", &peers]);
    command.args(["--initial-cluster", &format!("default={peers}")]);
    command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
    (addresses[0], command.spawn().unwrap())
});

fn store_at(members: &str) -> Etcd {
    Etcd::new(&format!("{members}/{}", rand::random::<u64>()), None).unwrap()
}

/// A namespace of its own.
pub fn empty_store() -> Etcd {
    let (store, started) = (store_at(&ETCD.0.to_string()), Instant::now());
    while let Err(error) = store.read("") {
        assert!(started.elapsed() < Duration::from_secs(60), "is etcd installed? {error}");
        thread::sleep(Duration::from_millis(100));
    }
    store
}

fn creation(key: &str, value: &str) -> Commit {
    let guards = vec![(key.to_owned(), Revision::ABSENT)];
    Commit { guards, key: key.to_owned(), value: Some(value.to_owned()), is_durable: false }
}

/// A member that passes each request on, and dies just before it would answer.
fn dying_member() -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let etcd = TcpStream::connect(ETCD.0).unwrap();
            thread::scope(|scope| {
                scope.spawn(|| io::copy(&mut &client, &mut &etcd));
                _ = (&etcd).read(&mut [0]);
                _ = client.shutdown(Shutdown::Both);
            });
        }
    });
    address
}

#[test]
fn a_write_that_is_repeated_at_another_member_does_not_take_itself_for_a_rival() {
    empty_store();
    let members = format!("{},{}", dying_member(), ETCD.0);
    // Each begins with a member at random.
    for store in (0..20).map(|_| store_at(&members)) {
        let outcome = store.commit(creation("key", "value"));
        assert_eq!(store.read("key").unwrap().len(), 1);
        assert!(!matches!(outcome, Ok(None)));
    }
}

#[test]
fn a_server_with_very_many_regions_can_report() {
    let mut report = Report::new(profile(0), 0);
    let voters = [0, 1, 2].map(ServerId);
    let owned = |region| Owned { region, voters: voters.into(), ..Owned::default() };
    report.health.owned = (0..128 * 128).map(RegionId).map(owned).collect();
    let (store, value) = (empty_store(), document::encode(&report));
    store.commit(creation("report", &value)).unwrap();
    assert!(store.read("report").unwrap()[0].value == value);
}

#[test]
fn members_may_be_listed_with_spaces() {
    empty_store();
    let address = format!("etcd://{} , {}/spaced", dying_member(), ETCD.0);
    let directory = crate::Directory::at(&address, None, None).unwrap();
    assert!(matches!(directory.ledger(), Err(crate::Error::NoWorld)));
}

#[test]
fn an_etcd_without_its_gateway_is_said_to_lack_that() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let store = store_at(&listener.local_addr().unwrap().to_string());
    thread::spawn(move || {
        let (mut client, _) = listener.accept().unwrap();
        client.read_exact(&mut [0]).unwrap();
        client.write_all(b"HTTP/1.1 404 Not Found\r\ncontent-length: 0\r\n\r\n").unwrap();
        io::copy(&mut client, &mut io::sink())
    });
    assert!(store.read("").is_err_and(|it| it.to_string().contains("enable-grpc-gateway")));
}
