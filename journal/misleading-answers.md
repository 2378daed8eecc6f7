# Answers that were true and misled

## Problem

A review of 71cff9e found answers that a reasonable caller reads wrongly: "committed" for a cancelled order, a free
order from JSON without an amount, every order for an empty filter, and snapshots of a restored cluster that it never
had. The options below were compared by reasoning, not by measurement.

## The state beside the outcome

A repeated placement, a fence and an inspection already return the record's latest version from the primary, and a first
commit is held by definition. So the state costs no round trip. The linearizability model now compares it.

| New client, 71cff9e gateway | Result |
|---|---|
| Assume held | Repeats the bug. |
| Read the order after each commit | Doubles the calls to a gateway during its upgrade, also for programs that ignore the state. |
| **Leave `Result.State` unspecified; the `WithState` calls read the order** | Only callers that want the state pay. |

`ResolveOrder` and `GetOutcome` of the Go client keep their signatures, because released programs compile against them.
The proto change was landed before the hand-written response encoder had the field; its fuzz seeds failed on main for a
few minutes. The load generator's response shortcut matched the old text too, and would have fallen back silently.

## Absent numbers

`optional int64 amount` would make the Go field a pointer, and old gRPC clients do not send a 0. So presence is checked in
the JSON text, by a second parse that only a request with a 0 there pays for. `stock`, `balance` and `delta` are the same
kind: a create never changes a row, and a request ID is spent. `per_shopper_limit: null` stays valid, because many
encoders write null for an unset optional field.

## A cluster that waits for its restore

| Option | Result |
|---|---|
| `init` writes a marker into a data shard | A running gateway can fence the marker between the initialization and that write. |
| Gateways ask for the metadata status | A reply that grows with the cluster, for each early write. |
| **A flag in the initialization, repeated in each directory reply** | A gateway cannot reach a shard before it has the flag. |

Reads are refused too: "no such order" from an empty cluster misleads as much as a rejection.

The end of a restore is a fresh timestamp in the open markers. Two finishing calls draw different ones, so the first
marker decides and the others copy it. The field that 71cff9e reads holds that end, so an old gateway refuses the gap too.

## Invalid shard commands

A new status number would be unsafe during an upgrade: a 71cff9e gateway counts any unknown status of a restored row as
success, and of a prewrite as a failed business rule. The reply uses the number of `StatusTimeout`, which no shard sent
before, and which every old caller treats as an error.
