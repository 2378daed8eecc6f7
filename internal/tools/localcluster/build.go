package localcluster

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// ErrCommitUnavailable reports that git or a commit is missing, as in a shallow
// clone or an exported source tree.
var ErrCommitUnavailable = errors.New("the commit is unavailable")

// BuildBinary builds jorvik into directory and returns its path. It must run
// inside the module, as tests do.
func BuildBinary(directory string, buildFlags ...string) (string, error) {
	return buildModule(".", directory, buildFlags)
}

// BuildCommit is BuildBinary for another commit of the enclosing git repository.
func BuildCommit(directory, commit string) (string, error) {
	root, err := runTool(".", "git", "rev-parse", "--show-toplevel")
	if err == nil {
		_, err = runTool(".", "git", "cat-file", "-e", commit+"^{commit}")
	}
	if err != nil {
		return "", fmt.Errorf("%w: %w", ErrCommitUnavailable, err)
	}
	archive, err := runTool(strings.TrimSpace(string(root)), "git", "archive", "--format=zip", commit)
	if err != nil {
		return "", err
	}
	files, err := zip.NewReader(bytes.NewReader(archive), int64(len(archive)))
	if err != nil {
		return "", err
	}
	sourceDirectory := filepath.Join(directory, "source")
	if err := os.CopyFS(sourceDirectory, files); err != nil {
		return "", err
	}
	// Without -trimpath, the build cache would not serve the same commit in another directory.
	return buildModule(sourceDirectory, directory, []string{"-trimpath"})
}

func buildModule(sourceDirectory, outputDirectory string, buildFlags []string) (string, error) {
	path, err := filepath.Abs(filepath.Join(outputDirectory, "jorvik"))
	if err != nil {
		return "", err
	}
	_, err = runTool(sourceDirectory, "go", slices.Concat(
		[]string{"build", "-buildvcs=false", "-pgo=off", "-o", path}, buildFlags, []string{"github.com/jorvik-market/jorvik/cmd/jorvik"})...)
	return path, err
}

// runTool returns the standard output of a command. Its error includes the standard error.
func runTool(directory, name string, arguments ...string) ([]byte, error) {
	var stderr bytes.Buffer
	command := exec.CommandContext(context.Background(), name, arguments...)
	command.Dir, command.Stderr = directory, &stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %s", command, err, bytes.TrimSpace(stderr.Bytes()))
	}
	return output, nil
}
