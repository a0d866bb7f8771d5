# D310. What a player queued in an outage counts as one burst

**State:** open.

**Found by** a model tester of the clients.

**How it showed.** A player drove a held kart with 60 updates a second, under the default cap of 100. Her link was down for 20 s. Once she was back, the kart stood still for 8.4 s, and new moves were over a second late for 26 s.

**Cause.** An account earns nothing while its player is away (`charge` in `access/src/accounts.rs`). `moveLatest` names no term, so a holder can't avoid the backlog.

**No fix was tried.** Credit for the time away must be counted for the whole cluster, or a player earns it once on each server. The totals forget an idle player, so they would have to keep it for the SDKs' patience.

One design was worked out, and not built. The counting server would keep the time of a player's last spending, and grant the time since then to a young connection. That still stalls her until the next report, up to a second later.
And each of her eight connections would be granted the same minute before any had reported, which lets one player send 48,000 messages at once.

**Test.** `a_player_who_kept_within_her_rate_in_an_outage_is_read_as_soon_as_she_is_back` is expected to fail.
