# S200. Behind a proxy, a server with no key lets anybody in

**State:** fixed.

**How it showed.** A server listened on loopback, with `--client-url wss://play.example.com` and a proxy in front, as the guide suggests. Its `--token-key` was forgotten. It started without a warning, and a stranger built an object of 500 m.

**Cause.** `check_exposure` judged only the listening socket, which is one of three things that make a server public.

**Fix.** It also judges the names by which the server is known: `--host` and `--client-url`.
A proxy of which the server was never told shows only in its requests. So a server with neither a key nor `--insecure` refuses a request that names another host, or has a proxy's header (`socket/src/origins.rs`).

**Left.** A proxy that rewrites `Host` and adds no header looks just like a local client. The guide says so.

**Tests.** `a_public_address_for_clients_needs_a_key_though_the_server_listens_on_loopback` and `a_server_without_tokens_lets_nobody_in_through_a_proxy_unless_told_to`, in `cli/tests/security.rs`. Both failed at c9aa2778.
