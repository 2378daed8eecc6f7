package mutation

import (
	"flag"
	"testing"
)

var safeDefaultsFlag = flag.Bool("safe-defaults", false, "remove each safe default, and require its test to fail")

const (
	gatewayTests     = "internal/serving/gateway/"
	restoredHoldTest = "test/sim/TestRestoredHoldsExpireOnlyAfterTheResumption"
)

var safeDefaults = []weakenedRule{
	{"concurrent patches", gatewayTests + "TestConcurrentAvailabilityChangesKeepEachOthersFields",
		[]edit{{"orders/rules/availability.go", "Expected: current.Encode(), ", ""}}},
	{"omitted fields", gatewayTests + "TestAvailabilityKeepsOmittedFields",
		[]edit{{"orders/rules/availability.go", "p.applyTo(current)", "p.values"}}},
	{"request IDs of earlier releases", "internal/orders/rules/TestResumptionOfAnEarlierReleaseReplays",
		[]edit{{"orders/rules/availability.go", "p.identifyContents())", "p.identifyContents(0xff))"}}},
	{"is_free", gatewayTests + "TestAmountOfZeroNeedsIsFreeOverGRPC",
		[]edit{{"orders/rules/validate.go", "request.Amount == 0 && !request.IsFree", "false"}}},
	{"untagged cursor", gatewayTests + "TestUntaggedCursorNeedsItsClusterID",
		[]edit{{"orders/query/cursor.go", "case hasID, ", "case true, "}}},
	{"tag after a failover", "internal/orders/query/TestCursorHasATagAfterAFailoverOfTheOracle",
		[]edit{{"orders/query/cursor.go", "2*delay < maxTagWait", "false"}}},
	{"missing row", gatewayTests + "TestRestoreOfUnnumberedRowsDoesNotFinishWithoutAll",
		[]edit{{"orders/restore/receipt.go", "receivedCount < *rowCount", "false"}}},
	{"suspension", restoredHoldTest, []edit{{"orders/expiry/scan.go", "schema.GetPlacementTS(row) <= e.suspendedTS", "false"}}},
	{"suspension after a release", restoredHoldTest, []edit{{"orders/expiry/scan.go", "schema.GetPlacementTS(row) <=", "row.CommitTS <="}}},
	{"late capture after a release", restoredHoldTest,
		[]edit{{"orders/write/transition.go", "keyspace.Timestamp(order.CommitTs) > backupTS", "held.CommitTS > backupTS"}}},
	{"cursor below suspended holds", restoredHoldTest,
		[]edit{{"orders/expiry/scan.go", "e.minDroppedExpiry, e.minSuspendedExpiry,", "e.minDroppedExpiry,"}}},
	{"late capture below the resumption", restoredHoldTest,
		[]edit{{"orders/rules/transition.go", "append(mutations, newAddition(schema.SuspensionKey, -1))", "mutations"}}},
}

func TestEachSafeDefaultHasATestThatNeedsIt(t *testing.T) {
	for _, rule := range safeDefaults {
		checkWeakenedRule(t, rule, *safeDefaultsFlag)
	}
}
