package simenv

import (
	"bytes"
	"slices"
)

const (
	pageSize = 4096
	// sectorSize is the unit that a power loss keeps or discards as a whole.
	sectorSize = 512
)

type sector [sectorSize]byte

// page points to its sectors, so that a short write copies only those that it changes.
type page [pageSize / sectorSize]*sector

var (
	zeroSector sector
	zeroPage   = page(slices.Repeat([]*sector{&zeroSector}, len(page{})))
)

// content is the data of a file. Pages and sectors are immutable, so copies of a disk share them.
type content struct {
	pages []*page
	size  int
}

func (c content) clone() content { return content{slices.Clone(c.pages), c.size} }

func (c content) read(buffer []byte, offset int) (count int) {
	buffer = buffer[:max(0, min(len(buffer), c.size-offset))]
	for count < len(buffer) {
		position := offset + count
		count += copy(buffer[count:], c.pages[position/pageSize][position%pageSize/sectorSize][position%sectorSize:])
	}
	return count
}

// write fills any gap before offset with zeros.
func (c *content) write(data []byte, offset int) {
	c.size = max(c.size, offset+len(data))
	for len(c.pages)*pageSize < c.size {
		c.pages = append(c.pages, &zeroPage)
	}
	for len(data) > 0 {
		written := *c.pages[offset/pageSize]
		c.pages[offset/pageSize] = &written
		for index := offset % pageSize / sectorSize; index < len(written) && len(data) > 0; index++ {
			count := min(sectorSize-offset%sectorSize, len(data))
			written[index] = written[index].overwrite(data[:count], offset%sectorSize)
			data, offset = data[count:], offset+count
		}
	}
}

// overwrite returns a sector that has data at offset. It is s if s has that already, as when a new file is filled with zeros.
func (s *sector) overwrite(data []byte, offset int) *sector {
	if bytes.Equal(s[offset:offset+len(data)], data) {
		return s
	}
	written := *s
	copy(written[offset:], data)
	return &written
}

// truncate zeroes the rest of the last page, which a later write may expose.
func (c *content) truncate(size int) {
	if size < c.size {
		pageCount := (size + pageSize - 1) / pageSize
		c.write(make([]byte, pageCount*pageSize-size), size)
		c.pages, c.size = c.pages[:pageCount], size
	}
}

// copySectors copies the sectors for which survives returns true, from the
// pages of newer that c does not share.
func (c *content) copySectors(newer content, survives func() bool) {
	for index, source := range newer.pages {
		if index < len(c.pages) && c.pages[index] == source {
			continue
		}
		for start := 0; start < pageSize && index*pageSize+start < newer.size; start += sectorSize {
			if survives() {
				size := min(sectorSize, newer.size-index*pageSize-start)
				c.write(source[start/sectorSize][:size], index*pageSize+start)
			}
		}
	}
}
