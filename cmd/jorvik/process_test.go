//go:build unix

package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/network/security"
	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
)

const (
	// runMainVariable makes the test binary run main.
	runMainVariable = "JORVIK_TEST_RUNS_MAIN"
	processTimeout  = time.Minute
)

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		main()
	}
	os.Exit(m.Run())
}

// testProcess is a server or a gateway without a cluster.
type testProcess struct {
	*exec.Cmd
	t           *testing.T
	httpAddress string
	tlsConfig   *tls.Config
}

func forEachRole(t *testing.T, test func(t *testing.T, p *testProcess)) {
	t.Parallel()
	for role, flag := range map[string]string{"server": "--data-dir=" + t.TempDir(), "gateway": "--drain-delay=0"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), processTimeout)
			defer cancel()
			address, httpAddress := freeporttest.ReserveAddress(t), freeporttest.ReserveAddress(t)
			command := exec.CommandContext(ctx, os.Args[0], role, flag, "--memory=256MiB", "--listen", address, "--http-listen", httpAddress, "--join", freeporttest.ReserveAddress(t))
			command.Env = append(os.Environ(), runMainVariable+"=true", "GOTRACEBACK=", "JORVIK_CLUSTER_ID=ea6cd0025f4cd021")
			test(t, &testProcess{Cmd: command, t: t, httpAddress: httpAddress})
		})
	}
}

func (p *testProcess) startWithFlags(flags ...string) {
	p.Args = append(p.Args, flags...)
	require.NoError(p.t, p.Start())
	p.t.Cleanup(func() { _ = p.Wait() }) // The end of the context has killed it.
}

// waitForResponse matches pattern against the status code, a space and the body.
func (p *testProcess) waitForResponse(path, pattern string) {
	client, scheme := http.Client{Transport: &http.Transport{TLSClientConfig: p.tlsConfig, DisableKeepAlives: true}}, "http://"
	if p.tlsConfig != nil {
		scheme = "https://"
	}
	require.Eventually(p.t, func() bool {
		response, err := client.Get(scheme + p.httpAddress + path)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		return err == nil && regexp.MustCompile(pattern).MatchString(fmt.Sprintf("%d %s", response.StatusCode, body))
	}, processTimeout, 50*time.Millisecond)
}

func openPipe(t *testing.T) (reader, writer *os.File) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	return reader, writer
}

func openFullPipe(t *testing.T) (writer *os.File) {
	_, writer = openPipe(t)
	raw, err := writer.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		for err == nil {
			_, err = syscall.Write(int(descriptor), []byte{0})
		}
	}))
	require.ErrorIs(t, err, syscall.EAGAIN)
	return writer
}

func TestProcessServesAndStopsWhileItsLogIsBlocked(t *testing.T) {
	forEachRole(t, func(t *testing.T, p *testProcess) {
		p.Stderr = openFullPipe(t)
		p.startWithFlags()
		p.waitForResponse("/healthz", "^200")
		require.NoError(t, p.Process.Signal(syscall.SIGTERM))
		require.NoError(t, p.Wait())
	})
}

func TestFailedProcessExitsWhileItsLogIsBlocked(t *testing.T) {
	forEachRole(t, func(t *testing.T, p *testProcess) {
		occupied := freeporttest.Listen(t)
		defer occupied.Close()
		p.Stderr = openFullPipe(t)
		p.startWithFlags("--http-listen", occupied.Addr().String())
		require.EqualError(t, p.Wait(), "exit status 1")
	})
}

func TestFailedProcessWritesItsLogAndThenItsError(t *testing.T) {
	forEachRole(t, func(t *testing.T, p *testProcess) {
		occupied := freeporttest.Listen(t)
		defer occupied.Close()
		p.Args = append(p.Args, "--http-listen", occupied.Addr().String())
		output, err := p.CombinedOutput()
		require.EqualError(t, err, "exit status 1")
		require.Regexp(t, `msg=starting .*\njorvik: --http-listen: `, string(output))
	})
}

func TestProcessOutlivesItsLogReader(t *testing.T) {
	forEachRole(t, func(t *testing.T, p *testProcess) {
		reader, writer := openPipe(t)
		require.NoError(t, reader.Close())
		// A child that another test is starting has the reader until its exec.
		require.Eventually(t, func() bool { _, err := writer.Write([]byte{0}); return err != nil }, processTimeout, time.Millisecond)
		p.Stderr = writer
		p.startWithFlags()
		p.waitForResponse("/metrics", `\njorvik_dropped_log_lines_total [1-9]`)
	})
}

func TestCrashDoesNotExitLikeAUsageError(t *testing.T) {
	forEachRole(t, func(t *testing.T, p *testProcess) {
		p.startWithFlags()
		p.waitForResponse("/healthz", "^200")
		require.NoError(t, p.Process.Signal(syscall.SIGQUIT))
		require.ErrorContains(t, p.Wait(), "signal: abort")
	})
}

func TestIdleProcessReportsAnInvalidTokenFile(t *testing.T) {
	forEachRole(t, func(t *testing.T, p *testProcess) {
		path := filepath.Join(t.TempDir(), "tokens")
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		p.startWithFlags("--token-file", path)
		p.waitForResponse("/healthz", "^200")
		require.NoError(t, os.WriteFile(path, []byte("invalid\n"), 0o600))
		p.waitForResponse("/metrics", `\njorvik_token_reload_errors_total [1-9]`)
	})
}

func TestReadinessReportsAnExpiredCertificate(t *testing.T) {
	forEachRole(t, func(t *testing.T, p *testProcess) {
		request, createdAt := security.CertificateRequest{CADirectory: t.TempDir(), Directory: t.TempDir(), Lifetime: 20 * time.Second}, time.Now()
		require.NoError(t, security.CreateCertificate(request))
		var err error
		p.tlsConfig, err = security.LoadClientTLS(filepath.Join(request.Directory, security.CACertificateFile))
		require.NoError(t, err)
		p.tlsConfig.Time = func() time.Time { return createdAt }
		p.startWithFlags("--cert-dir", request.Directory)
		p.waitForResponse("/readyz", `(?s)^503 .*--cert-dir expired`)
	})
}

func TestHangupReloadsCertificates(t *testing.T) {
	forEachRole(t, func(t *testing.T, p *testProcess) {
		directory := filepath.Join(t.TempDir(), "certs")
		installCertificate := func() { // Each has its own CA.
			require.NoError(t, os.RemoveAll(directory))
			require.NoError(t, security.CreateCertificate(security.CertificateRequest{CADirectory: t.TempDir(), Directory: directory, Lifetime: time.Hour}))
			var err error
			p.tlsConfig, err = security.LoadClientTLS(filepath.Join(directory, security.CACertificateFile))
			require.NoError(t, err)
		}
		installCertificate()
		p.startWithFlags("--cert-dir", directory)
		p.waitForResponse("/healthz", "^200")

		require.NoError(t, os.Remove(filepath.Join(directory, security.NodeKeyFile)))
		require.NoError(t, p.Process.Signal(syscall.SIGHUP))
		p.waitForResponse("/metrics", `\njorvik_certificate_reload_errors_total 1`)

		installCertificate()
		require.NoError(t, p.Process.Signal(syscall.SIGHUP))
		p.waitForResponse("/healthz", "^200")
		require.NoError(t, p.Process.Signal(syscall.SIGTERM))
		require.NoError(t, p.Wait())
	})
}
