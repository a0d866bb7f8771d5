# Security: who may do what, and where that is decided

## Problem

Until now any client could change any object, read any id and look through any avatar. Players must
be kept to their own objects and their own sight, and three of our promises get in the way. A refusal
must mean that the change never took effect, though a retry may come through another server. A client
brings a set from its last server, and can lie about it. And TLS may cost at most 1.3 times the CPU.

## Options

Only the cost of TLS was measured. The rest was settled by counterexample, and the losers were not built.

**Ownership.**

| | |
| --- | --- |
| Store the creator with each object | Ids stay free to choose. But only the owning region can judge, so the time of a refusal says where an object is, and `DUPLICATE_ID` that it exists. A count needs one tally across all regions. |
| **Give each player a range of ids, in its token** | The gateway judges from the token alone, at once and alike for every id. A count is the length of the range. The login service must hand out ranges. |

**Speed.**

| | |
| --- | --- |
| At the gateway | It forgets at each reconnect, so each is a free teleport. And one gateway may let a move through while the next refuses its retry, which would be a wrong answer. |
| **In the avatar's record** | It sees every move, survives a logout, and a retry finds its receipt. It costs every record and every change one empty pointer. |

**Between servers.** A certificate for each server from an authority that the operator runs, or **an
authority derived from the one secret** that servers need anyway. The first can revoke one server.
But servers trust each other wholly, so one that was broken into has the secret for tickets too.

**The cost of TLS.** `meridian bench city --side 4 --servers 4 --seconds 20`, alternately without and
with `--tls`, at 85e04ed. Links between servers are encrypted in both. The 32 cores were shared with
builds, at a load of 39 to 63, so these are rough.

| pair | cores without | cores with | ratio | promises |
| --- | --- | --- | --- | --- |
| 1 | 1.78 | 2.37 | 1.33 | with TLS: late, leaked and stale, by up to 36 ms |
| 2 | 1.80 | 2.07 | 1.15 | all kept |
| 3 | 2.04 | 1.89 | 0.93 | without: late, leaked and stale; with: stale |

The means are 1.87 and 2.11 cores: 1.13 times. The misses came in both modes and were all of time; we
put them down to the load, but did not prove it. In a seventh run, with TLS and no violation, `perf`
found 6% of the servers' samples in rustls and ring. The whole of `city` on 16 servers was tried twice
each way on the same machine. In three runs the bots fell behind, so they are invalid; the fourth,
without TLS, missed on time. They settle nothing.

## Choice

The options in bold. Tokens are checked by `jsonwebtoken`, on ring. A ticket carries a fingerprint of
the claims that it was issued under, so a session's rights never change, and every gateway forbids the
same things. Caps can differ between servers, so a *resent* change that is over a cap on size or count
is answered `FORGOTTEN`.

**Operators.** At first their token only read, since draining and recovering go through the directory, and etcd
knows nothing of our tokens. So every operator needed the secret, with which one can pose as a server. Now any
server passes three kinds of order on to the directory, from its admin port. The clients' port would have brought
TLS, but it faces the internet, and the front must never wait for the directory. The price is that a token on
the admin port, which has no TLS, can now do harm.

## Wrong guesses

- **A false claim in a Watch taught nothing, we thought**, and a test said so. But an unseen object that
  the mirror had was dropped in the first frame, and an unknown id only when the viewer had settled. The
  test settled first. Now both wait, and the test compares the frames before and after. Simulator seeds
  0 to 999 pass either way.
- **A region's stamp would do as the clock for speed.** It stands still after any machine's clock has
  jumped ahead and come back, which would have frozen every player. The gateway's wall clock goes with
  each move instead. Found by reading, before it was built.
- **Closing a connection when its token expired.** That is a final close, so a client that had
  already been given a new token would have lost its session. Now the server redirects it to itself first.
