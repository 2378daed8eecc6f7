package cli_test

import (
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type importCounts struct {
	CreatedCount  int `json:"created_count"`
	ExistingCount int `json:"existing_count"`
}

func TestImportWritesNothingFromInvalidFile(t *testing.T) {
	s := newShell(t)
	file := "coupon_code,note\n"
	for index := range 5001 { // More than one batch.
		file += fmt.Sprintf("@%d,\n", index)
	}
	assert.Contains(t, s.runWithInput(1, file+",no code\n", "import coupons -").stderr, "line 5003: coupon_code is required")
	s.runWithInput(0, file, "import coupons - --dry-run")
	s.run(1, "coupon get --coupon-code @0")

	assert.Equal(t, importCounts{CreatedCount: 5001}, decodeJSON[importCounts](t, s.runWithInput(0, file, "import coupons - --json")))
	assert.Equal(t, importCounts{CreatedCount: 1, ExistingCount: 5001},
		decodeJSON[importCounts](t, s.runWithInput(0, file+"@new,\n", "import coupons - --json")))
}

func TestImportAppliesAdjustmentsInFileOrder(t *testing.T) {
	s := newShell(t)
	s.importCatalog()
	file := "request_id,shopper_id,delta\n"
	for index := range 10 {
		file += fmt.Sprintf("@add-%d,@bob,100\n@subtract-%d,@bob,-99\n", index, index)
	}
	assert.Contains(t, s.runWithInput(1, file+"@typo,@bobby,1\n", "import adjustments -").stderr, "line 22: shopper_id")
	assert.Equal(t, "10", s.getField("account get --shopper-id @bob", "balance"))

	assert.Equal(t, importCounts{CreatedCount: 20}, decodeJSON[importCounts](t, s.runWithInput(0, file, "import adjustments - --json")))
	assert.Equal(t, importCounts{ExistingCount: 20}, decodeJSON[importCounts](t, s.runWithInput(0, file, "import adjustments - --json")))
	assert.Contains(t, s.runWithInput(1, file+"@overdraw,@bob,-21\n@last,@bob,1\n", "import adjustments -").stderr, "line 22: FailedPrecondition")
	assert.Equal(t, "21", s.getField("account get --shopper-id @bob", "balance"))
}

func TestExportHasNoFormulaAndImportsToTheSameIDs(t *testing.T) {
	s := newShell(t)
	s.runWithInput(0, "item_id,stock\n=@1+1,1\n-@,2\n''=@,3\n\"@a,\"\"b\"\"\",4\n' @ ',5\n", "import items -")
	assert.Equal(t, "5", decodeJSON[map[string]string](t, s.run(0, "item get --json --item-id", s.expand(" @ ")))["stock"])

	path := filepath.Join(t.TempDir(), "items.csv")
	s.run(0, "export items --output", path)
	exported, err := os.ReadFile(path)
	require.NoError(t, err)
	records, err := csv.NewReader(strings.NewReader(string(exported))).ReadAll()
	require.NoError(t, err)
	for _, record := range records {
		assert.NotRegexp(t, `^[=+\-@]`, record[0])
	}
	assert.GreaterOrEqual(t, len(records), 6)
	assert.Equal(t, importCounts{ExistingCount: len(records) - 1}, decodeJSON[importCounts](t, s.run(0, "import items --json", path)))
}

func TestExportReadsTheGivenSnapshot(t *testing.T) {
	s := newShell(t)
	s.importCatalog()
	s.run(0, "order place --order-id @1 --shopper-id @alice --item @lamp=2 --item @rug --amount 300")
	before := s.run(0, "export orders --shopper-id @alice")
	assert.Regexp(t, s.expand(`^order_id,.*\n@1,@alice,,held,1,@lamp,2,0,300,,\d+,0\n@1,@alice,,held,2,@rug,1,0,0,,\d+,0\n$`), before.stdout)

	s.run(0, "order cancel --order-id @1")
	snapshotTS := regexp.MustCompile(`snapshot (\d+)`).FindStringSubmatch(before.stderr)[1]
	assert.Equal(t, before, s.run(0, "export orders --shopper-id @alice --snapshot-ts", snapshotTS))
	assert.Contains(t, s.run(0, "export accounts --json --snapshot-ts", snapshotTS).stdout,
		s.expand(`{"shopper_id":"@alice","balance":"999700","total_funded":"1000000"}`+"\n"))
	assert.Contains(t, s.run(0, "export coupons").stdout, s.expand("\n@WELCOME,\n"))

	directory := t.TempDir()
	s.run(1, "export items --snapshot-ts 18446744073709551615 --output", filepath.Join(directory, "items.csv"))
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	assert.Empty(t, entries, "a failed export leaves no file")
}
