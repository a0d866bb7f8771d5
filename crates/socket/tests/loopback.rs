//! Both ends of a socket over loopback, and each against another implementation.

use std::{
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    thread,
    time::Duration,
};

use meridian_socket::{Authority, ClientTls, Ended, Inbox, ServerTls, Socket};
use mio::{Events, Poll, Token};
use tungstenite::{Message, client::IntoClientRequest};

/// Hands each message to `react`, until the connection ends.
fn drive(mut socket: Socket, mut react: impl FnMut(&mut Socket, &[u8])) -> Ended {
    let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(4));
    let mut inbox = Inbox::default();
    socket.register(poll.registry(), Token(0)).unwrap();
    loop {
        poll.poll(&mut events, Some(Duration::from_secs(60))).unwrap();
        socket.handle_event(events.iter().next().expect("the connection is stuck"));
        while socket.is_readable() {
            let received = socket.receive(&mut inbox);
            inbox.messages().for_each(|message| react(&mut socket, message));
            if let Err(ended) = received {
                socket.close();
                return ended;
            }
        }
    }
}

/// Serves one connection by sending each message back. Returns `host:port`.
fn echo(tls: Option<ServerTls>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        let (tcp, _) = listener.accept().unwrap();
        tcp.set_nonblocking(true).unwrap();
        let socket = Socket::accept(mio::net::TcpStream::from_std(tcp), tls.as_ref(), 32 << 20);
        drive(socket.unwrap(), Socket::send)
    });
    address
}

fn check_echoes(url: &str, tls: Option<&ClientTls>) {
    let sent = [0, 1, 125, 126, 65_535, 65_536, 20 << 20, 3]
        .map(|length| (0..length).map(|i| (i % 251) as u8).collect::<Vec<_>>());
    let mut socket = Socket::connect(url, tls).unwrap();
    sent.iter().for_each(|message| socket.send(message));
    let mut received = Vec::new();
    let ended = drive(socket, |socket, message| {
        received.push(message.to_vec());
        if received.len() == sent.len() {
            socket.close();
        }
    });
    assert!(received == sent, "{} came back before: {ended}", received.len());
}

fn authority(secret: u8) -> Authority {
    Authority::derive(&[secret; 32], "tests").unwrap()
}

fn trusting(secret: u8) -> ClientTls {
    ClientTls::from_pem(authority(secret).to_pem().as_bytes()).unwrap()
}

#[test]
fn messages_of_every_length_come_back() {
    check_echoes(&format!("ws://{}", echo(None)), None);
}

#[test]
fn messages_of_every_length_come_back_under_tls() {
    let address = echo(Some(authority(1).server("127.0.0.1").unwrap()));
    check_echoes(&format!("wss://{address}"), Some(&trusting(1)));
}

#[test]
fn a_server_with_another_secret_or_name_is_not_trusted() {
    for (secret, host) in [(2, "127.0.0.1"), (1, "elsewhere.example")] {
        let address = echo(Some(authority(secret).server(host).unwrap()));
        let socket = Socket::connect(&format!("wss://{address}"), Some(&trusting(1))).unwrap();
        let ended = drive(socket, |_, _| {});
        assert!(matches!(ended, Ended::Tls(rustls::Error::InvalidCertificate(_))), "{ended}");
    }
}

#[test]
fn another_implementation_gets_its_echo_pong_and_goodbye() {
    let (mut client, _) = tungstenite::connect(format!("ws://{}", echo(None))).unwrap();
    client.send(Message::binary("hello")).unwrap();
    assert_eq!(client.read().unwrap(), Message::binary("hello"));
    client.send(Message::Ping("there?".into())).unwrap();
    assert_eq!(client.read().unwrap(), Message::Pong("there?".into()));
    client.close(None).unwrap();
    assert!(client.read().unwrap().is_close());
}

#[test]
fn a_plain_web_request_is_told_what_the_port_is_for() {
    let mut tcp = TcpStream::connect(echo(None)).unwrap();
    tcp.write_all(b"GET / HTTP/1.1\r\nHost: here\r\n\r\n").unwrap();
    let mut answer = String::new();
    tcp.read_to_string(&mut answer).unwrap();
    assert!(answer.starts_with("HTTP/1.1 400") && answer.contains("only WebSocket"), "{answer}");
}

#[test]
fn a_request_with_too_many_cookies_is_told_so() {
    let mut request = format!("ws://{}", echo(None)).into_client_request().unwrap();
    request.headers_mut().insert("Cookie", "a".repeat(16_300).parse().unwrap());
    let error = tungstenite::connect(request).map(drop).unwrap_err();
    assert!(matches!(&error, tungstenite::Error::Http(it) if it.status() == 431), "{error}");
}

#[test]
fn a_goodbye_has_the_code_of_what_was_wrong() {
    let reserved_bit = [0xC2, 0x80, 0, 0, 0, 0];
    let text = [0x81, 0x81, 0, 0, 0, 0, b'a'];
    let too_long = [0x82, 0xFF, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0];
    for (fragment, code) in [(&reserved_bit[..], 1002), (&text, 1003), (&too_long, 1009)] {
        let address = echo(None);
        let tcp = TcpStream::connect(&address).unwrap();
        let (mut client, _) = tungstenite::client(format!("ws://{address}"), tcp).unwrap();
        client.get_mut().write_all(fragment).unwrap();
        let Message::Close(Some(goodbye)) = client.read().unwrap() else { panic!("no goodbye") };
        assert_eq!(u16::from(goodbye.code), code);
    }
}

#[test]
fn under_mutual_tls_a_client_with_no_certificate_is_refused() {
    let (server, _) = authority(1).mutual().unwrap();
    let tls = trusting(1).connect(Authority::MEMBER).unwrap();
    let mut stream = rustls::StreamOwned::new(tls, TcpStream::connect(echo(Some(server))).unwrap());
    let error = stream.read(&mut [0]).unwrap_err().to_string();
    assert!(error.contains("CertificateRequired"), "{error}");
}

#[test]
fn a_reader_is_seen_to_make_progress_while_the_kernel_takes_nothing_new() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("ws://{}", listener.local_addr().unwrap());
    let client = thread::spawn(move || tungstenite::connect(url).unwrap().0);
    let (tcp, _) = listener.accept().unwrap();
    tcp.set_nonblocking(true).unwrap();
    let mut socket = Socket::accept(mio::net::TcpStream::from_std(tcp), None, 100).unwrap();
    let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(4));
    socket.register(poll.registry(), Token(0)).unwrap();
    while !socket.is_open() {
        poll.poll(&mut events, None).unwrap();
        events.iter().for_each(|event| socket.handle_event(event));
        socket.receive(&mut Inbox::default()).unwrap();
    }
    let mut client = client.join().unwrap();
    socket.send(&vec![0; 20 << 20]);

    // The socket is told of no more events, so its own backlog stays as it is.
    let backlog_bytes = socket.backlog_bytes();
    assert!(socket.unread_bytes() > backlog_bytes);
    client.get_mut().read_exact(&mut vec![0; (20 << 20) - backlog_bytes]).unwrap();
    let is_noticed = (0..6000).any(|_| {
        thread::sleep(Duration::from_millis(10));
        socket.unread_bytes() == backlog_bytes
    });
    assert!(is_noticed);
}

#[test]
fn what_comes_after_a_goodbye_is_discarded_even_if_it_is_not_tls() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let tcp = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let client = thread::spawn(move || {
        let stream = rustls::StreamOwned::new(trusting(1).connect("127.0.0.1").unwrap(), tcp);
        let (mut client, _) = tungstenite::client("wss://127.0.0.1", stream).unwrap();
        client.send(Message::binary("unwelcome")).unwrap();
        assert!(client.read().unwrap().is_close());
        let tcp = &mut client.get_mut().sock;
        tcp.read_to_end(&mut Vec::new()).unwrap();
        tcp.write_all(b"this is no TLS record").unwrap();
    });
    let (tcp, _) = listener.accept().unwrap();
    tcp.set_nonblocking(true).unwrap();
    let tls = authority(1).server("127.0.0.1").unwrap();
    let socket = Socket::accept(mio::net::TcpStream::from_std(tcp), Some(&tls), 100).unwrap();
    let ended = drive(socket, |socket, _| socket.close());
    assert!(matches!(ended, Ended::Closed), "{ended}");
    client.join().unwrap();
}
