package sim

import (
	"math/rand/v2"
	"time"

	"github.com/jorvik-market/jorvik/internal/backup/continuous"
	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
	"github.com/jorvik-market/jorvik/internal/cluster/meta"
	"github.com/jorvik-market/jorvik/internal/disk/raftlog"
	"github.com/jorvik-market/jorvik/internal/replication/replica"
	"github.com/jorvik-market/jorvik/internal/testkit/simenv"
)

// scenario is the configuration of one run. A zero size or duration selects the
// production default.
type scenario struct {
	timing simenv.Config

	serverCount, gatewayCount int
	shardsPerNode             float64
	coordinatorLoopCount      int
	coordinatorTimeout        time.Duration
	abandonRate               float64
	// classicGatewayRate is the share of gateway processes that make no fast attempts.
	classicGatewayRate float64
	meta               meta.Config

	// backups is nil unless the run has a continuous backup.
	backups *continuous.Settings
	// wrapBackupStore, unless nil, gives one server another view of the destination.
	wrapBackupStore func(server keyspace.Address, store objectstore.Store) objectstore.Store
	// getBackupDelay, unless nil, returns for how long the next background call of a server's backup service blocks.
	getBackupDelay func(server keyspace.Address) time.Duration
	// sumBackupLatency, unless nil, returns the total latency of the destination's requests so far. A call ends after that of its own.
	sumBackupLatency func() time.Duration

	// usesMemoryEngine selects the engine that drops garbage at once over the production one.
	usesMemoryEngine bool
	// memoryBudget sizes only the row cache, since tuneHost sets the other limits.
	memoryBudget                                          int64
	maxUncommittedBytes                                   int
	checkpointBytes, writeBufferBytes, snapshotChunkBytes int
	idleCheckpointDelay                                   time.Duration
	segmentSize, logSizeBudget, logCacheSize              int64
	scrubInterval                                         time.Duration

	itemCount, shopperCount, couponCount int
	maxStock, maxBalance                 int64
	maxLineCount                         int
	couponRate, limitRate                float64
	readAfterCommitRate                  float64
	operationCount, maxBurstSize         int
	// maxHoldTimeout is zero if no order has one.
	maxHoldTimeout time.Duration
	maxScanRows    int

	faultDuration time.Duration
	faultCount    int
	// damagesManyStores lets corrupt stores come on top of the faulty disk of R1 (R6).
	damagesManyStores bool
	// network applies while faults are injected.
	network                                                  simenv.NetworkConditions
	initializesUnderFaults, restartsAtEnd, readsEveryReplica bool
}

func drawScenario(seed uint64) scenario {
	const millisecond, second = time.Millisecond, time.Second
	random := rand.New(rand.NewPCG(seed, 1))
	return scenario{
		timing: simenv.Config{
			MaxTaskDelay:       drawElement(random, 0, 0, millisecond/2),
			MaxBackgroundDelay: drawElement(random, 0, 0, 5*millisecond),
			SlowTaskRate:       drawElement(random, 0, 0.002, 0.02),
		},

		serverCount:          drawElement(random, 2, 3, 3, 3, 3, 4, 4, 5, 6, 7),
		gatewayCount:         2 + random.IntN(3),
		shardsPerNode:        drawElement(random, 0.1, 0.1, 0.5),
		coordinatorLoopCount: 1 + random.IntN(2),
		coordinatorTimeout:   drawElement(random, 0, 0, 300*millisecond, 2*second),
		abandonRate:          drawElement(random, 0, 0.02, 0.2),
		meta:                 drawMetaConfig(random),

		usesMemoryEngine:    random.IntN(3) == 0,
		memoryBudget:        drawElement[int64](random, 8<<10, 1<<20),
		maxUncommittedBytes: drawElement(random, 0, 0, 0, 2<<10),
		checkpointBytes:     drawElement(random, 0, 512, 4<<10),
		writeBufferBytes:    drawElement(random, 0, 0, 16<<10),
		snapshotChunkBytes:  drawElement(random, 0, 300),
		idleCheckpointDelay: drawElement(random, 0, 300*millisecond),
		segmentSize:         drawElement[int64](random, 64<<10, 256<<10),
		logSizeBudget:       drawElement[int64](random, 64<<20, 512<<10),
		logCacheSize:        drawElement[int64](random, 0, 1<<10),

		itemCount:           drawElement(random, 1, 2, 6),
		shopperCount:        drawElement(random, 2, 10, 30),
		couponCount:         drawElement(random, 5, 40),
		maxStock:            drawElement[int64](random, 10, 60, 400),
		maxBalance:          drawElement[int64](random, 100, 5000),
		maxLineCount:        drawElement(random, 1, 3),
		couponRate:          drawElement(random, 0, 0.2, 0.6),
		limitRate:           drawElement(random, 0, 0.1, 0.6),
		readAfterCommitRate: drawElement(random, 0, 0.3),
		operationCount:      drawElement(random, 50, 200),
		maxBurstSize:        drawElement(random, 10, 40),

		faultDuration:     drawElement(random, 3*second, 8*second, 20*second),
		faultCount:        drawElement(random, 2, 6, 15),
		damagesManyStores: random.IntN(4) == 0,
		network: simenv.NetworkConditions{
			MaxDelay:          drawElement(random, 0, 0, 2*millisecond, 10*millisecond),
			DropRate:          drawElement(random, 0, 0, 0.005, 0.05),
			ReorderRate:       drawElement(random, 0, 0.02, 0.3),
			MaxReorderDelay:   drawElement(random, 2*millisecond, 20*millisecond, 200*millisecond),
			DuplicateRate:     drawElement(random, 0, 0.02, 0.2),
			MaxDuplicateDelay: drawElement(random, 5*millisecond, 200*millisecond, 8*second),
		},
		initializesUnderFaults: random.IntN(3) == 0,
		readsEveryReplica:      random.IntN(3) == 0,
		restartsAtEnd:          random.IntN(3) == 0,
		classicGatewayRate:     drawElement(random, 0, 0, 0.5, 1),
		maxScanRows:            drawElement(random, 0, 1, 5),
		maxHoldTimeout:         drawElement(random, 0, 50*millisecond, 2*second, 25*second),
		scrubInterval:          drawElement(random, 0, 0, 2*second, 20*second),
	}
}

func drawMetaConfig(random *rand.Rand) meta.Config {
	return meta.Config{
		HeartbeatInterval:   drawElement(random, 0, 250*time.Millisecond),
		StableNodeDelay:     drawElement(random, 0, 500*time.Millisecond),
		BalanceInterval:     drawElement(random, 0, 200*time.Millisecond),
		DeadNodeDelay:       drawElement(random, 2*time.Second, 10*time.Second),
		SplitSizeBytes:      drawElement[int64](random, 0, 0, 6<<10),
		GCInterval:          drawElement(random, 0, 500*time.Millisecond),
		BatchRetention:      drawElement(random, 0, 20*time.Millisecond, 500*time.Millisecond),
		MaxBatchRecordBytes: drawElement(random, 0, 0, 0, 200),
		Retention:           drawElement(random, 0, 300*time.Millisecond, 3*time.Second),
	}
}

func (s scenario) expiresSnapshots() bool { return s.meta.Retention != 0 }

func (s scenario) tuneHost(config *replica.Config) {
	config.MaxUncommittedBytes = s.maxUncommittedBytes
	config.CheckpointBytes = s.checkpointBytes
	config.WriteBufferBytes = s.writeBufferBytes
	config.SnapshotChunkBytes = s.snapshotChunkBytes
	config.IdleCheckpointDelay = s.idleCheckpointDelay
	config.ScrubInterval = s.scrubInterval
	config.Log = raftlog.Config{SegmentSize: s.segmentSize, SizeBudget: s.logSizeBudget, CacheSize: s.logCacheSize}
}
