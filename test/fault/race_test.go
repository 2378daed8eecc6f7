//go:build race

package fault

// The processes under test get the race detector whenever the tests have it.
var buildFlags = []string{"-race"}
