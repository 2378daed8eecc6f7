// Package bench generates open-loop load through the public API and checks every answer.
//
// Invariants:
//
//   - An order, and the time at which it is scheduled, are pure functions of its index. The only
//     state kept per order is one status byte, and the first outcome if the workload repeats
//     orders; anything else is generated again when needed.
//   - Latency counts from the scheduled time, so a slow generator or a blocked stream adds to it.
//   - An order is within the latency limit only if its first send received an outcome. Refused,
//     retried and unsent orders are misses, and rank above every answer in the percentiles.
//   - Workers have disjoint orders, coupons and accounts, and share items. Each worker reconciles
//     its accounts; stock is reconciled when the reports of all workers are merged, as are the
//     feed, whose streams they share, and the answers "sold out".
//   - Every other call is open-loop too, and is a miss if it is refused, unknown or skipped. A write is
//     repeated until it has a result, and how an order ends is a pure function of its index.
//
// A sender owns every n-th order of a worker, and its mutex guards their state.
package bench
