package transport

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	sentBatches = promauto.NewCounter(prometheus.CounterOpts{
		Name: "jorvik_transport_sent_batches_total",
		Help: "Batches of messages written to cluster connections.",
	})
	sentMessages = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "jorvik_transport_sent_messages_total",
		Help: "Messages written to cluster connections.",
	}, []string{"channel"})
	sentBytes = promauto.NewCounter(prometheus.CounterOpts{
		Name: "jorvik_transport_sent_bytes_total",
		Help: "Bytes written to cluster connections, before TLS.",
	})
	disconnects = promauto.NewCounter(prometheus.CounterOpts{
		Name: "jorvik_transport_disconnects_total",
		Help: "Cluster connections that broke or could not be opened.",
	})
	refusals = promauto.NewCounter(prometheus.CounterOpts{
		Name: "jorvik_transport_refusals_total",
		Help: "Connections and messages refused for their certificate, address, cluster ID, protocol version or malformed data.",
	})
	openConnections = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "jorvik_transport_connections",
		Help: "Open cluster connections.",
	})
	droppedMessages = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "jorvik_transport_dropped_messages_total",
		Help: "Messages dropped before they were written.",
	}, []string{"reason"})

	droppedQueueFull   = droppedMessages.WithLabelValues("queue_full")
	droppedTooLarge    = droppedMessages.WithLabelValues("too_large")
	droppedUnreachable = droppedMessages.WithLabelValues("unreachable")
)

var channelLabels = [ChannelCount]string{
	ChannelRaft: "raft", ChannelReplicaControl: "replica_control", ChannelSnapshot: "snapshot",
	ChannelShardRequest: "shard_request", ChannelShardReply: "shard_reply",
	ChannelOracleRequest: "oracle_request", ChannelOracleReply: "oracle_reply",
	ChannelMetaRequest: "meta_request", ChannelMetaReply: "meta_reply", ChannelMonitor: "monitor",
	ChannelClockRequest: "clock_request", ChannelClockReply: "clock_reply",
}

var sentMessagesByChannel = func() (counters [ChannelCount]prometheus.Counter) {
	for channel, label := range channelLabels {
		counters[channel] = sentMessages.WithLabelValues(label)
	}
	return counters
}()

// countSentFrame counts f unless it is a control frame.
func countSentFrame(f encodedFrame) {
	if channel := f.getChannel(); channel < ChannelCount {
		sentMessagesByChannel[channel].Inc()
	}
}
