// Package mutation shows that the simulation's checks can fail. It breaks one
// safety rule at a time in a build overlay, which leaves the source unchanged, and
// requires a seed to fail.
//
//	go test ./test/mutation -v -timeout 0 -seeds 10000
//
// With -fast-commit, -flow or -safe-defaults it weakens the rules of that name in the
// same way, and requires a named deterministic test to fail under each.
package mutation
