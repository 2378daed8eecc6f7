package csvimport

import (
	"regexp"
	"strings"
)

const (
	redeemedWord = `(redeemed|used|spent|consumed)`
	// negatedWord replaces each match of negatedWordPattern in a column name.
	negatedWord    = "unused"
	redemptionNoun = `(uses|usages?|redemptions?)`
	// nameQualifier is a word that does not change what a column is about.
	nameQualifier = `(is|was|has|been|yet|already|times|num|number|no of|nr|of|(in )?total|count|cnt|qty|quantity|current|lifetime|successful|actual|made|` +
		`coupons?|codes?|vouchers?|promo|discount|gift|card|flag|status|state|yes no|y n)`
	dateQualifier = `(date|time|datetime|timestamp|ts|at|on|utc|last|latest|first)`
	qualifiers    = `( ?(` + nameQualifier + `|` + dateQualifier + `|so far|to date|amount|value) ?)*`
	ruleWord      = `(limits?|max|maximum|min|minimum|allowed|per|deadline|until|expiry|expires|expiration|starts?|ends?|valid (from|to)|instructions?|terms|rules?|` +
		`policy|restrictions?|conditions?|channel|url|link|type|method|single|multi|multiple|individual|one time|once)`
	ruleFiller = `(is|of|to|x|use|redeem|` + redemptionNoun + `|total|number|count|date|at|items?|coupon|code|customer|user|order|day|week|month|year)`
)

// The patterns match a column name as joinWords returns it. Those that give a name a meaning match all of it.
var (
	redeemedWordPattern = regexp.MustCompile(`redeemed|\b(is|was|times|date|last|first|num)?used|\b(spent|consumed)\b`)
	negatedWordPattern  = regexp.MustCompile(`\b(is)?(not|never|non|un)( ?(yet|been))* ?` + redeemedWord + `\b`)
	// Under these names any value is a mark, such as a person.
	detailNamePattern = regexp.MustCompile(`^(is|times|last|coupon)? ?(redeemed|used) ?by.*$|^redemption ((order|user|customer|email)( id| number| no)?|id)$|` +
		`^(redeemed|used)( in| on| at| for| with)? (email|order|customer|user|shopper|account|store|location|channel)( id| number| name)?$`)
	// "Total spent" may be a customer's, so "spent" takes few qualifiers.
	flagNamePattern         = regexp.MustCompile(`^` + qualifiers + `(redeemed|used|consumed)` + qualifiers + `$|^((is|was|coupon) )?spent( at| on| date)?$`)
	usageNamePattern        = regexp.MustCompile(`^(` + nameQualifier + ` ?|` + dateQualifier + ` ?)*(` + redemptionNoun + `|(use|redeem) ?(count|date|timestamp|status|state|flag))( ?(` + nameQualifier + `|` + dateQualifier + `|so far|to date))*$`)
	countOrLimitNamePattern = regexp.MustCompile(`^((total|num|number|no of|nr|of|qty|quantity|coupon|code) )*(uses|usages?)( total| qty| quantity)?$`)
	negatedNamePattern      = regexp.MustCompile(`^` + qualifiers + negatedWord + qualifiers + `( ?balance)?$|^available for redemption$`)
	remainderNamePattern    = regexp.MustCompile(`^(` + nameQualifier + ` )*((remaining|available) ` + redemptionNoun + `|` + redemptionNoun + ` (remaining|left|available))( count)?$`)
	// A false flag or 0 under these names forbids a redemption, for a reason that the name does not give.
	validityNamePattern = regexp.MustCompile(`^(is ?|still |coupon |code )*(valid|available|redeemable|usable)$|^((current|remaining) )?balance$`)
	// A column about how a coupon may be redeemed says nothing about whether it was.
	ruleNamePattern = regexp.MustCompile(`^(` + ruleFiller + ` )*` + ruleWord + `( (` + ruleWord + `|` + ruleFiller + `))*$|^(redeem|use|redemption|usage) (code|from|to|period|window)$|^(redeem|use) (by|before)( date)?$|` +
		`^unused with$|^((can|must|to) be (redeemed|used)|redeemable|usable|available for redemption) (from|until|before|after|by|with|on|in|at|for|if)\b`)
	// suspectNamePattern matches a part of a name that may be about a redemption. unrelatedWordPattern is removed first.
	suspectNamePattern = regexp.MustCompile(`redee?m|redempt|use[ds]|\buse(count|date)?\b|usage|\busable|utili[sz](ed|ation)|spent|consum(ed|ption)|claim|exhaust|remain|` +
		`\b(left|burn(ed|t)|cashed)\b|\bapplied( at| on| date| count)?$|^(last )?orders?( ids?| no| nr| number| ref| reference| date| count)?$|` +
		`eingelöst|verwendet|benutzt|utilisé|usad[oa]|utili[sz]+a[dt][oa]|canjead|resgatad|riscattat|gebruikt|ingewisseld|использован|已使用`)
	// A legend under these names, as in "Status (1 = open)", may hide a code for a redemption.
	codedNamePattern     = regexp.MustCompile(`\b(status|state|valid|available|active|enabled)\b`)
	unrelatedWordPattern = regexp.MustCompile(`(pa|ca|cla|ho|ref|foc|stat|bon)use[ds]|disclaim`)

	remainderWordPattern = regexp.MustCompile(`remain|\b(left|balance)\b`)
	dateNamePattern      = regexp.MustCompile(`\b(at|on|ts|utc|time|last|latest|first)\b|^(redeemed|used)(at|on)$|date|timestamp`)
	amountNamePattern    = regexp.MustCompile(`\b(amount|value|total|balance)\b|^spent$`)
	statusNamePattern    = regexp.MustCompile(`status$|\bstate$`)
	// countOfLimitPattern matches an unchanged name such as "Usage / Limit" or "Uses (of max)", which has a count.
	countOfLimitPattern = regexp.MustCompile(`(?i)/|(of|to)[\W_]*(limit|max|allowed)`)
	// legendPattern matches what joinWords drops from a name, but may invert or qualify its meaning, as in "Used (0 = yes)".
	legendPattern = regexp.MustCompile(`[^\pL\pM\pZ\p{Cf}\p{Sc}\s_.:?#()\[\]/-]`)
)

// selectClassifier returns nil for a column that is ignored. Only a wholly known name gives flags, counts and dates a meaning.
// Any other name that may be about a redemption gets classifyStateWord, so an unknown name refuses a file instead of misreading it.
func selectClassifier(columnName string) cellClassifier {
	words := negatedWordPattern.ReplaceAllString(joinWords(columnName), negatedWord)
	if !legendPattern.MatchString(columnName) {
		if classify := selectKnownClassifier(words); classify != nil {
			return classify
		}
		if ruleNamePattern.MatchString(words) && !countOfLimitPattern.MatchString(columnName) {
			return nil
		}
	}
	switch {
	case suspectNamePattern.MatchString(unrelatedWordPattern.ReplaceAllString(words, "")),
		strings.Contains(columnName, "=") && codedNamePattern.MatchString(words):
		if remainderWordPattern.MatchString(words) {
			return classifyUncertainRemainder
		}
		return classifyStateWord
	case statusNamePattern.MatchString(words):
		return classifyGeneralStatus
	}
	return nil
}

// isFlagName reports whether a false flag or 0 under columnName states that the coupon is not redeemed. A date or an amount of 0 does not.
func isFlagName(columnName string) bool {
	words := joinWords(columnName)
	return (flagNamePattern.MatchString(words) || usageNamePattern.MatchString(words)) && !dateNamePattern.MatchString(words) && !amountNamePattern.MatchString(words)
}

// selectKnownClassifier returns nil unless words is a known name of a column that can mark a redemption.
func selectKnownClassifier(words string) cellClassifier {
	var classify cellClassifier
	switch name := normalizeColumnName(words); {
	case name == "redeemedbyorderid":
		return classifyExportedOrderID
	case name == "orderid":
		return classifyOrderID
	case detailNamePattern.MatchString(words):
		return classifyDetail
	case negatedNamePattern.MatchString(words):
		classify = classifyUnusedFlag
	case remainderNamePattern.MatchString(words):
		classify = classifyRemainder
	case validityNamePattern.MatchString(words):
		classify = classifyValidity
	case countOrLimitNamePattern.MatchString(words):
		classify = classifyCountOrLimit
	case usageNamePattern.MatchString(words), flagNamePattern.MatchString(words) && statusNamePattern.MatchString(words):
		classify = classifyUsage
	case flagNamePattern.MatchString(words) && amountNamePattern.MatchString(words):
		classify = classifyRedeemedAmount
	case flagNamePattern.MatchString(words):
		classify = classifyRedeemedFlag
	default:
		return nil
	}
	switch {
	case amountNamePattern.MatchString(words):
		return func(cell string) redemptionState { return classify(trimCurrency(cell)) }
	case dateNamePattern.MatchString(strings.TrimSuffix(words, "to date")):
		return func(cell string) redemptionState {
			if isPlaceholderNumber(cell) {
				return stateUnknown
			}
			return classify(cell)
		}
	}
	return classify
}
