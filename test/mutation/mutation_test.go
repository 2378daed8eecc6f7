package mutation

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// failureLimit ends a run once the rate of failures is roughly known.
const failureLimit = 10

var (
	seedCountFlag = flag.Int("seeds", 0, "run up to `count` simulation seeds per mutation")

	failurePattern = regexp.MustCompile(`seed \d+ failed: .{0,160}`)
	summaryPattern = regexp.MustCompile(`\d+ seeds passed and \d+ failed`)
)

// edit replaces the only occurrence of original in a file below internal/.
type edit struct{ file, original, replacement string }

type mutation struct {
	name  string
	edits []edit
}

// An edit that no longer matches its source would be noticed only in a long run.
func TestEditsMatchTheSource(t *testing.T) {
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) { writeOverlay(t, m.edits) })
	}
}

func TestSimulationDetectsMutation(t *testing.T) {
	if *seedCountFlag == 0 {
		t.Skip("it takes minutes; select it with -seeds")
	}
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			// The exit status does not tell a failed seed from a failed build.
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", writeOverlay(t, m.edits), "-vet=off", "-v", "-timeout=0", "../sim",
				"-run=TestSeeds", fmt.Sprint("-seeds=", *seedCountFlag), fmt.Sprint("-failures=", failureLimit)).CombinedOutput()
			failures := failurePattern.FindAllString(string(output), -1)
			require.NotEmpty(t, failures, "no seed failed:\n%s", output)
			t.Logf("%s\n%s", summaryPattern.Find(output), strings.Join(failures, "\n"))
		})
	}
}

// weakenedRule has the package and name of a test that fails after the edits.
type weakenedRule struct {
	name, test string
	edits      []edit
}

// checkWeakenedRule only matches the edits against the source, unless runsTest.
func checkWeakenedRule(t *testing.T, rule weakenedRule, runsTest bool) {
	t.Run(rule.name, func(t *testing.T) {
		overlay := writeOverlay(t, rule.edits)
		if !runsTest {
			return
		}
		t.Parallel()
		directory, name := path.Split(rule.test)
		output, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet=off", "-failfast", "-timeout=0", "../../"+directory, "-run=^"+name+"$").CombinedOutput()
		require.Contains(t, string(output), "--- FAIL: "+name)
		t.Logf("%s", output)
	})
}

// writeOverlay returns the path of a file for the go command's -overlay flag.
func writeOverlay(t *testing.T, edits []edit) string {
	directory := t.TempDir()
	replacements := map[string]string{}
	for index, e := range edits {
		file, err := filepath.Abs(filepath.Join("../../internal", e.file))
		require.NoError(t, err)
		source, err := os.ReadFile(cmp.Or(replacements[file], file))
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(source), e.original), "occurrences of %q in %s", e.original, e.file)
		replacements[file] = filepath.Join(directory, fmt.Sprint(index, ".go"))
		require.NoError(t, os.WriteFile(replacements[file], []byte(strings.Replace(string(source), e.original, e.replacement, 1)), 0o600))
	}
	encoded, err := json.Marshal(struct{ Replace map[string]string }{replacements})
	require.NoError(t, err)
	file := filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(file, encoded, 0o600))
	return file
}
