// Package calls times each API call through each interface, on a local cluster of 6 servers and
// 2 gateways. It has only benchmarks:
//
//	go test ./bench/calls -run '^$' -bench . -benchtime 200x -orders 1000000
//
// One caller sends one call after another, so the figures are latencies of an idle cluster.
// `jorvik bench` measures calls under open-loop load.
package calls
