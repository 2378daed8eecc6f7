package localcluster

import (
	"errors"
	"fmt"
	"math"
	"net/netip"

	"github.com/jorvik-market/jorvik/internal/tools/freeport"
)

// assignPorts gives two ports to each process that has none: consecutive ones
// from basePort on, or any free ones if basePort is 0. It reserves all ports.
func assignPorts(processes []Process, basePort int, ports *freeport.Reservation) error {
	if basePort != 0 {
		if err := assignConsecutivePorts(processes, basePort); err != nil {
			return err
		}
	}
	for _, p := range processes {
		if p.ListenAddress == "" {
			continue
		}
		if err := errors.Join(reserveAddress(p.ListenAddress, ports), reserveAddress(p.HTTPAddress, ports)); err != nil {
			return fmt.Errorf("a port of %s is unavailable; stop what uses it, or start a new cluster with another --base-port: %w", p.Name, err)
		}
	}
	for i := range processes {
		if processes[i].ListenAddress != "" {
			continue
		}
		if err := assignFreePorts(&processes[i], ports); err != nil {
			return err
		}
	}
	return nil
}

func assignConsecutivePorts(processes []Process, basePort int) error {
	isKept := map[string]bool{}
	for _, p := range processes {
		isKept[p.ListenAddress], isKept[p.HTTPAddress] = true, true
	}
	port := basePort
	for i := range processes {
		p := &processes[i]
		for ; p.ListenAddress == ""; port += 2 {
			if port < 1 || port >= math.MaxUint16 {
				return fmt.Errorf("base port %d puts the ports of %d processes outside 1 to %d", basePort, len(processes), math.MaxUint16)
			}
			if listen, http := formatAddress(port), formatAddress(port+1); !isKept[listen] && !isKept[http] {
				p.ListenAddress, p.HTTPAddress = listen, http
			} else if i == 0 {
				return fmt.Errorf("base port %d overlaps the ports of a reopened server; use the base port of the first start", basePort)
			}
		}
	}
	return nil
}

func assignFreePorts(p *Process, ports *freeport.Reservation) (err error) {
	if p.ListenAddress, err = ports.ReserveAny(); err != nil {
		return err
	}
	p.HTTPAddress, err = ports.ReserveAny()
	return err
}

func reserveAddress(address string, ports *freeport.Reservation) error {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil || !parsed.Addr().Is4() {
		return fmt.Errorf("address %q in %s is not an IPv4 address with a port", address, manifestFileName)
	}
	return ports.Reserve(parsed)
}

func formatAddress(port int) string { return freeport.GetAddress(uint16(port)).String() }
