// Package localcluster runs a cluster of real processes on this machine, and
// lets its user kill, pause and restart them and replace their disks.
package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-market/jorvik/internal/tools/freeport"
)

// The values of Process.Role.
const (
	RoleServer  = "server"
	RoleGateway = "gateway"
)

// Config describes a local cluster.
type Config struct {
	// Directory holds the data, one log per process, and cluster.json. A cluster
	// that is already there is reopened, with its servers at their old addresses.
	Directory string
	// Binary is the jorvik executable. The default is the running one. See also SetBinary.
	Binary string
	// NodeCount defaults to the number of servers in Directory, or else 3.
	NodeCount int
	// GatewayCount defaults to 1.
	GatewayCount int
	// BasePort is the first gateway's gRPC port. Zero selects free ports.
	BasePort int
	// CertDirectory, if set, is the --cert-dir of every process.
	CertDirectory string
	// IsForRestore creates the cluster with `init --for-restore`.
	IsForRestore bool
	// ServerFlags and GatewayFlags end each command, so they override its defaults.
	ServerFlags, GatewayFlags []string
	// Environment has NAME=VALUE entries that every process gets besides those of this one.
	Environment []string
	// Advertise, if set, returns the address under which peers reach a server,
	// such as that of a proxy to listenAddress.
	Advertise func(name, listenAddress string) string
	// Progress receives a line per step. It may be nil.
	Progress io.Writer
}

func (c Config) getTLSFlags() []string {
	if c.CertDirectory == "" {
		return nil
	}
	return []string{"--cert-dir", c.CertDirectory}
}

// Process is an entry of cluster.json.
type Process struct {
	Name string `json:"name"`
	Role string `json:"role"`
	PID  int    `json:"pid"`
	// Address is a gateway's gRPC address or a server's advertised address.
	Address       string `json:"address"`
	ListenAddress string `json:"listen_address"`
	HTTPAddress   string `json:"http_address"`
	DataDirectory string `json:"data_dir,omitempty"`
	// Command in cluster.json restarts the process from any directory and environment. Elsewhere it lacks --cluster-id.
	Command []string `json:"command"`
}

// Cluster is a running local cluster. Its methods are safe for concurrent use.
type Cluster struct {
	config Config
	lock   io.Closer
	prober *prober

	mutex     sync.Mutex
	clusterID string
	processes []Process
	children  map[string]*child
	ports     freeport.Reservation
	isStopped bool
}

// Start starts the processes, initializes the cluster if it is new, and returns
// once every process is ready. The context bounds only the start.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	config, err := resolveConfig(config)
	if err != nil {
		return nil, err
	}
	prober, err := newProber(config.CertDirectory)
	if err != nil {
		return nil, err
	}
	lock, err := vfs.Default.Lock(filepath.Join(config.Directory, "cluster.lock"))
	if err != nil {
		return nil, fmt.Errorf("directory %s is in use by another local cluster: %w", config.Directory, err)
	}
	c := &Cluster{config: config, lock: lock, prober: prober, children: map[string]*child{}}
	if err := c.start(ctx); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func resolveConfig(config Config) (_ Config, err error) {
	if config.Directory == "" || config.NodeCount < 0 || config.GatewayCount < 0 {
		return config, fmt.Errorf("directory %q must be set, and node count %d and gateway count %d must not be negative",
			config.Directory, config.NodeCount, config.GatewayCount)
	}
	config.GatewayCount = cmp.Or(config.GatewayCount, 1)
	if config.Progress == nil {
		config.Progress = io.Discard
	}
	if config.Binary == "" {
		// No load balancer watches local gateways. Another binary may predate the flag.
		config.GatewayFlags = append([]string{"--drain-delay", "0"}, config.GatewayFlags...)
		if config.Binary, err = os.Executable(); err != nil {
			return config, err
		}
	}
	if config.Binary, err = filepath.Abs(config.Binary); err != nil {
		return config, err
	}
	if config.Directory, err = filepath.Abs(config.Directory); err != nil {
		return config, err
	}
	if config.CertDirectory != "" {
		if config.CertDirectory, err = filepath.Abs(config.CertDirectory); err != nil {
			return config, err
		}
	}
	return config, os.MkdirAll(config.Directory, 0o700)
}

func (c *Cluster) start(ctx context.Context) (err error) {
	if c.processes, err = planProcesses(c.config, &c.ports); err != nil {
		return err
	}
	servers := c.Servers()
	c.reportProgress("starting %d servers and %d gateway(s); logs are in %s", len(servers), c.config.GatewayCount, c.config.Directory)
	if err := c.spawnRole(ctx, RoleServer); err != nil {
		return err
	}
	if err := c.waitForEndpoint(ctx, "/healthz", servers); err != nil {
		return err
	}
	// With the ID, init changes nothing, and completes a first start that was interrupted.
	initialize := exec.CommandContext(ctx, c.config.Binary, "init", "--join", formatSeeds(servers), "--nodes", strconv.Itoa(len(servers)))
	initialize.Args = append(initialize.Args, c.config.getTLSFlags()...)
	if c.config.IsForRestore {
		initialize.Args = append(initialize.Args, "--for-restore")
	}
	initialize.Env = c.getEnvironment()
	if output, err := initialize.CombinedOutput(); err != nil {
		return fmt.Errorf("jorvik init: %w: %s", cmp.Or(ctx.Err(), err), output)
	}
	if err := c.spawnRole(ctx, RoleGateway); err != nil {
		return err
	}
	return c.WaitUntilReady(ctx)
}

// spawnRole starts the processes of role, with the ID that the data directories now have.
func (c *Cluster) spawnRole(ctx context.Context, role string) error {
	if err := c.ReloadClusterID(); err != nil {
		return err
	}
	for i := range c.processes {
		if c.processes[i].Role != role {
			continue
		}
		if err := errors.Join(ctx.Err(), c.spawn(&c.processes[i])); err != nil {
			return err
		}
	}
	return c.writeManifest()
}

func (c *Cluster) reportProgress(format string, arguments ...any) {
	_, _ = fmt.Fprintf(c.config.Progress, format+"\n", arguments...)
}

// Servers returns the servers in the order of their numbers.
func (c *Cluster) Servers() []Process {
	return c.selectProcesses(func(p Process) bool { return p.Role == RoleServer })
}

// Gateways returns the gateways in the order of their numbers.
func (c *Cluster) Gateways() []Process {
	return c.selectProcesses(func(p Process) bool { return p.Role == RoleGateway })
}

// GatewayAddresses returns the gRPC addresses of the gateways.
func (c *Cluster) GatewayAddresses() []string { return getAddresses(c.Gateways()) }

// FindProcess returns the process whose Address is address.
func (c *Cluster) FindProcess(address string) (Process, bool) {
	if found := c.selectProcesses(func(p Process) bool { return p.Address == address }); len(found) > 0 {
		return found[0], true
	}
	return Process{}, false
}

// LogPath returns the file that receives the output of the named process.
func (c *Cluster) LogPath(name string) string { return filepath.Join(c.config.Directory, name+".log") }

func (c *Cluster) selectProcesses(isSelected func(Process) bool) []Process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(c.processes), func(p Process) bool { return !isSelected(p) })
}

// getProcess returns the named entry. The caller holds c.mutex.
func (c *Cluster) getProcess(name string) (*Process, error) {
	i := slices.IndexFunc(c.processes, func(p Process) bool { return p.Name == name })
	if i < 0 {
		return nil, fmt.Errorf("the cluster has no process named %q", name)
	}
	return &c.processes[i], nil
}

func getAddresses(processes []Process) []string {
	addresses := make([]string, len(processes))
	for i, p := range processes {
		addresses[i] = p.Address
	}
	return addresses
}
