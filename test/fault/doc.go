// Package fault tests clusters of real processes under load. Each test injects faults while package
// history records traffic, and then requires that every promise was kept, that an audit is clean,
// that no lock is left and that no process exited by itself.
//
// Timeouts only detect a cluster that does not recover; no test asserts a latency. The flags are in
// main_test.go:
//
//	go test ./test/fault                           # about five minutes on 32 cores
//	go test ./test/fault -long -timeout 1h -v      # six servers, more load and more rounds
package fault
