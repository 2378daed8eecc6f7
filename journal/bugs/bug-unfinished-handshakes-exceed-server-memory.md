# Unfinished handshakes took a server to five times its budget

**Found by** an independent check on real processes.

**Symptom.** 10,000 connections to the cluster port, each with 64,000 bytes of a ClientHello, took a server with `--memory 256MiB` to 1.2 GiB. The peak is now 234 MiB.

**Cause.** Every accepted socket got a handshake, and only its timeout of 5 s bounded their number.

**Fix.** Handshakes share 32 MiB of an `anonymous.Pool`: 24 KiB each, and four times the bytes read. Above that, the pool closes the oldest connection of the
source address that holds the most. Unusually costly connections form a group of their own, so they displace each other first.

**Rejected.** A limit that stops accepting lets stalled peers lock members out. A count alone must be low, because one handshake can hold a certificate message of 256 KiB.

**Cost.** More than about 1,000 handshakes of members at the same instant make the oldest redial. A flood from a member's own address, as behind NAT, can still displace that member's handshake.

**Tests.** `TestStalledHandshakesAreClosedForNewerOnes`, and the tests of `internal/anonymous`.
