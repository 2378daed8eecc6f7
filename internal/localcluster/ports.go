package localcluster

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strconv"
)

const (
	// Free ports come from below the ephemeral range, where no outgoing connection
	// takes the port of a process that is restarting.
	minFreePort      = 15000
	maxFreePort      = 32000
	maxProcessCount  = 4000
	portAttemptCount = 50
)

// assignPorts gives two consecutive ports from basePort on to each process that
// has none, and checks that all ports are free.
func assignPorts(processes []Process, basePort int) (err error) {
	if basePort != 0 {
		return assignPortsFrom(processes, basePort)
	}
	for range portAttemptCount {
		attempt := slices.Clone(processes)
		if err = assignPortsFrom(attempt, minFreePort+rand.IntN(maxFreePort-minFreePort-2*len(processes))); err == nil {
			copy(processes, attempt)
			return nil
		}
	}
	return err
}

func assignPortsFrom(processes []Process, basePort int) error {
	if maxBasePort := math.MaxUint16 + 1 - 2*len(processes); basePort < 1 || basePort > maxBasePort {
		return fmt.Errorf("base port %d is outside 1 to %d, the range for %d processes", basePort, maxBasePort, len(processes))
	}
	isKept := map[string]bool{}
	for _, p := range processes {
		isKept[p.ListenAddress], isKept[p.HTTPAddress] = true, true
	}
	port := basePort
	for i := range processes {
		p := &processes[i]
		for ; p.ListenAddress == ""; port += 2 {
			if listen, http := formatAddress(port), formatAddress(port+1); !isKept[listen] && !isKept[http] {
				p.ListenAddress, p.HTTPAddress = listen, http
			} else if i == 0 {
				return fmt.Errorf("base port %d overlaps the ports of a reopened server; use the base port of the first start", basePort)
			}
		}
		if err := errors.Join(checkAddressIsFree(p.ListenAddress), checkAddressIsFree(p.HTTPAddress)); err != nil {
			return fmt.Errorf("a port of %s is unavailable; stop what uses it, or start a new cluster with another --base-port: %w", p.Name, err)
		}
	}
	return nil
}

// assignNextPorts gives added the first free ports above those of processes.
func assignNextPorts(added *Process, processes []Process) (err error) {
	var lastPort int
	for _, p := range processes {
		if address, err := netip.ParseAddrPort(p.HTTPAddress); err == nil {
			lastPort = max(lastPort, int(address.Port()))
		}
	}
	for i := range portAttemptCount {
		attempt := []Process{*added}
		if err = assignPortsFrom(attempt, lastPort+1+2*i); err == nil {
			*added = attempt[0]
			return nil
		}
	}
	return err
}

func formatAddress(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

func checkAddressIsFree(address string) error {
	listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}
