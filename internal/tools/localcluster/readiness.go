package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/jorvik-market/jorvik/internal/network/security"
)

const (
	pollInterval     = 25 * time.Millisecond
	progressInterval = 10 * time.Second
	logTailSize      = 2000
)

// prober requests the health endpoints of processes.
type prober struct {
	client *http.Client
	scheme string
}

func newProber(certDirectory string) (_ *prober, err error) {
	transport := &http.Transport{DisableKeepAlives: true}
	p := &prober{client: &http.Client{Timeout: 2 * time.Second, Transport: transport}, scheme: "http"}
	if certDirectory != "" {
		p.scheme = "https"
		transport.TLSClientConfig, err = security.LoadClientTLS(filepath.Join(certDirectory, security.CACertificateFile))
	}
	return p, err
}

// GetURL returns the URL of path on the HTTP address of p.
func (c *Cluster) GetURL(p Process, path string) string {
	return c.prober.scheme + "://" + p.HTTPAddress + path
}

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
		err := c.prober.probe(ctx, c.GetURL(processes[i], path))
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

func (p *prober) probe(ctx context.Context, url string) error {
	// The client's timeout bounds the request. Cancelling it would hide the reason for the wait.
	request, err := http.NewRequestWithContext(context.WithoutCancel(ctx), http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := p.client.Do(request)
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
			return fmt.Errorf("%s ended (%s); the end of %s:\n%s", p.Name, run.command.ProcessState, c.LogPath(p.Name), output[max(0, len(output)-logTailSize):])
		}
	}
	return nil
}
