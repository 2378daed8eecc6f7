package archive

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jorvik-market/jorvik/internal/backup/objectstore"
	"github.com/jorvik-market/jorvik/internal/base/keyspace"
)

var (
	modelFirstSeed = flag.Uint64("model-seed", 1, "the first seed of the model")
	modelSeedCount = flag.Uint64("model-seeds", 20, "the number of seeds of the model")
)

const modelID = "model"

var errModelTimeout = errors.New("the write has timed out")

// modelRules select the writers' protocol, and the faults.
type modelRules struct {
	// isRelease is c7968569, which writes no claim and checks nothing.
	isRelease, hasCopies bool
	// Each of these removes one rule.
	skipsAcquire, claimsBeforeSeal, forgetsOpenClaims bool
}

// model runs clusters, their copies and prunes on one archive, and interleaves their requests. The writers
// follow package continuous, and everything that reads or claims the archive is the real code.
type model struct {
	modelRules
	random *rand.Rand
	now    time.Time
	// objects is the archive. lateWrites have timed out, and have yet to take effect.
	objects    map[string][]byte
	lateWrites []func()
	processes  []*modelProcess
	clusters   []*modelCluster
	// restored has the rows that each time has given.
	restored     map[time.Time][]modelCommit
	prunedBefore time.Time
	failure      error
	// These count what a run has exercised.
	restoreCount, refusalCount, haltCount int
}

// modelCommit is a row. Its ID is unique among all clusters.
type modelCommit struct {
	TS keyspace.Timestamp
	ID uint32
}

// modelCluster is what a copy of the disks contains.
type modelCluster struct {
	commits []modelCommit
	sealTS  keyspace.Timestamp
	record  modelRecord
	// term counts the leaderships. Only the last one can save the record.
	term int
	// startTerm is that of the last `backup start`.
	startTerm int
}

type modelRecord struct {
	isHalted                            bool
	lastClaim                           Claim
	openClaims                          []Claim
	fromTS, endTS, pendingTS, newBaseTS keyspace.Timestamp
}

// modelProcess is a coroutine, and the store through which it makes requests.
type modelProcess struct {
	objectstore.Store
	model  *model
	resume func() (struct{}, bool)
	stop   func()
	// yield is nil if each request takes effect at once.
	yield func(struct{}) bool
}

func (m *model) startProcess(run func(*modelProcess)) {
	p := &modelProcess{model: m}
	p.resume, p.stop = iter.Pull(func(yield func(struct{}) bool) {
		p.yield = yield
		run(p)
	})
	m.processes = append(m.processes, p)
}

// awaitTurn fails once the process has been killed.
func (p *modelProcess) awaitTurn() error {
	if p.yield != nil && !p.yield(struct{}{}) {
		return context.Canceled
	}
	return nil
}

func (p *modelProcess) Put(_ context.Context, name string, data []byte) error {
	m := p.model
	if err := p.awaitTurn(); err != nil {
		return err
	}
	if p.yield != nil && m.random.IntN(12) == 0 {
		m.lateWrites = append(m.lateWrites, func() { m.objects[name] = data })
		return errModelTimeout
	}
	m.objects[name] = data
	return nil
}

func (p *modelProcess) Get(_ context.Context, names ...string) (contents [][]byte, err error) {
	err = p.awaitTurn()
	for _, name := range names {
		data, isFound := p.model.objects[name]
		if contents = append(contents, data); !isFound {
			return nil, fmt.Errorf("%s: %w", name, objectstore.ErrNotFound)
		}
	}
	return contents, err
}

func (p *modelProcess) List(_ context.Context, directory, startAfter string) (entries []objectstore.Entry, err error) {
	err = p.awaitTurn()
	for name, data := range p.model.objects {
		if directory == "" {
			name, _, _ = strings.Cut(name, "/")
		}
		if (directory == "" || path.Dir(name) == directory) && name > startAfter {
			entries = append(entries, objectstore.Entry{Name: name, Size: int64(len(data))})
		}
	}
	slices.SortFunc(entries, func(a, b objectstore.Entry) int { return strings.Compare(a.Name, b.Name) })
	return slices.CompactFunc(entries, func(a, b objectstore.Entry) bool { return a.Name == b.Name }), err
}

func (p *modelProcess) Delete(_ context.Context, names []string) error {
	for _, index := range p.model.random.Perm(len(names)) {
		if p.model.random.IntN(8) == 0 {
			if err := p.awaitTurn(); err != nil {
				return err
			}
		}
		delete(p.model.objects, names[index])
	}
	return nil
}

// issueTimestamp returns the last timestamp of a new millisecond, and leaves the one before it free for a commit.
func (m *model) issueTimestamp() keyspace.Timestamp {
	m.now = m.now.Add(2 * time.Millisecond)
	return GetLastOfMillisecond(m.now, 0)
}

// seal first settles an attempt, whose outcome differs between a cluster and its copy.
func (m *model) seal(c *modelCluster, sealTS keyspace.Timestamp) {
	if c.sealTS < sealTS {
		c.commits, c.sealTS = append(c.commits, modelCommit{sealTS - 1, m.random.Uint32()}), sealTS
	}
}

func selectCommits(commits []modelCommit, window Window) []modelCommit {
	return slices.DeleteFunc(append([]modelCommit{}, commits...), func(c modelCommit) bool { return c.TS <= window.AfterTS || c.TS > window.UntilTS })
}

// modelLeader is one leadership. It goes on after another has begun, until it tries to save.
type modelLeader struct {
	*modelProcess
	cluster *modelCluster
	term    int
	modelRecord
	// prefetchedTS, unless zero, ends the next window. It is not replicated.
	prefetchedTS keyspace.Timestamp
}

var errDeposed = errors.New("another leadership has begun")

func (m *model) startLeader(c *modelCluster, isRestart bool) {
	if c.term++; isRestart {
		c.startTerm = c.term
	}
	term, record := c.term, c.record
	m.startProcess(func(p *modelProcess) {
		l := &modelLeader{p, c, term, record, 0}
		if l.openClaims = slices.Clone(l.openClaims); m.forgetsOpenClaims {
			l.openClaims = nil
		}
		if err := l.run(isRestart); errors.Is(err, ErrOtherWriter) {
			l.isHalted = true
			if l.save() == nil {
				m.haltCount++
			}
		}
	})
}

func (l *modelLeader) save() error {
	if err := l.awaitTurn(); err != nil || l.term != l.cluster.term {
		return errDeposed
	}
	l.cluster.record = l.modelRecord
	l.cluster.record.openClaims = slices.Clone(l.openClaims)
	return nil
}

// run writes windows. isRestart is `backup start`, which follows whatever the archive has.
func (l *modelLeader) run(isRestart bool) (err error) {
	ctx := context.Background()
	switch {
	case isRestart:
		last, open := l.lastClaim, l.openClaims
		if l.modelRecord = (modelRecord{}); !l.model.isRelease {
			if last, err = SettleClaims(ctx, l, last, open); err == nil {
				l.lastClaim, err = ReadEnd(ctx, l, last)
			}
		}
	case l.isHalted:
		return nil
	case !l.model.isRelease && l.model.random.IntN(2) == 0: // Safety must not depend on this check.
		err = CheckEnd(ctx, l, l.lastClaim)
	}
	for err == nil {
		if err = l.writeRound(); errors.Is(err, errModelTimeout) {
			err = nil
		}
	}
	return err
}

func (l *modelLeader) writeRound() error {
	m := l.model
	if !m.isRelease && m.random.IntN(20) == 0 { // An outage has lasted too long.
		l.fromTS, l.endTS, l.pendingTS, l.newBaseTS, l.prefetchedTS = 0, 0, 0, 0, 0
	}
	if l.newBaseTS != 0 && m.random.IntN(2) == 0 {
		if err := l.writeWindow(Window{UntilTS: l.newBaseTS}); err != nil {
			return err
		}
		if l.fromTS == 0 {
			l.fromTS = l.newBaseTS
		}
		l.newBaseTS = 0
		return l.save()
	}
	if m.isRelease && l.term < l.cluster.startTerm { // Its window would look like that of old disks.
		return errDeposed
	}
	if l.pendingTS == 0 {
		l.pendingTS, l.prefetchedTS = l.prefetchedTS, 0
	}
	if l.pendingTS == 0 {
		l.pendingTS = m.issueTimestamp()
	}
	if l.endTS != 0 {
		if !m.isRelease && m.random.IntN(2) == 0 {
			l.prefetchedTS = m.issueTimestamp()
		}
		if err := l.writeWindow(Window{l.endTS, l.pendingTS}); err != nil {
			return err
		}
	}
	isBaseDue := l.newBaseTS == 0 && (l.fromTS == 0 || m.random.IntN(5) == 0)
	if l.endTS, l.pendingTS = l.pendingTS, 0; isBaseDue {
		l.newBaseTS = l.endTS
	}
	if isBaseDue && m.isRelease && m.random.IntN(2) == 0 { // It starts the base before the save.
		if err := l.writeWindow(Window{UntilTS: l.newBaseTS}); err != nil && !errors.Is(err, errModelTimeout) {
			return err
		}
	}
	return l.save()
}

func (l *modelLeader) writeWindow(window Window) error {
	m, ctx := l.model, context.Background()
	if !m.claimsBeforeSeal {
		m.seal(l.cluster, window.UntilTS)
	}
	if !m.isRelease && l.lastClaim.UntilTS < window.UntilTS {
		l.lastClaim = l.lastClaim.GetSuccessor(window, m.random.Uint64())
		l.openClaims = append(l.openClaims, l.lastClaim)
	}
	if !m.isRelease {
		if err := errors.Join(l.save(), l.awaitTurn()); err != nil {
			return err
		}
	}
	m.seal(l.cluster, window.UntilTS)
	records, err := json.Marshal(selectCommits(l.cluster.commits, window))
	if err != nil {
		return err
	}
	object := Object{Name: GetObjectName(window, m.random.Uint64()), End: 1}
	if m.objects[object.Name], err = (&Buffer{Records: records}).Encode(&object, nil); err != nil {
		return err
	}
	if !m.skipsAcquire {
		if err := AcquireClaims(ctx, l, l.openClaims); err != nil {
			return err
		}
	}
	l.openClaims = nil
	awaitsBase := !m.isRelease && !window.IsBase() && l.fromTS == 0
	return WriteManifest(ctx, l, &Manifest{ID: modelID, Window: window, AwaitsBase: awaitsBase, Objects: []Object{object}})
}

// restore returns the rows of a time, or of the latest one.
func (m *model) restore(until time.Time) (snapshotTS keyspace.Timestamp, rows []modelCommit, err error) {
	store, ctx := &modelProcess{model: m}, context.Background()
	plan, err := VerifySnapshot(ctx, store, until, 0, "")
	if err != nil {
		return 0, nil, err
	}
	contents, err := ReadObjects(ctx, store, plan.Unsorted, nil)
	for index := 0; err == nil && index < len(contents); index++ {
		var commits []modelCommit
		err = json.Unmarshal(contents[index], &commits)
		rows = append(rows, selectCommits(commits, plan.Unsorted[index].Window)...)
	}
	return plan.SnapshotTS, rows, err
}

func (m *model) failf(format string, arguments ...any) {
	if m.failure == nil {
		m.failure = fmt.Errorf(format+"\n%s", append(arguments, strings.Join(slices.DeleteFunc(slices.Sorted(maps.Keys(m.objects)),
			func(name string) bool { return strings.HasPrefix(name, dataDirectory) }), "\n"))...)
	}
}

func hasSameRows(a, b []modelCommit) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(commit modelCommit) bool { return !slices.Contains(b, commit) })
}

// checkTime requires one cluster's rows. Unless c7968569 has forked the archive, they must be
// those of every cluster that calls the time recoverable, and those of every earlier restore.
func (m *model) checkTime(until time.Time) {
	snapshotTS, rows, err := m.restore(until)
	hasRows := func(c *modelCluster) bool {
		return hasSameRows(rows, selectCommits(c.commits, Window{UntilTS: snapshotTS}))
	}
	if m.restoreCount++; err == nil && !slices.ContainsFunc(m.clusters, hasRows) {
		m.failf("the restore of %v mixes histories: %v", until, rows)
	}
	if errors.Is(err, ErrForked) {
		m.refusalCount++
	}
	if m.isRelease && m.hasCopies || !until.IsZero() && until.Before(m.prunedBefore) {
		return
	}
	for index, c := range m.clusters {
		isRecoverable := c.record.fromTS != 0 && !until.Before(c.record.fromTS.Time()) && !until.After(c.record.endTS.Time())
		if isRecoverable && (err != nil || !hasRows(c)) {
			m.failf("cluster %d calls %v recoverable, which gives %v, %v", index, until, rows, err)
		}
		// Release c7968569 does not mark the windows of a chain that has no base yet.
		if until.IsZero() && c.record.fromTS != 0 && (err != nil && !m.isRelease || err == nil && snapshotTS < c.record.endTS) {
			m.failf("cluster %d has reached %d, and the latest time is %d, %v", index, c.record.endTS, snapshotTS, err)
		}
	}
	if err == nil {
		until = snapshotTS.Time()
	}
	if earlier, wasRestored := m.restored[until]; wasRestored && (err != nil || !hasSameRows(earlier, rows)) {
		m.failf("%v restored %v, and now %v, %v", until, earlier, rows, err)
	} else if err == nil {
		m.restored[until] = rows
	}
}

func (m *model) drawTime() time.Time {
	if m.random.IntN(2) == 0 {
		return m.now.Add(-time.Duration(m.random.IntN(12)) * time.Millisecond)
	}
	return startTime.Add(time.Duration(m.random.Int64N(m.now.Sub(startTime).Milliseconds()+1)) * time.Millisecond)
}

func (m *model) injectFault() {
	c := m.clusters[m.random.IntN(len(m.clusters))]
	switch choice := m.random.IntN(12); {
	case choice < 4:
		m.startLeader(c, false)
	case choice < 5:
		m.startLeader(c, true)
	case choice < 6 && len(m.processes) > 0:
		m.processes[m.random.IntN(len(m.processes))].stop()
	case choice < 7:
		before := m.drawTime()
		if m.isRelease && before.After(c.record.endTS.Time()) { // It could keep a base that the record lacks, and no window follows.
			return
		}
		if before.After(m.prunedBefore) {
			m.prunedBefore = before
		}
		m.startProcess(func(p *modelProcess) { _, _ = Prune(context.Background(), p, before) })
	case choice < 9 && m.hasCopies && len(m.clusters) < 4:
		copied := *c
		copied.commits = slices.Clone(c.commits)
		if m.clusters = append(m.clusters, &copied); m.random.IntN(2) == 0 {
			m.startLeader(&copied, false)
		}
	case len(m.lateWrites) > 0:
		index := m.random.IntN(len(m.lateWrites))
		m.lateWrites[index]()
		m.lateWrites = slices.Delete(m.lateWrites, index, index+1)
	}
}

func runModel(seed uint64, rules modelRules) *model {
	m := &model{
		modelRules: rules, random: rand.New(rand.NewPCG(seed, 0)), now: startTime,
		objects: map[string][]byte{}, clusters: []*modelCluster{{}}, restored: map[time.Time][]modelCommit{},
	}
	m.failure = Create(context.Background(), &modelProcess{model: m}, modelID, "cluster")
	m.startLeader(m.clusters[0], true)
	faultPeriod, selectedIndex := 4+m.random.IntN(20), 0
	for step := 0; step < 400 && m.failure == nil; step++ {
		if m.random.IntN(faultPeriod) == 0 || len(m.processes) == 0 {
			m.injectFault()
			continue
		}
		if selectedIndex >= len(m.processes) || m.random.IntN(4) == 0 {
			selectedIndex = m.random.IntN(len(m.processes))
		}
		if _, isRunning := m.processes[selectedIndex].resume(); !isRunning {
			m.processes = slices.Delete(m.processes, selectedIndex, selectedIndex+1)
		}
		if step%3 == 0 {
			m.checkTime(time.Time{})
			m.checkTime(m.drawTime())
		}
	}
	for _, p := range m.processes {
		p.stop()
	}
	return m
}

// checkModel returns the sums of the runs' counts.
func checkModel(t *testing.T, rules modelRules) (sum model) {
	for seed := *modelFirstSeed; seed < *modelFirstSeed+*modelSeedCount; seed++ {
		m := runModel(seed, rules)
		require.NoError(t, m.failure, "seed %d", seed)
		sum.restoreCount, sum.refusalCount, sum.haltCount = sum.restoreCount+len(m.restored), sum.refusalCount+m.refusalCount, sum.haltCount+m.haltCount
	}
	t.Logf("%d times restored, %d refusals that name a fork, %d halted writers", sum.restoreCount, sum.refusalCount, sum.haltCount)
	return sum
}

func TestModelWithCopiesKeepsOneHistory(t *testing.T) {
	t.Parallel()
	sum := checkModel(t, modelRules{hasCopies: true})
	require.Positive(t, sum.restoreCount)
	require.Positive(t, sum.haltCount)
	require.Zero(t, sum.refusalCount)
}

func TestModelWithoutCopiesIsNeverHalted(t *testing.T) {
	t.Parallel()
	require.Zero(t, checkModel(t, modelRules{}).haltCount)
}

func TestModelOfTheEarlierReleaseRestoresEveryTime(t *testing.T) {
	t.Parallel()
	require.Positive(t, checkModel(t, modelRules{isRelease: true}).restoreCount)
}

func TestModelOfTheEarlierReleaseWithCopiesMixesNoHistories(t *testing.T) {
	t.Parallel()
	require.Positive(t, checkModel(t, modelRules{isRelease: true, hasCopies: true}).refusalCount)
}

func TestModelFailsWithoutEachRule(t *testing.T) {
	t.Parallel()
	for _, rules := range []modelRules{{skipsAcquire: true}, {claimsBeforeSeal: true}, {forgetsOpenClaims: true}} {
		rules.hasCopies = true
		seed := uint64(1)
		for ; runModel(seed, rules).failure == nil; seed++ {
			require.Less(t, seed, uint64(2000), "%+v", rules)
		}
		t.Logf("%+v fails with seed %d", rules, seed)
	}
}
