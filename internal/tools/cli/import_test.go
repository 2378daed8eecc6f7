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
	ReducedCount  int `json:"reduced_count"`
	SkippedCount  int `json:"skipped_count"`
}

func TestImportWritesNothingFromInvalidFile(t *testing.T) {
	s := newShell(t)
	file := "coupon_code,redeemed_by_order_id\n"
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

func TestImportReportsRowThatExistsWithAnotherValue(t *testing.T) {
	s := newShell(t)
	s.importCatalog()
	s.run(0, "order place --order-id @1 --shopper-id @alice --item @rug --amount 300")
	const accounts = "shopper_id,balance\n@alice,1000000\n@bob,10\n"
	assert.Equal(t, importCounts{ExistingCount: 2, ReducedCount: 1}, decodeJSON[importCounts](t, s.runWithInput(0, accounts, "import accounts - --json")))
	assert.Contains(t, s.runWithInput(1, "shopper_id,balance\n@bob,11\n", "import accounts -").stderr, "exists with balance 10 and total_funded 10")

	const items = "item_id,stock\n@vase,3\n@rug,7\n"
	assert.Contains(t, s.runWithInput(1, items, "import items -").stderr,
		s.expand(`line 3: item_id "@rug" has stock 7 here, but exists with stock 0 and total_supplied 1`))
	assert.Equal(t, "3", s.getField("item get --item-id @vase", "stock"))
	assert.Equal(t, importCounts{ExistingCount: 2}, decodeJSON[importCounts](t, s.runWithInput(0, items, "import items - --json --skip-existing")))
	assert.Equal(t, "0", s.getField("item get --item-id @rug", "stock"))
}

func TestImportNeverCreatesRedeemedCoupon(t *testing.T) {
	s := newShell(t)
	s.importCatalog()
	const file = "coupon_code,redeemed_by_order_id\n@FRESH,\n@SPENT,@1\n@WELCOME,@2\n"
	assert.Contains(t, s.runWithInput(0, file, "import coupons - --dry-run").stderr, "--skip-redeemed")
	assert.Regexp(t, `\nline 3: .*SPENT" is redeemed or revoked in the file.*\nline 4: .*WELCOME" is redeemed`, s.runWithInput(1, file, "import coupons -").stderr)
	s.run(1, "coupon get --coupon-code @FRESH")

	assert.Equal(t, importCounts{CreatedCount: 1, SkippedCount: 2}, decodeJSON[importCounts](t, s.runWithInput(0, file, "import coupons - --json --skip-redeemed")))
	s.run(0, "coupon get --coupon-code @FRESH")
	s.run(1, "coupon get --coupon-code @SPENT")
}

func TestImportNeedsAFlagForEachUndefinedCouponColumn(t *testing.T) {
	s := newShell(t)
	const file = "coupon_code,\"Name, first\",Done\n@FRESH,Ann,No\n@SPENT,Bob,YES\n"
	assert.Contains(t, s.runWithInput(1, file, "import coupons - --skip-redeemed").stderr, `["Name, first" "Done"]`)
	s.run(1, "coupon get --coupon-code @FRESH")

	result := s.runWithInput(0, file, "import coupons - --json --redeemed-column done --ignore-column", "Name, first")
	assert.Equal(t, importCounts{CreatedCount: 1, SkippedCount: 1}, decodeJSON[importCounts](t, result))
	s.run(0, "coupon get --coupon-code @FRESH")
	s.run(1, "coupon get --coupon-code @SPENT")
}

func TestExportsAfterSaleImportAsExistingRows(t *testing.T) {
	s := newShell(t)
	s.importCatalog()
	s.run(0, "order place --order-id @1 --shopper-id @alice --item @rug --amount 300 --coupon-code @WELCOME")
	s.run(0, "item adjust --request-id @restock --item-id @rug --delta 5")
	for _, table := range []string{"items", "accounts", "coupons"} {
		path := filepath.Join(t.TempDir(), table+".csv")
		s.run(0, "export "+table+" --output", path)
		exported, err := os.ReadFile(path)
		require.NoError(t, err)
		expected := importCounts{ExistingCount: strings.Count(string(exported), "\n") - 1}
		assert.Equal(t, expected, decodeJSON[importCounts](t, s.run(0, "import "+table+" --json", path)), table)
	}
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
	assert.Equal(t, "5", getStringField(t, s.run(0, "item get --json --item-id", s.expand(" @ ")), "stock"))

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
	assert.Regexp(t, s.expand(`^order_id,.*\n@1,@alice,,held,1,@lamp,2,0,300,,\d+,0,\S+Z,,0,0,,,0,0\n@1,@alice,,held,2,@rug,1,0,0,,\d+,0,\S+Z,,0,0,,,0,0\n$`), before.stdout)

	s.run(0, "order cancel --order-id @1")
	snapshotTS := regexp.MustCompile(`snapshot (\d+)`).FindStringSubmatch(before.stderr)[1]
	assert.Equal(t, before, s.run(0, "export orders --shopper-id @alice --snapshot-ts", snapshotTS))
	assert.Contains(t, s.run(0, "export accounts --json --snapshot-ts", snapshotTS).stdout,
		s.expand(`{"shopper_id":"@alice","balance":"999700","total_funded":"1000000","blocked":false}`+"\n"))
	assert.Contains(t, s.run(0, "export coupons").stdout, s.expand("\n@WELCOME,,false\n"))

	directory := t.TempDir()
	s.run(1, "export items --snapshot-ts 18446744073709551615 --output", filepath.Join(directory, "items.csv"))
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	assert.Empty(t, entries, "a failed export leaves no file")
}
