//! One real etcd for all the tests, and the stories that only it has.

use std::{
    fs,
    io::{self, Read, Write},
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    process::{Child, Command, Stdio},
    sync::{Arc, LazyLock},
    thread,
    time::{Duration, Instant},
};

use base64::prelude::{BASE64_STANDARD, Engine};
use meridian_world::{RegionId, ServerId};
use serde_json::{Value, json};

use super::cluster::temporary_folder;
use crate::{
    Directory, EtcdTls, Ledger, Owned, Report,
    coordinator::tests::{profile, town},
    document,
    store::{Commit, Etcd, Revision, Store},
};

/// A shell ends etcd and deletes its folder once the tests' process has ended.
const WARDEN: &str = r#"etcd --data-dir "$0" "$@" & read -r _; kill -9 $!; wait; rm -r "$0""#;

static ETCD: LazyLock<(SocketAddr, Child)> = LazyLock::new(|| start_etcd(&[]));

/// It ends when the child is dropped.
fn start_etcd(flags: &[&str]) -> (SocketAddr, Child) {
    // No other test takes ports at this address.
    let ports = [(); 2].map(|()| TcpListener::bind("127.0.0.97:0").unwrap());
    let addresses = ports.map(|port| port.local_addr().unwrap());
    let scheme = if flags.contains(&"--cert-file") { "https" } else { "http" };
    let (clients, peers) =
        (format!("{scheme}://{}", addresses[0]), format!("http://{}", addresses[1]));
    let mut command = Command::new("sh");
    command.args(["-c", WARDEN]).arg(temporary_folder().keep());
    command.args(["--listen-client-urls", &clients, "--advertise-client-urls", &clients]);
    command.args(["--listen-peer-urls", &peers, "--initial-advertise-peer-urls", &peers]);
    command.args(["--initial-cluster", &format!("default={peers}")]).args(flags);
    command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
    (addresses[0], command.spawn().unwrap())
}

fn store_at(members: &str) -> Etcd {
    Etcd::new(&format!("{members}/{}", rand::random::<u64>()), None).unwrap()
}

/// A namespace of its own.
pub fn empty_store() -> Etcd {
    empty_store_at(ETCD.0)
}

fn empty_store_at(etcd: SocketAddr) -> Etcd {
    let store = store_at(&etcd.to_string());
    await_answer(&store);
    store
}

fn await_answer(store: &Etcd) {
    let started = Instant::now();
    while let Err(error) = store.read("") {
        assert!(started.elapsed() < Duration::from_secs(60), "is etcd installed? {error}");
        thread::sleep(Duration::from_millis(100));
    }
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
fn one_address_that_first_leads_to_a_dead_member_is_tried_again() {
    empty_store();
    let balancer = TcpListener::bind("127.0.0.1:0").unwrap();
    let store = store_at(&balancer.local_addr().unwrap().to_string());
    thread::spawn(move || {
        let client = balancer.incoming().flatten().nth(1).unwrap();
        let etcd = TcpStream::connect(ETCD.0).unwrap();
        thread::scope(|scope| {
            scope.spawn(|| io::copy(&mut &client, &mut &etcd));
            io::copy(&mut &etcd, &mut &client)
        })
    });
    assert!(store.read("").unwrap().is_empty());
}

#[test]
fn a_renewed_identity_is_taken_up_once_etcd_refuses_the_old_one_and_a_bad_file_is_not() {
    let folder = temporary_folder();
    let path = |name: &str| folder.path().join(name);
    // Each is its own authority.
    let [trusted, refused] = ["trusted", "refused"].map(|name| {
        let words = format!(
            "req -x509 -subj /CN={name} -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256 -keyout {name}.key \
             -out {name}.crt -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.97"
        );
        let made = Command::new("openssl").args(words.split(' ')).current_dir(&folder).output();
        assert!(made.unwrap().status.success());
        ["crt", "key"].map(|end| fs::read(path(&format!("{name}.{end}"))).unwrap())
    });
    let [certificate, key] =
        ["trusted.crt", "trusted.key"].map(|it| path(it).display().to_string());
    let flags =
        ["--cert-file", &certificate, "--key-file", &key, "--trusted-ca-file", &certificate];
    let (etcd, _process) = start_etcd(&[&flags[..], &["--client-cert-auth"]].concat());
    let open = |identity: &str, contents: &[Vec<u8>; 2]| {
        fs::write(path(identity), contents.concat()).unwrap();
        let tls = EtcdTls { authority: path("trusted.crt"), identity: Some(path(identity)) };
        Etcd::new(&etcd.to_string(), Some(&tls)).unwrap()
    };
    await_answer(&open("first.pem", &trusted));
    let store = open("identity.pem", &refused);
    assert!(store.read("").is_err());
    fs::write(path("identity.pem"), [&trusted[0][..], &refused[1]].concat()).unwrap();
    assert!(store.read("").is_err());
    fs::write(path("identity.pem"), trusted.concat()).unwrap();
    await_answer(&store);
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

/// Makes a request as another program, and says whether etcd has served it.
fn ask(etcd: SocketAddr, path: &str, request: Value) -> bool {
    let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).build());
    agent.post(format!("http://{etcd}/v3/kv/{path}")).send_json(request).is_ok()
}

/// Writes, and compacts up to that write. Returns its revision.
fn write_and_compact(store: &Etcd) -> Revision {
    let revision = store.commit(Commit { guards: Vec::new(), ..creation("key", "value") });
    let revision = revision.unwrap().unwrap();
    store.compact(revision).unwrap();
    revision
}

fn has_revision(etcd: SocketAddr, revision: u64) -> bool {
    ask(etcd, "range", json!({"key": "AA==", "revision": revision}))
}

fn await_compaction(etcd: SocketAddr, store: &Etcd) {
    let (first, started) = (write_and_compact(store), Instant::now());
    while has_revision(etcd, first.0) {
        assert!(started.elapsed() < Duration::from_secs(120), "it was never compacted");
        write_and_compact(store);
    }
}

#[test]
fn an_etcd_that_only_meridians_worlds_use_is_compacted_again_and_again() {
    let (etcd, _process) = start_etcd(&[]);
    let worlds = [(); 2].map(|()| empty_store_at(etcd));
    worlds.iter().cycle().take(4).for_each(|world| await_compaction(etcd, world));
}

#[test]
fn another_programs_history_is_kept_even_after_it_has_deleted_its_keys() {
    for key in ["/locks/a", "/meridian", "/meridian0", "/registry/pods"] {
        let (etcd, _process) = start_etcd(&[]);
        let (store, key) = (empty_store_at(etcd), json!({"key": BASE64_STANDARD.encode(key)}));
        let mut last = Revision::ABSENT;
        for request in ["put", "deleterange"] {
            assert!(ask(etcd, request, key.clone()));
            for _ in 0..3 {
                last = write_and_compact(&store);
                assert!(has_revision(etcd, 2), "after {request} of {key}");
            }
        }
        // Once the owner has dropped it, all that is left is Meridian's.
        assert!(ask(etcd, "compaction", json!({"revision": last.0})));
        await_compaction(etcd, &store);
    }
}

#[test]
fn a_stray_key_stops_compaction_only_while_there_is_room_and_a_programs_history_stops_it_for_good()
{
    for (changes, is_deleted) in [(1, true), (1, false), (9, true)] {
        let (etcd, _process) = start_etcd(&["--quota-backend-bytes", "8388608"]);
        let (store, key) = (empty_store_at(etcd), json!({"key": BASE64_STANDARD.encode("foo")}));
        (0..changes).for_each(|_| assert!(ask(etcd, "put", key.clone())));
        assert!(!is_deleted || ask(etcd, "deleterange", key));
        let is_kept = || (0..8).all(|_| has_revision(etcd, write_and_compact(&store).0.min(2)));
        assert!(is_kept());
        for key in 0..6 {
            store.commit(creation(&key.to_string(), &"x".repeat(500_000))).unwrap();
        }
        if changes == 1 { await_compaction(etcd, &store) } else { assert!(is_kept()) }
    }
}

#[test]
fn the_status_says_that_etcd_is_filling_up_while_it_still_takes_writes() {
    let (etcd, _process) = start_etcd(&["--quota-backend-bytes", "33554432"]);
    let directory = Directory { store: Arc::new(empty_store_at(etcd)) };
    let ledger = Ledger::found(7, town(), &[Report::new(profile(0), 0)]);
    directory.write_ledger(&ledger, Revision::ABSENT, None).unwrap();
    let is_said = || {
        directory
            .status()
            .unwrap()
            .problems
            .iter()
            .any(|it| it.contains("of its 32 MiB, and takes"))
    };
    assert!(!is_said());
    for key in 0..36 {
        directory.store.commit(creation(&key.to_string(), &"x".repeat(500_000))).unwrap();
    }
    assert!(is_said());
    directory.check_writes().unwrap();
}
