package storage

import "github.com/klauspost/compress/s2"

const (
	// maxSampleSize ends a sample of large cells early.
	maxSampleSize = 512 << 10
	// minCompressionGain is the share of its bytes that S2 must save for a run to use it. Compression
	// doubles the cost of writing a cell, and of looking it up (journal/storage-format-2.md).
	minCompressionGain = 0.125
)

// cellSample holds the first cells of a run.
type cellSample struct {
	cells []Cell
	// sharedSizes holds each cell's orderChecker.sharedSize.
	sharedSizes []int
	// contents holds the keys and values of cells.
	contents []byte
	checker  orderChecker
}

func (s *cellSample) addCell(cell Cell) error {
	if err := s.checker.checkCell(&cell); err != nil {
		return err
	}
	start := len(s.contents)
	s.contents = append(append(s.contents, cell.Key...), cell.Value...)
	cell.Key, cell.Value = s.contents[start:][:len(cell.Key)], s.contents[start+len(cell.Key):]
	s.cells, s.sharedSizes = append(s.cells, cell), append(s.sharedSizes, s.checker.sharedSize)
	return nil
}

func (s *cellSample) isFull(cellCount int) bool {
	return len(s.cells) >= cellCount || len(s.contents) >= maxSampleSize
}

// chooseEncoding returns the run's encoder, and whether to compress its blocks too.
// That pays if the records have many layouts, as identifiers of varying length give them.
func (s *cellSample) chooseEncoding() (encoder *blockEncoder, isCompressed bool) {
	// The last cells are kept out of the training, so that they show how the templates fit the rest of the run.
	trainingCount := len(s.cells) - len(s.cells)/8
	records, buffer := make([][]byte, 0, trainingCount), make([]byte, 0, len(s.contents)+trainingCount*wordSize)
	addRecord := func(cell *Cell, sharedSize int) {
		start := len(buffer)
		buffer = appendRecord(buffer, cell, sharedSize)
		records = append(records, buffer[start:])
	}
	for index, sharedSize := range s.sharedSizes[:trainingCount] {
		if addRecord(&s.cells[index], sharedSize); sharedSize > 0 && index%3 == 0 {
			// Any cell may be the first of a block, which has its whole key.
			addRecord(&s.cells[index], 0)
		}
	}
	byteTemplates, bitTemplates := trainTemplates(records)
	byteEncoder, bitEncoder := newBlockEncoder(byteTemplates), newBlockEncoder(bitTemplates)
	var block, compressed, packed []byte
	var compressedSize int
	for index := trainingCount; index < len(s.cells); index++ {
		block = byteEncoder.appendCell(block, &s.cells[index], 0, s.sharedSizes[index])
		packed = bitEncoder.appendCell(packed, &s.cells[index], 0, s.sharedSizes[index])
		if (len(s.cells)-index)%maxBlockCells == 1 {
			compressed = s2.Encode(compressed, block)
			compressedSize, block = compressedSize+len(compressed), block[:0]
		}
	}
	if float64(compressedSize) < (1-minCompressionGain)*float64(len(packed)) {
		return byteEncoder, true
	}
	return bitEncoder, false
}
