// Package sim runs the production code of servers and gateways under seeded
// faults, on the simulated runtime, network and disks of internal/testkit/simenv.
//
// One seed selects a scenario and every random choice in it. A run loads a
// catalog, injects faults under traffic, heals, requires every order to resolve
// and every lock to go, and checks the recorded history.
//
//	go test ./test/sim                                    # the quick seeds
//	go test ./test/sim -run TestSeeds -seeds 10000 -v     # many, with coverage counts
//	go test ./test/sim -run TestSeeds -seed 42 -log       # replay one
package sim
