//! The HTTP exchange that opens a WebSocket.

use std::io::{self, IoSlice};

use tungstenite::{
    client::IntoClientRequest,
    handshake::{client, derive_accept_key, machine::TryParse, server},
    http::{StatusCode, Uri, header::SEC_WEBSOCKET_ACCEPT},
};

use crate::{Channel, Ended, Origins, Stream};

const MAX_HEAD_BYTES: usize = 16 << 10;

/// An exchange that is under way.
#[derive(Default)]
pub(crate) struct Upgrade {
    /// On a client, what the server must answer.
    accept_key: Option<String>,
    /// On a server, the requests that it lets in.
    pub origins: Origins,
    received: Vec<u8>,
    /// Fragments that must wait until it is over.
    pub unsent: Vec<u8>,
}

impl Upgrade {
    /// Begins a client's side.
    pub fn request(url: Uri, stream: &mut Stream<impl Channel>) -> io::Result<Self> {
        let request = url.into_client_request().and_then(client::generate_request);
        let (request, key) = request.map_err(io::Error::other)?;
        stream.send(&[IoSlice::new(&request)]);
        Ok(Self { accept_key: Some(derive_accept_key(key.as_bytes())), ..Self::default() })
    }

    /// Once the exchange is over, returns the bytes that followed it.
    pub fn handle_bytes(
        &mut self,
        bytes: &[u8],
        stream: &mut Stream<impl Channel>,
    ) -> Result<Option<Vec<u8>>, Ended> {
        self.received.extend_from_slice(bytes);
        let head_bytes = match &self.accept_key {
            Some(key) => check_response(&self.received, key)?,
            None => {
                let answer =
                    answer_request(&self.received, &self.origins).map_err(|it| it.send(stream))?;
                answer.iter().for_each(|(_, response)| stream.send(&[IoSlice::new(response)]));
                answer.map(|(length, _)| length)
            }
        };
        if head_bytes.unwrap_or(self.received.len()) > MAX_HEAD_BYTES {
            return Err(Ended::TooLong { limit_bytes: MAX_HEAD_BYTES });
        }
        Ok(head_bytes.map(|length| self.received.split_off(length)))
    }
}

pub(crate) fn check_response(received: &[u8], accept_key: &str) -> Result<Option<usize>, Ended> {
    let parsed = client::Response::try_parse(received).map_err(Ended::malformed)?;
    let Some((length, response)) = parsed else { return Ok(None) };
    let status = response.status();
    let is_accepted = status == StatusCode::SWITCHING_PROTOCOLS
        && response.headers().get(SEC_WEBSOCKET_ACCEPT).is_some_and(|key| key == accept_key);
    if !is_accepted {
        return Err(Ended::Malformed(format!("the server did not upgrade, and answered {status}")));
    }
    Ok(Some(length))
}

/// Once a request is whole, its length and the response.
pub(crate) fn answer_request(
    received: &[u8],
    origins: &Origins,
) -> Result<Option<(usize, Vec<u8>)>, Refusal> {
    let parsed = server::Request::try_parse(received)?;
    if parsed.as_ref().map_or(received.len(), |(length, _)| *length) > MAX_HEAD_BYTES {
        let why =
            format!("A request may have {MAX_HEAD_BYTES} bytes of headers. Send fewer cookies.");
        return Err(Refusal(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE, why));
    }
    let Some((length, request)) = parsed else { return Ok(None) };
    origins.check(request.headers()).map_err(|why| Refusal(StatusCode::FORBIDDEN, why))?;
    let mut response = Vec::new();
    server::write_response(&mut response, &server::create_response(&request)?)?;
    Ok(Some((length, response)))
}

/// Why a request is turned away.
pub(crate) struct Refusal(StatusCode, String);

impl From<tungstenite::Error> for Refusal {
    fn from(error: tungstenite::Error) -> Self {
        Self(StatusCode::BAD_REQUEST, format!("This port speaks only WebSocket. {error}"))
    }
}

impl Refusal {
    fn send(self, stream: &mut Stream<impl Channel>) -> Ended {
        let Self(status, why) = self;
        let response = format!(
            "HTTP/1.1 {status}\r\nContent-Type: text/plain\r\nContent-Length: {}\r\n\
             Connection: close\r\n\r\n{why}\n",
            why.len() + 1
        );
        stream.send(&[IoSlice::new(response.as_bytes())]);
        Ended::Malformed(why)
    }
}
