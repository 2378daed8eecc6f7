package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"
)

const (
	pollInterval     = 25 * time.Millisecond
	progressInterval = 10 * time.Second
	logTailSize      = 2000
)

var probeClient = &http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// WaitUntilReady waits until each named process, or every process if there are
// no names, has answered /readyz with 200. It fails as soon as one has exited.
func (c *Cluster) WaitUntilReady(ctx context.Context, names ...string) error {
	for _, name := range names {
		if _, err := c.getChild(name); err != nil {
			return err
		}
	}
	processes := c.selectProcesses(func(p Process) bool { return len(names) == 0 || slices.Contains(names, p.Name) })
	return c.waitForEndpoint(ctx, "/readyz", processes)
}

// waitForEndpoint polls one process at a time, which keeps the cost flat at 1,000.
func (c *Cluster) waitForEndpoint(ctx context.Context, path string, processes []Process) error {
	progress := time.NewTicker(progressInterval)
	defer progress.Stop()
	for i := 0; i < len(processes); {
		err := probe(ctx, "http://"+processes[i].HTTPAddress+path)
		if err == nil {
			i++
			continue
		}
		if err := c.checkNoneHasExited(processes); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready (%w): %w", processes[i].Name, err, ctx.Err())
		case <-progress.C:
			c.reportProgress("waiting for %s (%d of %d): %v", processes[i].Name, i+1, len(processes), err)
		case <-time.After(pollInterval):
		}
	}
	return nil
}

func probe(ctx context.Context, url string) error {
	// The client's timeout bounds the request. Cancelling it would hide the reason for the wait.
	request, err := http.NewRequestWithContext(context.WithoutCancel(ctx), http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := probeClient.Do(request)
	if err != nil {
		return err
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, logTailSize))
	if err = errors.Join(err, response.Body.Close()); err != nil || response.StatusCode == http.StatusOK {
		return err
	}
	return errors.New(strings.ReplaceAll(strings.TrimSpace(string(body)), "\n", "; "))
}

func (c *Cluster) checkNoneHasExited(processes []Process) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, p := range processes {
		if run := c.children[p.Name]; run.hasExited() {
			output, _ := os.ReadFile(c.LogPath(p.Name))
			return fmt.Errorf("%s ended (%s); the end of %s:\n%s", p.Name, run.state, c.LogPath(p.Name), output[max(0, len(output)-logTailSize):])
		}
	}
	return nil
}
