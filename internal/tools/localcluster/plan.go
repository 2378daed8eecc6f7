package localcluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/jorvik-market/jorvik/internal/serving/process"
	"github.com/jorvik-market/jorvik/internal/tools/freeport"
)

const (
	manifestFileName = "cluster.json"
	defaultNodeCount = 3
	maxSeedCount     = 5
	maxProcessCount  = 4000
	minMemoryBudget  = 48 * process.MiB
	// coreOversubscription lets a busy process use twice its even share of
	// the cores. Beyond that, idle threads only spin and collect garbage.
	coreOversubscription = 2
)

type manifest struct {
	ClusterID string    `json:"cluster_id,omitempty"`
	Processes []Process `json:"processes"`
}

// writeManifest adds --cluster-id to each command. The caller holds c.mutex, or has not shared c yet.
func (c *Cluster) writeManifest() error {
	processes := slices.Clone(c.processes)
	for i := range processes {
		if c.clusterID != "" {
			processes[i].Command = slices.Concat(processes[i].Command, []string{"--cluster-id", c.clusterID})
		}
	}
	content, err := json.MarshalIndent(manifest{ClusterID: c.clusterID, Processes: processes}, "", "  ")
	if err != nil {
		return err
	}
	path := filepath.Join(c.config.Directory, manifestFileName)
	file, err := os.Create(path + ".tmp")
	if err != nil {
		return err
	}
	_, err = file.Write(append(content, '\n'))
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

// readExistingServers returns the servers of the cluster in directory. Those
// known only by their data directory have no addresses.
func readExistingServers(directory string) ([]Process, error) {
	var existing manifest
	path := filepath.Join(directory, manifestFileName)
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &existing)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	servers := selectServers(existing.Processes)
	for {
		if _, err := os.Stat(filepath.Join(directory, formatName(RoleServer, len(servers)))); err != nil {
			return servers, nil
		}
		servers = append(servers, Process{})
	}
}

func selectServers(processes []Process) []Process {
	return slices.DeleteFunc(slices.Clone(processes), func(p Process) bool { return p.Role != RoleServer })
}

func formatName(role string, index int) string { return role + "-" + strconv.Itoa(index+1) }

// planProcesses returns the first gateway, the servers and the other gateways,
// so that the ports of the servers do not depend on the number of gateways.
func planProcesses(config Config, ports *freeport.Reservation) ([]Process, error) {
	existing, err := readExistingServers(config.Directory)
	if err != nil {
		return nil, err
	}
	nodeCount := cmp.Or(config.NodeCount, len(existing), defaultNodeCount)
	if nodeCount < len(existing) {
		return nil, fmt.Errorf("%s holds %d servers, more than the %d requested; omit --nodes to reopen it", config.Directory, len(existing), nodeCount)
	}
	if nodeCount > maxProcessCount || config.GatewayCount > maxProcessCount-nodeCount {
		return nil, fmt.Errorf("%d servers and %d gateways exceed the limit of %d processes", nodeCount, config.GatewayCount, maxProcessCount)
	}
	processes := make([]Process, 1+nodeCount, nodeCount+config.GatewayCount)
	processes[0] = Process{Name: formatName(RoleGateway, 0), Role: RoleGateway}
	servers := processes[1:]
	for i := range servers {
		servers[i] = newServer(config.Directory, i)
		if i < len(existing) {
			servers[i].ListenAddress, servers[i].HTTPAddress = existing[i].ListenAddress, existing[i].HTTPAddress
		}
	}
	for i := 1; i < config.GatewayCount; i++ {
		processes = append(processes, Process{Name: formatName(RoleGateway, i), Role: RoleGateway})
	}
	if err := assignPorts(processes, config.BasePort, ports); err != nil {
		return nil, err
	}
	for i := range processes {
		processes[i].Address = chooseAddress(config, processes[i])
	}
	sharedFlags := computeSharedFlags(servers, len(processes))
	for i := range processes {
		processes[i].Command = buildCommand(config, processes[i], sharedFlags)
	}
	return processes, nil
}

func newServer(directory string, index int) Process {
	name := formatName(RoleServer, index)
	return Process{Name: name, Role: RoleServer, DataDirectory: filepath.Join(directory, name)}
}

func chooseAddress(config Config, p Process) string {
	if p.Role == RoleServer && config.Advertise != nil {
		return config.Advertise(p.Name, p.ListenAddress)
	}
	return p.ListenAddress
}

func formatSeeds(servers []Process) string {
	return strings.Join(getAddresses(servers[:min(len(servers), maxSeedCount)]), ",")
}

// computeSharedFlags leaves half of the memory to the page cache and other programs.
func computeSharedFlags(servers []Process, processCount int) []string {
	memory := max(minMemoryBudget, (process.GetMachineMemory() / process.ByteSize(2*processCount)).RoundDown())
	availableCores := runtime.GOMAXPROCS(0)
	coreCount := min(availableCores, max(2, coreOversubscription*availableCores/processCount))
	return []string{"--join", formatSeeds(servers), "--memory", memory.String(), "--cores", strconv.Itoa(coreCount)}
}

func buildCommand(config Config, p Process, sharedFlags []string) []string {
	command := []string{config.Binary, p.Role, "--listen", p.ListenAddress, "--http-listen", p.HTTPAddress}
	command = append(command, config.getTLSFlags()...)
	if p.Role == RoleGateway {
		return slices.Concat(command, sharedFlags, config.GatewayFlags)
	}
	command = append(command, "--data-dir", p.DataDirectory)
	if p.Address != p.ListenAddress {
		command = append(command, "--advertise", p.Address)
	}
	return slices.Concat(command, sharedFlags, config.ServerFlags)
}
