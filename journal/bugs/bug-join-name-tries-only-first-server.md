# A `--join` name for several servers reached only the first of them

**Found by** an independent review of the project's use of libraries.

**Symptom.** The machine at the name's first address had no power, or its server was paused. A new gateway never became ready.

**Cause.** `net.Dialer` gave the first address the whole timeout, and a paused server accepts connections.

**Fix.** The transport dials the addresses 250 ms apart, and takes the first that completes the handshake. Successive
dials of such a name start at successive addresses, since the first server may be empty, or the dialer itself. When a
process [selects its cluster](bug-gateway-adopts-minority-cluster.md), each address counts as one seed.

**Rejected.** Rotation alone: a paused server uses up the 5 s of the handshake, and a command probes only once, for 3 s.

**Cost.** 250 ms for each dead address that precedes a live one.

**Tests.** `TestSeedNameSkipsDeadAndPausedAddresses` and `TestSeedNameReachesEachOfItsServersInTurn` in `internal/transport`,
and `TestProcessesSelectTheClusterOfMostAddressesOfAName` in `internal/node`.
