package raftlog

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/jorvik-market/jorvik/internal/durable"
)

// recover rebuilds the groups from the chain of segments.
func (l *Log) recover() error {
	if err := l.openFiles(); err != nil {
		return err
	}
	s := &scanner{logID: l.logID}
	chain, err := l.findChain(s)
	if err != nil {
		return err
	}
	l.segments = chain
	l.free = slices.DeleteFunc(l.free, func(file *segmentFile) bool {
		return slices.ContainsFunc(chain, func(used *segment) bool { return used.file == file })
	})
	for i, current := range chain {
		if i+1 < len(chain) {
			err = l.replaySealedSegment(s, current, chain[i+1].link.previousSize)
		} else {
			err = l.replayLastSegment(s, current)
		}
		if err != nil {
			return err
		}
	}
	for _, g := range l.groups {
		if g.entryOffset != g.truncated.Index {
			return fmt.Errorf("%w: group %v is truncated through index %d but its entries start at index %d",
				ErrCorrupt, g.id, g.truncated.Index, g.entryOffset+1)
		}
	}
	return nil
}

// openFiles checks the format, and opens every segment file as a free one.
func (l *Log) openFiles() error {
	fileSystem, directory := l.config.FS, l.config.Directory
	if err := durable.CreateDirectory(fileSystem, directory); err != nil {
		return err
	}
	names, err := fileSystem.List(directory)
	if err != nil {
		return err
	}
	var numbers []uint64
	for _, name := range names {
		if number, isValid := parseSegmentFileName(name); isValid {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	if l.logID, err = l.loadFormatFile(len(numbers) == 0); err != nil {
		return err
	}
	for _, number := range numbers {
		file, err := l.openSegmentFile(number)
		if err != nil {
			return err
		}
		l.free, l.writer.lastFileNumber = append(l.free, file), number
	}
	return nil
}

// findChain returns the segments that the newest complete one needs, oldest first.
func (l *Log) findChain(s *scanner) ([]*segment, error) {
	var candidates []*segment
	var unreadable []*segmentFile
	for _, file := range l.free {
		header, isValid, err := s.readHeader(file, 0)
		if err != nil {
			return nil, err
		}
		if isValid {
			candidates = append(candidates, &segment{file: file, link: header.link})
			l.writer.lastSequence = max(l.writer.lastSequence, header.link.sequence)
		} else {
			unreadable = append(unreadable, file)
		}
	}
	slices.SortStableFunc(candidates, func(a, b *segment) int { return cmp.Compare(b.link.sequence, a.link.sequence) })

	var newestSequence uint64
	for ; len(candidates) > 0; candidates = candidates[1:] {
		frame, _, err := s.readFrame(candidates[0], 0)
		if err != nil {
			return nil, err
		}
		if frame != nil {
			newestSequence = candidates[0].link.sequence
			break
		}
		unreadable = append(unreadable, candidates[0].file)
	}
	for _, file := range unreadable {
		if err := s.checkTornWrite(file, 0, newestSequence+1); err != nil {
			return nil, err
		}
	}
	return followLinks(candidates)
}

// followLinks walks back from the first of candidates, which are sorted newest first.
func followLinks(candidates []*segment) ([]*segment, error) {
	if len(candidates) == 0 {
		return nil, nil
	}
	newest := candidates[0].link
	var chain []*segment
	expected := newest.sequence
	for _, candidate := range candidates {
		if candidate.link.sequence != expected {
			continue
		}
		chain = append(chain, candidate)
		if expected == newest.oldestSequence {
			slices.Reverse(chain)
			return chain, nil
		}
		expected = candidate.link.previousSequence
	}
	return nil, fmt.Errorf("%w: segment %d is missing or has a damaged header", ErrCorrupt, expected)
}

// replayFrame applies the next frame of current and returns it, or nil if it is invalid.
func (l *Log) replayFrame(s *scanner, current *segment) ([]byte, error) {
	frame, payload, err := s.readFrame(current, current.size)
	if frame == nil {
		return nil, err
	}
	if current.size == 0 {
		current.start = l.pending.start
	}
	if err := l.replayRecords(payload, l.pending.start); err != nil {
		return nil, fmt.Errorf("frame at offset %d of %s: %w", current.size, current.file.path, err)
	}
	l.replayCache.add(l.pending.start, payload, l.config.ReplayCacheSize)
	current.addFrame(l.pending.start, int64(len(frame)))
	l.pending.start += position(len(payload))
	return frame, nil
}

func (l *Log) replaySealedSegment(s *scanner, current *segment, size int64) error {
	for current.size < size {
		frame, err := l.replayFrame(s, current)
		if err != nil {
			return err
		}
		if frame == nil {
			return fmt.Errorf("%w: invalid frame at offset %d of %s, which has %d synced bytes", ErrCorrupt, current.size, current.file.path, size)
		}
	}
	return nil
}

func (l *Log) replayLastSegment(s *scanner, current *segment) error {
	for {
		frame, err := l.replayFrame(s, current)
		if err != nil {
			return err
		}
		if frame == nil {
			break
		}
	}
	if err := s.checkTornWrite(current.file, current.size, current.link.sequence); err != nil {
		return err
	}
	// The last frame may be readable without being durable, and after a failed
	// fsync another fsync alone would not write it.
	offset := current.frames[len(current.frames)-1].offset
	frame, err := s.read(current.file, offset, current.size-offset)
	if err != nil {
		return err
	}
	return current.file.writeAndSync(frame, offset)
}
