//! Keys, tokens and TLS, from the command line.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    os::unix::fs::MetadataExt,
    path::Path,
    process::Command,
    thread,
    time::{Duration, SystemTime},
};

use meridian_access::{Claims, Grant, Role, SECRET_MARK, TokenKey};
use meridian_client::{Client, CloseReason, Config, Error, ObjectId, Place, Pose, World};
use meridian_directory::{EmbeddedService, Order, Phase};
use meridian_launcher::{ClusterPlan, LocalCluster, Port, ServerPlan};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio_tungstenite::tungstenite::{self, ClientRequestBuilder};

const MERIDIAN: &str = env!("CARGO_BIN_EXE_meridian");

/// Runs `meridian` in `folder`, and returns its answer or its complaint.
fn meridian(folder: &TempDir, arguments: &str) -> Result<String, String> {
    let output =
        Command::new(MERIDIAN).current_dir(folder).args(arguments.split(' ')).output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap().trim().to_owned();
    if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
}

#[track_caller]
fn check_refused(folder: &TempDir, arguments: &str, words: &str) {
    let complaint = meridian(folder, arguments).unwrap_err();
    assert!(complaint.contains(words), "{complaint}");
}

fn secure_plan(folder: &TempDir) -> ClusterPlan {
    let config = "name = 'town'\nregions = [2, 2]\nregion_side_m = 256\nthreshold = 0.02";
    let mut plan = ClusterPlan::new(MERIDIAN, folder.path(), World::from_toml(config).unwrap(), 3);
    plan.is_secure = true;
    plan
}

fn secure_town(folder: &TempDir, serve_args: &[&str]) -> LocalCluster {
    let mut plan = secure_plan(folder);
    plan.servers.iter_mut().for_each(|it| it.args.extend(serve_args.iter().map(|&arg| arg.into())));
    LocalCluster::start(plan).unwrap()
}

#[tokio::test]
async fn a_player_logs_in_over_tls_with_a_token_and_is_held_to_the_caps() {
    let folder = TempDir::new().unwrap();
    let cluster = secure_town(&folder, &["--max-size=2.5"]);
    let trusted_pem = fs::read_to_string(&cluster.keys().authority).ok();
    let tokenless = Config { trusted_pem, ..Config::new(cluster.urls()) };
    let refusal = Client::connect(tokenless.clone()).await.err();
    assert!(matches!(refusal, Some(Error::Closed { reason: CloseReason::Unauthenticated, .. })));

    let mint = "token --token-key token.key --world town player ada --avatar 1 --objects 10-19";
    let config = Config { token: meridian(&folder, mint).unwrap(), ..tokenless };
    let pose =
        |size_mm| Pose { place: Place::new(400_000, 400_000, 0), size_mm, ..Pose::default() };
    let ada = Client::log_in(config, ObjectId(1), pose(1800), b"").await.unwrap();
    for (id, size_mm, is_allowed) in [(10, 2500, true), (11, 2501, false), (20, 1, false)] {
        assert_eq!(ada.create(ObjectId(id), pose(size_mm), b"").await.is_ok(), is_allowed);
    }
}

#[tokio::test]
async fn a_session_outlives_its_token_only_if_it_is_given_a_new_one() {
    let folder = TempDir::new().unwrap();
    let cluster = secure_town(&folder, &[]);
    let key = TokenKey::secret(&fs::read(&cluster.keys().token_key).unwrap()).unwrap();
    let token = |life_s| {
        let expires_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + life_s;
        let grant = Grant::new("game", Role::Service);
        key.mint("town", &Claims { grant, expires_s, starts_s: 0 }).unwrap()
    };
    let trusted_pem = fs::read_to_string(&cluster.keys().authority).ok();
    let config = Config { trusted_pem, token: token(15), ..Config::new(cluster.urls()) };
    let renewed = Client::connect(config.clone()).await.unwrap();
    let lapsed = Client::connect(config).await.unwrap();
    renewed.set_token(token(3600));
    tokio::time::sleep(Duration::from_secs(17)).await;

    let pose = Pose { size_mm: 1, ..Pose::default() };
    renewed.create(ObjectId(1), pose, b"").await.unwrap();
    let refusal = lapsed.create(ObjectId(2), pose, b"").await;
    assert!(matches!(refusal, Err(Error::Closed { reason: CloseReason::TokenExpired, .. })));
}

#[test]
fn the_directory_serves_only_those_who_hold_the_secret() {
    let folder = TempDir::new().unwrap();
    let mut cluster = secure_town(&folder, &[]);
    let status = format!("status --directory {}", cluster.directory().address());
    meridian(&folder, &format!("{status} --secret-file secret")).unwrap();

    meridian(&folder, "keys other").unwrap();
    check_refused(&folder, &status, "give --secret-file");
    check_refused(&folder, &format!("{status} --secret-file other/secret"), "certificate");
    let from_windows = fs::read_to_string(&cluster.keys().secret).unwrap().replace('\n', "\r\n");
    fs::write(folder.path().join("copy"), from_windows).unwrap();
    meridian(&folder, &format!("{status} --secret-file copy")).unwrap();
    check_refused(&folder, &status.replace("tls://", ""), "directory");
}

#[test]
fn a_command_that_does_not_trust_the_server_names_the_flag_for_that() {
    let folder = TempDir::new().unwrap();
    let cluster = secure_town(&folder, &[]);
    let output = Command::new(MERIDIAN)
        .args(["object", "1", "--server", &cluster.urls()[0]])
        .env("SSL_CERT_FILE", stranger(&folder))
        .output();
    let complaint = String::from_utf8(output.unwrap().stderr).unwrap();
    assert!(complaint.contains("UnknownIssuer") && complaint.contains("--trust"), "{complaint}");
}

/// The certificate of an authority with another name than the cluster's.
fn stranger(folder: &TempDir) -> std::path::PathBuf {
    let path = folder.path().join("stranger.pem");
    let authority = meridian_socket::Authority::derive(&[1; 32], "strangers").unwrap();
    fs::write(&path, authority.to_pem()).unwrap();
    path
}

#[test]
fn an_etcd_that_turns_a_client_away_is_not_taken_for_one_that_is_down() {
    let folder = TempDir::new().unwrap();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let status = |address| format!("status --directory etcd://{address}");
    let (up, down) = (status(listener.local_addr().unwrap()), Port::reserve().unwrap());
    thread::spawn(move || listener.incoming().for_each(drop));
    stranger(&folder);
    check_refused(&folder, &up, "--etcd-authority");
    check_refused(&folder, &format!("{up} --etcd-authority stranger.pem"), "--etcd-identity");
    check_refused(&folder, &status(down.address()), "is it running?");
}

/// The options with which a bearer goes through a server's admin port, with no other credentials.
fn as_bearer(folder: &TempDir, cluster: &LocalCluster, token_arguments: &str) -> String {
    let token = meridian(folder, &format!("token --token-key {token_arguments}")).unwrap();
    format!("--admin {} --token {token}", cluster.admin_url(2))
}

#[test]
fn an_operators_token_is_enough_to_see_the_status_to_drain_and_to_recover() {
    let folder = TempDir::new().unwrap();
    let mut cluster = secure_town(&folder, &[]);
    let olga = as_bearer(&folder, &cluster, "token.key --world town operator olga");
    let run = |command: &str| meridian(&folder, &format!("{command} {olga}"));
    assert!(run("status").unwrap().contains("server-1"));
    check_refused(&folder, &format!("drain server-0 {olga}"), "add a server first");

    cluster.add(ServerPlan::default()).unwrap();
    cluster.wait_until_ready().unwrap();
    assert!(run("drain server-0").unwrap().contains("Drained"));
    assert!(fs::read_to_string(cluster.log_file(2)).unwrap().contains("olga"));

    [1, 3].into_iter().for_each(|server| cluster.kill(server));
    let offers_all = || {
        let copies = cluster.status().unwrap().servers.swap_remove(2).health.unwrap().stopped;
        copies.len() == 4
    };
    let is_offered = (0..1800).any(|_| {
        thread::sleep(Duration::from_millis(100));
        offers_all()
    });
    assert!(is_offered);
    assert!(run("recover --accept-loss").unwrap().contains("Recovered 4 regions"));
}

#[test]
fn a_command_sends_no_token_to_a_port_that_takes_none_from_its_machine() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let status = format!("status --admin {} --token olgas", listener.local_addr().unwrap());
    let port = thread::spawn(move || {
        let (mut stream, _) = listener.accept().unwrap();
        let lines = BufReader::new(&stream).lines().map(Result::unwrap);
        let request = String::from_iter(lines.take_while(|line| !line.is_empty()));
        stream.write_all(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 6\r\n\r\ntunnel").unwrap();
        request
    });
    check_refused(&TempDir::new().unwrap(), &status, "tunnel");
    assert!(!port.join().unwrap().contains("olgas"));
}

#[test]
fn no_other_token_sees_the_status_drains_or_recovers() {
    let folder = TempDir::new().unwrap();
    let mut cluster = secure_town(&folder, &[]);
    cluster.add(ServerPlan::default()).unwrap();
    meridian(&folder, "keys other").unwrap();
    for (token_arguments, words) in [
        ("token.key --world town player ada --avatar 1", "not an operator's"),
        ("token.key --world town service game", "not an operator's"),
        ("token.key --world town --hours 0 operator olga", "expired"),
        ("token.key --world city operator olga", "world"),
        ("other/token.key --world town operator olga", "sign"),
    ] {
        let bearer = as_bearer(&folder, &cluster, token_arguments);
        for command in ["status", "drain server-0", "drain --undo 0", "recover --accept-loss"] {
            check_refused(&folder, &format!("{command} {bearer}"), words);
        }
    }
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let tokenless = agent.post(format!("{}/cluster/orders", cluster.admin_url(2)));
    let refusal = tokenless.send_json(Order::Recover(Vec::new())).unwrap_err();
    assert!(matches!(refusal, ureq::Error::StatusCode(401)), "{refusal}");
    assert!(cluster.ledger().unwrap().listings.values().all(|it| it.phase != Phase::Draining));
}

/// A library that sets back the wall clock of the process that preloads it.
fn late_clock(folder: &TempDir, by_ms: u32) -> String {
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/late_clock.c");
    let library = folder.path().join("late_clock.so").display().to_string();
    let arguments = ["-shared", "-fPIC", &format!("-DLATE_MS={by_ms}"), source, "-o", &library];
    assert!(Command::new("cc").args(arguments).status().unwrap().success());
    library
}

#[test]
fn a_bans_length_counts_from_the_clusters_time_and_not_the_commands() {
    let folder = TempDir::new().unwrap();
    let cluster = secure_town(&folder, &[]);
    let token = meridian(&folder, "token --token-key token.key --world town service olga").unwrap();
    let ban = format!("ban --server {} --trust authority.pem --token {token}", cluster.urls()[0]);
    let mut late = Command::new(MERIDIAN);
    late.current_dir(&folder).env("LD_PRELOAD", late_clock(&folder, 3_600_000));
    assert!(late.args(ban.split(' ')).args(["eve", "--for", "30m"]).status().unwrap().success());
    assert!(meridian(&folder, &ban).unwrap().contains("eve"));
}

#[test]
fn an_expired_token_is_refused_though_the_others_clocks_seem_a_little_behind() {
    let folder = TempDir::new().unwrap();
    let library = late_clock(&folder, 1900);
    let mut plan = secure_plan(&folder);
    for server in &mut plan.servers[..2] {
        server.env.push(("LD_PRELOAD".into(), library.clone()));
    }
    let cluster = LocalCluster::start(plan).unwrap();
    let bearer = as_bearer(&folder, &cluster, "token.key --world town --hours 0 operator olga");
    check_refused(&folder, &format!("status {bearer}"), "expired");
}

#[test]
fn nothing_listens_publicly_without_authentication_unless_told_to() {
    let folder = TempDir::new().unwrap();
    meridian(&folder, "keys .").unwrap();
    let serve = "serve --data data --secret-file secret --peers 0 --admin 0 --clients 0.0.0.0:0";
    check_refused(&folder, serve, "--token-key, or say --insecure");
    check_refused(&folder, "directory --data data --listen 0.0.0.0:0", "--secret-file, or say");
}

#[test]
fn a_public_address_for_clients_needs_a_key_though_the_server_listens_on_loopback() {
    let folder = TempDir::new().unwrap();
    meridian(&folder, "keys .").unwrap();
    // The key of the certificate is read after this check, so a server that passes it ends too.
    let serve = "serve --data data --secret-file secret --admin 127.0.0.1:0 --peers 127.0.0.1:0 \
                 --clients 127.0.0.1:0 --tls-cert absent --tls-key absent";
    for public in ["--client-url wss://play.example.com", "--host 192.0.2.1"] {
        check_refused(&folder, &format!("{serve} {public}"), "--token-key, or say --insecure");
        for remedy in ["--insecure", "--token-key token.key"] {
            check_refused(&folder, &format!("{serve} {public} {remedy}"), "can't read absent");
        }
    }
    check_refused(&folder, &format!("{serve} --client-url ws://[::1]:80"), "can't read absent");
}

#[test]
fn a_command_that_is_turned_away_over_http_is_told_the_reason() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let command = format!("object 1 --server ws://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            _ = std::io::Read::read(&mut stream, &mut [0; 4096]);
            _ = stream
                .write_all(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 11\r\n\r\nno proxies\n");
        }
    });
    check_refused(&TempDir::new().unwrap(), &command, "403 Forbidden: no proxies");
}

#[test]
fn a_server_without_tokens_lets_nobody_in_through_a_proxy_unless_told_to() {
    let folder = TempDir::new().unwrap();
    let world = "name = 'town'\nregions = [1, 1]\nregion_side_m = 100\nthreshold = 0.02";
    let world = World::from_toml(world).unwrap();
    let mut cluster =
        LocalCluster::start(ClusterPlan::new(MERIDIAN, folder.path(), world, 1)).unwrap();
    let address = cluster.urls()[0].replace("ws://", "");
    let admits = |(host, header): (&str, &str)| {
        let request = ClientRequestBuilder::new(format!("ws://{host}").parse().unwrap());
        let stream = std::net::TcpStream::connect(&address).unwrap();
        match tungstenite::client(request.with_header(header, "192.0.2.1"), stream) {
            Err(tungstenite::HandshakeError::Failure(tungstenite::Error::Http(refusal))) => {
                assert_eq!(refusal.status(), 403);
                false
            }
            admitted => admitted.map(|_| true).unwrap(),
        }
    };
    let requests = [
        ("localhost:7400", "X-Other"),
        ("play.example.com", "X-Other"),
        ("localhost:7400", "X-Forwarded-For"),
    ];
    assert_eq!(requests.map(admits), [true, false, false]);

    cluster.plan_mut(0).args = vec!["--insecure".to_owned()];
    cluster.restart(0).unwrap();
    cluster.wait_until_ready().unwrap();
    assert_eq!(requests.map(admits), [true; 3]);
}

#[test]
fn a_worlds_data_and_its_servers_logs_are_closed_to_other_users() {
    let folder = TempDir::new().unwrap();
    let cluster = secure_town(&folder, &[]);
    let is_open = |path: &Path| fs::metadata(path).unwrap().mode() & 0o077 != 0;
    let logs = fs::read_dir(folder.path()).unwrap().map(|it| it.unwrap().path().join("log"));
    let logs = Vec::from_iter(logs.filter(|it| it.is_dir()));
    assert!(logs.len() >= 3);
    assert!(!logs.iter().any(|log| is_open(log)) && !is_open(cluster.log_file(0)));
}

#[test]
fn a_hangup_does_not_pretend_to_reload_a_key_that_systemd_has_copied() {
    let folder = TempDir::new().unwrap();
    let mut plan = secure_plan(&folder);
    plan.servers[0].env.push(("CREDENTIALS_DIRECTORY".into(), folder.path().display().to_string()));
    let cluster = LocalCluster::start(plan).unwrap();
    kill_process(Pid::from_raw(cluster.pids()[0].unwrap() as i32).unwrap(), Signal::HUP).unwrap();
    let log = || fs::read_to_string(cluster.log_file(0)).unwrap();
    let began = std::time::Instant::now();
    while !log().contains("certificate and") && began.elapsed() < Duration::from_secs(60) {
        thread::sleep(Duration::from_millis(50));
    }
    assert!(log().contains("LoadCredential") && !log().contains("reloaded the"), "{}", log());
    let unit = include_str!("../../../deploy/meridian.service");
    assert!(unit.contains("--token-key /etc/meridian/token.key") && unit.contains("ExecReload="));
}

#[test]
fn a_server_without_tokens_lets_in_only_local_and_allowed_web_pages() {
    let folder = TempDir::new().unwrap();
    let world = "name = 'town'\nregions = [1, 1]\nregion_side_m = 100\nthreshold = 0.02";
    let world = World::from_toml(world).unwrap();
    let mut cluster =
        LocalCluster::start(ClusterPlan::new(MERIDIAN, folder.path(), world, 1)).unwrap();
    let url = cluster.urls().remove(0);
    let admits = |origin: &str| {
        let request = ClientRequestBuilder::new(url.parse().unwrap()).with_header("Origin", origin);
        match tungstenite::connect(request) {
            Err(tungstenite::Error::Http(refusal)) if refusal.status() == 403 => false,
            admitted => admitted.map(|_| true).unwrap(),
        }
    };
    let pages = ["http://localhost:8000", "https://game.example", "https://evil.example"];
    assert_eq!(pages.map(admits), [true, false, false]);

    cluster.plan_mut(0).args = ["--allow-origin", "https://game.example"].map(String::from).into();
    cluster.restart(0).unwrap();
    cluster.wait_until_ready().unwrap();
    assert_eq!(pages.map(admits), [true, true, false]);
}

#[test]
fn a_command_that_lacks_the_secret_is_not_told_that_the_directory_is_down() {
    let (folder, address) = (TempDir::new().unwrap(), "127.0.0.1:0".parse().unwrap());
    let directory = EmbeddedService::start(folder.path(), address, Some(&[7; 32])).unwrap();
    check_refused(&folder, &format!("status --directory {}", directory.address()), "--secret-file");
}

#[test]
fn caps_without_tokens_are_refused_since_nobody_would_be_a_player() {
    let serve = "serve --data data --secret-file secret --max-rate 10";
    check_refused(&TempDir::new().unwrap(), serve, "--token-key");
}

#[tokio::test]
async fn a_hangup_reloads_the_certificate_and_the_keys_together_or_not_at_all() {
    let folder = TempDir::new().unwrap();
    let path = |name| folder.path().join(name);
    // Writes a certificate and a token key, and returns what a client needs for them.
    let issue = |secret: &str| {
        let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        fs::write(path("chain.pem"), made.cert.pem()).unwrap();
        fs::write(path("key.pem"), made.signing_key.serialize_pem()).unwrap();
        fs::write(path("login.key"), SECRET_MARK.to_owned() + &secret.repeat(32)).unwrap();
        let token = meridian(&folder, "token --token-key login.key --world town service game");
        (Some(made.cert.pem()), token.unwrap())
    };
    let old = issue("a");
    let config = "name = 'town'\nregions = [2, 2]\nregion_side_m = 256\nthreshold = 0.02";
    let mut plan = ClusterPlan::new(MERIDIAN, path("world"), World::from_toml(config).unwrap(), 1);
    for (flag, name) in
        [("tls-cert", "chain.pem"), ("tls-key", "key.pem"), ("token-key", "login.key")]
    {
        plan.servers[0].args.push(format!("--{flag}={}", path(name).display()));
    }
    let cluster = LocalCluster::start(plan).unwrap();
    let connect = |(trusted_pem, token)| {
        let url = cluster.urls()[0].replace("ws:", "wss:");
        Client::connect(Config { trusted_pem, token, ..Config::new([url]) })
    };
    let hang_up = async |awaited: &str| {
        let pid = Pid::from_raw(cluster.pids()[0].unwrap() as i32).unwrap();
        kill_process(pid, Signal::HUP).unwrap();
        let logged = async {
            while !fs::read_to_string(cluster.log_file(0)).unwrap().contains(awaited) {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), logged).await.expect(awaited);
    };

    issue("b");
    fs::write(path("login.key"), "").unwrap();
    hang_up("keeping the old certificate and keys: can't use").await;
    connect(old.clone()).await.unwrap();

    for (years, complaint) in [([2000, 2001], "has expired"), ([3000, 3001], "is not valid yet")] {
        let mut params = rcgen::CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
        [params.not_before, params.not_after] = years.map(|it| rcgen::date_time_ymd(it, 1, 1));
        let key = rcgen::KeyPair::generate().unwrap();
        issue("b");
        fs::write(path("chain.pem"), params.self_signed(&key).unwrap().pem()).unwrap();
        fs::write(path("key.pem"), key.serialize_pem()).unwrap();
        hang_up(complaint).await;
        connect(old.clone()).await.unwrap();
    }

    let new = issue("c");
    hang_up("reloaded the certificate").await;
    connect(new.clone()).await.unwrap();
    let refusal = connect((new.0, old.1)).await.err();
    assert!(matches!(refusal, Some(Error::Closed { reason: CloseReason::Unauthenticated, .. })));
}

#[test]
fn a_file_is_a_shared_secret_only_if_it_or_the_operator_says_so() {
    let folder = TempDir::new().unwrap();
    meridian(&folder, "keys .").unwrap();
    fs::write(folder.path().join("bare"), rcgen::KeyPair::generate().unwrap().public_key_raw())
        .unwrap();
    // The certificate is read after the keys, so a server that gets so far has taken those.
    let serve = "serve --data data --secret-file secret --peers 0 --admin 0 --clients 0 \
                 --tls-cert missing --tls-key missing --token-key";
    check_refused(&folder, &format!("{serve} bare"), "write secret: before");
    check_refused(&folder, &format!("{serve} secret:bare"), "can't read missing");
    check_refused(&folder, &format!("{serve} token.key"), "can't read missing");
}

#[test]
fn with_an_operators_key_each_key_signs_for_its_own_roles_in_every_command() {
    let folder = TempDir::new().unwrap();
    let mut cluster = secure_town(&folder, &[]);
    fs::write(folder.path().join("ops.key"), format!("{SECRET_MARK}{}", "o".repeat(64))).unwrap();
    let key = format!("--operator-key={}", folder.path().join("ops.key").display());
    let server = cluster.add(ServerPlan { args: vec![key], ..ServerPlan::default() }).unwrap();
    cluster.wait_until_ready().unwrap();
    let run = |command: &str, role: &str| {
        let mint = format!("token --token-key ops.key --world town {role} olga");
        let (token, url) = (meridian(&folder, &mint).unwrap(), &cluster.urls()[server]);
        meridian(
            &folder,
            &format!("{command} --server {url} --trust authority.pem --token {token}"),
        )
    };
    assert!(run("export world.jsonl", "operator").unwrap().contains("Exported 0 objects"));
    assert!(run("ban eve --for 1h", "operator").unwrap().contains("is banned"));
    assert!(run("object 1", "operator").unwrap_err().contains("no object has this id"));
    assert!(run("import world.jsonl", "service").unwrap_err().contains("--operator-key"));
}
