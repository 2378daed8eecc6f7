package health

import (
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

// A relay is used after relayRouteTicks consecutive timely ticks, and replaced after as many late ones.
// Beside a direct path that answers it needs slowRelayRouteTicks, since a slow server is timely now and then.
const (
	relayRouteTicks     = 3
	slowRelayRouteTicks = 10
)

// relayRoute is the path to a suspect through another server. It is timely only if the
// fault is in the link, so probing it tells a bad link from a bad server.
type relayRoute struct {
	path
	relay                  keyspace.Address
	timelyTicks, lateTicks int
	isInUse                bool
}

func (d *relayRoute) getRelayInUse() keyspace.Address {
	if !d.isInUse {
		return ""
	}
	return d.relay
}

func (o *Observer) updateRelayRoute(now time.Duration, l *link, baseline time.Duration, actions *Actions) {
	d := &l.relayRoute
	switch {
	case !l.isSuspect():
		*d = relayRoute{}
		return
	case d.relay == "":
	// The relay route has one hop more than the direct path.
	case d.isAnswering(now) && d.getDelay(now) <= 3*baseline+lateMargin:
		d.timelyTicks, d.lateTicks = d.timelyTicks+1, 0
	default:
		d.timelyTicks, d.lateTicks = 0, d.lateTicks+1
	}
	switch {
	case d.isInUse:
	case l.direct.isSilent(now) && d.timelyTicks >= relayRouteTicks:
		d.isInUse, actions.Reroutes = true, append(actions.Reroutes, l.address)
	case l.timelyTicks == 0 && d.timelyTicks >= slowRelayRouteTicks && d.getDelay(now) < l.direct.getStandingDelay():
		d.isInUse = true
	}
	if d.relay == "" || d.lateTicks >= relayRouteTicks {
		*d = relayRoute{relay: o.chooseRelay(now)}
	}
	if d.relay != "" {
		d.recordProbe(now)
		actions.Probes = append(actions.Probes, Probe{To: l.address, Relay: d.relay})
	}
}

// chooseRelay returns the next timely server in rotation, or an empty address.
func (o *Observer) chooseRelay(now time.Duration) keyspace.Address {
	for range o.links {
		o.relayCount++
		if l := o.links[o.relayCount%uint64(len(o.links))]; l.isTimely(now) {
			return l.address
		}
	}
	return ""
}
