package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	jorvikv1 "github.com/jorvik-market/jorvik/api/jorvik/v1"
	"github.com/jorvik-market/jorvik/internal/replication/recovery"
)

// TestGatewayReportsCommitsThatOnlyTheDeclaredDiskHas covers a declaration beside an old copy and a lagging
// voter. Their disks are those of a cluster that lost power before the order, so only the gateway knows better.
func TestGatewayReportsCommitsThatOnlyTheDeclaredDiskHas(t *testing.T) {
	_, err := runSimulation(1, quietScenario, getLogWriter(), func(f *injector) {
		f.workload.stopTraffic()
		f.RunFor(time.Second)
		lagging, declared, restored := f.servers[0], f.servers[1], f.servers[2]
		oldDisk := restored.Disk().Clone()
		lagging.Kill()
		f.RunFor(time.Second)
		request, g := f.workload.addProbeOrder(), f.gateways[0]
		call := f.workload.history.StartCall(request, string(g.Address()))
		response, err := waitForResult(f.simulation, func(done func(*jorvikv1.PlaceOrderResponse, error)) { g.service.PlaceOrder(request, done) })
		f.workload.history.EndCall(call, requireValue(response, err), nil)
		declared.Kill()
		restored.Kill()
		restored.replaceDisk(oldDisk)
		f.startServer(lagging)
		f.startServer(restored)
		f.operator.declareLost([]*server{declared}, func() {})
		f.RunFor(4 * declarationTimeout)
		if !slices.ContainsFunc(f.operator.lastResults, func(result recovery.Result) bool { return errors.Is(result.Err, recovery.ErrCommitsMissing) }) {
			f.failf("declare-lost did not ask for --accept-loss: %+v", f.operator.lastResults)
		}
	})
	require.NoError(t, err)
}
