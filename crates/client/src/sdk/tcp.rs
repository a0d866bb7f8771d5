//! Connecting to a name that has several addresses, of which some may be silent.

use std::{io, net::SocketAddr, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use tokio::{
    net::{TcpStream, lookup_host},
    time::timeout,
};

/// An address has this start on the next, as RFC 8305 advises.
const HEAD_START: Duration = Duration::from_millis(250);

pub(super) async fn connect(host: &str, port: u16) -> io::Result<TcpStream> {
    let addresses = alternate_families(lookup_host((host, port)).await?.collect());
    let tcp = race(addresses.into_iter().map(TcpStream::connect)).await?;
    tcp.set_nodelay(true)?;
    Ok(tcp)
}

/// A player whose IPv6 is broken then waits for only one such address.
fn alternate_families(addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
    let (prefers_ipv4, mut counts) = (addresses.first().is_some_and(SocketAddr::is_ipv4), [0, 0]);
    let mut ranked = Vec::from_iter(addresses.into_iter().map(|address| {
        let family = usize::from(address.is_ipv4() != prefers_ipv4);
        counts[family] += 1;
        (counts[family], family, address)
    }));
    ranked.sort_unstable();
    ranked.into_iter().map(|(.., address)| address).collect()
}

/// Starts each attempt once another has failed or has had its head start. The first to succeed wins.
async fn race<T>(
    mut attempts: impl Iterator<Item: Future<Output = io::Result<T>>>,
) -> io::Result<T> {
    let mut running = FuturesUnordered::new();
    let mut problem = io::Error::new(io::ErrorKind::NotFound, "the name has no address");
    loop {
        running.extend(attempts.next());
        match timeout(HEAD_START, running.next()).await {
            Ok(Some(Ok(winner))) => return Ok(winner),
            Ok(Some(Err(error))) => problem = error,
            Ok(None) => return Err(problem),
            Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn answer(address: &str) -> io::Result<&str> {
        match address {
            "silent" => std::future::pending().await,
            "refusing" => Err(io::ErrorKind::ConnectionRefused.into()),
            _ => Ok(address),
        }
    }

    #[tokio::test]
    async fn an_address_is_reached_behind_silent_and_refusing_ones() {
        let attempts = ["silent", "refusing", "well"].map(answer).into_iter();
        assert_eq!(race(attempts).await.unwrap(), "well");
        let error = race(["refusing"; 2].map(answer).into_iter()).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
    }

    #[test]
    fn the_families_take_turns_in_the_resolvers_order() {
        let [a, b, c] = ["[::2]:1", "[::1]:1", "127.0.0.1:1"].map(|it| it.parse().unwrap());
        assert_eq!(alternate_families(vec![a, b, c]), [a, c, b]);
    }
}
