package runbook

import (
	"io"
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	repository        = os.DirFS("../../..")
	definitionPattern = regexp.MustCompile(`(\w+) +Code = "(.*)"`)
)

func readFile(t *testing.T, path string) string {
	content, err := fs.ReadFile(repository, path)
	require.NoError(t, err)
	return string(content)
}

func listDefinitions(t *testing.T) [][]string {
	definitions := definitionPattern.FindAllStringSubmatch(readFile(t, "internal/base/runbook/codes.go"), -1)
	require.NotEmpty(t, definitions)
	return definitions
}

func TestEachCodeHasOneCompleteEntry(t *testing.T) {
	var expected, actual []string
	for _, definition := range listDefinitions(t) {
		expected = append(expected, definition[2])
	}
	script := readFile(t, "internal/serving/gateway/httpapi/page/status.js")
	for _, match := range regexp.MustCompile("`\\[([A-Z_]+)\\] ").FindAllStringSubmatch(script, -1) {
		expected = append(expected, match[1])
	}
	entryPattern := regexp.MustCompile("(?s)^`([A-Z_]+)`\n\n[^-].*\n\n- Check: .+\n- Action: .+")
	for _, entry := range strings.Split(readFile(t, "docs/runbook.md"), "\n### ")[1:] {
		match := entryPattern.FindStringSubmatch(entry)
		require.NotNil(t, match, "the entry lacks its code, meaning, check or action:\n%s", entry)
		actual = append(actual, match[1])
	}
	require.ElementsMatch(t, expected, actual, "list A has the codes, and list B the entries of docs/runbook.md")
}

func TestEachCodeIsProduced(t *testing.T) {
	var sources strings.Builder
	require.NoError(t, fs.WalkDir(repository, "internal", func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go") {
			sources.WriteString(readFile(t, path))
		}
		return err
	}))
	for _, definition := range listDefinitions(t) {
		assert.True(t, strings.Contains(sources.String(), "runbook."+definition[1]), "no message has %s", definition[2])
	}
}

func TestCutCodeReversesErrorf(t *testing.T) {
	err := NodeDown.Errorf("100%% of %v: %w", []string{"a", "b"}, io.EOF)
	require.ErrorIs(t, err, io.EOF)
	code, text := CutCode(err.Error())
	require.Equal(t, NodeDown, code)
	require.Equal(t, "100% of [a b]: EOF", text)

	code, text = CutCode("the servers at [a] are silent")
	require.Empty(t, code)
	require.Equal(t, "the servers at [a] are silent", text)
}
