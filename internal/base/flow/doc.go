// Package flow makes the decisions of flow control: how long messages gather,
// when a transaction starts, and when it is refused. It has no I/O, clock or
// lock. Callers pass the time, and a value belongs to one loop unless a method says otherwise.
package flow
