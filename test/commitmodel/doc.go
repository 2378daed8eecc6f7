// Package commitmodel checks exhaustively how the fast attempts of one order ID are decided:
// the rules S22 to S24, S30, S34 and S35 of docs/protocol.md. Each weakened rule must give a counterexample.
//
// The model shares no code with the product, and makes these abstractions:
//   - It has no timestamps. A condition may hold or fail at every evaluation, and any lock may be
//     classic. That covers restocks and other orders, but does not check that a reason is true.
//   - A sent message stays deliverable forever, and a receiver may use any reply that was sent.
//     A crash is the absence of further steps.
//   - Leader changes are unlimited. Each loses the closed attempts, and raises the start floor.
//   - ResolveOrder, status requests, recoveries and another gateway's retry may run at any time.
//   - Each key is its own shard, and the keys are numbered in the order of their votes.
//
// A second, smaller model checks one capture against its deadline, beside accepted losses of its batch's record (S21, S38).
// Its timestamps are either timely or late.
//
// A third checks one stock counter with exact timestamps: two fast placements, two restocks, and a reduction
// that may leave a shortfall (S41). It checks that no placement oversells, and that each rejection's reason is true.
//
// A fourth checks one held order under a capture, a cancellation, an extension, a release and its expirer (S42).
package commitmodel
