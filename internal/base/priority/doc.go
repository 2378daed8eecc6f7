// Package priority runs long background work below the threads that orders wait for. On a
// busy machine such a thread would otherwise wait for that work's time slice to end.
package priority
