# H4. The SDKs sit on a dead server for up to 60 s

State: fixed.

**How it showed.** A viewer's server was paused 0.3 s after the viewer had come to it, five times in a row. The viewer waited 1.5, 3, 6, 12 and 24 s before it left, though four other servers ran.

**The cause.** A long message looked like silence, so the SDKs doubled their patience after every connection that fell silent early, even one that had worked.

**The fix.** [Long messages now come in parts](h3-large-scan-never-arrives.md), so silence means failure. Once a server has answered the Hello, it gets 1.5 s, or what it has asked for. The wait still doubles, up to 12 s, after
a connection that never answered its Hello, since an overloaded server can't ask for patience before its Welcome.

**The test** is "a server that stalls after its Welcome is left as soon as ever", in both SDKs. Their tests of the doubling used to send a Welcome, and now send only a Greeting. What those tests were for, that a slow message gets
through in the end, is now tested with parts.

**The cost.** Against a server of an older release, which sends no parts, a message that takes over 1.5 s to arrive never gets through.
