//! Certificates and keys as other tools write them, and certificates that run out.

use std::{
    fs,
    process::Command,
    time::{Duration, SystemTime},
};

use meridian_client::{Client, Config};
use meridian_launcher::{Keys, ServerPlan};
use rcgen::{BasicConstraints, CertificateParams, IsCa, KeyPair};
use tempfile::TempDir;

use crate::{
    monitoring::{get, scrape},
    stage::{MERIDIAN, Stage, assert_says, eventually, output_of},
};

/// A certificate for 127.0.0.1 that has been valid for ten days, and will be for this much longer.
fn lasting(left: Duration) -> CertificateParams {
    let mut params = CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
    params.not_before = (SystemTime::now() - Duration::from_hours(240)).into();
    params.not_after = (SystemTime::now() + left).into();
    params
}

/// Writes `chain.pem` and `key.pem`, and returns the first.
fn issue(folder: &TempDir, params: &CertificateParams) -> String {
    let key = KeyPair::generate().unwrap();
    let chain = params.self_signed(&key).unwrap().pem();
    fs::write(folder.path().join("key.pem"), key.serialize_pem()).unwrap();
    fs::write(folder.path().join("chain.pem"), &chain).unwrap();
    chain
}

/// Adds a server that has those files, and returns its address.
fn add_server(stage: &mut Stage) -> String {
    let flag = |name, file| format!("--tls-{name}={}", stage.folder.path().join(file).display());
    let args = vec![flag("cert", "chain.pem"), flag("key", "key.pem")];
    let server = stage.cluster.add(ServerPlan { args, ..ServerPlan::default() }).unwrap();
    eventually("its share", || stage.cluster.status().is_ok_and(|it| it.copies == 2));
    stage.cluster.urls()[server].replace("ws:", "wss:")
}

#[test]
fn an_expired_certificate_shows_everywhere_and_its_renewal_is_taken_up_without_a_signal() {
    let mut stage = Stage::new(1);
    issue(&stage.folder, &lasting(Duration::from_secs(1)));
    let url = add_server(&mut stage);
    eventually("the problem", || {
        stage.run("status").unwrap().contains("server-1's certificate has expired")
    });
    assert!(get(&stage, 1, "/ready").is_err());
    let metrics = scrape(&stage, 1);
    assert!(metrics["certificate_days_left"] < 0.0 && metrics["certificate_overdue"] == 1.0);
    assert_says(&fs::read_to_string(stage.cluster.log_file(1)).unwrap(), "certificate has expired");

    issue(&stage.folder, &lasting(Duration::from_hours(36)));
    eventually("the warning", || {
        stage.run("status").unwrap().contains("server-1's certificate ends in")
    });
    eventually("its return", || get(&stage, 1, "/ready").is_ok());
    let trusted_pem = Some(issue(&stage.folder, &lasting(Duration::from_hours(80 * 24))));
    eventually("the renewal", || scrape(&stage, 1)["certificate_overdue"] == 0.0);
    assert_eq!(scrape(&stage, 1)["certificate_days_left"].round(), 80.0);
    stage.runtime.block_on(Client::connect(Config { trusted_pem, ..Config::new([url]) })).unwrap();
}

#[test]
fn a_client_trusts_each_of_some_joined_files_and_is_told_what_is_wrong_with_an_authoritys_own_certificate()
 {
    let mut stage = Stage::new(1);
    let params = lasting(Duration::from_hours(80 * 24));
    let (other, own) = (issue(&stage.folder, &params), issue(&stage.folder, &params));
    let url = add_server(&mut stage);
    fs::write(stage.folder.path().join("joined.pem"), other.trim().to_owned() + &own).unwrap();
    assert_says(
        &stage.run(&format!("export out --server {url} --trust joined.pem")).unwrap(),
        "0 objects",
    );

    let mut params = params;
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    issue(&stage.folder, &params);
    stage.cluster.restart(1).unwrap();
    stage.settle();
    assert_says(
        &stage.run(&format!("object 1 --server {url} --trust chain.pem")).unwrap_err(),
        "CA:FALSE",
    );
}

#[test]
fn a_key_or_certificate_in_the_wrong_form_is_refused_with_the_way_to_convert_it() {
    let folder = TempDir::new().unwrap();
    Keys::make(folder.path()).unwrap();
    issue(&folder, &lasting(Duration::from_hours(24)));
    let run = |program, words: &str| {
        output_of(Command::new(program).current_dir(&folder).args(words.split(' ')))
    };
    for conversion in [
        "x509 -in chain.pem -outform der -out chain.der",
        "pkey -in key.pem -outform der -out key.der",
        "pkey -in key.pem -aes128 -passout pass:sesame -out locked.pem",
        "ec -in key.pem -aes128 -passout pass:sesame -out old.pem",
        "req -x509 -subj /CN=a -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-521 -keyout p521.key -out p521.crt",
        "genpkey -algorithm ed25519 -out other.key",
    ] {
        run("openssl", conversion).unwrap();
    }
    for (identity, parts) in
        [("p521.pem", ["p521.crt", "p521.key"]), ("mixed.pem", ["chain.pem", "other.key"])]
    {
        let parts = parts.map(|name| fs::read(folder.path().join(name)).unwrap());
        fs::write(folder.path().join(identity), parts.concat()).unwrap();
    }
    let serve = "serve --data data --secret-file secret --peers 0 --admin 0 --clients 0";
    let etcd = "status --directory etcd://127.0.0.1:1 --etcd-authority";
    for (words, file, problem) in [
        (format!("{serve} --tls-cert chain.der --tls-key key.pem"), "chain.der", "-inform der"),
        (format!("{serve} --tls-cert chain.pem --tls-key key.der"), "key.der", "-inform der"),
        (format!("{serve} --tls-cert chain.pem --tls-key locked.pem"), "locked.pem", "passphrase"),
        (format!("{serve} --tls-cert chain.pem --tls-key old.pem"), "old.pem", "passphrase"),
        (format!("{serve} --tls-cert key.pem --tls-key chain.pem"), "key.pem", "no certificate"),
        (format!("{etcd} chain.der"), "chain.der", "-inform der"),
        (format!("{etcd} chain.pem --etcd-identity locked.pem"), "locked.pem", "passphrase"),
        (format!("{etcd} chain.pem --etcd-identity p521.pem"), "p521.pem", "P-256"),
        (format!("{etcd} chain.pem --etcd-identity mixed.pem"), "mixed.pem", "not that of"),
        (
            "object 1 --server wss://127.0.0.1:1 --trust chain.der".into(),
            "chain.der",
            "-inform der",
        ),
    ] {
        let complaint = run(MERIDIAN, &words).unwrap_err();
        [file, problem].iter().for_each(|it| assert_says(&complaint, it));
    }
}

#[test]
fn a_strict_client_accepts_the_certificate_that_a_server_issues_itself() {
    let mut stage = Stage::new(1);
    let server = stage
        .cluster
        .add(ServerPlan { args: vec!["--tls".into()], ..ServerPlan::default() })
        .unwrap();
    stage.settle();
    let address = stage.cluster.urls()[server].split_once("://").unwrap().1.to_owned();
    let mut client = Command::new("openssl");
    client.args(["s_client", "-x509_strict", "-verify_return_error", "-purpose", "sslserver"]);
    client
        .args(["-verify_ip", "127.0.0.1", "-connect", &address, "-CAfile"])
        .arg(&stage.cluster.keys().authority);
    assert_says(&output_of(&mut client).unwrap_or_else(|it| it), "Verify return code: 0 (ok)");
}
