# H310. A frozen or vanished client stays for good

**State:** fixed.

**Found by** a model tester of the clients.

**How it showed.** Behind the shipped HAProxy, a vanished player in a quiet place kept her avatar and the ball for 471 s, with 5 s of grace. One suspended game made `meridian drain` fail. Eight such connections on one server locked the player out.

**Cause.** Pings went only with frames, so the only test of an idle client was its socket, which a proxy or the client's kernel keeps alive. A drain waited for clients to follow its Redirects. One server refused a ninth connection, so the cluster never counted more than eight, and never closed the oldest.

**Fix.** An idle viewer is pinged every 6 s. One that has ever answered a ping, and says nothing through four, is closed. A drain closes a client that it has asked to leave for 20 s, once that has no call open. A server closes its own oldest connection of a player.

**Tests.** Those of idle and frozen clients in `node/src/front/talk_tests.rs`, and `a_ninth_connection_to_one_server_is_let_in_and_the_oldest_makes_room`. An older test of the cap now needs 16 connections of one instant for its refusal.

**Cost.** A ping and a pong every 6 s for an idle viewer, as a busy one has every 5.

**What a tester of the fix found.** A client that vanished before its first pong still stayed, and so did a paced one whose frames had all been reported. Both are now probed. Only the first has a test in the project.

**A healthy client on 20 kbit/s** was closed behind 100 kB of messages, since the server guessed how long notices take. Taking the narrowest link to be 8 kbit/s mended that, but a frozen client then stayed for minutes after such a burst.
Now a ping follows every 8 kB of notices, so a slow reader shows that it reads. It is given time only for the longest run between two pings, up to a minute, and a pong for the latest ping ends that. The tests are the last two in `talk_tests.rs`.

**That fix brought the bug back**, as a second model tester found: a frozen player who was sent 2 kB of messages a second stayed. Each ping behind 8 kB put the next probe off, and only probes count as unanswered.
Those pings now put nothing off, and a run of under 12 s earns no more time. It costs such a listener one more ping in 6 s. The test is `a_frozen_viewer_that_is_sent_a_steady_stream_of_messages_is_closed_as_soon_as_any`.

## Two more cases

A third model tester found both on real processes, in a place where something moves.

- **A frozen viewer that sends no reports stayed.** After 10 s the pacer took it for one that never answers. Frames then carried each ping that was due, and only probes counted as unanswered.
  Now any ping that is owed counts, once in 6 s, so such a viewer goes after 28 s. The test is `a_silent_client_is_given_up_though_every_ping_rides_on_a_frame`.
- **A healthy listener at 20 kbit/s was closed after 15 s**, behind 100 kB of messages, as on 0.3.0. Its frame waited behind them, and only reports counted as reading. A pong for the pings among the notices now does too.
  The test is `a_viewer_whose_frames_wait_behind_messages_at_20_kbit_a_second_gets_them_all`. So a game that takes no frames stays for as long as it is sent 8 kB of notices in each 15 s, and reads those.

**The first of those fixes closed healthy viewers**, as a model tester of it found: one without reports that read 400 kB of frames at 100 kbit/s. It now has time for the longest run of frames between two pings, at that speed. The test follows the first one's.
