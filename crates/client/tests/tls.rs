//! The SDK over `wss://`.

use std::{error::Error as AnyError, net::TcpListener, thread, time::Duration};

use meridian_client::{Client, CloseReason, Config, Error};
use meridian_protocol::{join_notice, wire};
use meridian_socket::Authority;
use tokio_tungstenite::tungstenite;

fn message(notice: wire::Notice) -> tungstenite::Message {
    let mut message = Vec::new();
    join_notice(&notice, &mut message);
    message.into()
}

/// Starts a server that answers every Hello with an expired token, and returns its address.
fn doorman(authority: &Authority) -> String {
    let tls = authority.server("localhost").unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("wss://localhost:{}", listener.local_addr().unwrap().port());
    let serve = move |tcp| -> Result<(), Box<dyn AnyError>> {
        let mut socket = tungstenite::accept(rustls::StreamOwned::new(tls.accept()?, tcp))?;
        let greeting = Some(wire::Greeting::default());
        socket.send(message(wire::Notice { greeting, ..Default::default() }))?;
        socket.read()?;
        let close = wire::Close { reason: CloseReason::TokenExpired.into(), ..Default::default() };
        Ok(socket.send(message(wire::Notice { close: Some(close), ..Default::default() }))?)
    };
    thread::spawn(move || listener.incoming().flatten().for_each(|tcp| _ = serve(tcp)));
    url
}

async fn knock(url: &str, trusted: &Authority, patience_s: u64) -> Error {
    let (trusted_pem, patience) = (Some(trusted.to_pem()), Duration::from_secs(patience_s));
    Client::connect(Config { trusted_pem, patience, ..Config::new([url]) }).await.err().unwrap()
}

#[tokio::test]
async fn only_a_trusted_server_is_spoken_to() {
    let [ours, theirs] = [1, 2].map(|byte| Authority::derive(&[byte; 32], "clients").unwrap());
    let url = doorman(&ours);
    let answer = knock(&url, &ours, 60).await;
    assert!(matches!(answer, Error::Closed { reason: CloseReason::TokenExpired, .. }), "{answer}");
    // No wait would mend a certificate, so this doesn't take the day.
    let answer = tokio::time::timeout(Duration::from_secs(20), knock(&url, &theirs, 86_400));
    let answer = answer.await.unwrap();
    assert!(answer.to_string().contains("certificate"), "{answer}");
    assert!(matches!(answer, Error::Unreachable { .. }), "{answer}");
}
