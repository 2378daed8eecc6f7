// Package knob holds the run-time switches of an experiment.
package knob

import (
	"net/http"
	"os"
	"runtime"
	"strconv"
	"sync/atomic"
	"time"
)

type Knob struct {
	name    string
	initial int64
	value   atomic.Int64
}

var all []*Knob

var (
	Gather      = New("gather", 0)
	FanOut      = New("fanout", 96)
	Period      = New("period", 0)
	Cork        = New("cork", 0)
	LogCork     = New("logcork", 0)
	Hold        = New("hold", 0)
	SkipSync    = New("skipsync", 0)
	Concentrate = New("concentrate", 0)
	Shared      = New("shared", 0)
	Busy        = New("busy", 4096)
	Oracle      = New("oracle", 1000)
	LoadWait    = New("loadwait", 0)
	Classic     = New("classic", 0)
	Abandon     = New("abandon", 0)
	Deferral    = New("deferral", 10000)
	PerLock     = New("perlock", 20)
	PerTxn      = New("pertxn", 15)
	Prefetch    = New("prefetch", 0)
	NoAlign     = New("noalign", 0)
	Avoid       = New("avoid", 0)
	Primary     = New("primary", 0)
	Pipe        = New("pipe", 1000)
	Results     = New("results", 0)
	Rounds      = New("rounds", 4)
)

func New(name string, initial int64) *Knob {
	if v, err := strconv.ParseInt(os.Getenv("KNOB_"+name), 10, 64); err == nil {
		initial = v
	}
	k := &Knob{name: name, initial: initial}
	k.value.Store(initial)
	all = append(all, k)
	return k
}

func (k *Knob) IsOn() bool                 { return k.value.Load() > 0 }
func (k *Knob) Get() int                   { return int(k.value.Load()) }
func (k *Knob) GetDuration() time.Duration { return time.Duration(k.value.Load()) * time.Microsecond }

var initialProcs = runtime.GOMAXPROCS(0)

func Serve(_ http.ResponseWriter, r *http.Request) {
	name := "sprocs"
	if os.Args[1] == "gateway" {
		name = "gprocs"
	}
	procs, _ := strconv.Atoi(r.URL.Query().Get(name))
	if procs == 0 {
		procs = initialProcs
	}
	runtime.GOMAXPROCS(procs)
	for _, k := range all {
		v, err := strconv.ParseInt(r.URL.Query().Get(k.name), 10, 64)
		if err != nil {
			v = k.initial
		}
		k.value.Store(v)
	}
}
