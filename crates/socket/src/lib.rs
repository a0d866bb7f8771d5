//! Non-blocking TCP, TLS and WebSocket over mio, for both ends of a connection.
//!
//! With thousands of connections that each carry ten small messages a second, system calls and
//! idle buffers are the cost. So a message is written with one call, from the caller's own bytes,
//! and read with one call, into a buffer that the whole thread shares. A connection holds memory
//! only for what the kernel would not take, or for a message that has half arrived.

mod channel;
mod end;
mod framing;
#[cfg(test)]
mod fuzz;
mod origins;
mod socket;
mod stream;
mod tls;
mod upgrade;

pub use channel::{Channel, TlsChannel};
pub use framing::Inbox;
pub use origins::{Origins, is_local_host};
pub use socket::Socket;
pub use stream::{Buffer, Stream};
pub use tls::{Authority, ClientTls, ServerTls, TlsError};
pub use tungstenite::protocol::frame::coding::CloseCode;

/// Why a connection is over.
#[derive(Debug, thiserror::Error)]
pub enum Ended {
    /// The other end closed it.
    #[error("the other end closed the connection")]
    Closed,
    /// The network failed.
    #[error(transparent)]
    Io(#[from] std::io::Error),
    /// One end did not trust the other, or the bytes were not TLS.
    #[error("TLS failed: {0}")]
    Tls(#[from] rustls::Error),
    /// The other end broke the rules of WebSocket.
    #[error("not a valid WebSocket: {0}")]
    Malformed(String),
    /// The other end sent text.
    #[error("messages must be binary, not text")]
    Text,
    /// The other end began a message that is too long.
    #[error("a message may have at most {limit_bytes} bytes; send less at a time")]
    TooLong {
        /// The most that was allowed.
        limit_bytes: usize,
    },
}

impl Ended {
    fn close_code(&self) -> CloseCode {
        match self {
            Self::Closed => CloseCode::Normal,
            Self::Io(_) | Self::Tls(_) | Self::Malformed(_) => CloseCode::Protocol,
            Self::Text => CloseCode::Unsupported,
            Self::TooLong { .. } => CloseCode::Size,
        }
    }

    fn malformed(problem: impl ToString) -> Self {
        Self::Malformed(problem.to_string())
    }
}
