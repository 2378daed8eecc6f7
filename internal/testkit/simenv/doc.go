// Package simenv runs the cluster's core packages on one seeded,
// single-threaded scheduler with a simulated clock, network and disks.
//
// A Host is a machine: it has an address, a Disk and a wall clock, which
// outlive its processes. A Process is one run of a program on a host, and is
// that program's loop.Runtime and transport.Network.
//
//	simulator := simenv.New(seed, simenv.Config{})
//	host := simulator.AddHost("server-1")
//	process := host.Start()
//	startServer(process, process, process.FS())
//	host.LosePower()
//	simulator.RunUntil(isRecovered, time.Minute)
//
// A Disk can also be damaged from outside, and remembers which files were: see
// Overwrite and the methods beside it.
//
// Invariants:
//   - A run is a function of the seed and of the calls made. Nothing here is
//     safe for concurrent use; separate simulators share no state.
//   - Simulated time advances only between events.
//   - A crashed process has no further effect. If it crashed in the middle of a
//     task, the rest of that task runs against a detached copy of the disk and
//     its messages are dropped, so a test that records callbacks ignores those
//     that arrive once Process.IsAlive is false.
//
// The disk does not use vfs.MemFS, whose CrashClone and List depend on map
// iteration order, and whose Sync copies the whole file.
package simenv
