// Package prerequisite handles a program or a commit that a test needs and the machine lacks.
package prerequisite

import (
	"os"
	"os/exec"
	"testing"
)

// ReportMissing fails the test if the environment variable CI is set, as .ci/run does. Elsewhere
// it skips the test, so that the other tests need only Go.
func ReportMissing(t testing.TB, name string, cause error) {
	t.Helper()
	report := t.Skipf
	if os.Getenv("CI") != "" {
		report = t.Fatalf
	}
	report("the test needs %s: %v", name, cause)
}

// FindProgram returns the path of the program name, or calls ReportMissing.
func FindProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		ReportMissing(t, name, err)
	}
	return path
}
