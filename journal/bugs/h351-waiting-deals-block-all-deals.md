# H351. Deals that wait for a stopped region block all of a service's deals

**State:** fixed. It was never in a release.

**Found by** a model tester of the clients.

**How it showed.** A megabyte of deals waited for stopped keepers, and the service's connection broke. From then on no deal, ban or parcel was sent until those regions were back.

**Cause.** The SDKs send a megabyte beyond what the server is known to have read. They asked how far that was only after a notice of stopped regions, which servers send for changes alone.

**Fix.** They ask whenever that megabyte is out, and the condition is gone. It costs a read of a few bytes for each megabyte.

**Tests.** "Only a megabyte is sent beyond what the server is known to have read", in both SDKs, which no longer tells of a stopped region.
