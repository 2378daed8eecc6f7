package cli_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestRevokeReadsAListOrACSVFile(t *testing.T) {
	s := newShell(t)
	s.importCatalog()
	s.runWithInput(0, "coupon_code\n@A\n@B\n@C\n", "import coupons -")
	s.run(0, "order place --order-id @1 --shopper-id @alice --item @lamp --amount 1 --coupon-code @WELCOME")
	assert.Equal(t, s.expand("revoked 1 of 3 coupons\n1 were already redeemed: [\"@WELCOME\"]\n1 do not exist: [\"@X\"]\n"),
		s.runWithInput(0, "\ufeff@A\r\n@WELCOME\r\n\r\n@X\r\n@A", "coupon revoke -").stdout)
	assert.JSONEq(t, `{"row_count": 2, "revoked_count": 2, "already_redeemed": [], "not_found": []}`,
		s.runWithInput(0, "campaign;Coupon Code\nmay;@A\nmay;@B\n", "coupon revoke - --json").stdout)
	assert.Contains(t, s.runWithInput(1, "@C,may\n", "coupon revoke -").stderr, "nothing was revoked")
	assert.Contains(t, s.runWithInput(1, "Code;Campaign\n@C;may\n", "coupon revoke -").stderr, "none of its codes exists")
	assert.Contains(t, s.runWithInput(1, "", "coupon revoke -").stderr, "has no coupon code")
	assert.Regexp(t, `revoked +true`, s.run(0, "coupon get --coupon-code @B").stdout)
	assert.Regexp(t, `reason +coupon_revoked`, s.run(1, "order place --order-id @2 --shopper-id @alice --item @lamp --amount 1 --coupon-code @A").stdout)

	// The prefix "copy-" stands for another cluster, which lacks these coupons.
	exported := s.run(0, "export coupons").stdout
	header, _, _ := strings.Cut(exported, "\n")
	rows := strings.Join(regexp.MustCompile(s.expand(`(?m)^@[AC],.*$`)).FindAllString(exported, -1), "\n")
	s.runWithInput(0, header+"\n"+rows, "import coupons -")
	copied := header + "\n" + strings.ReplaceAll(rows, s.prefix, "copy-@")
	assert.Contains(t, s.runWithInput(1, copied, "import coupons -").stderr, "redeemed or revoked in the file")
	assert.Contains(t, s.runWithInput(0, copied, "import coupons - --skip-redeemed").stdout, "imported 1 of 2")
	s.run(1, "coupon get --coupon-code copy-@A")
}

func TestCorrectionsShowInRowsAndInTheLedger(t *testing.T) {
	s := newShell(t)
	s.importCatalog()
	s.run(0, "order place --order-id @1 --shopper-id @alice --item @lamp=2 --item @rug --amount 300 --sale-id may")
	s.run(0, "item adjust --request-id @count --item-id @rug --delta -1 --allow-shortfall --reason", "=broken, twice")
	assert.Regexp(t, `stock +0\ntotal_supplied +0\nshortfall +1`, s.run(0, "item get --item-id @rug").stdout)
	assert.Contains(t, s.run(0, "export items").stdout, s.expand("\n@rug,0,0,1\n"))
	s.run(0, "account block --request-id @bots --shopper-id @alice --shopper-id @bob --reason scripts")
	assert.Regexp(t, `reason +account_blocked`, s.run(1, "order place --order-id @2 --shopper-id @bob --item @lamp --amount 1").stdout)
	s.run(0, "account unblock --request-id @appeal --shopper-id @alice")
	assert.Regexp(t, `blocked +true`, s.run(0, "account get --shopper-id @bob").stdout)
	assert.Contains(t, s.run(0, "export accounts").stdout, s.expand("\n@bob,10,10,true\n"))
	s.runWithInput(0, "request_id,shopper_id,delta\n@top-up,@bob,5\n", "import adjustments - --reason goodwill")
	s.run(0, "order capture --order-id @1")
	s.run(0, "order refund --request-id @return --order-id @1 --amount 100 --item @lamp --item @rug --reason late")
	s.run(0, "audit")

	listRows := func(filter string) []string {
		return strings.Split(regexp.MustCompile(`(?m)^\d+,[^,]+Z,`).ReplaceAllString(s.run(0, "export ledger "+filter).stdout, ""), "\n")[1:]
	}
	refundRows := s.expand("refund,@return,,late,@alice,@1,may,@lamp,1,100,0,false,false,,,false\n" +
		"refund,@return,,late,@alice,@1,may,@rug,1,0,0,false,false,,,false\n")
	for filter, expected := range map[string]string{
		"--order-id @1":  refundRows,
		"--item-id @rug": refundRows + `stock_adjustment,@count,,"'=broken, twice",,,,@rug,0,0,-1,true,false,,,false` + "\n",
		"--shopper-id @bob": "block,@bots,,scripts,@bob,,,,0,0,0,false,true,,,false\n" +
			"balance_adjustment,@top-up,,goodwill,@bob,,,,0,0,5,false,false,,,false\n",
	} {
		assert.ElementsMatch(t, strings.Split(s.expand(expected), "\n"), listRows(filter), filter)
		assert.Subset(t, listRows(""), listRows(filter))
	}
	// Other tests import an export of all accounts of this cluster, which a blocked one would refuse.
	s.run(0, "account unblock --request-id @cleanup --shopper-id @bob")
}
