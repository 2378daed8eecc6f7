// Package s3test runs a real S3 server, SeaweedFS, on loopback ports for the duration of a test.
package s3test

import (
	"bytes"
	"cmp"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/base/childprocess"
	"github.com/jorvik-market/jorvik/internal/testkit/freeporttest"
	"github.com/jorvik-market/jorvik/internal/testkit/prerequisite"
)

// The server's only bucket, and its only credentials.
const (
	Bucket    = "backups"
	AccessKey = "test-access-key"
	SecretKey = "test-secret-key-that-no-log-may-have"
)

const (
	region       = "us-east-1"
	startTimeout = 2 * time.Minute
)

// Server is a running S3 server.
type Server struct {
	t       *testing.T
	address string
	process *os.Process
}

// Start returns once the bucket accepts writes. It needs the program weed.
func Start(t *testing.T) *Server {
	program, directory := prerequisite.FindProgram(t, "weed"), t.TempDir()
	configPath, logPath := filepath.Join(directory, "s3.json"), filepath.Join(directory, "weed.log")
	config := fmt.Sprintf(`{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
		"credentials": [{"accessKey": %q, "secretKey": %q}]}]}`, AccessKey, SecretKey)
	require.NoError(t, os.WriteFile(configPath, []byte(config), 0o600))
	s := &Server{t: t, address: freeporttest.ReserveAddress(t)}
	command := exec.CommandContext(t.Context(), program, "server", "-ip=127.0.0.1", "-dir="+directory, "-s3", "-s3.config="+configPath,
		"-s3.port="+getPort(t, s.address), "-s3.port.iceberg=0", "-s3.localSocket="+filepath.Join(directory, "s3.sock"),
		"-filer.localSocket="+filepath.Join(directory, "filer.sock"),
		"-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=1024", "-volume.max=32")
	for _, name := range strings.Fields("master.port master.port.grpc volume.port volume.port.grpc filer.port filer.port.grpc s3.port.grpc") {
		port := getPort(t, freeporttest.ReserveAddress(t))
		command.Args = append(command.Args, "-"+name+"="+port)
		if service, isGRPC := strings.CutSuffix(name, ".port.grpc"); isGRPC { // No flag moves these sockets.
			t.Cleanup(func() { _ = os.Remove("/tmp/seaweedfs-" + service + "-grpc-" + port + ".sock") })
		}
	}
	logFile, err := os.Create(logPath)
	require.NoError(t, err)
	defer logFile.Close()
	command.Dir, command.Stdout, command.Stderr = directory, logFile, logFile
	command.Env = []string{"HOME=" + directory, "TMPDIR=" + directory, "AWS_EC2_METADATA_DISABLED=true"}
	exited, err := childprocess.Start(command)
	require.NoError(t, err)
	t.Cleanup(func() { <-exited }) // The test's context has killed it.
	s.process = command.Process
	if err := s.createBucket(); err != nil {
		log, _ := os.ReadFile(logPath)
		t.Fatalf("the S3 server has not started within %v: %v\n%s", startTimeout, err, log)
	}
	return s
}

func getPort(t *testing.T, address string) string {
	_, port, err := net.SplitHostPort(address)
	require.NoError(t, err)
	return port
}

func (s *Server) createBucket() error {
	options := &minio.Options{Creds: credentials.NewStaticV4(AccessKey, SecretKey, ""), Region: region, MaxRetries: 1}
	client, err := minio.New(s.address, options)
	require.NoError(s.t, err)
	writeProbe := func() error {
		const size = 64 << 10
		_, err := client.PutObject(s.t.Context(), Bucket, "probe", bytes.NewReader(make([]byte, size)), size, minio.PutObjectOptions{})
		return err
	}
	for deadline := time.Now().Add(startTimeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		_ = client.MakeBucket(s.t.Context(), Bucket, minio.MakeBucketOptions{}) // The write shows whether it exists.
		// A new server takes one write at once, and delays the next by up to 15 s, while it creates volumes.
		if err = cmp.Or(writeProbe(), writeProbe()); err == nil {
			break
		}
	}
	return err
}

// GetEnvironment returns the variables that confine an S3 client to this server.
func (s *Server) GetEnvironment() []string {
	return []string{
		"AWS_ENDPOINT_URL_S3=http://" + s.address, "AWS_REGION=" + region,
		"AWS_ACCESS_KEY_ID=" + AccessKey, "AWS_SECRET_ACCESS_KEY=" + SecretKey, "AWS_SESSION_TOKEN=",
		"AWS_SHARED_CREDENTIALS_FILE=" + os.DevNull, "AWS_CONFIG_FILE=" + os.DevNull, "AWS_EC2_METADATA_DISABLED=true",
	}
}

// Pause makes the server accept connections, and answer nothing, until Resume.
func (s *Server) Pause() { require.NoError(s.t, s.process.Signal(syscall.SIGSTOP)) }

// Resume ends a Pause.
func (s *Server) Resume() { require.NoError(s.t, s.process.Signal(syscall.SIGCONT)) }
