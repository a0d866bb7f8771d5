# What the SDKs do about sleeps, remounts and slow links

Each of these was seen in an ordinary use, and has a test that failed: in `crates/client/tests`, `sdk/typescript/test/conditions.test.ts` and `sdk/c/tests/misuse.c`.

## A fresh change was answered `FORGOTTEN`

After a sleep of 13 minutes, the SDK put a new change on its dead connection, with the last timestamp that it had read. A change keeps its timestamp when it is resent, so it was past the retry limit at birth.

| option | why not |
| --- | --- |
| Give a resent change a newer timestamp | It could be made twice |
| Hold changes back until the connection speaks, or brings a timestamp | What it says first has lain in the socket since the sleep began |
| Close the connection on waking | It may hold answers, and those changes would come back as `FORGOTTEN` |
| **Go on reading it, send it nothing, and replace it** | Chosen |

A connection counts as stale once it has gone a minute unheard, which also covers a long outage with no sleep. So does a Greeting that is read a minute after its attempt began.
Steady clocks leave sleep out on most systems, so both SDKs add whatever the wall clock has gained on theirs. A wall clock that is set forward costs one reconnection.

## A sleep used up the patience

The patience begins again if two looks for a server are over 15 s apart. No wait of the SDK's own is that long. We first thought of subtracting the sleep, but a device that wakes needs some seconds to find its network.

## A logout ended a newer session

A page that mounts, unmounts and mounts again calls `logOut()` on a client that has not connected. That client still logged in, perhaps after the new one, and deleted its avatar, in 11 tries of 30. A login that has not been sent is now never sent.
C and C# had the same fault. Rust's `log_in` returns only once the login is made, so it had not. A login that is already on its way can't be called back.

## Slow links, silent addresses and certificates

- **An attempt had 4 s**, which a very slow link never meets. Giving all attempts longer would put sixteen handshakes on that link, and starting fewer would slow the return from an outage. So only the oldest attempt's time doubles, up to 16 s.
  It starts at 4 s since Firefox opens one connection to an address at a time. The test of a lone address now sees five attempts open in its sixth second, where it saw four.
- **Rust tried a name's addresses in turn**, the first for longer than an attempt lasts. They now race, each with a start of 250 ms, and the two families take turns.
- **A certificate that is not trusted** was reported after the whole patience. A first connection now fails once every configured server has shown one. A session that has been served keeps trying, since a captive portal looks the same.
