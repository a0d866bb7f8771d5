//! From where the admin port takes operators' requests.
//!
//! The port has no TLS, and a load balancer needs it open for its checks. So by default another
//! machine finds no route there that takes a token. Browsers and commands ask with `OPTIONS` before
//! they send one, so it never crosses the network.

use std::net::{IpAddr, SocketAddr, UdpSocket};

use axum::{Router, http::StatusCode};

const REFUSAL: &str = "this port has no TLS, so it serves operators only on the server's own \
    machine. Reach it through a tunnel, or start the server with --trust-admin-network\n";

/// Where operators may be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operators {
    /// On the server's machine, or at the end of a tunnel to it.
    OnThisMachine,
    /// On any machine that reaches the port.
    Anywhere,
}

/// The port's routes, for each kind of caller.
pub(crate) struct Routes {
    near: Router,
    far: Router,
}

impl Routes {
    pub fn new(for_all: Router, for_operators: Router, operators: Operators) -> Self {
        let near = for_all.clone().merge(for_operators);
        let far = match operators {
            Operators::OnThisMachine => for_all.fallback((StatusCode::FORBIDDEN, REFUSAL)),
            Operators::Anywhere => near.clone(),
        };
        Self { near, far }
    }

    /// For a connection from `caller` to this machine, whose own programs would come from one of `own`.
    pub fn between(&self, caller: IpAddr, own: &[IpAddr]) -> Router {
        let caller = caller.to_canonical();
        let is_near = own.contains(&caller) || caller.is_loopback();
        if is_near { self.near.clone() } else { self.far.clone() }
    }
}

/// The addresses from which this machine's programs reach its own `address`. If that is an
/// interface's second, the system has them come from its first.
pub(crate) fn own_callers_of(address: SocketAddr) -> Vec<IpAddr> {
    let ip = address.ip().to_canonical();
    let any = if ip.is_ipv4() { IpAddr::from([0; 4]) } else { IpAddr::from([0; 16]) };
    // This sends nothing, and only has the system choose.
    let chosen = UdpSocket::bind((any, 0)).and_then(|socket| {
        socket.connect((ip, address.port()))?;
        socket.local_addr()
    });
    [ip].into_iter().chain(chosen.map(|it| it.ip())).collect()
}

#[cfg(test)]
mod tests {
    use axum::{body::Body, http::Request, routing::get};
    use hyper::service::Service;
    use hyper_util::service::TowerToHyperService;

    use super::*;

    #[test]
    fn a_program_that_dials_a_second_address_of_its_own_machine_is_known_by_the_first() {
        let listener = std::net::TcpListener::bind("127.0.0.5:0").unwrap();
        let address = listener.local_addr().unwrap();
        let caller = std::net::TcpStream::connect(address).unwrap().local_addr().unwrap();
        assert_ne!(caller.ip(), address.ip());
        assert!(own_callers_of(address).contains(&caller.ip()));
    }

    #[test]
    fn another_machine_may_check_health_but_is_no_operator_unless_the_network_is_trusted() {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let answers = |operators, caller: &str| {
            let [for_all, for_operators] =
                ["/ready", "/cluster/status"].map(|path| Router::new().route(path, get("")));
            let routes = Routes::new(for_all, for_operators, operators);
            let routes = routes.between(caller.parse().unwrap(), &["192.0.2.1".parse().unwrap()]);
            ["/ready", "/cluster/status"].map(|path| {
                let request = Request::get(path).body(Body::empty()).unwrap();
                let answer = TowerToHyperService::new(routes.clone()).call(request);
                runtime.block_on(answer).unwrap().status().as_u16()
            })
        };
        assert_eq!(answers(Operators::OnThisMachine, "192.0.2.2"), [200, 403]);
        assert_eq!(answers(Operators::Anywhere, "192.0.2.2"), [200, 200]);
        for near in ["192.0.2.1", "127.0.0.1", "::ffff:127.0.0.1"] {
            assert_eq!(answers(Operators::OnThisMachine, near), [200, 200]);
        }
    }
}
