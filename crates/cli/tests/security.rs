//! Keys, tokens and TLS, from the command line.

use std::{
    fs,
    process::Command,
    time::{Duration, SystemTime},
};

use meridian_access::{Claims, Grant, Role, TokenKey};
use meridian_client::{Client, CloseReason, Config, Error, ObjectId, Place, Pose, World};
use meridian_launcher::{ClusterPlan, LocalCluster};
use tempfile::TempDir;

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

fn secure_town(folder: &TempDir, serve_args: &[&str]) -> LocalCluster {
    let config = "name = 'town'\nregions = [2, 2]\nregion_side_m = 256\nthreshold = 0.02";
    let mut plan = ClusterPlan::new(MERIDIAN, folder.path(), World::from_toml(config).unwrap(), 3);
    plan.is_secure = true;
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
    let key = TokenKey::parse(&fs::read(&cluster.keys().token_key).unwrap()).unwrap();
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
    check_refused(&folder, &status.replace("tls://", ""), "directory");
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
fn caps_without_tokens_are_refused_since_nobody_would_be_a_player() {
    let serve = "serve --data data --secret-file secret --max-rate 10";
    check_refused(&TempDir::new().unwrap(), serve, "--token-key");
}
