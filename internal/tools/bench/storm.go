package bench

import (
	"errors"
	"fmt"
	"strconv"
	"time"
)

// Storm is a second workload that runs beside the main one, with its own rows, connections and report.
type Storm struct {
	Spec  Spec
	Delay time.Duration // From the start of the main workload.
}

// ParseStorm parses the fields of a storm, which are those of a Spec and rate, start_seconds and
// seconds. By default it lasts until the end of main.
func ParseStorm(fields string, main Spec) (Storm, error) {
	parsed := struct {
		Spec         `yaml:",inline"`
		Rate         *float64 `yaml:"rate"`
		StartSeconds float64  `yaml:"start_seconds"`
		Seconds      *float64 `yaml:"seconds"`
	}{Spec: newDefaultSpec()}
	parsed.Name, parsed.Phases, parsed.Accounts, parsed.Items, parsed.StockReadRate, parsed.OrderReadRate = "storm", nil, 1000, 1, 0, 0
	err := decodeStrictly([]byte("{"+fields+"}"), &parsed)
	mainSeconds := newSchedule(main.Phases).duration.Seconds()
	switch {
	case err != nil:
	case !(parsed.StartSeconds >= 0 && parsed.StartSeconds < mainSeconds):
		err = fmt.Errorf("start_seconds is %g, expected at least 0 and less than the workload's %g seconds", parsed.StartSeconds, mainSeconds)
	case (parsed.Phases == nil) == (parsed.Rate == nil) || parsed.Phases != nil && parsed.Seconds != nil:
		err = errors.New("expected either phases, or rate and optionally seconds")
	default:
		if parsed.Phases == nil {
			parsed.Phases = []Phase{{Rate: *parsed.Rate, Seconds: mainSeconds - parsed.StartSeconds}}
		}
		if parsed.Seconds != nil {
			parsed.Phases[0].Seconds = *parsed.Seconds
		}
		err = parsed.validate()
	}
	if err != nil {
		return Storm{}, fmt.Errorf("storm %q: %w", fields, err)
	}
	return Storm{Spec: parsed.Spec, Delay: time.Duration(parsed.StartSeconds * float64(time.Second))}, nil
}

// getStormConfig returns the configuration of c.Storms[index]. A storm always creates its own rows.
func (c Config) getStormConfig(index int) Config {
	c.Prefix += "-" + strconv.FormatInt(c.FirstOrder, 36) + "s" + strconv.Itoa(index+1)
	c.Spec, c.Storms = c.Storms[index].Spec, nil
	c.FirstOrder, c.SkipAccounts, c.SkipCoupons = 0, false, false
	return c
}
