package audit

import (
	"bufio"
	"encoding/gob"
	"errors"
	"io"
	"os"
	"sync"

	"github.com/cespare/xxhash/v2"
)

// diskGroups groups entries by key through temporary files, with one partition in memory at a time.
type diskGroups[Entry any] struct {
	partitions [128]groupPartition
}

type groupPartition struct {
	mutex      sync.Mutex
	file       *os.File // Created on first use, and unlinked at once.
	buffer     *bufio.Writer
	encoder    *gob.Encoder
	entryCount int
	err        error
}

type keyedEntry[Entry any] struct {
	Key   string
	Entry Entry
}

// addEntry is safe for concurrent use. visitGroups reports its errors.
func (g *diskGroups[Entry]) addEntry(key string, entry Entry) {
	p := &g.partitions[xxhash.Sum64String(key)%uint64(len(g.partitions))]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.entryCount++; p.entryCount == 1 {
		p.err = p.createFile()
	}
	if p.err == nil {
		p.err = p.encoder.Encode(keyedEntry[Entry]{key, entry})
	}
}

func (p *groupPartition) createFile() (err error) {
	if p.file, err = os.CreateTemp("", "jorvik-audit-"); err != nil {
		return err
	}
	p.buffer = bufio.NewWriter(p.file)
	p.encoder = gob.NewEncoder(p.buffer)
	return os.Remove(p.file.Name())
}

func (p *groupPartition) rewindFile() error {
	if p.err != nil || p.file == nil {
		return p.err
	}
	flushError := p.buffer.Flush()
	_, err := p.file.Seek(0, io.SeekStart)
	return errors.Join(flushError, err)
}

func (g *diskGroups[Entry]) visitGroups(visit func(key string, entries []Entry)) error {
	for index := range g.partitions {
		p := &g.partitions[index]
		if err := p.rewindFile(); err != nil {
			return err
		}
		groups, decoder := map[string][]Entry{}, gob.NewDecoder(p.file)
		for range p.entryCount {
			var next keyedEntry[Entry]
			if err := decoder.Decode(&next); err != nil {
				return err
			}
			groups[next.Key] = append(groups[next.Key], next.Entry)
		}
		for key, entries := range groups {
			visit(key, entries)
		}
	}
	return nil
}

func (g *diskGroups[Entry]) closeFiles() {
	for index := range g.partitions {
		if file := g.partitions[index].file; file != nil {
			_ = file.Close() // Its contents are no longer needed.
		}
	}
}
