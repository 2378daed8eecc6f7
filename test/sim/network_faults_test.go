package sim

import (
	"slices"
	"time"

	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/network/transport"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

type messageFilter struct {
	shouldSend func(simenv.Message) bool
}

func (f *injector) filterMessage(message simenv.Message) bool {
	for _, filter := range f.messageFilters {
		if !filter.shouldSend(message) {
			return false
		}
	}
	return !f.isCutOff(message)
}

func (f *injector) addMessageFilter(duration time.Duration, shouldSend func(simenv.Message) bool) {
	added := &messageFilter{shouldSend}
	f.messageFilters = append(f.messageFilters, added)
	f.After(duration, func() {
		f.messageFilters = slices.DeleteFunc(f.messageFilters, func(each *messageFilter) bool { return each == added })
	})
}

func getAddresses(hosts []*simenv.Host) []keyspace.Address {
	var addresses []keyspace.Address
	for _, host := range hosts {
		addresses = append(addresses, host.Address())
	}
	return addresses
}

// partitionRandomly cuts two random sets of hosts apart, one way or both. A
// host in neither set still reaches all.
func (f *injector) partitionRandomly() {
	var sides [3][]*simenv.Host
	sideCount := drawElement(f.Random(), 2, 2, 3)
	for _, host := range f.getHosts() {
		index := f.Random().IntN(sideCount)
		sides[index] = append(sides[index], host)
	}
	isOneWay, duration := f.DrawBool(0.4), f.drawFaultDuration()
	f.logFault("partition", "senders", getAddresses(sides[0]), "receivers", getAddresses(sides[1]), "is_one_way", isOneWay, "duration", duration)
	f.PartitionOneWay(sides[0], sides[1])
	if !isOneWay {
		f.PartitionOneWay(sides[1], sides[0])
	}
	f.After(duration, f.Heal)
}

// isolateLeader leaves a server, and one gateway, believing in its leadership
// while the other servers replace it at once. Only S5 keeps its answers right.
func (f *injector) isolateLeader() {
	stale, g := f.drawServer().Host, drawElement(f.Random(), f.gateways...).Host
	others := slices.DeleteFunc(f.getHosts(), func(host *simenv.Host) bool { return host == stale || host == g })
	// The gateway reaches other servers on every channel but one, so it can pair
	// a fresh timestamp with a stale shard, or the reverse.
	channel := drawElement(f.Random(), transport.ChannelShardRequest, transport.ChannelShardRequest, transport.ChannelMetaRequest)
	duration := f.DrawDuration(200*time.Millisecond, 2*time.Second)
	f.logFault("isolate", "host", stale.Address(), "gateway", g.Address(), "channel", channel, "duration", duration)
	f.Partition([]*simenv.Host{stale}, others)
	f.addMessageFilter(duration, func(message simenv.Message) bool {
		return message.From != g.Address() || message.To == stale.Address() || message.Channel != channel
	})
	for _, host := range others {
		host.ReportDisconnect(stale.Address())
	}
	for range 3 {
		f.runWhileActive(f.DrawDuration(0, duration), f.workload.startBurst)
	}
	f.After(duration, f.Heal)
}

func (f *injector) reportFalseDisconnect() {
	peer := f.drawServer()
	f.logFault("false disconnect", "host", peer.Address())
	for _, host := range f.getHosts() {
		if host != peer.Host && f.DrawBool(0.7) {
			host.ReportDisconnect(peer.Address())
		}
	}
}

// drawMessageSelector selects the messages of one channel to or from one server.
func (f *injector) drawMessageSelector(faultName string) func(simenv.Message) bool {
	anyChannel := transport.Channel(f.Random().IntN(int(transport.ChannelCount)))
	channel := drawElement(f.Random(), transport.ChannelShardRequest, transport.ChannelShardRequest, transport.ChannelShardReply, transport.ChannelRaft, anyChannel, anyChannel)
	address, rate := f.drawServer().Address(), drawElement(f.Random(), 0.3, 1)
	f.logFault(faultName, "host", address, "channel", channel, "rate", rate)
	return func(message simenv.Message) bool {
		return message.Channel == channel && (message.To == address || message.From == address) && f.DrawBool(rate)
	}
}

// holdMessages delays some messages past the timeouts and retries that their absence causes.
func (f *injector) holdMessages() {
	isSelected, duration := f.drawMessageSelector("hold messages"), f.drawFaultDuration()
	releaseTime := f.Now() + duration
	f.addMessageFilter(duration, func(message simenv.Message) bool {
		if !isSelected(message) {
			return true
		}
		f.After(releaseTime-f.Now()+f.drawShortDelay(), func() { f.Deliver(message) })
		return false
	})
	f.workload.startBurst()
}

// replayMessages delivers messages again much later. Requests also go to other
// servers, where they find a shard's next leader.
func (f *injector) replayMessages() {
	isSelected, delay := f.drawMessageSelector("replay messages"), f.drawFaultDuration()
	f.addMessageFilter(f.drawFaultDuration(), func(message simenv.Message) bool {
		if isSelected(message) {
			if message.Channel == transport.ChannelShardRequest && f.DrawBool(0.5) {
				message.To = drawElement(f.Random(), f.servers...).Address()
			}
			f.After(delay+f.drawShortDelay(), func() { f.Deliver(message) })
		}
		return true
	})
	f.workload.startBurst()
}

// crashGatewayAtMessage crashes a gateway between two of its requests to shards,
// which reaches every step of the protocol.
func (f *injector) crashGatewayAtMessage() {
	g, remainingCount := drawElement(f.Random(), f.gateways...), 1+f.Random().IntN(20)
	f.addMessageFilter(time.Second, func(message simenv.Message) bool {
		if message.From != g.Address() || message.Channel != transport.ChannelShardRequest {
			return true
		}
		if remainingCount--; remainingCount == 0 {
			f.logFault("crash", "host", g.Address())
			g.crash(f.drawCrashMode())
			f.runWhileActive(f.drawFaultDuration(), func() { f.startGateway(g) })
		}
		return remainingCount != 0
	})
	f.workload.startBurst()
}
