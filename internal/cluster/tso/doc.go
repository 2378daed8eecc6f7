// Package tso is the timestamp oracle, which runs on the leader of the metadata
// group, and its batching client.
//
// Invariants (S12, S17, S25):
//   - A timestamp leaves the oracle only after a bound above it has committed in
//     the current term. A new term starts at the previous bound.
//   - A reply leaves only after a quorum has confirmed the leadership in a round
//     that began after the request arrived, so a deposed leader issues nothing.
//   - The client matches a reply only to calls that were made before the request
//     was first sent.
//   - A batch ID gets at most one timestamp, which no other call gets. A reply
//     with it leaves only after the pair has committed (S17).
//   - Exactly the IDs at or below the last committed expiry have expired (S25).
//
// A timestamp's physical part follows the highest time that a majority of the voters'
// clocks have reached, so no single wrong clock can advance it. A new term waits until that
// time has reached the previous bound. Order never depends on a clock.
package tso
