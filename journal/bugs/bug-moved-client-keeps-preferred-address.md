# After one move, a Go client returned to the same IP address at every reconnection

**Found by** an independent check of 094a515. No release had it.

**Symptom.** After a rolling restart, `--max-connection-age` spread no load: three gateways of one name got 193, 24 and 21 connections.

**Cause.** The [monitor of a name](bug-go-client-stays-on-unusable-address-of-name.md) put the address of its last move first in every later lookup.

**Fix.** The monitor was removed. The client uses the resolver's order.

**Test.** `TestMovedClientReconnectsInTheOrderOfTheLookup` in `client`.
